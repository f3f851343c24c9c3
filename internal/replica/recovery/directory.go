package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/localfs"
)

// The entries of a data directory; docs/storage.md describes them.
const (
	lockName     = "lock"
	markerName   = "restore-required"
	stateName    = "state"
	pinsName     = "pins" // Only releases up to 0.1.2 write it.
	snapshotName = "snapshot"
	replayName   = "replay"
	incomingName = "incoming"
	replacedName = "replaced"
	// divergedName and unconfirmedName also name the file that marks such a database while it is the state.
	divergedName    = "diverged"
	unconfirmedName = "unconfirmed"
	appliedName     = "applied-entries"
	stopName        = "contradiction.json"
	ownerName       = "owner.json"
	// earlierName, inside a diverged or unconfirmed database, is the previous one.
	earlierName = "earlier"
)

var errMalformed = errors.New("file is malformed")

// dataDirectory is a locked data directory. The marker exists from before the
// state is moved or deleted until its replacement is durable, so a crash in
// between cannot leave a partial state that looks whole.
type dataDirectory struct {
	fs   vfs.FS
	path string
	lock io.Closer
}

func lockDataDirectory(fs vfs.FS, path string) (*dataDirectory, error) {
	if err := localfs.CreateDirectory(fs, path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	names, err := fs.List(path)
	if err != nil {
		return nil, fmt.Errorf("read data directory: %w", err)
	}
	for _, name := range []string{stateName, pinsName, snapshotName, replayName, incomingName, replacedName, divergedName, unconfirmedName} {
		if slices.Contains(names, name) && !slices.Contains(names, lockName) {
			return nil, fmt.Errorf("data directory %s contains %q but no %q, so it is not a member's (choose an empty --data-dir)", path, name, lockName)
		}
	}
	directory := &dataDirectory{fs: fs, path: path}
	if directory.lock, err = fs.Lock(directory.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("lock data directory %s (stop the member that uses it, or choose another --data-dir): %w", path, err)
	}
	err = errors.Join(localfs.SyncDirectory(fs, path), directory.removeAll(pinsName, snapshotName, replayName, incomingName))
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

// contains is also true if the file system cannot tell, so a deletion needs checkExists.
func (d *dataDirectory) contains(name string) bool {
	exists, err := d.checkExists(name)
	return exists || err != nil
}

func (d *dataDirectory) checkExists(name string) (bool, error) {
	_, err := d.fs.Stat(d.getPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (d *dataDirectory) removeAll(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, d.fs.RemoveAll(d.getPath(name)))
	}
	return err
}

// writeJSON replaces the file called name atomically and durably.
func (d *dataDirectory) writeJSON(name string, value any) error {
	temporaryPath := d.getPath(name + ".tmp")
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(value), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.fs.Rename(temporaryPath, d.getPath(name)); err != nil {
		return err
	}
	return localfs.SyncDirectory(d.fs, d.path)
}

func (d *dataDirectory) readJSON(name string, value any) error {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%s: %w: %w", d.getPath(name), errMalformed, err)
	}
	return nil
}

func (d *dataDirectory) isRestoreRequired() bool { return d.contains(markerName) }

// createMarker keeps a marker that names a checkpoint.
func (d *dataDirectory) createMarker() error {
	if _, isSet := d.readReplayBaseID(); isSet {
		return localfs.SyncDirectory(d.fs, d.path)
	}
	return localfs.CreateMarker(d.fs, d.getPath(markerName))
}

// requireRestore marks the state as unusable. On a disk too full even for the
// marker, it sets the state aside instead.
func (d *dataDirectory) requireRestore() error {
	if d.createMarker() == nil {
		return nil
	}
	return errors.Join(d.setStateAside(), localfs.SyncDirectory(d.fs, d.path))
}

// requireRestoreFrom is requireRestore with a marker that names checkpoint
// replayBaseID, unless the disk is too full for that. It marks the state as diverged.
func (d *dataDirectory) requireRestoreFrom(replayBaseID uint64) error {
	d.markDiverged()
	file, err := d.fs.Create(d.getPath(markerName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = fmt.Fprintln(file, replayBaseID)
		err = errors.Join(err, file.Sync(), file.Close(), localfs.SyncDirectory(d.fs, d.path))
	}
	if err != nil {
		return d.requireRestore()
	}
	return nil
}

// readReplayBaseID returns the argument of requireRestoreFrom, if the marker has one.
func (d *dataDirectory) readReplayBaseID() (replayBaseID uint64, isSet bool) {
	file, err := d.fs.Open(d.getPath(markerName))
	if err != nil {
		return 0, false
	}
	_, err = fmt.Fscanln(file, &replayBaseID)
	return replayBaseID, errors.Join(err, file.Close()) == nil
}

// setStateAside keeps the state until the member serves again, because the log
// above a checkpoint may turn out to be incomplete. If an earlier state is still kept,
// this one has never served, and a checkpoint and the log reproduce it.
func (d *dataDirectory) setStateAside() error {
	hasReplaced, err := d.checkExists(replacedName)
	if err != nil {
		return err
	}
	if hasReplaced || !d.contains(stateName) {
		return d.removeAll(stateName)
	}
	return d.fs.Rename(d.getPath(stateName), d.getPath(replacedName))
}

// installIncoming makes the incoming database the state. Its files must be synced.
func (d *dataDirectory) installIncoming() error {
	for _, step := range []func() error{
		d.createMarker,
		d.setStateAside,
		func() error { return d.fs.Rename(d.getPath(incomingName), d.getPath(stateName)) },
		func() error { return localfs.SyncDirectory(d.fs, d.path) },
		func() error { return d.fs.Remove(d.getPath(markerName)) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return localfs.SyncDirectory(d.fs, d.path)
}

// releaseReplaced follows the first read barrier of the state. A state with another hash
// is kept for the operator: a changed log causes that too, if no checksum shows the change.
func (d *dataDirectory) releaseReplaced(hasDiverged bool) error {
	if hasReplaced, err := d.checkExists(replacedName); !hasReplaced {
		return err
	}
	keptName := divergedName
	if !hasDiverged && !d.isMarkedDiverged(replacedName) {
		if keptName = unconfirmedName; !d.contains(d.fs.PathJoin(replacedName, unconfirmedName)) {
			return d.removeAll(replacedName)
		}
	}
	// Any of the kept databases may be the only copy of what the bucket has lost.
	if d.contains(keptName) {
		if err := d.fs.Rename(d.getPath(keptName), d.fs.PathJoin(d.path, replacedName, earlierName)); err != nil {
			return err
		}
	}
	return d.fs.Rename(d.getPath(replacedName), d.getPath(keptName))
}

func (d *dataDirectory) markDiverged() {
	// A wrong state must be replaced even without this mark, which Manager.hasDiverged duplicates until a restart.
	_ = localfs.CreateMarker(d.fs, d.fs.PathJoin(d.path, stateName, divergedName))
}

func (d *dataDirectory) isMarkedDiverged(name string) bool {
	return d.contains(d.fs.PathJoin(name, divergedName))
}

// markUnconfirmed makes releaseReplaced keep the state. A truncated log cannot show that the checkpoints
// continue it: the bucket may have been rolled back, and the state may be the only copy of what was lost.
func (d *dataDirectory) markUnconfirmed() error {
	return localfs.CreateMarker(d.fs, d.fs.PathJoin(d.path, stateName, unconfirmedName))
}

// deleteStates frees the space of every database but the diverged one, and leaves the marker.
func (d *dataDirectory) deleteStates() error {
	if err := errors.Join(d.removeAll(unconfirmedName), d.requireRestore()); err != nil {
		return err
	}
	return errors.Join(d.removeAll(stateName, replacedName), d.createMarker())
}
