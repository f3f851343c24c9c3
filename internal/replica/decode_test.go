package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const compressibleValueBytes = 1 << 20

// newCompressibleBatches returns batches of about 100 bytes that each hold a put of 1 MiB.
func newCompressibleBatches(t *testing.T, count int) (batches []logformat.Batch) {
	var list codec.Writer
	record := command.Encode(command.Command{Put: &pb.PutRequest{Key: []byte("key"), Value: make([]byte, compressibleValueBytes)}})
	codec.WriteList(&list, [][]byte{record}, (*codec.Writer).WriteBytes)
	compressor, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	payload := compressor.EncodeAll(list, nil)
	for sequence := range uint64(count) {
		batches = append(batches, logformat.Batch{ID: logformat.BatchID{Sequence: sequence}, Payload: payload})
	}
	return batches
}

func TestLargeEntryIsDecodedOneBatchAtATime(t *testing.T) {
	entry, err := DecodeEntry(logformat.Entry{Batches: newCompressibleBatches(t, 40)})
	require.NoError(t, err)
	residentBytes := 0
	for _, batch := range entry.Batches {
		commands := batch.Commands
		if residentBytes += len(commands) * compressibleValueBytes; commands == nil {
			commands, err = batch.LoadCommands()
			require.NoError(t, err)
		}
		require.Len(t, commands[0].Put.Value, compressibleValueBytes)
	}
	require.LessOrEqual(t, residentBytes, maxResidentEntryBytes)
}

func TestPrefetchIsBoundedByDecodedSize(t *testing.T) {
	decoder := newBatchDecoder(scheduler.System{}, nil, 4*compressibleValueBytes)
	batches := newCompressibleBatches(t, 10)
	for _, batch := range append(batches, batches...) {
		decoder.admit(batch.ID, prefetchedBatch{decodedBytes: batch.GetDecodedBytes()})
	}
	require.Len(t, decoder.batches, 3)
	_, err := decoder.take(batches[0])
	require.NoError(t, err)
	decoder.evictBefore(1)
	require.Zero(t, decoder.decodedBytes)
}

func TestEntriesArePrefetchedOnce(t *testing.T) {
	machine, err := state.Open(state.Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: "state", FS: vfs.NewMem(), Deterministic: true})
	require.NoError(t, err)
	defer machine.Close()
	decoder, batches := newBatchDecoder(scheduler.System{}, machine, 4*compressibleValueBytes), newCompressibleBatches(t, 2)
	defer decoder.wait()
	barrierToken := logformat.Batch{ID: logformat.BatchID{Sequence: 99}}
	entries := []logformat.Entry{{Batches: []logformat.Batch{batches[0], barrierToken}}, {Batches: batches[1:]}}
	decoder.prefetchEntries(entries)
	decoder.wait() // The tasks write to decoder.batches.
	require.Len(t, decoder.batches, 2)
	prefetched, err := decoder.batches[batches[1].ID].decode()
	require.NoError(t, err)

	decoder.prefetchEntries(entries)
	taken, err := decoder.take(batches[1])
	require.NoError(t, err)
	require.Same(t, prefetched[0].Put, taken[0].Put)
}
