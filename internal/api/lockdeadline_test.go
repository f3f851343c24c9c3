package api

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestOnlyRecentUsualLatenciesRefuseDeadline(t *testing.T) {
	var latencies writeLatencies
	now := time.Now()
	require.False(t, latencies.isBelowPercentile(0, 90, now))
	for index := range time.Duration(100) {
		latencies.addSample(now.Add(-(index+1)*time.Millisecond), now)
		latencies.addSample(now.Add(-5*time.Second), now)
	}
	require.True(t, latencies.isBelowPercentile(89*time.Millisecond, 90, now))
	require.False(t, latencies.isBelowPercentile(90*time.Millisecond, 90, now))
	require.False(t, latencies.isBelowPercentile(0, 0, now))
	require.False(t, latencies.isBelowPercentile(0, 90, now.Add(latencySampleLifetime)))
}

func TestMutexAttemptThatWouldCommitLateWritesNothing(t *testing.T) {
	f := startFixture(t)
	client := f.newClient("", "")
	session := testassert.RequireOK(concurrency.NewSession(client))(t)
	for range latencySampleCount {
		now := time.Now()
		f.server.writeLatencies.addSample(now.Add(time.Millisecond-maxUsualLatency), now)
	}
	withShortDeadline := func(call func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(t.Context(), maxUsualLatency/2)
		defer cancel()
		return call(ctx)
	}
	require.ErrorIs(t, withShortDeadline(concurrency.NewMutex(session, "lock").Lock), context.DeadlineExceeded)
	require.ErrorIs(t, withShortDeadline(func(ctx context.Context) error { return concurrency.NewElection(session, "election").Campaign(ctx, "") }), context.DeadlineExceeded)
	require.EqualValues(t, 1, f.backend.machine.Revision())
	require.NoError(t, concurrency.NewMutex(session, "lock").Lock(t.Context()))
}
