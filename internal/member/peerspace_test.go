package member

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func TestSilentPeerHasSpaceUntilTheStoreAcceptsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peer registry.Record
		peer.ID, peer.IsReady, peer.WrittenAt = 2, true, time.Now()
		var tracker peerSpaceTracker
		checkAfter := func(delay, commitDuration time.Duration, commitErr error) bool {
			time.Sleep(delay)
			return tracker.mayHaveSpace([]registry.Record{peer}, 1, time.Now(), 0, func() error {
				time.Sleep(commitDuration)
				return commitErr
			})
		}
		require.True(t, checkAfter(0, 0, nil))
		require.True(t, checkAfter(time.Hour, 0, context.DeadlineExceeded), "during an outage")
		require.True(t, checkAfter(time.Hour, 0, nil), "at its end")
		require.True(t, checkAfter(recordRetryTimeout, time.Hour, nil), "after a commit that outlasted another outage")
		require.True(t, checkAfter(recordRetryTimeout/2, 0, nil), "before the peer's retry")
		require.False(t, checkAfter(recordRetryTimeout/2, 0, nil), "the peer has crashed")
		require.False(t, checkAfter(0, 0, context.DeadlineExceeded), "a later outage does not revive it")

		peer.WrittenAt = time.Now()
		require.True(t, checkAfter(0, 0, nil))
		peer.IsDiskShort = true
		require.False(t, checkAfter(0, 0, nil), "a peer that reports its shortage causes no delay")
	})
}

func TestSilentPeerHasSpaceIfTheShortageBeginsLateInAnOutage(t *testing.T) {
	var peer registry.Record
	peer.ID, peer.IsReady, peer.WrittenAt = 2, true, time.Now()
	var tracker peerSpaceTracker
	hasSpace := tracker.mayHaveSpace([]registry.Record{peer}, 1, peer.WrittenAt.Add(time.Hour), 0, func() error { return context.DeadlineExceeded })
	assert.True(knownbug.ExpectFailure(t, "4.24"), hasSpace)
}
