package recovery_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func (f *fixture) setRecoveryWindow(member *testMember, window time.Duration) {
	settings := command.DefaultSettings()
	settings.RecoveryWindow = window
	f.writeUntil(member, "the member serves", func() bool { return member.replica != nil })
	result, err := member.replica.Propose(f.ctx, command.Command{Settings: &settings})
	require.NoError(f.t, err)
	require.NoError(f.t, result.Err)
}

func (f *fixture) countRetiredPositions() uint64 {
	return uint64(f.countRetired()) * identity.SegmentSize
}

func TestWindowKeepsLogAndCheckpointsUntilItIsShortened(t *testing.T) {
	const window = 30 * time.Second
	runFixture(t, 2, func(f *fixture) {
		writer := f.members[0]
		f.writeUntilTruncated(writer)
		assert.Empty(t, f.bucket.ListKeys("checkpoints/retained/"), "an existing cluster has no window")

		f.setRecoveryWindow(writer, window)
		for range 2 {
			position := writer.replica.State().Position()
			f.writeFor(writer, window)
			oldest := writer.replica.State().Catalog().Retained[0]
			assert.LessOrEqual(t, oldest.Position, position)
			assert.LessOrEqual(t, f.countRetiredPositions(), oldest.Position+1)
			assert.Contains(t, f.bucket.ListKeys("checkpoints/retained/"), checkpoint.FormatRetainedKey(oldest.ID))
		}
		f.writeUntilTruncated(writer)
		f.requireWrites(f.addMember())

		f.setRecoveryWindow(writer, 0)
		position := writer.replica.State().Position()
		f.writeUntil(writer, "the window is deleted", func() bool {
			return len(f.bucket.ListKeys("checkpoints/retained/")) == 0 && f.countRetiredPositions() > position
		})
	})
}

func TestMemberRestoresAfterLongPauseInsteadOfReplayingWindow(t *testing.T) {
	runFixture(t, 0, func(f *fixture) {
		f.checkpointInterval = 20 * time.Second
		writer, paused := f.addMember(), f.addMember()
		f.setRecoveryWindow(writer, time.Hour)
		f.requireWrites(paused)
		paused.process.Pause()
		f.writeUntil(writer, "a checkpoint is far ahead", func() bool { return writer.replica.State().Catalog().GetNewest().Position > 1500 })
		require.Zero(t, f.countRetired())
		// A replay of real entries is as slow as this.
		delayReads(paused, logformat.KeyPrefix, 900*time.Millisecond)
		paused.process.Resume()
		f.writeUntil(writer, "the member restores", func() bool { return paused.log.countMessages("restored a checkpoint") > 0 })
		paused.client.Intercept = nil
		f.requireWrites(paused)
	})
}

type emptyContents struct{}

func (emptyContents) GetSummary() state.Summary                    { return state.Summary{Auth: auth.NewState()} }
func (emptyContents) ScanKeys(func(*mvccpb.KeyValue) error) error  { return nil }
func (emptyContents) ScanRequestIDs(func(_, _ []byte) error) error { return nil }

// bucketAge is what a cluster has accumulated below its checkpoint.
type bucketAge struct{ deadMemberCount, retainedCount uint64 }

// seedBucket gives each dead member three retired segments, with its pins and tombstones in two of them.
// The retained entries follow, and then a checkpoint.
func (f *fixture) seedBucket(age bucketAge) {
	retiredCount := 3*age.deadMemberCount + 1
	firstPosition := retiredCount * identity.SegmentSize
	seed := state.Seed{Position: firstPosition + age.retainedCount, LogTime: f.bucket.Now().UnixMilli(), Revision: 1, CheckpointID: checkpoint.SeedID}
	f.initialSettings = command.DefaultSettings()
	options := state.Options{ClusterID: identity.ClusterID, InitialSettings: f.initialSettings, Directory: "seed", FS: vfs.NewMem(), Deterministic: true}
	require.NoError(f.t, state.Create(options, seed, emptyContents{}))
	machine, err := state.Open(options)
	require.NoError(f.t, err)
	logger := slog.New(slog.DiscardHandler)
	client := f.bucket.NewClient(f.Process)
	upload := checkpoint.NewSeedUpload(checkpoint.Config{
		Scheduler: f.Process, Repository: checkpoint.NewRepository(f.Process, client, client, identity.ClusterID, logger), Logger: logger,
		FS: options.FS, Directory: "snapshot", WriteSnapshot: machine.Checkpoint, ValidateFile: func(string) error { return nil },
	})
	require.NoError(f.t, upload.Stage(f.ctx))
	_, err = upload.Publish(f.ctx)
	require.NoError(f.t, err)
	require.NoError(f.t, machine.Close())

	entry := []byte("entry")
	for position := uint64(1); position < seed.Position; position++ {
		if position >= firstPosition {
			f.bucket.Set(logformat.FormatKey(position), entry)
		} else if position/identity.SegmentSize%3 != 0 {
			f.bucket.Set(logformat.FormatKey(position), nil)
		}
	}
	for segment := range retiredCount {
		if segment%3 != 0 {
			f.bucket.Set(fmt.Sprintf("pins/%020d/dead", segment), nil)
		}
	}
	for segment := range retiredCount {
		f.bucket.Set(fmt.Sprintf("retired/%020d", segment), nil)
	}
}

