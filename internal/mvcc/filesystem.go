package mvcc

import (
	"bufio"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failedCreateDelay slows Pebble's endless retries of a failed flush.
const failedCreateDelay = 5 * time.Millisecond

// engineFS is the file system as Pebble sees it.
type engineFS struct {
	vfs.FS
	store *Store
}

// Create refuses new files once the store has failed. Pebble does not expect
// Fatalf to return, and must not build on a manifest whose write has failed.
func (f engineFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.store.Err(); err != nil {
		time.Sleep(failedCreateDelay)
		return nil, err
	}
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return bufferedFile{file, bufio.NewWriterSize(file, f.store.limits.fileBufferBytes)}, nil
}

func (f engineFS) Unwrap() vfs.FS { return f.FS }

// bufferedFile merges Pebble's 4 KiB writes. Pebble only appends to a file that
// it has created, and syncs or closes it before anything reads it.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f bufferedFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f bufferedFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
