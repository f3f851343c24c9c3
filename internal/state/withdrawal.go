package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// An attachment has the second format only if it has a creator.
	withdrawalsFormatVersion, creatorFormatVersion = 1, 2
	// maxWithdrawnRuns is an apply rule. Each gap between runs is a call that
	// succeeded or still waits. A withdrawal past the limit keeps the key, which is safe.
	maxWithdrawnRuns = 64
)

// attachment is the value of the record that attaches a key to its lease, so it is removed with the key.
type attachment struct {
	// creator is nil unless recordLockCreator has set it.
	creator        *Creator
	createRevision int64
	// runs are the withdrawn versions. They are sorted, and neither overlap nor touch.
	runs []versionRun
}

type versionRun struct{ first, last int64 }

func (s *attachment) encode(w *codec.Writer) {
	if s.creator == nil {
		w.WriteUint(withdrawalsFormatVersion)
	} else {
		w.WriteUint(creatorFormatVersion)
		s.creator.encode(w)
	}
	w.WriteInt(s.createRevision)
	codec.WriteList(w, s.runs, func(w *codec.Writer, run versionRun) {
		w.WriteInt(run.first)
		w.WriteInt(run.last)
	})
}

func (s *attachment) decode(r *codec.Reader) {
	if !r.HasMore() {
		return // An attachment is empty until it has a creator or a withdrawal.
	}
	if version := r.ReadUint(); version == creatorFormatVersion {
		s.creator = decodeCreator(r)
	} else if version != withdrawalsFormatVersion {
		r.Fail(fmt.Errorf("%w: attachment version %d", mvcc.ErrUnknownFormat, version))
	}
	s.createRevision = r.ReadInt()
	s.runs = codec.ReadList(r, func() versionRun { return versionRun{r.ReadInt(), r.ReadInt()} })
}

func (s *attachment) addVersion(version int64) {
	added, start := versionRun{version, version}, 0
	for start < len(s.runs) && s.runs[start].last < version-1 {
		start++
	}
	end := start
	for ; end < len(s.runs) && s.runs[end].first <= version+1; end++ {
		added = versionRun{min(added.first, s.runs[end].first), max(added.last, s.runs[end].last)}
	}
	if end > start || len(s.runs) < maxWithdrawnRuns {
		s.runs = slices.Replace(s.runs, start, end, added)
	}
}

// withdrawCandidate deletes the key if every put of it belongs to a failed call.
func (a *applier) withdrawCandidate(withdrawal *command.Withdrawal) error {
	a.meter.add(work{keys: 2*lookupCost + 2*writeCost})
	current, err := a.batch.Get(withdrawal.Key, true)
	if err != nil || current == nil || current.CreateRevision != withdrawal.CreateRevision {
		return err
	}
	recordKey := formatLeaseKey(prefixAttachment, current.Lease, withdrawal.Key)
	var withdrawn attachment
	if isAttached, err := readRecord(a.batch, recordKey, withdrawn.decode); err != nil || !isAttached {
		return err
	}
	if withdrawn.createRevision != current.CreateRevision {
		withdrawn = attachment{creator: withdrawn.creator, createRevision: current.CreateRevision}
	}
	withdrawn.addVersion(withdrawal.Version)
	if withdrawn.runs[0] == (versionRun{1, current.Version}) {
		_, err = a.batch.DeleteRange(withdrawal.Key, nil, false, a.recordDeletion)
		return err
	}
	a.writeHashedRecord(recordKey, withdrawn.encode)
	return nil
}

// ErrWithdrawalDropped reports a withdrawal past maxWithdrawnRuns. A repetition finds room once other calls have failed.
var ErrWithdrawalDropped = errors.New("too many calls of the key are withdrawn out of order")

// CheckWithdrawn returns ErrWithdrawalDropped if the key of an applied withdrawal exists without a record of it.
func (m *Machine) CheckWithdrawn(withdrawal *command.Withdrawal) error {
	view, err := m.store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	current, err := view.Get(withdrawal.Key, true)
	if err != nil || current.GetCreateRevision() != withdrawal.CreateRevision {
		return err
	}
	var withdrawn attachment
	isAttached, err := readRecord(view, formatLeaseKey(prefixAttachment, current.Lease, withdrawal.Key), withdrawn.decode)
	isRecorded := slices.ContainsFunc(withdrawn.runs, func(run versionRun) bool { return run.first <= withdrawal.Version && withdrawal.Version <= run.last })
	if err == nil && isAttached && !isRecorded {
		return ErrWithdrawalDropped
	}
	return err
}
