package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// StoppedState is the database in the data directory of a stopped member, open for reading.
type StoppedState struct {
	*state.Machine
	directory *Directory
}

// OpenStoppedState opens the most advanced database in the data directory
// options.Directory, and keeps members from starting on it until Close. It reads
// nothing from a bucket, and warns through options.Logger of what the database may lack.
func OpenStoppedState(options state.Options) (*StoppedState, error) {
	path := options.Directory
	if !(&Directory{fs: options.FS, path: path}).Contains(lockName) {
		return nil, fmt.Errorf("%s is not a member's data directory: it has no file %q", path, lockName)
	}
	directory, err := lockExisting(options.FS, path)
	if err != nil {
		return nil, err
	}
	machine, err := directory.openMostAdvanced(options)
	if err != nil {
		return nil, errors.Join(err, directory.lock.Close())
	}
	return &StoppedState{machine, directory}, nil
}

func (d *Directory) openMostAdvanced(options state.Options) (*state.Machine, error) {
	owner, err := d.loadOwner()
	if err != nil {
		return nil, err
	}
	if options.InitialSettings = cmp.Or(owner.InitialSettings, command.FallbackSettings()); owner.ClusterID == 0 {
		options.Logger.Warn("the data directory does not record the settings of `tailrace init`; pass those that were not the defaults", "missing_file", ownerName)
	}
	isDiverged := false
	var machine *state.Machine
	var openErr error
	for _, name := range []string{StateName, ReplacedName} {
		if options.Directory = d.GetPath(name); !d.Contains(name) {
			continue
		}
		if machine != nil && machine.Position() > 0 && d.GetVerdict(name) == Diverged {
			options.Logger.Warn("skipping a database that differs from the other members'", "directory", options.Directory)
			continue
		}
		opened, err := state.OpenReadOnly(options)
		if err != nil {
			options.Logger.Warn("skipping a database that does not open", "directory", options.Directory, "error", err)
			openErr = cmp.Or(openErr, err)
			continue
		}
		if machine == nil || opened.Position() > machine.Position() {
			machine, opened, isDiverged = opened, machine, d.GetVerdict(name) == Diverged
		}
		if opened != nil {
			_ = opened.Close() // Nothing was written.
		}
	}
	if isDiverged || d.IsRestoreRequired() {
		options.Logger.Warn("the member had found its database damaged, or different from the other members'; prefer another member's directory")
	}
	if machine == nil || machine.Position() == 0 {
		if machine != nil {
			_ = machine.Close() // Nothing was written.
		}
		return nil, errors.Join(fmt.Errorf("data directory %s has no database with data", d.path), openErr)
	}
	// A file that cannot be read counts as empty.
	if applied, _ := loadAppliedEntries(d.fs, d.GetPath(appliedName), owner.ClusterID); applied.GetLastPosition() > machine.Position() {
		options.Logger.Warn("the member was killed before it had stored all entries that it applied; another member's directory may have them",
			"stored_position", machine.Position(), "applied_position", applied.GetLastPosition())
	} else if applied.GetLastPosition() < machine.Position() {
		options.Logger.Warn("the data directory does not record the last applied entry, as in release 0.1; if the member was killed, the database can lack its last 30 s of writes",
			"stored_position", machine.Position())
	}
	return machine, nil
}

// ReadStoredPosition returns the position that OpenStoppedState would find, or 0. After a crash, it is below
// the last applied one. The directory must be locked, and its databases closed.
func (d *Directory) ReadStoredPosition() uint64 {
	const cacheSize = 1 << 20
	machine, err := d.openMostAdvanced(state.Options{FS: d.fs, CacheSize: cacheSize, Deterministic: true, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return 0
	}
	defer machine.Close()
	return machine.Position()
}

// lockAndReadStoredPosition is ReadStoredPosition for a directory that this process has not locked.
func lockAndReadStoredPosition(fs vfs.FS, path string) uint64 {
	if !(&Directory{fs: fs, path: path}).Contains(lockName) {
		return 0
	}
	directory, err := Lock(fs, path)
	if err != nil {
		return 0
	}
	defer directory.lock.Close()
	return directory.ReadStoredPosition()
}

// Close closes the database and unlocks the data directory.
func (s *StoppedState) Close() error { return errors.Join(s.Machine.Close(), s.directory.lock.Close()) }
