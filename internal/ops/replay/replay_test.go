package replay_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/history"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// appendPuts adds count entries, so that position p creates revision p+1.
func (f *fixture) appendPuts(count int) {
	for range count {
		f.appendEntry(f.newBatch(command.Command{Put: commandtest.NewPut("key", fmt.Sprint(f.reference.Revision()+1), 0)}))
	}
}

func (f *fixture) retireFirstSegment() {
	require.NoError(f.t, f.bucket.Put(f.t.Context(), fmt.Sprintf("retired/%020d", 0), nil))
}

// replayTo returns the revision that Open reaches, and checks that nothing remains on disk.
func (f *fixture) replayTo(point replay.Point) (revision int64, err error) {
	directory := f.t.TempDir()
	replayed, err := f.Open(f.t.Context(), directory, point)
	if replayed != nil {
		revision = replayed.Revision()
		require.NoError(f.t, replayed.Close())
	}
	require.Empty(f.t, testassert.RequireOK(os.ReadDir(directory))(f.t))
	return revision, err
}

func (f *fixture) requireRevision(expected int64, point replay.Point) {
	f.t.Helper()
	require.Equal(f.t, expected, testassert.RequireOK(f.replayTo(point))(f.t))
}

func TestGapEndsAtLastWholeRevision(t *testing.T) {
	for name, object := range map[string][]byte{"missing": nil, "empty": {}, "damaged": []byte("damaged")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, command.DefaultSettings())
			f.appendPuts(12)
			require.NoError(t, f.bucket.Delete(t.Context(), logformat.FormatKey(11)))
			if object != nil {
				require.NoError(t, f.bucket.Put(t.Context(), logformat.FormatKey(11), object))
			}
			for _, point := range []replay.Point{{}, {Revision: 12}, {Time: f.now}} {
				revision, err := f.replayTo(point)
				var gap *replay.GapError
				require.ErrorAs(t, err, &gap)
				assert.Equal(t, [3]int64{11, 11, 11}, [3]int64{int64(gap.Position), gap.Revision, revision})
			}
			f.requireRevision(11, replay.Point{Revision: 11})

			f.uploadCheckpoint()
			f.appendPuts(1)
			f.requireRevision(14, replay.Point{})
		})
	}
}

func TestHoleAboveCommittedPositionIsTheTail(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(3)
	// Its claimant knew only position 3 to be committed.
	object := f.encodeEntryAfter(5, 3, f.newBatch(command.Command{Put: commandtest.NewPut("key", "pipelined", 0)}))
	require.NoError(t, f.bucket.Put(t.Context(), logformat.FormatKey(5), object))
	f.requireRevision(4, replay.Point{})
	_, err := f.replayTo(replay.Point{Revision: 5})
	assert.ErrorContains(t, err, "the log ends at revision 4")
}

func TestReplacedEntryIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(2)
	forged := f.encodeEntry(3, f.newBatch(command.Command{Put: commandtest.NewPut("key", "forged", 0)}))
	f.appendPuts(2)
	require.NoError(t, f.bucket.Put(t.Context(), logformat.FormatKey(3), forged))
	_, err := f.replayTo(replay.Point{})
	assert.ErrorContains(t, err, logformat.FormatKey(3)+" has checksum")
}

// hookedStore calls onGet before each GET.
type hookedStore struct {
	objectstore.Store
	onGet func(key string)
}

func (s hookedStore) Get(ctx context.Context, key string) ([]byte, error) {
	s.onGet(key)
	return s.Store.Get(ctx, key)
}

func TestLatePutInSegmentRetiredDuringReplayIsNotApplied(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(2)
	late := f.encodeEntry(3, f.newBatch(command.Command{Put: commandtest.NewPut("late", "", 0)}))
	f.appendPuts(2 * segmentSize)
	truncate := sync.OnceFunc(func() {
		f.uploadCheckpoint()
		f.retireFirstSegment()
		assert.NoError(t, f.bucket.Put(t.Context(), logformat.FormatKey(3), late))
	})
	f.setStore(hookedStore{f.bucket, func(key string) {
		if key == logformat.FormatKey(3) {
			truncate()
		}
	}})
	_, err := f.replayTo(replay.Point{Revision: 4})
	require.ErrorIs(t, err, replay.ErrOutsideWindow)
	assert.ErrorContains(t, err, fmt.Sprintf("starts at %s with revision %d", replay.FormatTime(f.now), f.reference.Revision()))
	f.requireRevision(f.reference.Revision(), replay.Point{})
}

