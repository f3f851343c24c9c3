package datadir

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/localfs"
)

// Verdict says whether the bucket continues a database's history. Only a confirmed database may be deleted. Each other
// verdict is the name of the file that marks such a database, and of the directory that keeps it once it is replaced.
type Verdict string

const (
	// Confirmed is also the verdict on a database whose position the log still holds.
	Confirmed Verdict = ""
	// Unconfirmed means that the log is truncated, and no checksum shows that the checkpoints continue the database.
	Unconfirmed Verdict = "unconfirmed"
	// Diverged means that a hash or a checksum contradicts the database.
	Diverged Verdict = "diverged"
)

// ReleaseReplaced follows the first read barrier of the state.
func (d *Directory) ReleaseReplaced() error { return d.releaseDatabase(ReplacedName) }

// releaseDatabase deletes the database called name if it is confirmed, and otherwise keeps it for the operator.
func (d *Directory) releaseDatabase(name string) error {
	if exists, err := d.checkExists(name); !exists {
		return err
	}
	result := d.GetVerdict(name)
	if result == Confirmed {
		return d.removeAll(name)
	}
	// Any of the kept databases may be the only copy of what the bucket has lost.
	keptName := string(result)
	if d.Contains(keptName) {
		if err := d.fs.Rename(d.GetPath(keptName), d.fs.PathJoin(d.path, name, earlierName)); err != nil {
			return err
		}
	}
	return d.fs.Rename(d.GetPath(name), d.GetPath(keptName))
}

// MarkState records the verdict on the state. A later comparison can confirm an unconfirmed state, but not a diverged one.
func (d *Directory) MarkState(result Verdict) {
	if d.verdicts[StateName] != Diverged {
		d.verdicts[StateName] = result
	}
	if result == Confirmed {
		_ = d.fs.Remove(d.fs.PathJoin(d.path, StateName, string(Unconfirmed))) // A mark that remains only keeps the database.
	}
	_ = d.saveStateVerdict() // InstallIncoming repeats this.
}

func (d *Directory) saveStateVerdict() error {
	if d.verdicts[StateName] == Confirmed || !d.Contains(StateName) {
		return nil
	}
	return localfs.CreateMarker(d.fs, d.fs.PathJoin(d.path, StateName, string(d.verdicts[StateName])))
}

// GetVerdict returns the verdict on the database called name. One that does not exist counts as confirmed.
func (d *Directory) GetVerdict(name string) Verdict {
	for _, result := range []Verdict{Diverged, Unconfirmed} {
		if d.Contains(d.fs.PathJoin(name, string(result))) || d.verdicts[name] == result && d.Contains(name) {
			return result
		}
	}
	return Confirmed
}

// FindProtectedDatabase returns the path of the state or of the replaced database, if it must not be deleted.
func (d *Directory) FindProtectedDatabase() (path string, isFound bool) {
	for _, name := range []string{ReplacedName, StateName} {
		if d.GetVerdict(name) != Confirmed {
			return d.GetPath(name), true
		}
	}
	return "", false
}

// DeleteStates frees the space of the state and of the replaced database, which must be confirmed, and leaves restoreRequiredFile.
func (d *Directory) DeleteStates() error {
	if err := d.RequireRestore(); err != nil {
		return err
	}
	return errors.Join(d.releaseDatabase(StateName), d.ReleaseReplaced(), d.CreateRestoreRequiredFile())
}

// listKeptDatabases returns the paths of the databases in the data directory at path that only an operator may delete.
func listKeptDatabases(fs vfs.FS, path string) (paths []string) {
	directory := &Directory{fs: fs, path: path}
	for _, result := range []Verdict{Diverged, Unconfirmed} {
		if exists, _ := directory.checkExists(string(result)); exists { // The result only adds to a message.
			paths = append(paths, directory.GetPath(string(result)))
		}
	}
	if directory.GetVerdict(ReplacedName) != Confirmed {
		paths = append(paths, directory.GetPath(ReplacedName))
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
