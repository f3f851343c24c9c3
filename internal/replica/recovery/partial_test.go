package recovery_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/localfs"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	largeValueCount = 24
	// largeValueBytes gives each value a block of its own.
	largeValueBytes = 4 << 10
)

func formatLargeKey(index int) []byte { return fmt.Appendf(nil, "large-%02d", index) }

func newLargeValue(index int) []byte {
	value := make([]byte, largeValueBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
	return value
}

func isValueChunk(key string) bool {
	return strings.Contains(key, ".blob.") && !strings.Contains(key, ".units")
}

// partialFixture has a whole member, and one whose GETs of values end with outcome.
type partialFixture struct {
	*fixture
	whole, partial *testMember
	outcome        *simstore.Outcome
	// requestedKeys holds the key of each such GET.
	requestedKeys []string
}

// runPartialFixture calls test once the second member serves from a partial state.
func runPartialFixture(t *testing.T, test func(f *partialFixture)) {
	runFixture(t, 0, func(base *fixture) {
		base.chunkSize = 8 << 10
		f := &partialFixture{fixture: base, whole: base.addMember(), outcome: &simstore.Outcome{ResponseDelay: 300 * time.Millisecond}}
		f.writeUntil(f.whole, "the member serves", func() bool { return f.whole.replica != nil })
		// The download takes a file in the order of its keys, so the large values come last.
		var puts []*pb.RequestOp
		for index := range 4 * largeValueCount {
			key := formatLargeKey(index)
			if index >= largeValueCount {
				key = fmt.Appendf(nil, "filler-%d", index)
			}
			puts = append(puts, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: newLargeValue(index)}}})
		}
		result, err := f.whole.replica.Propose(f.ctx, command.Command{Txn: &pb.TxnRequest{Success: puts}})
		require.NoError(f.t, err)
		require.NoError(f.t, result.Err)
		f.writeUntilTruncated(f.whole)
		f.partial = f.addMember()
		f.waitForPartialState()
		test(f)
	})
}

// waitForPartialState follows a start of the second member.
func (f *partialFixture) waitForPartialState() {
	f.partial.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
		if operation != simstore.OperationGet || !isValueChunk(key) {
			return nil
		}
		f.requestedKeys = append(f.requestedKeys, key)
		return f.outcome
	}
	f.writeUntil(f.whole, "the second member serves", func() bool { return f.partial.replica != nil })
	require.True(f.t, f.isPartial())
}

func (f *partialFixture) isPartial() bool {
	return f.partial.replica == nil || f.partial.replica.State().Store().IsPartial()
}

func (f *partialFixture) readLargeValues() (*pb.RangeResponse, error) {
	return f.partial.replica.State().Range(auth.Identity{}, &pb.RangeRequest{Key: []byte("large-"), RangeEnd: []byte("large.")}, 0)
}

func (f *partialFixture) requireLargeValues() {
	response, err := f.readLargeValues()
	require.NoError(f.t, err)
	require.Len(f.t, response.Kvs, largeValueCount)
	for index, keyValue := range response.Kvs {
		require.Equal(f.t, newLargeValue(index), keyValue.Value)
	}
}

func (f *partialFixture) finishDownload(expectedRestoreCount int) {
	f.outcome = nil
	f.writeUntil(f.whole, "the download ends", func() bool { return !f.isPartial() })
	f.requireLargeValues()
	require.False(f.t, f.partial.hasFile("state/"+mvcc.PartialMarkerName))
	require.Equal(f.t, expectedRestoreCount, f.partial.log.countMessages("restored a checkpoint"))
}

// newDependentTxn needs every large value, in one of four ways, and leaves them all as they are.
func newDependentTxn() *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for index := 0; index < largeValueCount; index += 4 {
		txn.Compare = append(txn.Compare, &pb.Compare{Key: formatLargeKey(index), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: newLargeValue(index)}})
		txn.Success = append(txn.Success,
			&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: formatLargeKey(index + 1)}}},
			&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: formatLargeKey(index + 2), Value: newLargeValue(index + 2), PrevKv: true}}},
			&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: formatLargeKey(index + 3), IgnoreValue: true}}})
	}
	return txn
}

