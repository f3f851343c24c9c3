package mvcc

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	readRetryCount = 3
	// compactionCategory is the write category of the outputs of a compaction.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// ErrUnreadableFile marks a failure at which Pebble met a damaged block or a failed read. It
// may panic next, so Options.OnFailure must record the failure durably before it returns.
var ErrUnreadableFile = errors.New("database file is unreadable")

// IsDamagedContent reports whether err, from Open, is due to the directory's content rather than the disk.
func IsDamagedContent(err error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return errors.Is(err, ErrStorage) && (!isSystemError || errno == syscall.ENOENT)
}

func (s *Store) noteUnreadableFile(err error) {
	_ = s.fail(fmt.Errorf("%w: %w", ErrUnreadableFile, err)) // The failure is reported through Err.
}

// compactionInputs holds the paths of the tables that compactions have begun to read, until they are validated.
type compactionInputs struct {
	// validationMutex makes a compaction wait while another one validates its inputs.
	validationMutex sync.Mutex
	mutex           sync.Mutex
	paths           []string
}

// noteCompaction runs under Pebble's mutex, so it leaves the validation to the
// Open of the first input or, at the latest, the Create of the first output.
func (f *engineFS) noteCompaction(info pebble.CompactionInfo) {
	f.inputs.mutex.Lock()
	defer f.inputs.mutex.Unlock()
	for _, level := range info.Input {
		for _, table := range level.Tables {
			f.inputs.paths = append(f.inputs.paths, f.store.formatTablePath(table.FileNum))
		}
	}
}

func (i *compactionInputs) isPending(path string) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Contains(i.paths, path)
}

// refusedInput is the first input of a compaction that must not run. The first
// block is the only one at whose read Pebble cannot be eliding a SingleDelete.
type refusedInput struct{ openedFile }

func (f refusedInput) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset == 0 {
		time.Sleep(failedCreateDelay) //nolint:forbidigo // This is Pebble's goroutine, and the store has failed.
		return 0, hideCause(f.store.Err())
	}
	return f.openedFile.ReadAt(buffer, offset)
}

func (f *engineFS) validateCompactionInputs() {
	f.inputs.validationMutex.Lock()
	defer f.inputs.validationMutex.Unlock()
	f.inputs.mutex.Lock()
	paths := f.inputs.paths
	f.inputs.paths = nil
	f.inputs.mutex.Unlock()
	for _, path := range paths {
		// A compaction without an output may have finished.
		if err := ValidateFile(f.FS, path); err != nil && !errors.Is(err, os.ErrNotExist) {
			f.store.noteUnreadableFile(fmt.Errorf("validate %s: %w", path, err))
		}
	}
}

// openedFile fails the store at a failed read, and then repeats the read to keep the error from Pebble.
type openedFile struct {
	vfs.File
	store *Store
	name  string
}

func (f openedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if f.store.IsPartial() && len(buffer) > 0 {
		if err := f.store.options.Partial.Fetch(Extent{f.name, offset, offset + int64(len(buffer))}, FetchForWriter); err != nil {
			return 0, f.store.fail(err)
		}
	}
	for range 1 + readRetryCount {
		if count, err = f.File.ReadAt(buffer, offset); count == len(buffer) {
			break
		}
		f.store.noteUnreadableFile(err)
	}
	return count, err
}
