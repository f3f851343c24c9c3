package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func (f *fixture) storeMarkers(segments ...int) {
	for _, segment := range segments {
		f.bucket.Set(fmt.Sprintf("retired/%020d", segment), nil)
	}
}

func TestEmptyMemberStartsAloneBelowStrayMarkers(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		f.members[0].stop()
		f.storeMarkers(1, 5, 12)
		f.waitUntilServing(f.addMember())
		assert.Zero(f.t, f.countRetired())
	})
}

// A copy of a running cluster that took retired/ last has such markers, and lacks the newest entries.
func TestMarkersFromFirstSegmentOnAreKept(t *testing.T) {
	for _, segments := range [][]int{{0}, {0, 1}} {
		t.Run(fmt.Sprint(segments), func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				f.members[0].stop()
				f.storeMarkers(segments...)
				empty := f.addMember()
				f.sleepFor(time.Minute)
				assert.False(f.t, f.isServing(empty))
				assert.Equal(f.t, len(segments), f.countRetired())
			})
		})
	}
}

func TestMarkersThatContinueTruncationAreKept(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntilTruncated(member)
		f.sleepFor(time.Minute)
		expectedCount := int((member.replica.State().Catalog().GetNewest().Position+1)/identity.SegmentSize) + 1
		member.stop()
		for segment := range expectedCount {
			f.storeMarkers(segment)
		}
		empty := f.addMember()
		f.sleepFor(time.Minute)
		assert.False(f.t, f.isServing(empty))
		assert.Equal(f.t, expectedCount, f.countRetired())
	})
}

func TestTrueMarkersAreKeptIfTheirCheckpointsAreNotListed(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		collector := f.members[0]
		// The DELETEs of the log are still in flight.
		collector.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation == simstore.OperationDelete && strings.HasPrefix(key, logformat.KeyPrefix) {
				return &simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}
			}
			return nil
		}
		f.writeUntil(collector, "a segment is retired", func() bool { return f.countRetired() > 0 })
		f.sleepFor(10 * time.Second)
		collector.stop()
		f.removeObjects("checkpoints/verified/")
		expectedCount, empty := f.countRetired(), f.addMember()
		f.sleepFor(time.Minute)
		assert.Contains(f.t, f.bucket.ListKeys(logformat.KeyPrefix), logformat.FormatKey(1))
		assert.Nil(f.t, empty.replica)
		assert.Equal(f.t, expectedCount, f.countRetired())
	})
}

func TestMemberStartsBelowConsecutiveStrayMarkers(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		member.stop()
		f.storeMarkers(12, 13)
		f.startMember(member)
		f.sleepFor(time.Minute)
		assert.True(knownbug.ExpectFailure(f.t, "1.21"), f.isServing(member))
	})
}