func (f *partialFixture) requireDependentTxn(member *testMember) {
	result, err := member.replica.Propose(f.ctx, command.Command{Txn: newDependentTxn()})
	require.NoError(f.t, err)
	require.NoError(f.t, result.Err)
	response := result.Response.(*pb.TxnResponse)
	require.True(f.t, response.Succeeded)
	for index := range largeValueCount / 4 {
		require.Equal(f.t, newLargeValue(4*index+1), response.Responses[3*index].GetResponseRange().Kvs[0].Value)
		require.Equal(f.t, newLargeValue(4*index+2), response.Responses[3*index+1].GetResponsePut().PrevKv.Value)
	}
}

// maxParallelFetchTime allows for values that span two chunks. Six fetches in a row would exceed it.
const maxParallelFetchTime = 1800 * time.Millisecond

func TestPartialStateFetchesTheValuesOfARangeTogether(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		startTime := f.Now()
		f.requireLargeValues()
		require.Greater(f.t, f.Now(), startTime)
		require.Less(f.t, f.Now()-startTime, maxParallelFetchTime)
		require.Positive(f.t, f.partial.replica.GetDownloadProgress().RemainingTime)
		f.finishDownload(1)
	})
}

func TestPrefetchedRangeNeedsNoFurtherRequest(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		f.partial.replica.State().PrefetchRange(auth.Identity{}, &pb.RangeRequest{Key: []byte("large-"), RangeEnd: []byte("large.")})
		f.sleepFor(maxParallelFetchTime)
		require.GreaterOrEqual(f.t, f.partial.replica.GetDownloadProgress().RangeCount, int64(largeValueCount-1))
		startTime := f.Now()
		f.requireLargeValues()
		require.Equal(f.t, startTime, f.Now())
		f.finishDownload(1)
	})
}

func TestPartialStateFetchesTheValuesOfATransactionTogether(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		startTime, startCount := f.Now(), f.partial.replica.GetDownloadProgress().RangeCount
		f.requireDependentTxn(f.partial)
		require.Less(f.t, f.Now()-startTime, maxParallelFetchTime)
		require.GreaterOrEqual(f.t, f.partial.replica.GetDownloadProgress().RangeCount-startCount, int64(largeValueCount-1))
		f.finishDownload(1)
	})
}

func TestOutageFailsReadsOfRemoteValuesAndDelaysApply(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		for _, outcome := range []simstore.Outcome{{Err: simstore.ErrConnectionReset}, {DropResponse: true}} {
			f.outcome = &outcome
			_, err := f.readLargeValues()
			require.ErrorIs(f.t, err, mvcc.ErrValueUnavailable)
		}
		f.requireDependentTxn(f.whole)
		revision := f.whole.replica.State().Revision()
		f.sleepFor(3 * time.Second)
		require.Less(f.t, f.partial.replica.State().Revision(), revision)
		f.finishDownload(1)
		require.NoError(f.t, f.partial.replica.Barrier(f.ctx))
		require.Equal(f.t, f.whole.replica.State().Revision(), f.partial.replica.State().Revision())
	})
}

func TestMemberStopsWhileApplyWaitsForAValue(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		slow := f.outcome
		f.outcome = &simstore.Outcome{DropResponse: true}
		f.requireDependentTxn(f.whole)
		f.sleepFor(2 * time.Second)
		f.partial.stop()
		f.outcome = slow
		f.startMember(f.partial)
		f.waitForPartialState()
		f.finishDownload(1)
	})
}

func TestRestartContinuesTheDownload(t *testing.T) {
	for name, unsyncedPercent := range map[string]int{"kill": 100, "power loss": 0} {
		t.Run(name, func(t *testing.T) {
			runPartialFixture(t, func(f *partialFixture) {
				totalBytes := f.partial.replica.GetDownloadProgress().RemainingBytes
				f.writeUntil(f.whole, "half is local", func() bool { return f.partial.replica.GetDownloadProgress().RemainingBytes < totalBytes/2 })
				require.NoError(f.t, localfs.SyncDirectory(f.partial.fs, "/")) // It holds the data directory.
				disk := f.partial.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(0, 0))})
				f.partial.stop()
				f.partial.fs, f.requestedKeys = disk, nil
				f.startMember(f.partial)
				f.waitForPartialState()
				f.finishDownload(1)
				if unsyncedPercent > 0 {
					require.Less(f.t, int64(len(f.requestedKeys))*f.chunkSize, totalBytes*3/4)
				}
			})
		})
	}
}

