package mvcc

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/localfs"
)

const (
	// failedCreateDelay slows Pebble's endless retries of a failed flush.
	failedCreateDelay = 5 * time.Millisecond
	blobSuffix        = ".blob"
	tableSuffix       = ".sst"
	// rewriteCategory is the write category of the output of a blob rewrite.
	rewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"
)

// engineFS is the file system as Pebble sees it. It turns the disk faults on
// which Pebble 2.1.7 exits or panics, on its own goroutines, into a failure of
// the store:
//
//   - a failed write to anything but a table. The error is hidden from Pebble,
//     which is safe because a failed store answers nothing and drops all further
//     writes and removals, so the directory stays as after a crash;
//   - a failed rename or listing late in Open, which would free the database's memory under the compactions that it has started;
//   - a missing blob file or a damaged blob footer;
//   - a damaged block in a blob file that is being rewritten, or in a table that is being compacted;
//   - a read of such a file that fails transiently.
type engineFS struct {
	vfs.FS
	store *Store
	// rewriteInput is the path of the blob file being rewritten. Pebble runs one
	// rewrite at a time.
	rewriteInput atomic.Pointer[string]
	inputs       compactionInputs
	// hasCreatedFile is set once Open has read the directory, and may have started a compaction.
	hasCreatedFile atomic.Bool
}

func (f *engineFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	f.hasCreatedFile.Store(true)
	switch category {
	case rewriteCategory:
		f.validateRewriteInput()
	case compactionCategory:
		f.validateCompactionInputs()
	}
	if err = f.store.Err(); err == nil {
		file, err = f.FS.Create(name, category)
	}
	isTable := strings.HasSuffix(name, tableSuffix)
	isData := isTable || strings.HasSuffix(name, blobSuffix)
	if err = f.store.fail(err); err != nil {
		if isData {
			time.Sleep(failedCreateDelay) //nolint:forbidigo // This is Pebble's goroutine, and the store has failed.
			return nil, err
		}
		file = vfs.NewMemFile(nil)
	}
	buffer := bufio.NewWriterSize(file, f.store.limits.fileBufferBytes)
	return &createdFile{File: file, store: f.store, buffer: buffer, hidesErrors: !isTable, isCancellable: isTable && category == compactionCategory}, nil
}

func (f *engineFS) Rename(oldName, newName string) error {
	if f.store.Err() == nil {
		_ = f.store.fail(f.FS.Rename(oldName, newName)) // See engineFS.
	}
	return nil
}

func (f *engineFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if err != nil && f.hasCreatedFile.Load() {
		_ = f.store.fail(err) // See engineFS. Pebble only looks for obsolete files.
		return nil, nil
	}
	if f.store.options.Partial != nil {
		names = slices.DeleteFunc(names, func(name string) bool { return name == PartialMarkerName })
	}
	return names, err
}

func (f *engineFS) MkdirAll(path string, mode os.FileMode) error {
	return localfs.CreateDirectory(f.FS, path, mode)
}

func (f *engineFS) Remove(name string) error {
	if err := f.store.Err(); err != nil {
		return err
	}
	if f.store.IsPartial() {
		f.store.options.Partial.ForgetFile(f.PathBase(name))
	}
	return f.FS.Remove(name)
}

// noteRewrite runs under Pebble's mutex, so it leaves the validation to the
// Create of the rewrite's output, which precedes any read of the input.
func (f *engineFS) noteRewrite(info pebble.BlobFileRewriteInfo) {
	path := f.store.formatBlobPath(info.Input.DiskFileNum)
	f.rewriteInput.Store(&path)
}

func (f *engineFS) validateRewriteInput() {
	path := *f.rewriteInput.Load()
	if err := ValidateFile(f.FS, path); err != nil {
		_ = f.store.fail(fmt.Errorf("validate %s: %w", path, err)) // Create returns the failure.
	}
}

func (s *Store) formatBlobPath(fileNumber fmt.Stringer) string {
	return s.options.FS.PathJoin(s.options.Directory, fileNumber.String()+blobSuffix)
}

func (s *Store) formatTablePath(fileNumber fmt.Stringer) string {
	return s.options.FS.PathJoin(s.options.Directory, fileNumber.String()+tableSuffix)
}

// checkBlobFilesExist covers the files that are missing at Open. Pebble checks
// only tables then, and panics on a read without calling engineFS.Open.
func (s *Store) checkBlobFilesExist() (err error) {
	current, pin, err := pinVersion(s.database, s.database.DebugCurrentVersion)
	if err != nil {
		return err
	}
	defer closeIterator(pin, &err)
	for file := range current.BlobFiles.All() {
		if _, err := s.options.FS.Stat(s.formatBlobPath(file.Physical.FileNum)); err != nil {
			return err
		}
	}
	return nil
}

func (f *engineFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, blobSuffix) {
		if err := validateBlobFooter(f.FS, name); err != nil {
			// Pebble must not classify it as corruption.
			return nil, f.store.fail(fmt.Errorf("open %s: %w", name, hideCause(err)))
		}
	}
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, blobSuffix) && !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	// A compaction opens each input again for sequential reads.
	if slices.Contains(options, vfs.SequentialReadsOption) && f.inputs.isPending(name) {
		if f.validateCompactionInputs(); f.store.Err() != nil {
			return refusedInput{openedFile{file, f.store, f.PathBase(name)}}, nil //nolint:nilerr // Pebble ignores a failure of this Open.
		}
	}
	return openedFile{file, f.store, f.PathBase(name)}, nil
}

func validateBlobFooter(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return errors.Join(err, file.Close())
}

func (f *engineFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return openedDirectory{directory, f.store}, nil
}

func (f *engineFS) Unwrap() vfs.FS { return f.FS }

type openedDirectory struct {
	vfs.File
	store *Store
}

func (d openedDirectory) Sync() error {
	_ = d.store.fail(d.File.Sync()) // See engineFS.
	return nil
}

// createdFile merges Pebble's 4 KiB writes. Pebble only appends to a file that
// it has created, and syncs or closes it before anything reads it.
type createdFile struct {
	vfs.File
	store       *Store
	buffer      *bufio.Writer
	hidesErrors bool
	// isCancellable is set for the output table of a compaction.
	isCancellable bool
}

// runUnlessFailed runs operation only while the store is intact.
func (f *createdFile) runUnlessFailed(operation func() error) error {
	err := f.store.Err()
	if err == nil {
		err = f.store.fail(operation())
	}
	if f.hidesErrors {
		return nil
	}
	return err
}

func (f *createdFile) Write(data []byte) (int, error) {
	if f.isCancellable && f.store.cancelsCompactions.Load() {
		return 0, pebble.ErrCancelledCompaction
	}
	err := f.runUnlessFailed(func() error {
		_, err := f.buffer.Write(data)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *createdFile) Sync() error {
	return f.runUnlessFailed(func() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) })
}

func (f *createdFile) SyncData() error {
	return f.runUnlessFailed(func() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) })
}

func (f *createdFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.runUnlessFailed(func() (err error) {
		if err = f.buffer.Flush(); err == nil {
			fullSync, err = f.File.SyncTo(length)
		}
		return err
	})
	return fullSync, err
}

func (f *createdFile) Close() error {
	flushErr := f.runUnlessFailed(f.buffer.Flush)
	closeErr := f.File.Close()
	return errors.Join(flushErr, f.runUnlessFailed(func() error { return closeErr }))
}
