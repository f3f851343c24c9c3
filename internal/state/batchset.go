package state

import (
	"cmp"
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// batchRun is a run of consecutive sequences of one incarnation.
type batchRun struct {
	incarnation uint64
	first, last uint64
	// expiresAt is the latest expiry of any batch in the run.
	expiresAt int64
}

// batchSet holds the applied batches that have not expired, as sorted runs. A
// run is dropped only after all its batches have expired, and an expired batch
// is skipped without a lookup, so no batch applies twice. A live proposer takes
// one run, plus one for each recent gap in its sequences.
type batchSet struct {
	runs []batchRun
}

// findRun returns the index of the first run that is not wholly before the batch.
func (s *batchSet) findRun(incarnation, sequence uint64) (index int, containsBatch bool) {
	index, _ = slices.BinarySearchFunc(s.runs, batchRun{incarnation: incarnation, last: sequence}, func(run, target batchRun) int {
		return cmp.Or(cmp.Compare(run.incarnation, target.incarnation), cmp.Compare(run.last, target.last))
	})
	return index, index < len(s.runs) && s.runs[index].incarnation == incarnation && s.runs[index].first <= sequence
}

// LacksBatch reports whether the state cannot have applied an entry with this batch. It
// cannot tell for a batch that has expired. It must not run concurrently with Apply.
func (m *Machine) LacksBatch(incarnation, sequence uint64, expiresAt int64) bool {
	_, containsBatch := m.applier.batches.findRun(incarnation, sequence)
	return !containsBatch && expiresAt >= m.LogTime()
}

// insert adds a batch and reports whether it was absent.
func (s *batchSet) insert(incarnation, sequence uint64, expiresAt int64) bool {
	added := batchRun{incarnation: incarnation, first: sequence, last: sequence, expiresAt: expiresAt}
	index, containsBatch := s.findRun(incarnation, sequence)
	if containsBatch {
		return false
	}
	start, end := index, index
	if index < len(s.runs) && s.runs[index].incarnation == incarnation {
		next := s.runs[index]
		if next.first == sequence+1 {
			added.last, added.expiresAt = next.last, max(added.expiresAt, next.expiresAt)
			end++
		}
	}
	if index > 0 {
		if previous := s.runs[index-1]; previous.incarnation == incarnation && previous.last+1 == sequence {
			added.first, added.expiresAt = previous.first, max(added.expiresAt, previous.expiresAt)
			start--
		}
	}
	s.runs = slices.Replace(s.runs, start, end, added)
	return true
}

func (s *batchSet) removeExpired(logTime int64) {
	s.runs = slices.DeleteFunc(s.runs, func(run batchRun) bool { return run.expiresAt < logTime })
}

func (s *batchSet) encode(w *codec.Writer) {
	w.WriteCount(len(s.runs))
	for _, run := range s.runs {
		w.WriteUint(run.incarnation)
		w.WriteUint(run.first)
		w.WriteUint(run.last)
		w.WriteInt(run.expiresAt)
	}
}

func (s *batchSet) decode(r *codec.Reader) {
	s.runs = codec.ReadList(r, func() batchRun {
		return batchRun{incarnation: r.ReadUint(), first: r.ReadUint(), last: r.ReadUint(), expiresAt: r.ReadInt()}
	})
}
