// Package recordedlogs_test replays logs whose state hashes and results a release has computed, so that no
// change to the apply rules of a released feature version goes unnoticed. Recordings are never modified or removed.
package recordedlogs_test

import (
	"encoding/gob"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// reopenInterval is the number of entries after which the replay reopens the database.
const reopenInterval = 97

// recording is the content of a file in testdata, as gob in zstd.
type recording struct {
	// InitialSettings is an encoded Settings command.
	InitialSettings []byte
	Entries         []recordedEntry
}

type recordedEntry struct {
	Timestamp    int64
	PendingCount uint64
	Batches      []recordedBatch
	// StateHash and ResultChecksum are the expected outputs of applyEntry.
	StateHash      uint64
	ResultChecksum uint32
}

type recordedBatch struct {
	Incarnation, Sequence uint64
	ExpiresAt             int64
	// Commands have the encoding of the log.
	Commands [][]byte
}

// replayer applies recorded entries to a database in memory.
type replayer struct {
	t       *testing.T
	options state.Options
	machine *state.Machine
}

func newReplayer(t *testing.T, initialSettings []byte) *replayer {
	r := &replayer{t: t, options: state.Options{
		ClusterID: 1, InitialSettings: *testassert.RequireOK(command.Decode(initialSettings))(t).Settings,
		Directory: "state", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler),
	}}
	r.machine = testassert.RequireOK(state.Open(r.options))(t)
	t.Cleanup(func() { require.NoError(t, r.machine.Close()) })
	return r
}

func (r *replayer) reopenDatabase() {
	require.NoError(r.t, r.machine.Flush())
	require.NoError(r.t, r.machine.Close())
	r.machine = testassert.RequireOK(state.Open(r.options))(r.t)
}

// applyEntry also returns a checksum of the responses and error texts, most of which the state hash omits.
func (r *replayer) applyEntry(recorded recordedEntry) (stateHash uint64, resultChecksum uint32) {
	entry := state.Entry{Position: r.machine.Position() + 1, Timestamp: recorded.Timestamp, PendingCount: recorded.PendingCount}
	for _, batch := range recorded.Batches {
		decoded := state.Batch{Incarnation: batch.Incarnation, Sequence: batch.Sequence, ExpiresAt: batch.ExpiresAt, NeedsResults: true}
		for _, encoded := range batch.Commands {
			decoded.Commands = append(decoded.Commands, testassert.RequireOK(command.Decode(encoded))(r.t))
		}
		entry.Batches = append(entry.Batches, decoded)
	}
	checksum := crc32.NewIEEE()
	for _, outcome := range testassert.RequireOK(r.machine.Apply([]state.Entry{entry}))(r.t).Outcomes {
		for _, result := range outcome.Results {
			if result.Deferred != nil {
				result.Response, result.Err = r.machine.ReadResponse(r.t.Context(), result.Deferred, math.MaxInt32)
			}
			_, _ = checksum.Write(testassert.RequireOK(proto.MarshalOptions{Deterministic: true}.Marshal(result.Response))(r.t))
			_, _ = fmt.Fprintln(checksum, result.Err)
		}
	}
	return r.machine.Hash(), checksum.Sum32()
}

func readRecording(t *testing.T, path string) (recorded recording) {
	file := testassert.RequireOK(os.Open(path))(t)
	defer file.Close()
	reader := testassert.RequireOK(zstd.NewReader(file))(t)
	defer reader.Close()
	require.NoError(t, gob.NewDecoder(reader).Decode(&recorded))
	require.NotEmpty(t, recorded.Entries)
	return recorded
}

func TestReplayMatchesRecording(t *testing.T) {
	paths := testassert.RequireOK(filepath.Glob("testdata/*.gob.zst"))(t)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			recorded := readRecording(t, path)
			r := newReplayer(t, recorded.InitialSettings)
			for index, entry := range recorded.Entries {
				stateHash, resultChecksum := r.applyEntry(entry)
				version := r.machine.Settings().FeatureVersion
				require.Equal(t, entry.StateHash, stateHash, "state hash at position %d, feature version %d", index+1, version)
				require.Equal(t, entry.ResultChecksum, resultChecksum, "results at position %d, feature version %d", index+1, version)
				if (index+1)%reopenInterval == 0 {
					r.reopenDatabase()
				}
			}
		})
	}
}
