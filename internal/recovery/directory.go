package recovery

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/localfs"
)

// The entries of a data directory; docs/storage.md describes them.
const (
	lockName     = "lock"
	markerName   = "restore-required"
	stateName    = "state"
	pinsName     = "pins"
	snapshotName = "snapshot"
	replayName   = "replay"
)

// dataDirectory is a locked data directory. The marker exists from before the
// state is deleted until its replacement is durable, so a crash in between
// cannot leave a partial state that looks whole.
type dataDirectory struct {
	fs   vfs.FS
	path string
	lock io.Closer
}

func lockDataDirectory(fs vfs.FS, path string) (*dataDirectory, error) {
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	names, err := fs.List(path)
	if err != nil {
		return nil, fmt.Errorf("read data directory: %w", err)
	}
	for _, name := range []string{stateName, pinsName, snapshotName, replayName} {
		if slices.Contains(names, name) && !slices.Contains(names, lockName) {
			return nil, fmt.Errorf("data directory %s contains %q but no %q, so it is not a member's (choose an empty --data-dir)", path, name, lockName)
		}
	}
	directory := &dataDirectory{fs: fs, path: path}
	if directory.lock, err = fs.Lock(directory.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("lock data directory %s (stop the member that uses it, or choose another --data-dir): %w", path, err)
	}
	err = errors.Join(localfs.SyncDirectory(fs, path), fs.RemoveAll(directory.getPath(snapshotName)), fs.RemoveAll(directory.getPath(replayName)))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("prepare data directory: %w", err), directory.lock.Close())
	}
	return directory, nil
}

// CheckDirectory returns the error that Open would get from locking path.
func CheckDirectory(fs vfs.FS, path string) error {
	directory, err := lockDataDirectory(fs, path)
	if err != nil {
		return err
	}
	return directory.lock.Close()
}

func (d *dataDirectory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *dataDirectory) isRestoreRequired() bool {
	_, err := d.fs.Stat(d.getPath(markerName))
	return !errors.Is(err, os.ErrNotExist)
}

// createMarker keeps a marker that names a checkpoint.
func (d *dataDirectory) createMarker() error {
	if _, isSet := d.readAnchorID(); isSet {
		return localfs.SyncDirectory(d.fs, d.path)
	}
	return localfs.CreateMarker(d.fs, d.getPath(markerName))
}

// requireRestore marks the state as unusable. On a disk too full even for the
// marker, it frees space by deleting the state first.
func (d *dataDirectory) requireRestore() error {
	if d.createMarker() == nil {
		return nil
	}
	return errors.Join(d.fs.RemoveAll(d.getPath(stateName)), localfs.SyncDirectory(d.fs, d.path))
}

// requireRestoreFrom is requireRestore with a marker that names checkpoint
// anchorID, unless the disk is too full for that.
func (d *dataDirectory) requireRestoreFrom(anchorID uint64) error {
	file, err := d.fs.Create(d.getPath(markerName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = fmt.Fprintln(file, anchorID)
		err = errors.Join(err, file.Sync(), file.Close(), localfs.SyncDirectory(d.fs, d.path))
	}
	if err != nil {
		return d.requireRestore()
	}
	return nil
}

// readAnchorID returns the argument of requireRestoreFrom, if the marker has one.
func (d *dataDirectory) readAnchorID() (anchorID uint64, isSet bool) {
	file, err := d.fs.Open(d.getPath(markerName))
	if err != nil {
		return 0, false
	}
	_, err = fmt.Fscanln(file, &anchorID)
	return anchorID, errors.Join(err, file.Close()) == nil
}

// clearState deletes the state, and leaves the marker until commitState.
func (d *dataDirectory) clearState() error {
	if err := d.requireRestore(); err != nil {
		return err
	}
	if err := d.fs.RemoveAll(d.getPath(stateName)); err != nil {
		return err
	}
	return d.createMarker()
}

// commitState removes the marker. The state's files must be synced.
func (d *dataDirectory) commitState() error {
	if err := localfs.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	if err := d.fs.Remove(d.getPath(markerName)); err != nil {
		return err
	}
	return localfs.SyncDirectory(d.fs, d.path)
}
