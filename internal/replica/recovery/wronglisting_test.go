package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// emptyListings makes every period-th listing of prefix by member empty, from the first on.
func emptyListings(member *testMember, prefix string, period int) {
	listingCount := 0
	member.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
		if operation != simstore.OperationList || key != prefix {
			return nil
		}
		listingCount++
		return &simstore.Outcome{IsListingEmpty: (listingCount-1)%period == 0}
	}
}

func TestEmptyListingMarksNoCheckpointAsDamaged(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntilTruncated(member)
		emptyListings(member, "checkpoints/data/", 3)
		expectedCount := f.countRetired() + 10
		f.writeUntil(member, "the log is truncated", func() bool {
			for _, verified := range member.replica.State().Catalog().Verified {
				assert.False(f.t, verified.IsDamaged, "checkpoint %d", verified.ID)
			}
			return f.t.Failed() || f.countRetired() >= expectedCount
		})
	})
}

func TestEmptyListingsDoNotHideStopReport(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		member := f.members[0]
		member.stop()
		f.members[1].stop()
		reportKey := strings.Replace(f.members[1].getRecordKey(), "members/", "stops/", 1)
		f.bucket.Set(reportKey, []byte(`{"format_version":1,"cluster_id":"1","position":110}`))
		f.startMember(member)
		emptyListings(member, "stops/", 1)
		assert.Equal(f.t, reportKey, f.requireStopWithoutServing(member))
	})
}

func TestEmptyListingDoesNotHideCheckpointAsWitness(t *testing.T) {
	runFixture(t, 0, func(f *fixture) {
		f.logRetention = time.Hour
		writer, paused := f.addMember(), f.addMember()
		paused.mayStop = true
		f.writeKeys(writer, 5)
		f.sleepFor(time.Minute)
		position := paused.replica.State().Position()
		paused.process.Pause()
		f.writeFor(writer, time.Minute)
		writer.stop()
		f.removeEntriesAbove(int(position))
		f.removeObjects("members/")
		// Several tasks list the checkpoints after the pause. The first listing of each is empty.
		f.bucket.DrawLatency = func() time.Duration { return 50 * time.Millisecond }
		faultEndTime := f.Now() + 20*time.Millisecond
		paused.client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			if key == "checkpoints/verified/" && f.Now() < faultEndTime {
				return &simstore.Outcome{IsListingEmpty: true, ResponseDelay: 50 * time.Millisecond}
			}
			return nil
		}
		paused.process.Resume()
		assert.Error(f.t, paused.replica.Barrier(f.ctx))
		assert.NotContains(f.t, f.bucket.ListKeys(logformat.KeyPrefix), logformat.FormatKey(position+1))
	})
}
