package historycheck

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"
)

// LargeDeletionKeyCount is the least number of keys in a deletion that counts as large.
const LargeDeletionKeyCount = 10_000

// RangeHistory is the record of requests that affect many numbered keys. Every
// write is repeated until it is acknowledged, so Writes alone determine each revision.
type RangeHistory struct {
	KeyCount int
	Writes   []RangeWrite
	Reads    []RangeRead
	Watches  []RangeWatch
}

// Span is the keys with the indexes from First up to, but not including, Limit.
type Span struct{ First, Limit int }

// Revoke is the Kind of a RangeWrite that revokes its Lease.
const Revoke Kind = "revoke"

// RangeWrite puts Value at each key of Span, deletes Span, or revokes Lease.
type RangeWrite struct {
	Kind Kind
	Span
	Value int64 `json:",omitempty"`
	Lease int64 `json:",omitempty"`
	Interval
	Revision     int64
	DeletedCount int `json:",omitempty"`
}

// Row is one version of a numbered key. Its zero Version means that the key is absent.
type Row struct {
	Index                                              int
	Value, CreateRevision, ModRevision, Version, Lease int64
}

// RangeRead has the number of keys in Span at Revision, and the first RowLimit of them.
type RangeRead struct {
	Endpoint string
	Span
	RowLimit int
	// Lease, if set, restricts the read to the keys that are attached to it.
	Lease int64 `json:",omitempty"`
	Interval
	// IsCurrent marks a default read without a past revision.
	IsCurrent bool `json:",omitempty"`
	Revision  int64
	Count     int
	Rows      []Row `json:",omitempty"`
}

// RangeWatch has one Change for each revision in each response, for all keys.
type RangeWatch struct {
	Name          string
	StartRevision int64
	Changes       []Change
}

// Change summarizes the events of one revision.
type Change struct {
	Revision   int64
	EventCount int
	// Checksum covers the new rows in order, and PreviousChecksum the rows that they replace.
	Checksum, PreviousChecksum uint32
}

// AddEvent adds the event that replaces previous with row. A deletion has only an Index and a ModRevision.
func (c *Change) AddEvent(row, previous Row) {
	previous.Index = row.Index
	c.EventCount++
	c.Checksum, c.PreviousChecksum = row.updateChecksum(c.Checksum), previous.updateChecksum(c.PreviousChecksum)
}

func (r Row) updateChecksum(checksum uint32) uint32 {
	var encoded []byte
	for _, field := range []int64{int64(r.Index), r.Value, r.CreateRevision, r.ModRevision, r.Version, r.Lease} {
		encoded = binary.AppendVarint(encoded, field)
	}
	return crc32.Update(checksum, crc32.IEEETable, encoded)
}

// rangeModel has the row of each index.
type rangeModel []Row

func (m rangeModel) applyWrite(write RangeWrite) Change {
	change := Change{Revision: write.Revision}
	for index := write.First; index < write.Limit; index++ {
		previous, row := m[index], Row{Index: index, ModRevision: write.Revision}
		switch {
		case write.Kind == Put:
			row.Value, row.Lease, row.Version, row.CreateRevision = write.Value, write.Lease, previous.Version+1, cmp.Or(previous.CreateRevision, write.Revision)
			m[index] = row
		case previous.Version == 0 || write.Kind == Revoke && previous.Lease != write.Lease:
			continue
		default:
			m[index] = Row{}
		}
		change.AddEvent(row, previous)
	}
	return change
}

func (m rangeModel) readSpan(read RangeRead) (count int, rows []Row) {
	for index := read.First; index < read.Limit; index++ {
		if row := &m[index]; row.Version != 0 && (read.Lease == 0 || row.Lease == read.Lease) {
			if count++; count <= read.RowLimit {
				rows = append(rows, *row)
			}
		}
	}
	return count, rows
}