func TestDamagedCheckpointIsSkipped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(2 * segmentSize)
	f.uploadCheckpoint()
	chunkKey := testassert.RequireOK(f.bucket.List(t.Context(), "checkpoints/data/", 1))(t)[0].Key
	require.NoError(t, f.bucket.Delete(t.Context(), chunkKey))
	f.requireRevision(f.reference.Revision(), replay.Point{})
	f.retireFirstSegment()
	_, err := f.replayTo(replay.Point{})
	assert.ErrorContains(t, err, "no intact checkpoint")
}

func (f *fixture) listChanges(since time.Time) (changes []string) {
	require.NoError(f.t, history.ListFromBucket(f.t.Context(), f.Source, f.t.TempDir(), history.Query{
		Filter: replay.Filter{Keys: keyrange.Range{Key: []byte{0}, End: []byte{0}}, Since: since},
		Visit: func(change history.Change) error {
			changes = append(changes, fmt.Sprintf("%s %s@%d", change.Operation, change.Key, change.Revision))
			return nil
		},
	}))
	return changes
}

func TestHistoryFailsIfTheWindowOvertakesIt(t *testing.T) {
	t.Parallel()
	const segmentCount = 200
	f := newFixture(t, command.DefaultSettings())
	since := f.now
	f.appendPuts(segmentCount * segmentSize)
	f.uploadCheckpoint()
	f.appendPuts(2)
	truncate := sync.OnceFunc(func() {
		for segment := range segmentCount {
			assert.NoError(t, f.bucket.Put(t.Context(), fmt.Sprintf("retired/%020d", segment), nil))
		}
	})
	var revisions []int64
	err := history.ListFromBucket(t.Context(), f.Source, t.TempDir(), history.Query{
		Filter: replay.Filter{Keys: keyrange.Range{Key: []byte("key")}, Since: since},
		Visit: func(change history.Change) error {
			truncate()
			revisions = append(revisions, change.Revision)
			return nil
		},
	})
	require.ErrorContains(t, err, "the recovery window has passed this list")
	assert.EqualValues(t, len(revisions)+1, revisions[len(revisions)-1], "no revision is skipped")
}

func TestHistoryStartsWithTheWindow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	since := f.now
	f.appendPuts(segmentSize)
	f.uploadCheckpoint()
	f.retireFirstSegment()
	f.appendPuts(2)
	assert.Equal(t, []string{"put key@10", "put key@11"}, f.listChanges(since))
}

func TestHistoryHasDeferredDeletionThatItsEntryCompacts(t *testing.T) {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.FeatureVersion, settings.DeferredDeletionKeys = command.FeatureDeferredDeletion, 2
	f := newFixture(t, settings)
	f.appendEntry(f.newBatch(command.Command{Txn: commandtest.NewTxn(commandtest.NewPut("a", "", 0), commandtest.NewPut("b", "", 0))}))
	since := f.now
	f.appendEntry(f.newBatch(
		command.Command{DeleteRange: commandtest.NewDelete("a", "c")}, command.Command{Put: commandtest.NewPut("c", "", 0)},
		command.Command{Compact: &pb.CompactionRequest{Revision: 4}}, command.Command{DeletionStep: &command.DeletionStep{}}))
	assert.Equal(t, []string{"delete a@3", "delete b@3", "put c@4"}, f.listChanges(since))
}

func TestInterruptedReplayLeavesNoFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(segmentSize)
	ctx, cancel := context.WithCancel(t.Context())
	f.setStore(hookedStore{f.bucket, func(key string) {
		if key == logformat.FormatKey(2) {
			cancel()
		}
	}})
	directory := t.TempDir()
	_, err := f.Open(ctx, directory, replay.Point{})
	require.ErrorIs(t, err, context.Canceled)
	assert.Empty(t, testassert.RequireOK(os.ReadDir(directory))(t))
}

func TestContentsVisitEveryKeyOnceInOrderAndStopAtAnError(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	var expected []string
	for range 10 {
		commands := make([]command.Command, 1024)
		for index := range commands {
			expected = append(expected, fmt.Sprintf("%05d", len(expected)))
			commands[index].Put = commandtest.NewPut(expected[len(expected)-1], strings.Repeat("x", 300), 0)
		}
		f.appendEntry(f.newBatch(commands...))
	}
	replayed := testassert.RequireOK(f.Open(t.Context(), t.TempDir(), replay.Point{}))(t)
	defer replayed.Close()
	contents := testassert.RequireOK(replayed.ExportContents())(t)
	defer contents.Close()
	var actual []string
	require.NoError(t, contents.ScanKeys(func(keyValue *mvccpb.KeyValue) error {
		actual = append(actual, string(keyValue.Key))
		return nil
	}))
	assert.Equal(t, expected, actual)
	assert.ErrorIs(t, contents.ScanKeys(func(*mvccpb.KeyValue) error { return assert.AnError }), assert.AnError)
}
