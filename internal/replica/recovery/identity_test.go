package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestIdentityReadsAreNotHedgedAtTheUsualLatency(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member, readCount := f.members[0], 0
		member.client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			if key != cluster.IdentityKey {
				return nil
			}
			readCount++
			return &simstore.Outcome{CommitDelay: 700 * time.Millisecond}
		}
		writer := f.addMember()
		const entryCount = 20
		for range entryCount {
			f.writeKeys(writer, 1)
			f.sleepFor(3 * time.Second)
		}
		require.Equal(f.t, f.writeCount, member.replica.State().Store().Stats().KeyCount)
		assert.Less(f.t, readCount, 2*entryCount)
	})
}
