package replay_test

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const segmentSize = 8

var (
	compressor, _ = zstd.NewWriter(nil)
	logger        = slog.New(slog.DiscardHandler)
)

// fixture writes a log as members would, and applies it to a reference state.
type fixture struct {
	*replay.Source
	t         *testing.T
	server    *teststore.Server
	bucket    objectstore.Backend
	reference *state.Machine
	// now is the timestamp of the last entry.
	now          time.Time
	sequence     uint64
	lastChecksum uint32
	// omitsPredecessors selects the format of entries below feature version 3.
	omitsPredecessors bool
}

func newFixture(t *testing.T, settings command.Settings) *fixture {
	f := &fixture{t: t, server: teststore.Start(t, teststore.Devstore), now: time.Now().Add(-time.Hour).Truncate(time.Millisecond)}
	f.bucket = f.server.Open(t, "s3://tailrace/source")
	identity := testassert.RequireOK(cluster.NewIdentity(segmentSize))(t)
	identity.InitialSettings = settings
	require.NoError(t, cluster.Initialize(t.Context(), f.bucket, identity))
	f.Source = testassert.RequireOK(replay.OpenSource(t.Context(), f.bucket, f.bucket, mirror.Options{}, logger))(t)
	f.reference = testassert.RequireOK(state.Open(state.Options{
		ClusterID: identity.ClusterID, InitialSettings: settings, Directory: t.TempDir(), CacheSize: 16 << 20,
	}))(t)
	f.reference.RetainHistoryFrom(1)
	t.Cleanup(func() { require.NoError(t, f.reference.Close()) })
	return f
}

func (f *fixture) newBatch(commands ...command.Command) logformat.Batch {
	var list codec.Writer
	codec.WriteList(&list, commands, func(w *codec.Writer, c command.Command) { w.WriteBytes(command.Encode(c)) })
	f.sequence++
	return logformat.Batch{ID: logformat.BatchID{Incarnation: 1, Sequence: f.sequence}, ExpiresAt: f.now.Add(10 * time.Second).UnixMilli(), Payload: compressor.EncodeAll(list, nil)}
}

func (f *fixture) encodeEntry(position uint64, batches ...logformat.Batch) []byte {
	return f.encodeEntryAfter(position, position-1, batches...)
}

// encodeEntryAfter follows docs/formats.md.
func (f *fixture) encodeEntryAfter(position, predecessor uint64, batches ...logformat.Batch) []byte {
	w := codec.Writer("TRLG\x02")
	hasPredecessor := position > 1 && !f.omitsPredecessors
	if !hasPredecessor {
		w = codec.Writer("TRLG\x01")
	}
	w.WriteUint(f.Identity.ClusterID)
	w.WriteUint(position)
	w.WriteInt(f.now.UnixMilli())
	w.WriteUint(1)
	codec.WriteList(&w, batches, func(w *codec.Writer, batch logformat.Batch) {
		w.WriteUint(batch.ID.Incarnation)
		w.WriteUint(batch.ID.Sequence)
		w.WriteInt(batch.ExpiresAt)
		w.WriteBytes(batch.Payload)
	})
	if hasPredecessor {
		w.WriteUint(predecessor)
		w.WriteUint(uint64(f.lastChecksum))
	}
	return binary.BigEndian.AppendUint32(w, crc32.Checksum(w, crc32.MakeTable(crc32.Castagnoli)))
}

// appendEntry advances the time by a second.
func (f *fixture) appendEntry(batches ...logformat.Batch) state.Applied {
	f.now = f.now.Add(time.Second)
	position := f.reference.Position() + 1
	object := f.encodeEntry(position, batches...)
	require.NoError(f.t, f.bucket.Put(f.t.Context(), logformat.FormatKey(position), object))
	f.lastChecksum = logformat.ReadChecksum(object)
	entry := testassert.RequireOK(replica.DecodeEntry(testassert.RequireOK(logformat.DecodeEntry(object, f.Identity.ClusterID, position))(f.t)))(f.t)
	return testassert.RequireOK(f.reference.Apply([]state.Entry{entry}))(f.t)
}

// uploadCheckpoint can be called once.
func (f *fixture) uploadCheckpoint() {
	upload := checkpoint.NewSeedUpload(checkpoint.Config{
		Scheduler: scheduler.System{}, Repository: f.Repository, Logger: logger, FS: vfs.Default, Directory: filepath.Join(f.t.TempDir(), "snapshot"),
		WriteSnapshot: f.reference.Checkpoint, GetRevisionAndDate: f.reference.GetManifestBounds, ValidateFile: func(string) error { return nil },
	})
	require.NoError(f.t, upload.Stage(f.t.Context()))
	testassert.RequireOK(upload.Publish(f.t.Context()))(f.t)
}

// readKeys returns the keys of machine at revision, even if that is compacted.
func readKeys(t *testing.T, machine *state.Machine, revision int64) map[string]*mvccpb.KeyValue {
	view := testassert.RequireOK(machine.Store().NewView())(t)
	defer view.Close()
	keys := map[string]*mvccpb.KeyValue{}
	reader := testassert.RequireOK(view.ExtendHistory(revision))(t)
	require.NoError(t, reader.Scan(mvcc.Query{Key: []byte{0}, End: []byte{0}, Revision: revision}, func(keyValue *mvccpb.KeyValue) bool {
		keys[string(keyValue.Key)] = keyValue
		return true
	}))
	return keys
}

func formatKey(keyValue *mvccpb.KeyValue) string {
	return fmt.Sprintf("%q lease=%d create=%d mod=%d version=%d", keyValue.Value, keyValue.Lease, keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version)
}

func formatKeys(keys map[string]*mvccpb.KeyValue) map[string]string {
	formatted := map[string]string{}
	for key, keyValue := range keys {
		formatted[key] = formatKey(keyValue)
	}
	return formatted
}

// setStore routes the source's later requests through store.
func (f *fixture) setStore(store objectstore.Store) {
	f.Store.Store = store
	f.LogStore = logstore.New(f.Store, f.Identity)
}
