// Package datadir owns the files of a member's data directory, and decides which
// database may be deleted. It sends no request to the object store.
package datadir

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

// The entries of a data directory; docs/formats.md describes them.
const (
	lockName            = "lock"
	restoreRequiredFile = "restore-required"
	StateName           = "state"
	pinsName            = "pins" // Only releases up to 0.1.2 write it.
	SnapshotName        = "snapshot"
	ReplayName          = "replay"
	InspectionName      = "inspection"
	IncomingName        = "incoming"
	ReplacedName        = "replaced"
	appliedName         = "applied-entries"
	stopName            = "contradiction.json"
	ownerName           = "owner.json"
	// earlierName, inside a diverged or unconfirmed database, is the previous one.
	earlierName = "earlier"
)

var errMalformed = errors.New("file is malformed")

// Directory is a locked data directory. Its invariants are:
//
//   - restoreRequiredFile exists from before the state is moved or deleted until its replacement
//     is durable, so a crash in between cannot leave a partial state that looks whole.
//   - Only releaseDatabase deletes a database that has been the state, and only a confirmed one.
//
// One task at a time may call the methods that mark, move or delete a database.
type Directory struct {
	fs   vfs.FS
	path string
	lock io.Closer
	// verdicts duplicates the marks of the state and of the replaced database, for which a full disk has no room.
	verdicts map[string]Verdict
}

// Lock creates and locks the data directory at path, and deletes its temporary databases.
func Lock(fs vfs.FS, path string) (*Directory, error) {
	if err := localfs.CreateDirectory(fs, path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	directory, err := lockExisting(fs, path)
	if err != nil {
		return nil, err
	}
	err = errors.Join(localfs.SyncDirectory(fs, path), directory.removeAll(pinsName, SnapshotName, ReplayName, InspectionName, IncomingName))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("prepare data directory: %w", err), directory.lock.Close())
	}
	return directory, nil
}

// lockExisting deletes nothing.
func lockExisting(fs vfs.FS, path string) (*Directory, error) {
	names, err := fs.List(path)
	if err != nil {
		return nil, fmt.Errorf("read data directory: %w", err)
	}
	for _, name := range []string{StateName, pinsName, SnapshotName, ReplayName, InspectionName, IncomingName, ReplacedName, string(Diverged), string(Unconfirmed)} {
		if slices.Contains(names, name) && !slices.Contains(names, lockName) {
			return nil, fmt.Errorf("data directory %s contains %q but no %q, so it is not a member's (choose an empty --data-dir)", path, name, lockName)
		}
	}
	directory := &Directory{fs: fs, path: path, verdicts: map[string]Verdict{}}
	if directory.lock, err = fs.Lock(directory.GetPath(lockName)); err != nil {
		return nil, fmt.Errorf("lock data directory %s (stop the member that uses it, or choose another --data-dir): %w", path, err)
	}
	return directory, nil
}

// CheckDirectory returns the error that Open would get from locking path.
func CheckDirectory(fs vfs.FS, path string) error {
	directory, err := Lock(fs, path)
	if err != nil {
		return err
	}
	return directory.lock.Close()
}

// Close unlocks the directory.
func (d *Directory) Close() error { return d.lock.Close() }

// FS returns the file system of the directory.
func (d *Directory) FS() vfs.FS { return d.fs }

// Path returns the argument of Lock.
func (d *Directory) Path() string { return d.path }

// RemoveTemporary deletes the database called name, which must be IncomingName or ReplayName.
func (d *Directory) RemoveTemporary(name string) error {
	if name != IncomingName && name != ReplayName {
		panic("datadir: " + name + " is not a temporary database")
	}
	return d.removeAll(name)
}

// GetPath returns the path of the entry called name.
func (d *Directory) GetPath(name string) string { return d.fs.PathJoin(d.path, name) }

// Contains is also true if the file system cannot tell, so a deletion needs checkExists.
func (d *Directory) Contains(name string) bool {
	exists, err := d.checkExists(name)
	return exists || err != nil
}

