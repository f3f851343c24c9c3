package main

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

type storeInOutage struct {
	objectstore.Backend
	endTime time.Time
}

func (storeInOutage) GetLatency() time.Duration { return 0 }

func (s storeInOutage) Get(context.Context, string) ([]byte, error) {
	if time.Now().Before(s.endTime) {
		return nil, io.ErrUnexpectedEOF
	}
	return []byte("value"), nil
}

func TestToolEndsOnlyInLongOutage(t *testing.T) {
	for outageDuration, expected := range map[time.Duration]error{9 * time.Minute: nil, 11 * time.Minute: objectstore.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			store := retry.Store{Scheduler: scheduler.System{}, Store: storeInOutage{endTime: time.Now().Add(outageDuration)}, Clock: storeInOutage{}, Logger: slog.New(slog.DiscardHandler), Timeout: time.Second}
			command := limitStoreRetries(&cobra.Command{RunE: func(command *cobra.Command, _ []string) error {
				_, err := store.Get(command.Context(), "key")
				return err
			}})[0]
			command.SetContext(t.Context())
			require.ErrorIs(t, command.RunE(command, nil), expected)
		})
	}
}
