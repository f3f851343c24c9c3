package registry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLaterOfTwoProcessesWithOneIDIsTold(t *testing.T) {
	for offset := 2 * time.Second; offset < 2*idleHeartbeatInterval; offset += 700 * time.Millisecond {
		runFixture(t, func(ctx context.Context, f fixture) {
			earlier := f.startMember(ctx, "name")
			require.NoError(t, f.Sleep(ctx, offset))
			later := f.startMember(ctx, "name")
			require.NoError(t, f.Sleep(ctx, 5*idleHeartbeatInterval))
			assert.Zero(t, earlier.duplicateCount, "offset %v", offset)
			assert.NotZero(t, later.duplicateCount, "offset %v", offset)
		})
	}
}

func TestLatePutsOfDeadPredecessorAreNoDuplicate(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		deathTime := f.bucket.Now()
		require.NoError(t, f.Sleep(ctx, time.Second))
		member := f.startMember(ctx, "name")
		// The predecessor's clock was ahead for its last attempt.
		for _, offset := range []time.Duration{-2 * time.Second, -time.Second, 5 * time.Second} {
			require.NoError(t, f.Sleep(ctx, idleHeartbeatInterval/2))
			f.storeRecord(t, "name", Record{Incarnation: 1, WrittenAt: deathTime.Add(offset)})
			require.NoError(t, f.Sleep(ctx, idleHeartbeatInterval/2))
		}
		require.NoError(t, f.Sleep(ctx, 10*time.Minute))
		assert.Zero(t, member.duplicateCount)
	})
}
