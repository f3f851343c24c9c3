package state

import (
	"fmt"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const backupFloorVersion = 1

// backupFloor is the Summary.RequestFloor of a state that was restored at FeatureStrictApply or later, and otherwise zero.
type backupFloor struct{ timestamp int64 }

func loadBackupFloor(loader metadataLoader, summary Summary, settings command.Settings) error {
	if summary.RequestFloor == 0 || settings.FeatureVersion < command.FeatureStrictApply {
		return nil
	}
	return loadRecord(loader, []byte{prefixBackupFloor}, (&backupFloor{timestamp: summary.RequestFloor}).encode)
}

func (f *backupFloor) encode(w *codec.Writer) {
	w.WriteUint(backupFloorVersion)
	w.WriteInt(f.timestamp)
}

func (f *backupFloor) decode(r *codec.Reader) {
	if version := r.ReadUint(); version != backupFloorVersion {
		r.Fail(fmt.Errorf("%w: backup floor version %d", mvcc.ErrUnknownFormat, version))
	}
	f.timestamp = r.ReadInt()
}
