package api

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestStallWithoutPeersEndsOnlyStreamsThatNeedAndSurviveAFailover(t *testing.T) {
	for name, test := range map[string]struct {
		ttls                          []int64
		identity                      auth.Identity
		isRequestNew, arePutsAnswered bool
		expected                      error
	}{
		"short lease":            {ttls: []int64{3, 1000}, expected: errPartitioned},
		"new request":            {ttls: []int64{3}, isRequestNew: true},
		"contention":             {ttls: []int64{3}, arePutsAnswered: true},
		"long lease":             {ttls: []int64{5}},
		"lease without time":     {ttls: []int64{3, 0}},
		"client with a password": {ttls: []int64{3}, identity: auth.Identity{User: "alice", CredentialRevision: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startPeerFixtureWithScheduler(t, new(manualTimeScheduler))
			queue := f.server.renewals
			// The member has completed a renewal without its peer.
			queue.mutex.Lock()
			queue.hasNewResult = true
			queue.mutex.Unlock()
			f.backend.closeGate(t)
			ctx, cancel := context.WithCancelCause(t.Context())
			stream := queue.openStream(cancel)
			defer stream.close()
			for _, ttl := range test.ttls {
				id := ttl + 2
				if ttl > 0 {
					testassert.RequireOK(f.backend.applyCommands(newGrantCommand(id, ttl)))(t)
				}
				first, _ := stream.requestRenewal(id, test.identity, false)
				queue.mutex.Lock()
				if first.requestedAt = first.requestedAt.Add(-minPartitionedStall); test.isRequestNew {
					first.requestedAt = time.Now().Add(testTimeout)
				}
				queue.mutex.Unlock()
				stream.requestRenewal(id, test.identity, false)
			}
			f.writeStall.Store(int64(minPartitionedStall))
			f.isPutFailing.Store(!test.arePutsAnswered)
			queue.endPartitionedStreams()
			require.Equal(t, test.expected, context.Cause(ctx))
		})
	}
}
