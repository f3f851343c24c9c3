package datadir

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/localfs"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const stopFormatVersion = 1

// StopKind says what ends a stop.
type StopKind string

const (
	// StopForGap is a log entry that the member needs and cannot read. The member's
	// state is correct, and a checkpoint above the entry ends the stop.
	StopForGap StopKind = "gap"
	// StopUntilRepaired ends when the store again holds all that the member has read.
	StopUntilRepaired StopKind = "until_repaired"
	// StopPermanent has evidence that a later start could not check again.
	StopPermanent StopKind = "permanent"
	// StopForReport follows the stop report of another data directory. It is not recorded, and ends with that report.
	StopForReport StopKind = "report"
)

// StopError reports that the member has stopped because the store contradicts
// itself. The data directory is intact.
type StopError struct {
	Cause     *objectstore.ContradictionError
	directory string
	Kind      StopKind
	// Position is that of a restore from directory, or 0 if that is unknown.
	Position uint64
}

func (e *StopError) Unwrap() error { return e.Cause }

func (e *StopError) Error() string {
	var repair string
	switch e.Kind {
	case StopForReport:
		return fmt.Sprintf("%v. The bucket may lack acknowledged writes, so this member does not start. Follow the message of the member that stopped, "+
			"or delete %s to accept the data in the bucket", e.Cause, e.Cause.Key)
	case StopForGap:
		repair = "Start a member whose data directory is past this entry, so that it writes a checkpoint above it, or put the object back."
	case StopUntilRepaired:
		repair = "Put the original objects back and start the member again, or give it an empty directory if other members still serve."
	default:
		repair = "Give it an empty directory if other members still serve."
	}
	if e.Cause.Key == cluster.IdentityKey {
		// A member that has missed the seal cannot tell, and a rebuild would fork the cluster.
		repair = "If the cluster was moved and its old prefix deleted, start the member with the new --store. " + repair
	}
	return fmt.Sprintf("%v. This member has stopped and has kept %s, which may be the last correct copy of the data. Run `tailrace verify`. %s Otherwise %s",
		e.Cause, e.directory, repair, formatRebuildAdvice(e.directory, e.Position))
}

// formatRebuildAdvice names position, because a deleted prefix no longer shows which member is the most advanced.
func formatRebuildAdvice(directory string, position uint64) string {
	extent := "an unknown position"
	if position != 0 {
		extent = fmt.Sprint("position ", position)
	}
	return fmt.Sprintf("create a new cluster from the most advanced member, because the others lack acknowledged writes. This one has the log up to %s. "+
		"Only if no other member's message names a higher one, run `tailrace restore --from-data-dir %s --store NEW-URL`", extent, directory)
}

// stopRecord keeps a stop in force across restarts, even if its evidence disappears.
type stopRecord struct {
	FormatVersion int      `json:"format_version"`
	Kind          StopKind `json:"kind"`
	Key           string   `json:"key"`
	Evidence      string   `json:"evidence"`
}

// NewStop returns a stop for the object at key, without recording it.
func (d *Directory) NewStop(kind StopKind, key, evidence string) *StopError {
	return &StopError{Cause: &objectstore.ContradictionError{Key: key, Evidence: evidence}, directory: d.path, Kind: kind}
}

// SaveStop records stop for the next Open. It replaces no record but that of a gap.
func (d *Directory) SaveStop(stop *StopError) error {
	if previous, _ := d.LoadStop(); previous != nil && previous.Kind != StopForGap { // An unreadable record is replaced.
		return nil
	}
	err := d.writeJSON(stopName, stopRecord{stopFormatVersion, stop.Kind, stop.Cause.Key, stop.Cause.Evidence})
	if err != nil && stop.Kind != StopForGap {
		// An empty record needs no free space, and counts as a permanent stop.
		err = localfs.CreateMarker(d.fs, d.GetPath(stopName))
	}
	if err != nil {
		return fmt.Errorf("record the stop in %s: %w", d.GetPath(stopName), err)
	}
	return nil
}

// LoadStop returns the recorded stop, or nil.
func (d *Directory) LoadStop() (*StopError, error) {
	var record stopRecord
	switch err := d.readJSON(stopName, &record); {
	case errors.Is(err, os.ErrNotExist):
		return nil, nil
	case errors.Is(err, errMalformed), err == nil && record.FormatVersion != stopFormatVersion:
		return d.NewStop(StopPermanent, "an object", "was named in this member's log, but "+stopName+" is empty, damaged or of another format version"), nil
	case err != nil:
		return nil, err
	}
	return d.NewStop(record.Kind, record.Key, record.Evidence), nil
}

// ClearStop deletes the recorded stop.
func (d *Directory) ClearStop() error {
	return errors.Join(d.fs.Remove(d.GetPath(stopName)), localfs.SyncDirectory(d.fs, d.path))
}

// ReadStop returns the *StopError that the data directory at path records, or nil.
func ReadStop(fs vfs.FS, path string) error {
	directory := &Directory{fs: fs, path: path}
	stop, err := directory.LoadStop()
	if stop != nil {
		stop.Position = lockAndReadStoredPosition(fs, path)
		return stop
	}
	return err
}

// DescribeLostPrefix is for a prefix without a cluster. It returns the advice for the
// data directory at path, or nil if that has no data.
func DescribeLostPrefix(fs vfs.FS, path string) error {
	position := lockAndReadStoredPosition(fs, path)
	if position == 0 {
		return nil
	}
	// A rebuild would fork a cluster whose old prefix was deleted after a move.
	if owner, _ := (&Directory{fs: fs, path: path}).loadOwner(); owner.MovedToURL != "" {
		return fmt.Errorf("the data directory's cluster has moved to %q (use that as --store). Only if that prefix is lost, %s", owner.MovedToURL, formatRebuildAdvice(path, position))
	}
	return fmt.Errorf("the data directory holds a cluster's data. If its prefix is lost, %s", formatRebuildAdvice(path, position))
}