func (d *Directory) checkExists(name string) (bool, error) {
	_, err := d.fs.Stat(d.GetPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (d *Directory) removeAll(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, d.fs.RemoveAll(d.GetPath(name)))
	}
	return err
}

// writeJSON replaces the file called name atomically and durably.
func (d *Directory) writeJSON(name string, value any) error {
	temporaryPath := d.GetPath(name + ".tmp")
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(value), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := d.fs.Rename(temporaryPath, d.GetPath(name)); err != nil {
		return err
	}
	return localfs.SyncDirectory(d.fs, d.path)
}

func (d *Directory) readJSON(name string, value any) error {
	file, err := d.fs.Open(d.GetPath(name))
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%s: %w: %w", d.GetPath(name), errMalformed, err)
	}
	return nil
}

// IsRestoreRequired reports whether the state must not be opened.
func (d *Directory) IsRestoreRequired() bool { return d.Contains(restoreRequiredFile) }

// CreateRestoreRequiredFile keeps a restoreRequiredFile that names a checkpoint.
func (d *Directory) CreateRestoreRequiredFile() error {
	if _, isSet := d.ReadReplayBaseID(); isSet {
		return localfs.SyncDirectory(d.fs, d.path)
	}
	return localfs.CreateMarker(d.fs, d.GetPath(restoreRequiredFile))
}

// RequireRestore marks the state as unusable. On a disk too full even for the
// file, it sets the state aside instead.
func (d *Directory) RequireRestore() error {
	if d.CreateRestoreRequiredFile() == nil {
		return nil
	}
	return errors.Join(d.setStateAside(), localfs.SyncDirectory(d.fs, d.path))
}

// RequireRestoreFrom is RequireRestore with a restoreRequiredFile that names checkpoint
// replayBaseID, unless the disk is too full for that. It marks the state as diverged.
func (d *Directory) RequireRestoreFrom(replayBaseID uint64) error {
	d.MarkState(Diverged)
	file, err := d.fs.Create(d.GetPath(restoreRequiredFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = fmt.Fprintln(file, replayBaseID)
		err = errors.Join(err, file.Sync(), file.Close(), localfs.SyncDirectory(d.fs, d.path))
	}
	if err != nil {
		return d.RequireRestore()
	}
	return nil
}

// ReadReplayBaseID returns the argument of RequireRestoreFrom, if restoreRequiredFile has one.
func (d *Directory) ReadReplayBaseID() (replayBaseID uint64, isSet bool) {
	file, err := d.fs.Open(d.GetPath(restoreRequiredFile))
	if err != nil {
		return 0, false
	}
	_, err = fmt.Fscanln(file, &replayBaseID)
	return replayBaseID, errors.Join(err, file.Close()) == nil
}

// setStateAside keeps the state until the member serves again with all data, because the checkpoint or
// the log above it may turn out to be incomplete. If an earlier state is still kept,
// this one has never served or is partial, and a checkpoint and the log reproduce it.
func (d *Directory) setStateAside() error {
	hasReplaced, err := d.checkExists(ReplacedName)
	if err != nil {
		return err
	}
	if hasReplaced {
		return d.releaseDatabase(StateName)
	}
	if !d.Contains(StateName) {
		return nil
	}
	if err := d.fs.Rename(d.GetPath(StateName), d.GetPath(ReplacedName)); err != nil {
		return err
	}
	d.verdicts[ReplacedName] = d.verdicts[StateName]
	return nil
}

// InstallIncoming makes the incoming database the state. Its files must be synced.
func (d *Directory) InstallIncoming() error {
	for _, step := range []func() error{
		d.saveStateVerdict,
		d.CreateRestoreRequiredFile,
		d.setStateAside,
		func() error {
			delete(d.verdicts, StateName)
			return d.fs.Rename(d.GetPath(IncomingName), d.GetPath(StateName))
		},
		func() error { return localfs.SyncDirectory(d.fs, d.path) },
		func() error { return d.fs.Remove(d.GetPath(restoreRequiredFile)) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return localfs.SyncDirectory(d.fs, d.path)
}
