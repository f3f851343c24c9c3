package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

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
	appliedName  = "applied-entries"
	stopName     = "contradiction.json"
	ownerName    = "owner.json"
	// earlierName, inside a diverged or unconfirmed database, is the previous one.
	earlierName = "earlier"
)

// verdict says whether the bucket continues a database's history. Only a confirmed database may be deleted. Each other
// verdict is the name of the file that marks such a database, and of the directory that keeps it once it is replaced.
type verdict string

const (
	confirmed verdict = ""
	// unconfirmed means that the log is truncated, and no checksum shows that the checkpoints continue the database.
	unconfirmed verdict = "unconfirmed"
	// diverged means that a hash or a checksum contradicts the database.
	diverged verdict = "diverged"
)

var errMalformed = errors.New("file is malformed")

// dataDirectory is a locked data directory. The marker exists from before the
// state is moved or deleted until its replacement is durable, so a crash in
// between cannot leave a partial state that looks whole.
type dataDirectory struct {
	fs   vfs.FS
	path string
	lock io.Closer
	// verdicts duplicates the marks of the state and of the replaced database, for which a full disk has no room.
	verdicts map[string]verdict
}

func lockDataDirectory(fs vfs.FS, path string) (*dataDirectory, error) {
	if err := localfs.CreateDirectory(fs, path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	names, err := fs.List(path)
	if err != nil {
		return nil, fmt.Errorf("read data directory: %w", err)
	}
	for _, name := range []string{stateName, pinsName, snapshotName, replayName, incomingName, replacedName, string(diverged), string(unconfirmed)} {
		if slices.Contains(names, name) && !slices.Contains(names, lockName) {
			return nil, fmt.Errorf("data directory %s contains %q but no %q, so it is not a member's (choose an empty --data-dir)", path, name, lockName)
		}
	}
	directory := &dataDirectory{fs: fs, path: path, verdicts: map[string]verdict{}}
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
	d.markState(diverged)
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
	if hasReplaced {
		return d.releaseDatabase(stateName)
	}
	if !d.contains(stateName) {
		return nil
	}
	if err := d.fs.Rename(d.getPath(stateName), d.getPath(replacedName)); err != nil {
		return err
	}
	d.verdicts[replacedName] = d.verdicts[stateName]
	return nil
}

// installIncoming makes the incoming database the state. Its files must be synced.
func (d *dataDirectory) installIncoming() error {
	for _, step := range []func() error{
		d.saveStateVerdict,
		d.createMarker,
		d.setStateAside,
		func() error {
			delete(d.verdicts, stateName)
			return d.fs.Rename(d.getPath(incomingName), d.getPath(stateName))
		},
		func() error { return localfs.SyncDirectory(d.fs, d.path) },
		func() error { return d.fs.Remove(d.getPath(markerName)) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return localfs.SyncDirectory(d.fs, d.path)
}

// releaseReplaced follows the first read barrier of the state.
func (d *dataDirectory) releaseReplaced() error { return d.releaseDatabase(replacedName) }

// releaseDatabase deletes the database called name if it is confirmed, and otherwise keeps it for the operator.
func (d *dataDirectory) releaseDatabase(name string) error {
	if exists, err := d.checkExists(name); !exists {
		return err
	}
	result := d.getVerdict(name)
	if result == confirmed {
		return d.removeAll(name)
	}
	// Any of the kept databases may be the only copy of what the bucket has lost.
	keptName := string(result)
	if d.contains(keptName) {
		if err := d.fs.Rename(d.getPath(keptName), d.fs.PathJoin(d.path, name, earlierName)); err != nil {
			return err
		}
	}
	return d.fs.Rename(d.getPath(name), d.getPath(keptName))
}

// markState records the verdict on the state. A later comparison can confirm an unconfirmed state, but not a diverged one.
func (d *dataDirectory) markState(result verdict) {
	if d.verdicts[stateName] != diverged {
		d.verdicts[stateName] = result
	}
	if result == confirmed {
		_ = d.fs.Remove(d.fs.PathJoin(d.path, stateName, string(unconfirmed))) // A mark that remains only keeps the database.
	}
	_ = d.saveStateVerdict() // installIncoming repeats this.
}

func (d *dataDirectory) saveStateVerdict() error {
	if d.verdicts[stateName] == confirmed || !d.contains(stateName) {
		return nil
	}
	return localfs.CreateMarker(d.fs, d.fs.PathJoin(d.path, stateName, string(d.verdicts[stateName])))
}

// getVerdict returns the verdict on the database called name. One that does not exist counts as confirmed.
func (d *dataDirectory) getVerdict(name string) verdict {
	for _, result := range []verdict{diverged, unconfirmed} {
		if d.contains(d.fs.PathJoin(name, string(result))) || d.verdicts[name] == result && d.contains(name) {
			return result
		}
	}
	return confirmed
}

// findProtectedDatabase returns the path of the state or of the replaced database, if it must not be deleted.
func (d *dataDirectory) findProtectedDatabase() (path string, isFound bool) {
	for _, name := range []string{replacedName, stateName} {
		if d.getVerdict(name) != confirmed {
			return d.getPath(name), true
		}
	}
	return "", false
}

// deleteStates frees the space of the state and of the replaced database, which must be confirmed, and leaves the marker.
func (d *dataDirectory) deleteStates() error {
	if err := d.requireRestore(); err != nil {
		return err
	}
	return errors.Join(d.releaseDatabase(stateName), d.releaseReplaced(), d.createMarker())
}

// listKeptDatabases returns the paths of the databases in the data directory at path that only an operator may delete.
func listKeptDatabases(fs vfs.FS, path string) (paths []string) {
	directory := &dataDirectory{fs: fs, path: path}
	for _, result := range []verdict{diverged, unconfirmed} {
		if exists, _ := directory.checkExists(string(result)); exists { // The result only adds to a message.
			paths = append(paths, directory.getPath(string(result)))
		}
	}
	if directory.getVerdict(replacedName) != confirmed {
		paths = append(paths, directory.getPath(replacedName))
	}
	return paths
}

// DescribeKeptDatabases returns the advice for a full disk, or "" if the data directory at path keeps no database.
func DescribeKeptDatabases(fs vfs.FS, path string) string {
	paths := listKeptDatabases(fs, path)
	if len(paths) == 0 {
		return ""
	}
	return fmt.Sprintf("the member never deletes %s, which may be the only copy of acknowledged writes "+
		"(move it to another disk, or delete it if the bucket was not rolled back)", strings.Join(paths, " or "))
}
