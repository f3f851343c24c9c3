package state

import (
	"cmp"
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// checkpointAge holds AgeClock.Millis at a tick at or above the position of checkpoint id.
type checkpointAge struct {
	id          uint64
	startMillis int64
}

// checkpointAges is immutable, and in ascending order of id.
type checkpointAges []checkpointAge

func compareCheckpointAges(a, b checkpointAge) int { return cmp.Compare(a.id, b.id) }

func (ages checkpointAges) findStart(id uint64) (startMillis int64, found bool) {
	index, found := slices.BinarySearchFunc(ages, checkpointAge{id: id}, compareCheckpointAges)
	if !found {
		return 0, false
	}
	return ages[index].startMillis, true
}

// FindCheckpointStart returns the AgeClock.Millis from which a verified or retained checkpoint ages.
// found is false until a tick has followed its position.
func (m *Machine) FindCheckpointStart(id uint64) (startMillis int64, found bool) {
	return m.committed.Load().checkpointAges.findStart(id)
}

// startCheckpointAges follows a tick or a change of the catalog.
func (a *applier) startCheckpointAges() {
	var ages checkpointAges
	addCheckpoint := func(id, position uint64) {
		if startMillis, found := a.checkpointAges.findStart(id); found {
			ages = append(ages, checkpointAge{id: id, startMillis: startMillis})
		} else if position <= a.clock.age.TickPosition {
			ages = append(ages, checkpointAge{id: id, startMillis: a.clock.age.Millis})
		}
	}
	for _, retained := range a.catalog.Retained {
		addCheckpoint(retained.ID, retained.Position)
	}
	for _, verified := range a.catalog.Verified {
		addCheckpoint(verified.ID, verified.Position)
	}
	if slices.SortFunc(ages, compareCheckpointAges); !slices.Equal(ages, a.checkpointAges) {
		a.checkpointAges = ages
		a.writeHashedRecord([]byte{prefixCheckpointAges}, a.checkpointAges.encode)
	}
}

func (ages checkpointAges) encode(w *codec.Writer) {
	w.WriteUint(clockRecordVersion)
	codec.WriteList(w, ages, func(w *codec.Writer, age checkpointAge) {
		w.WriteUint(age.id)
		w.WriteInt(age.startMillis)
	})
}

func (s *snapshot) decodeCheckpointAges(r *codec.Reader) {
	readClockRecordVersion(r)
	s.checkpointAges = codec.ReadList(r, func() checkpointAge { return checkpointAge{id: r.ReadUint(), startMillis: r.ReadInt()} })
}