// startCost is the simulated time and the requests until a member serves.
type startCost struct {
	duration                time.Duration
	listCount, requestCount int
}

func (f *fixture) measureStart(member *testMember) (cost startCost) {
	startTime := f.Now()
	for member.replica == nil {
		require.Less(f.t, f.Now()-startTime, 10*time.Minute, "the member does not serve")
		f.sleepFor(time.Millisecond)
	}
	// The loop can end at the instant at which the member serves, before or after its other requests of that instant.
	f.sleepFor(time.Microsecond)
	for _, count := range member.client.RequestCounts {
		cost.requestCount += count
	}
	cost.duration, cost.listCount = f.Now()-startTime, member.client.RequestCounts[simstore.OperationList]
	return cost
}

// measureStarts starts a member with an empty disk, with its own, and after a hash mismatch.
func (f *fixture) measureStarts(age bucketAge) (costs [3]startCost) {
	f.bucket.DrawLatency = func() time.Duration { return 50 * time.Millisecond }
	f.checkpointInterval, f.logRetention = time.Hour, time.Hour
	f.seedBucket(age)
	member := f.addMember()
	for index := range costs {
		costs[index] = f.measureStart(member)
		f.writeKeys(member, 5)
		member.stop()
		if index == 1 {
			f.writeRestoreMarker(member, fmt.Sprint(checkpoint.SeedID))
		}
		f.startMember(member)
	}
	return costs
}

func TestStartCostIsIndependentOfDeadMembersAndWindow(t *testing.T) {
	t.Parallel()
	age := bucketAge{deadMemberCount: 10_000, retainedCount: 200_000}
	var expected, actual [3]startCost
	runSimulation(t, 1, 0, func(f *fixture) { expected = f.measureStarts(bucketAge{}) })
	runSimulation(t, 1, 0, func(f *fixture) { actual = f.measureStarts(age) })
	for index := range expected {
		assert.Equal(t, expected[index].listCount, actual[index].listCount)
		assert.LessOrEqual(t, actual[index].requestCount, expected[index].requestCount+5)
	}
}

func TestTruncationKeepsPaceWithDeadMembersAndKeepsTheirTombstones(t *testing.T) {
	runSeed(t, 1, 0, func(f *fixture) {
		const deadMemberCount = 10_000
		f.seedBucket(bucketAge{deadMemberCount: deadMemberCount, retainedCount: 8000})
		member := f.addMember()
		f.writeFor(member, 30*time.Second)
		position := member.replica.State().Position()
		f.writeFor(member, 20*time.Second)
		assert.Greater(t, f.countRetiredPositions(), position)
		assert.Less(t, len(f.bucket.ListKeys("checkpoints/verified/")), 5)
		assert.GreaterOrEqual(t, len(f.bucket.ListKeys("pins/")), 2*deadMemberCount)
		assert.Equal(t, logformat.FormatKey(identity.SegmentSize), f.bucket.ListKeys(logformat.KeyPrefix)[0])
		assert.InDelta(t, 2*deadMemberCount*identity.SegmentSize, len(f.bucket.ListKeys(logformat.KeyPrefix)), 500)
	})
}

// BenchmarkStart prints the simulated time and the requests of a start, on a store at 50 ms.
func BenchmarkStart(b *testing.B) {
	for _, age := range []bucketAge{{}, {deadMemberCount: 10_000}, {deadMemberCount: 10_000, retainedCount: 4_000_000}} {
		b.Run(fmt.Sprintf("dead=%d/retained=%d", age.deadMemberCount, age.retainedCount), func(b *testing.B) {
			for b.Loop() {
				runSimulation(b, 1, 0, func(f *fixture) {
					for index, cost := range f.measureStarts(age) {
						name := []string{"wiped", "intact", "mismatch"}[index]
						b.ReportMetric(float64(cost.duration.Milliseconds()), name+"-ms")
						b.ReportMetric(float64(cost.requestCount), name+"-requests")
					}
				})
			}
		})
	}
}
