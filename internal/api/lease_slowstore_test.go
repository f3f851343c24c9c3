package api

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// manualTimeScheduler has a time that only the test advances.
type manualTimeScheduler struct {
	scheduler.System
	now atomic.Int64
}

func (s *manualTimeScheduler) Now() time.Duration { return time.Duration(s.now.Load()) }

func TestOutageAfterTwoSlowStoreCallsDoesNotCountTowardTheTTL(t *testing.T) {
	const ttl, callDuration = 2 * time.Second, 4 * time.Second
	t.Parallel()
	f, clock, callCount := openFixture(t), new(manualTimeScheduler), 0
	ctx, stopExpirer := context.WithCancel(t.Context())
	defer stopExpirer()
	callStore := func(context.Context) error {
		if callCount++; callCount == 3 {
			f.backend.isUnreachable.Store(true)
			// The second check follows a whole round of the monitor.
			waitUntil(t, func() bool { return f.server.renewals.outageCheckCount.Load() >= 2 })
			f.backend.isUnreachable.Store(false)
			stopExpirer()
		}
		clock.now.Add(int64(callDuration))
		return t.Context().Err()
	}
	f.backend.expirer = lease.NewExpirer(lease.Config{
		Scheduler: clock, Logger: slog.New(slog.DiscardHandler), IsStoreReachable: f.backend.IsStoreReachable,
		Barrier: callStore, Propose: func(ctx context.Context, _ command.Command) error { return callStore(ctx) },
		GetRank: func() int { return 0 }, GetLogStatus: func() lease.LogStatus { return lease.LogStatus{} },
		GetLags: func() lease.Lags { return lease.Lags{} }, CountLiveMembers: func() int { return 1 },
	}, f.backend.machine.SnapshotLeases())
	testassert.RequireOK(f.backend.applyCommands(newGrantCommand(1, int64(ttl.Seconds()))))(t)
	require.NoError(t, f.serveBackend(f.backend))

	require.ErrorIs(t, f.backend.expirer.Run(ctx), context.Canceled)
	_, remaining := f.backend.expirer.GetTimer(1)
	require.Equal(t, ttl, remaining)
}
