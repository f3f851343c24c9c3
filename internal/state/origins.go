package state

import (
	"bytes"
	"fmt"
	"sort"
	"sync"
	"unsafe"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// maxOriginBytes covers about 20 minutes of the reference load.
const maxOriginBytes = 16 << 20

// Origins says which commands of one entry created the revisions above BaseRevision, through LastRevision.
// The log alone cannot tell, because apply refuses some commands and skips some batches.
type Origins struct {
	Position uint64
	// Date is in Unix milliseconds.
	Date                       int64
	BaseRevision, LastRevision int64
	// RevisionCounts has, for each of Entry.Batches, the number of its commands that
	// were applied, and for each of those the number of revisions that it created.
	RevisionCounts []byte
}

// CommandIndex locates a command in an Entry.
type CommandIndex struct{ Batch, Command int }

// ListCommands returns the command of each revision, in order.
func (o Origins) ListCommands() ([]CommandIndex, error) {
	var indexes []CommandIndex
	expectedCount := uint64(max(o.LastRevision-o.BaseRevision, 0))
	r := codec.NewReader(o.RevisionCounts)
	for batch := 0; r.HasMore(); batch++ {
		for index := range r.ReadCount() {
			for count := r.ReadUint(); count > 0 && uint64(len(indexes)) <= expectedCount; count-- {
				indexes = append(indexes, CommandIndex{batch, index})
			}
		}
	}
	if uint64(len(indexes)) != expectedCount {
		r.Fail(fmt.Errorf("they do not add up to revisions %d to %d", o.BaseRevision+1, o.LastRevision))
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("decode the revision counts of position %d: %w", o.Position, err)
	}
	return indexes, nil
}

func (o Origins) getSize() int { return int(unsafe.Sizeof(o)) + len(o.RevisionCounts) }

// originList holds the Origins of the newest entries that created a revision. It is
// local to a process and has no influence on the state.
type originList struct {
	mutex   sync.Mutex
	entries []Origins
	size    int
	// startRevision and startDate are those of the state that precedes entries.
	startRevision, startDate int64
	// doubtfulSpans cover the DateBounds of the entries whose clocks disagreed.
	doubtfulSpans []timeSpan
}

func (l *originList) observeBounds(bounds DateBounds) {
	if bounds.Earliest != bounds.Latest {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.doubtfulSpans = addSpan(l.doubtfulSpans, timeSpan{start: max(bounds.Earliest, 1), end: bounds.Latest}, bounds.Earliest)
	}
}

// add copies added.RevisionCounts.
func (l *originList) add(added Origins) {
	added.RevisionCounts = bytes.Clone(added.RevisionCounts)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries, l.size = append(l.entries, added), l.size+added.getSize()
	for l.size > maxOriginBytes && len(l.entries) > 1 {
		oldest := l.entries[0]
		l.entries[0] = Origins{}
		l.entries, l.size, l.startRevision, l.startDate = l.entries[1:], l.size-oldest.getSize(), oldest.LastRevision, oldest.Date
	}
}

// GetOriginsStart returns the revision above which ListOrigins knows all.
func (m *Machine) GetOriginsStart() int64 {
	l := &m.applier.origins
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.startRevision
}

// ListOrigins returns those of the first limit entries that created a revision above afterRevision and have
// a date above afterDate. It returns false if one may precede Open, or have been forgotten,
// or if the clocks disagree on whether an entry follows afterDate.
func (m *Machine) ListOrigins(afterRevision, afterDate int64, limit int) (entries []Origins, isComplete bool) {
	const maxResultBytes = 1 << 20
	l := &m.applier.origins
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// No command precedes revision 1.
	if max(afterRevision, 1) < l.startRevision && afterDate < l.startDate || containsTimestamp(l.doubtfulSpans, afterDate) {
		return nil, false
	}
	first := sort.Search(len(l.entries), func(index int) bool {
		return l.entries[index].LastRevision > afterRevision && l.entries[index].Date > afterDate
	})
	for index, size := first, 0; index < len(l.entries) && len(entries) < limit && size < maxResultBytes; index++ {
		entries, size = append(entries, l.entries[index]), size+l.entries[index].getSize()
	}
	return entries, true
}