func TestCheckpointIsHeldUntilTheDownloadEnds(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		f.outcome.ResponseDelay = 1500 * time.Millisecond
		lastID := f.whole.replica.State().Catalog().LastID
		f.writeUntil(f.whole, "five checkpoints follow", func() bool { return f.whole.replica.State().Catalog().GetNewest().ID >= lastID+5 })
		require.True(f.t, f.isPartial())
		require.Zero(f.t, f.partial.log.countMessages("uploaded a checkpoint"))
		require.LessOrEqual(f.t, f.whole.replica.State().Catalog().Verified[0].ID, lastID)
		f.finishDownload(1)
		f.writeUntil(f.whole, "the checkpoint is released", func() bool { return f.whole.replica.State().Catalog().Verified[0].ID > lastID })
	})
}

// findChunkOfLastValue returns a chunk of the checkpoint that is being downloaded, which is among the last to arrive.
func (f *partialFixture) findChunkOfLastValue() (key string, body []byte) {
	marker, err := f.partial.fs.Open(dataDirectory + "/state/" + mvcc.PartialMarkerName)
	require.NoError(f.t, err)
	defer marker.Close()
	encoded, err := io.ReadAll(marker)
	require.NoError(f.t, err)
	manifest, err := checkpoint.DecodeManifest(encoded)
	require.NoError(f.t, err)
	for _, chunk := range manifest.ListChunks() {
		if body, _ := f.bucket.Lookup(chunk.Key); isValueChunk(chunk.Key) && bytes.Contains(body, newLargeValue(largeValueCount - 1)[:16]) {
			return chunk.Key, body
		}
	}
	require.FailNow(f.t, "no chunk holds the last value")
	return "", nil
}

func TestDamagedChunkRestartsTheRestoreFromTheOtherCheckpoint(t *testing.T) {
	for name, damage := range map[string]func(f *partialFixture, key string, body []byte){
		"missing":   func(f *partialFixture, key string, _ []byte) { f.bucket.Remove(key) },
		"truncated": func(f *partialFixture, key string, body []byte) { f.bucket.Set(key, body[:1]) },
		"changed":   func(f *partialFixture, key string, body []byte) { f.bucket.Set(key, slices.Concat(body[1:], body[:1])) },
	} {
		t.Run(name, func(t *testing.T) {
			runPartialFixture(t, func(f *partialFixture) {
				key, body := f.findChunkOfLastValue()
				damage(f, key, body)
				_, err := f.readLargeValues()
				require.ErrorIs(f.t, err, mvcc.ErrValueUnavailable)
				f.finishDownload(2)
			})
		})
	}
}

func TestPartialStateIsNotTakenForAWholeOne(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		_, _, err := f.partial.replica.State().Checkpoint("copy")
		require.ErrorIs(f.t, err, mvcc.ErrPartial)
		f.partial.stop()
		_, err = datadir.OpenStoppedState(state.Options{FS: f.partial.fs, Directory: dataDirectory, Deterministic: true, Logger: slog.New(slog.DiscardHandler)})
		require.ErrorIs(f.t, err, mvcc.ErrPartial)
		// An older release has only Pebble's own checks.
		_, err = pebble.Open(dataDirectory+"/state", &pebble.Options{FS: f.partial.fs, ReadOnly: true})
		require.ErrorContains(f.t, err, `invalid marker filename: "partial-download"`)
	})
}

func TestUsableStateIsReplacedOnlyByAWholeCheckpoint(t *testing.T) {
	runPartialFixture(t, func(f *partialFixture) {
		f.finishDownload(1)
		f.logRetention, f.checkpointInterval = time.Hour, 20*time.Second
		f.whole.stop()
		f.startMember(f.whole)
		f.writeUntil(f.whole, "the member serves", func() bool { return f.whole.replica != nil })
		f.partial.stop()
		f.writeFor(f.whole, 4*time.Minute)
		f.whole.stop()
		for _, key := range slices.DeleteFunc(f.bucket.ListKeys("checkpoints/data/"), func(key string) bool { return !isValueChunk(key) || !strings.HasSuffix(key, ".5") }) {
			f.bucket.Set(key, nil)
		}
		f.startMember(f.partial)
		f.writeUntil(f.partial, "the member serves", func() bool { return f.partial.replica != nil })
		f.requireLargeValues()
		require.Equal(f.t, 1, f.partial.log.countMessages("no later checkpoint could be restored"))
	})
}
