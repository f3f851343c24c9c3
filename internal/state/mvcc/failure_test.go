package mvcc

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// writeUntilFailure commits and flushes until the store reports an error.
func writeUntilFailure(store *Store, rounds int) error {
	for index := range rounds {
		batch, err := store.NewBatch()
		if err != nil {
			return err
		}
		// Each round adds an L0 sublevel, so compactions run too.
		_, _ = batch.Put(formatTestKey(0), bytes.Repeat([]byte{byte(index)}, 100), 0, false) // Commit repeats the error.
		if _, err := batch.Commit(); err != nil {
			return err
		}
		if err := store.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func TestFullDiskFailsTheStoreAtAnyWrite(t *testing.T) {
	for _, isDeterministic := range []bool{true, false} {
		for failingWrite := int64(1); failingWrite < 260; failingWrite += 3 {
			var remainingWrites, callbackCount atomic.Int64
			remainingWrites.Store(1 << 30)
			disk := vfs.NewMem()
			fileSystem := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isRemoval := operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpFileClose
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !isRemoval && remainingWrites.Add(-1) <= 0 {
					return syscall.ENOSPC
				}
				return nil
			}))
			store := openTestStore(t, Options{FS: fileSystem, Deterministic: isDeterministic, OnFailure: func(error) { callbackCount.Add(1) }})
			remainingWrites.Store(failingWrite)

			require.ErrorIs(t, writeUntilFailure(store, 1000), ErrStorage)
			_, err := store.NewView()
			require.ErrorIs(t, err, ErrStorage)
			require.ErrorIs(t, store.Close(), ErrStorage)
			require.EqualValues(t, 1, callbackCount.Load())

			reopened := openTestStore(t, Options{FS: disk, Deterministic: true})
			require.GreaterOrEqual(t, reopened.Revision(), store.Revision()-1)
			computeDigest(t, reopened)
			require.NoError(t, reopened.Close())
		}
	}
}

func TestFullDiskFailsOpen(t *testing.T) {
	for failingWrite := int64(1); ; failingWrite++ {
		var writeCount atomic.Int64
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && writeCount.Add(1) >= failingWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
		store, err := Open(Options{Directory: "store", FS: fileSystem, Deterministic: true})
		if err == nil {
			require.Greater(t, failingWrite, int64(10))
			_ = store.Close() // The disk is full by now.
			return
		}
		require.ErrorIs(t, err, ErrStorage)
	}
}

func TestDamagedFileGivesErrorOrRightAnswer(t *testing.T) {
	original := t.TempDir()
	store, err := Open(Options{Directory: original, Deterministic: true})
	require.NoError(t, err)
	putKeys(t, store, 0, 300)
	expected := computeDigest(t, store)
	require.NoError(t, store.Close())
	files, err := os.ReadDir(original)
	require.NoError(t, err)

	detectedCount := 0
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), ".sst") && !strings.HasSuffix(file.Name(), ".blob") {
			continue
		}
		content, err := os.ReadFile(filepath.Join(original, file.Name()))
		require.NoError(t, err)
		for offset := len(content) - 1; offset >= 0; offset -= 1 + (len(content)-offset)/4 {
			damaged := filepath.Join(t.TempDir(), "store")
			require.NoError(t, os.CopyFS(damaged, os.DirFS(original)))
			flipped := bytes.Clone(content)
			flipped[offset] ^= 0x10
			require.NoError(t, os.WriteFile(filepath.Join(damaged, file.Name()), flipped, 0o600))
			if actual, err := readDigest(damaged); err != nil {
				require.ErrorIs(t, err, ErrStorage)
				detectedCount++
			} else {
				require.Equal(t, expected, actual, "%s at offset %d", file.Name(), offset)
			}
		}
	}
	require.Greater(t, detectedCount, 20)
}

func TestMissingBlobFileFailsOpen(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 10)
	require.NoError(t, store.Close())
	fileSystem := store.options.FS
	names, err := fileSystem.List("store")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, blobSuffix) {
			require.NoError(t, fileSystem.Remove(fileSystem.PathJoin("store", name)))
		}
	}
	_, err = Open(store.options)
	require.ErrorIs(t, err, ErrStorage)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func readDigest(directory string) (uint64, error) {
	store, err := Open(Options{Directory: directory, Deterministic: true, ReadOnly: true})
	if err != nil {
		return 0, err
	}
	defer store.Close()
	view, err := store.NewView()
	if err != nil {
		return 0, err
	}
	defer view.Close()
	return view.computeDigest()
}

