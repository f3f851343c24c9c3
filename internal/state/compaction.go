package state

import (
	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// markCount is how many marks divide the retention time, and as many again the
// history size. It bounds the mark list and sets the step of automatic compaction.
const markCount = 32

// minSmallMarkIntervalMillis spaces the marks of little history. It is an apply rule.
const minSmallMarkIntervalMillis = 1000

// historyMark records that revision was current at time, a value of getHistoryTime.
type historyMark struct {
	time, revision, totalHistoryBytes int64
}

// getHistoryTime returns the milliseconds of the clock by which history ages.
func (s *snapshot) getHistoryTime() int64 {
	if s.hasAgeClock() {
		return s.clock.age.Millis
	}
	return s.logTime
}

func (a *applier) compactHistory() error {
	previousCount := len(a.marks)
	err := a.compactToOldMarks()
	if len(a.marks) != previousCount {
		a.writeHashedRecord([]byte{prefixMarks}, a.encodeMarks)
	}
	return err
}

// compactToOldMarks compacts to the marks that are older than the retention time, one by one, while there is too much history.
func (a *applier) compactToOldMarks() error {
	// A request ends with the first compaction, which may free little. Below FeatureAgeClock, each mark needs another refusal.
	isRequested := a.hasAgeClock() && a.compactionRequest.getCauses(a.batch.Stats().CompactedRevision) != 0
	for len(a.marks) != 0 {
		oldest, stats := a.marks[0], a.batch.Stats()
		if a.settings.AutoCompaction && oldest.revision > stats.CompactedRevision {
			isOversized := isRequested || stats.HistoryBytes > a.settings.HistoryBytes || a.isShortOfSpace(stats)
			if !isOversized || !a.isBeyondRetention(oldest) {
				break
			}
			if err := a.batch.Compact(oldest.revision); err != nil {
				return err
			}
		}
		a.marks = a.marks[1:]
	}
	return nil
}

func (a *applier) isBeyondRetention(mark historyMark) bool {
	return a.getHistoryTime()-mark.time >= a.settings.HistoryRetention.Milliseconds()
}

// markRecentHistory marks history of any size, so that its age is known when a quota fills.
func (a *applier) markRecentHistory() (hasNewMark bool) {
	stats := a.batch.Stats()
	start := historyMark{revision: stats.CompactedRevision, totalHistoryBytes: stats.TotalHistoryBytes - stats.HistoryBytes}
	newest, stepBytes := start, a.settings.HistoryBytes/markCount
	if len(a.marks) != 0 {
		newest = a.marks[len(a.marks)-1]
	}
	growth, intervalMillis := stats.TotalHistoryBytes-newest.totalHistoryBytes, a.settings.HistoryRetention.Milliseconds()/markCount
	if growth <= stepBytes && !a.isShortOfSpace(stats) {
		intervalMillis = max(intervalMillis, minSmallMarkIntervalMillis)
	}
	isDue := a.getHistoryTime()-newest.time >= intervalMillis || a.hasAgeClock() && len(a.marks) == 0
	if hasNewMark = a.settings.AutoCompaction && growth > 0 && isDue; hasNewMark {
		a.marks = append(a.marks, historyMark{time: a.getHistoryTime(), revision: stats.Revision, totalHistoryBytes: stats.TotalHistoryBytes})
	}
	// Beyond the retention only sizes matter, so one mark for each step is enough.
	kept, previous := a.marks[:0], start
	for index, mark := range a.marks {
		if index+1 == len(a.marks) || !a.isBeyondRetention(a.marks[index+1]) || mark.totalHistoryBytes-previous.totalHistoryBytes > stepBytes {
			kept, previous = append(kept, mark), mark
		}
	}
	a.marks = kept
	return hasNewMark
}

// hasLargeUnmarkedHistory reports whether history that matters to a quota needs another entry before it starts to age.
func (s *snapshot) hasLargeUnmarkedHistory(stats mvcc.Stats) bool {
	quotaBytes := s.settings.QuotaBytes
	for _, prefixBytes := range s.settings.PrefixQuotas.ToMap() {
		quotaBytes = min(quotaBytes, prefixBytes)
	}
	return s.rules.marksRecentHistory && s.settings.AutoCompaction && min(stats.HistoryBytes, stats.TotalHistoryBytes-s.markedHistoryBytes) > quotaBytes/markCount
}

func (s *snapshot) isShortOfSpace(stats mvcc.Stats) bool {
	return s.isQuotaExhausted(stats) || s.compactionRequest.getCauses(stats.CompactedRevision) != 0
}

func (a *applier) encodeMarks(w *codec.Writer) {
	w.WriteCount(len(a.marks))
	for _, mark := range a.marks {
		w.WriteInt(mark.time)
		w.WriteInt(mark.revision)
		w.WriteInt(mark.totalHistoryBytes)
	}
	if a.provisionalPosition != 0 {
		w.WriteUint(a.provisionalPosition)
	}
}

func (a *applier) decodeMarks(r *codec.Reader) {
	a.marks = codec.ReadList(r, func() historyMark {
		return historyMark{time: r.ReadInt(), revision: r.ReadInt(), totalHistoryBytes: r.ReadInt()}
	})
	if r.HasMore() {
		a.provisionalPosition = r.ReadUint()
	} else if len(a.marks) != 0 {
		a.markedHistoryBytes = a.marks[len(a.marks)-1].totalHistoryBytes
	}
}
