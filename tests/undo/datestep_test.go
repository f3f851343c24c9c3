package undo_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRestartedMemberWritesAfterBackwardDateStep(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 3})
	testassert.RequireOK(c.NewClient().Put(t.Context(), "key", ""))(t)
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = -time.Hour })
	c.Members[2].Stop()
	c.Members[2].Restart()
	ctx, cancel := context.WithTimeout(t.Context(), 130*time.Second)
	defer cancel()
	writers, ctx := errgroup.WithContext(ctx)
	for _, member := range c.Members {
		client := member.NewClient()
		writers.Go(func() error {
			for (scheduler.System{}).Sleep(ctx, 2*time.Second) == nil {
				if _, err := client.Put(ctx, "key", ""); err != nil && ctx.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	assert.NoError(knownbug.ExpectFailure(t, "4.22", knownbug.Intermittent), writers.Wait())
}