// replayWrites calls visitWrite after each write, and visitRead at the revision of each read.
func (h *RangeHistory) replayWrites(visitWrite func(RangeWrite, Change), visitRead func(RangeRead, rangeModel)) {
	// A write without effect reports the revision of an earlier one.
	getSequence := func(write RangeWrite) int64 {
		if write.Kind == Put || write.DeletedCount > 0 {
			return 2 * write.Revision
		}
		return 2*write.Revision + 1
	}
	writes := slices.SortedStableFunc(slices.Values(h.Writes), func(a, b RangeWrite) int { return cmp.Compare(getSequence(a), getSequence(b)) })
	reads := slices.SortedFunc(slices.Values(h.Reads), func(a, b RangeRead) int { return cmp.Compare(a.Revision, b.Revision) })
	model := make(rangeModel, h.KeyCount)
	for _, write := range writes {
		for ; len(reads) > 0 && reads[0].Revision < write.Revision; reads = reads[1:] {
			visitRead(reads[0], model)
		}
		visitWrite(write, model.applyWrite(write))
	}
	for _, read := range reads {
		visitRead(read, model)
	}
}

// checkRangeDeletions requires every count and row to be that of a whole number of writes.
func checkRangeDeletions(r *resolution, report reportFunc) {
	observed := buildGlobalFrontier(r.History)
	checkOrder := func(start time.Duration, revision int64, request any) {
		if known := observed.getRevisionBefore(start); revision < known {
			report("revision %d was visible before the call of %+v", known, request)
		}
	}
	r.Ranges.replayWrites(func(write RangeWrite, change Change) {
		checkOrder(write.Start, write.Revision, write)
		if write.Kind == Delete && write.DeletedCount != change.EventCount {
			report("expected %d deleted keys in %+v", change.EventCount, write)
		}
	}, func(read RangeRead, model rangeModel) {
		if read.IsCurrent {
			checkOrder(read.Start, read.Revision, read)
		}
		if count, rows := model.readSpan(read); count != read.Count || !slices.Equal(rows, read.Rows) {
			report("expected the count %d and the rows %+v in %+v", count, rows, read)
		}
	})
}

// checkRangeEvents requires each watch to deliver every revision once, whole and in order.
func checkRangeEvents(r *resolution, report reportFunc) {
	var changes []Change
	r.Ranges.replayWrites(func(_ RangeWrite, change Change) {
		if change.EventCount > 0 {
			changes = append(changes, change)
		}
	}, func(RangeRead, rangeModel) {})
	for _, watch := range r.Ranges.Watches {
		index, _ := slices.BinarySearchFunc(changes, watch.StartRevision, func(change Change, revision int64) int { return cmp.Compare(change.Revision, revision) })
		for _, actual := range watch.Changes {
			var expected Change
			if index < len(changes) {
				expected = changes[index]
			}
			if index++; actual.Revision <= r.CompactedRevision {
				expected.PreviousChecksum = actual.PreviousChecksum
			}
			if actual != expected {
				report("watch %s received %+v, expected %+v", watch.Name, actual, expected)
				break
			}
		}
	}
}

// CountLargeDeletions counts the writes that deleted at least LargeDeletionKeyCount keys.
func (h *RangeHistory) CountLargeDeletions() int {
	return countMatches(h.Writes, func(write RangeWrite) bool { return write.DeletedCount >= LargeDeletionKeyCount })
}

func measureRangeCoverage(r *resolution) Coverage {
	var watchedCount int
	for _, watch := range r.Ranges.Watches {
		watchedCount += countMatches(watch.Changes, func(change Change) bool { return change.EventCount >= LargeDeletionKeyCount })
	}
	return Coverage{
		{"large deletions", r.Ranges.CountLargeDeletions(), 1},
		{"large deletions in watches", watchedCount, 1},
		{"reads of deleted ranges", len(r.Ranges.Reads), 50},
		{"reads of attached keys", countMatches(r.Ranges.Reads, func(read RangeRead) bool { return read.Lease != 0 }), 1},
	}
}
