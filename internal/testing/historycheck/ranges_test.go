package historycheck

import "slices"

// The indexes of the reads in newValidRangeHistory.
const (
	readBeforeDeletion = iota
	readAfterDeletion
	readOfNewPut
	readOfAttachedKeys
	readAfterRevocation
)

// newValidRangeHistory puts three keys with a lease, deletes two, puts one of
// those without the lease, and revokes the lease.
func newValidRangeHistory() RangeHistory {
	all := Span{0, 3}
	leased := []Row{{0, 1, 20, 20, 1, 7}, {1, 1, 20, 20, 1, 7}, {2, 1, 20, 20, 1, 7}}
	recreated := Row{1, 2, 22, 22, 1, 0}
	changes := []Change{{Revision: 20}, {Revision: 21}, {Revision: 22}, {Revision: 23}}
	for _, row := range leased {
		changes[0].AddEvent(row, Row{})
	}
	changes[1].AddEvent(Row{Index: 0, ModRevision: 21}, leased[0])
	changes[1].AddEvent(Row{Index: 1, ModRevision: 21}, leased[1])
	changes[2].AddEvent(recreated, Row{})
	changes[3].AddEvent(Row{Index: 2, ModRevision: 23}, leased[2])
	return RangeHistory{
		KeyCount: 3,
		Writes: []RangeWrite{
			{Kind: Put, Span: all, Value: 1, Lease: 7, Interval: Interval{2000, 2005}, Revision: 20},
			{Kind: Delete, Span: Span{0, 2}, Interval: Interval{2010, 2015}, Revision: 21, DeletedCount: 2},
			{Kind: Put, Span: Span{1, 2}, Value: 2, Interval: Interval{2020, 2025}, Revision: 22},
			{Kind: Revoke, Span: all, Lease: 7, Interval: Interval{2030, 2035}, Revision: 23},
		},
		Reads: []RangeRead{
			readBeforeDeletion:  {Span: all, RowLimit: 1, Interval: Interval{2040, 2045}, Revision: 20, Count: 3, Rows: leased[:1]},
			readAfterDeletion:   {Span: all, Interval: Interval{2016, 2019}, IsCurrent: true, Revision: 21, Count: 1},
			readOfNewPut:        {Span: Span{1, 2}, RowLimit: 1, Revision: 22, Count: 1, Rows: []Row{recreated}},
			readOfAttachedKeys:  {Span: all, Lease: 7, Revision: 22, Count: 1},
			readAfterRevocation: {Span: all, RowLimit: 3, Revision: 23, Count: 1, Rows: []Row{recreated}},
		},
		Watches: []RangeWatch{{StartRevision: 20, Changes: changes}, {StartRevision: 22, Changes: slices.Clone(changes[2:3])}},
	}
}

var rangeDeletionDefects = map[string]func(*History){
	"a wrong number of deleted keys":  func(h *History) { h.Ranges.Writes[1].DeletedCount = 1 },
	"a count sees half of a deletion": func(h *History) { h.Ranges.Reads[readAfterDeletion].Count = 2 },
	"a past read lacks a deleted key": func(h *History) { h.Ranges.Reads[readBeforeDeletion].Rows = nil },
	"a put continues a deleted key":   func(h *History) { h.Ranges.Reads[readOfNewPut].Rows[0].Version = 2 },
	"a deleted key stays attached":    func(h *History) { h.Ranges.Reads[readOfAttachedKeys].Count = 2 },
	"a former lease deletes a new key": func(h *History) {
		h.Ranges.Reads[readAfterRevocation].Count, h.Ranges.Reads[readAfterRevocation].Rows = 0, nil
	},
	"a default read misses a deletion": func(h *History) {
		h.Ranges.Reads[readAfterDeletion].Revision, h.Ranges.Reads[readAfterDeletion].Count = 20, 3
	},
}

var rangeEventDefects = map[string]func(*History){
	"a deletion is missing":  func(h *History) { h.Ranges.Watches[0].Changes = slices.Delete(h.Ranges.Watches[0].Changes, 1, 2) },
	"an event is missing":    func(h *History) { h.Ranges.Watches[0].Changes[1].EventCount-- },
	"a wrong previous value": func(h *History) { h.Ranges.Watches[0].Changes[1].PreviousChecksum++ },
	"a change repeats":       func(h *History) { h.Ranges.Watches[0].Changes = slices.Repeat(h.Ranges.Watches[0].Changes, 2) },
}