func TestAbandonedBatchFailsTheStoreAndIsDiscarded(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 10)
	expected := computeDigest(t, store)
	batch, err := store.NewBatch()
	require.NoError(t, err)
	for index := range 100 {
		_, err := batch.Put(formatTestKey(index), make([]byte, 4096), 0, false)
		require.NoError(t, err)
	}
	batch.Close()
	require.ErrorIs(t, store.Close(), errAbandonedBatch)

	store = openTestStore(t, store.options)
	require.Equal(t, expected, computeDigest(t, store))
	require.Equal(t, 10, countRows(store))
}

// overwriteUntil overwrites a random third of the keys, compacts and flushes
// until isDone returns true or the store fails. Every flush then leaves a blob
// file that becomes partly garbage. It returns the expected values.
func overwriteUntil(store *Store, isDone func() bool) (map[string][]byte, error) {
	expected := map[string][]byte{}
	for round := 0; !isDone(); round++ {
		batch, err := store.NewBatch()
		if err != nil {
			return nil, err
		}
		for index := range 300 {
			if key := formatTestKey(index); round == 0 || rand.IntN(3) == 0 {
				expected[string(key)] = bytes.Repeat(fmt.Appendf(nil, "%s@%d ", key, round), 5+rand.IntN(30))
				_, _ = batch.Put(key, expected[string(key)], 0, false) // Commit repeats the error.
				batch.EndTransaction()
			}
		}
		_ = batch.Compact(batch.Stats().Revision)
		if _, err := batch.Commit(); err != nil {
			return nil, err
		}
		if err := store.Flush(); err != nil {
			return nil, err
		}
		// Rewrites have the lowest priority, so Pebble must become idle.
		for store.Err() == nil && store.database.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(time.Millisecond)
		}
	}
	return expected, nil
}

func TestValuesSurviveBlobRewrites(t *testing.T) {
	store := openTestStore(t, Options{})
	expected, err := overwriteUntil(store, func() bool { return store.database.Metrics().Compact.BlobFileRewriteCount >= 30 })
	require.NoError(t, err)
	require.NoError(t, store.Checkpoint("checkpoint"))

	checkpoint, err := Open(Options{Directory: "checkpoint", FS: store.options.FS, ReadOnly: true, Deterministic: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, checkpoint.Close()) })
	actual := map[string][]byte{}
	require.NoError(t, openTestView(t, checkpoint).Scan(Query{Key: []byte{0}, End: []byte{0}}, func(keyValue *mvccpb.KeyValue) bool {
		actual[string(keyValue.Key)] = keyValue.Value
		return true
	}))
	require.Equal(t, expected, actual)
}

// blobDamagingFS flips the first byte of every blob file that it creates.
type blobDamagingFS struct{ vfs.FS }

type damagedFile struct {
	vfs.File
	isDamaged bool
}

func (f blobDamagingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return &damagedFile{file, !strings.HasSuffix(name, blobSuffix)}, err
}

func (f *damagedFile) Write(data []byte) (int, error) {
	if !f.isDamaged {
		f.isDamaged = true
		data = append([]byte{data[0] ^ 1}, data[1:]...)
	}
	return f.File.Write(data)
}

func TestDamagedBlobFailsTheStoreInsteadOfItsRewrite(t *testing.T) {
	limits := deterministicLimits
	limits.chunkBytes = 16 << 10
	store, err := openWithLimits(Options{Directory: "store", FS: blobDamagingFS{vfs.NewMem()}}, &limits)
	require.NoError(t, err)
	_, err = overwriteUntil(store, func() bool { return false })
	require.ErrorIs(t, err, ErrStorage)
	require.ErrorIs(t, store.Close(), ErrStorage)
}

func TestBatchContinuesAfterFailedSpillUntilCommit(t *testing.T) {
	store, err := Open(Options{Directory: t.TempDir(), Deterministic: true})
	require.NoError(t, err)
	defer store.Close()
	batch, err := store.NewBatch()
	require.NoError(t, err)
	defer batch.Close() // Otherwise store.Close waits for the batch after a panic or a failed assertion.
	require.ErrorIs(t, store.fail(io.ErrShortWrite), ErrStorage)
	for index := range 3 {
		_, err := batch.Put(formatTestKey(index), make([]byte, store.limits.spillBytes), 0, false)
		require.ErrorIs(t, err, ErrStorage)
	}
	_, err = batch.Commit()
	require.ErrorIs(t, err, ErrStorage)
}
