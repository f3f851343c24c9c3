package state

import (
	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// markCount is how many marks divide the retention time, and as many again the
// history size. It bounds the mark list and sets the step of automatic compaction.
const markCount = 32

// maxLogTimeLagMillis is how long log time may stand still on a busy log. It is an apply rule.
const maxLogTimeLagMillis = 1000

// historyMark records that revision was current at logTime.
type historyMark struct {
	logTime, revision, totalHistoryBytes int64
}

// compactHistory runs before each entry. It compacts to the marks that are older
// than the retention time, one by one, while there is too much history.
func (a *applier) compactHistory(pendingCount uint64) error {
	previousCount := len(a.marks)
	hasNewMark := a.isStrict() && (a.provisionalPosition != 0 || a.markRecentHistory())
	if hasNewMark {
		a.dateNewestMark(pendingCount)
	}
	for len(a.marks) != 0 {
		oldest, stats := a.marks[0], a.batch.Stats()
		if a.settings.AutoCompaction && oldest.revision > stats.CompactedRevision {
			isOversized := stats.HistoryBytes > a.settings.HistoryBytes || a.isShortOfSpace(stats)
			if !isOversized || !a.isBeyondRetention(oldest) {
				break
			}
			if err := a.batch.Compact(oldest.revision); err != nil {
				return err
			}
		}
		a.marks = a.marks[1:]
	}
	stats := a.batch.Stats()
	if !a.isStrict() && a.needsMark(stats) {
		hasNewMark, a.markedHistoryBytes = true, stats.TotalHistoryBytes
		a.marks = append(a.marks, historyMark{logTime: a.logTime, revision: stats.Revision, totalHistoryBytes: stats.TotalHistoryBytes})
	}
	if hasNewMark || len(a.marks) != previousCount {
		a.writeHashedRecord([]byte{prefixMarks}, a.encodeMarks)
	}
	return nil
}

func (a *applier) isBeyondRetention(mark historyMark) bool {
	return a.logTime-mark.logTime >= a.settings.HistoryRetention.Milliseconds()
}

// markRecentHistory replaces needsMark from FeatureStrictApply on. It marks history of any size, so that
// its age is known when a quota fills.
func (a *applier) markRecentHistory() (hasNewMark bool) {
	stats := a.batch.Stats()
	start := historyMark{revision: stats.CompactedRevision, totalHistoryBytes: stats.TotalHistoryBytes - stats.HistoryBytes}
	newest, stepBytes := start, a.settings.HistoryBytes/markCount
	if len(a.marks) != 0 {
		newest = a.marks[len(a.marks)-1]
	}
	growth, intervalMillis := stats.TotalHistoryBytes-newest.totalHistoryBytes, a.settings.HistoryRetention.Milliseconds()/markCount
	if growth <= stepBytes && !a.isShortOfSpace(stats) {
		intervalMillis = max(intervalMillis, maxLogTimeLagMillis)
	}
	if hasNewMark = a.settings.AutoCompaction && growth > 0 && a.logTime-newest.logTime >= intervalMillis; hasNewMark {
		a.provisionalPosition = a.position - 1
		a.marks = append(a.marks, historyMark{logTime: a.logTime, revision: stats.Revision, totalHistoryBytes: stats.TotalHistoryBytes})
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

// dateNewestMark moves the mark's time on, up to the first entry that was claimed after its history had
// committed. The time of an earlier entry may precede an outage, and stalled log time precedes the history.
// pendingCount is Entry.PendingCount.
func (a *applier) dateNewestMark(pendingCount uint64) {
	if len(a.marks) == 0 {
		a.provisionalPosition = 0
		return
	}
	newest := &a.marks[len(a.marks)-1]
	if newest.logTime = a.logTime; a.provisionalPosition+pendingCount < a.position && !a.isLogTimeStalled() {
		a.provisionalPosition, a.markedHistoryBytes = 0, newest.totalHistoryBytes
	}
}

// hasLargeUnmarkedHistory reports whether history that matters to a quota needs another entry before it starts to age.
func (s *snapshot) hasLargeUnmarkedHistory(stats mvcc.Stats) bool {
	quotaBytes := s.settings.QuotaBytes
	for _, prefixBytes := range s.settings.PrefixQuotas.ToMap() {
		quotaBytes = min(quotaBytes, prefixBytes)
	}
	return s.isStrict() && s.settings.AutoCompaction && min(stats.HistoryBytes, stats.TotalHistoryBytes-s.markedHistoryBytes) > quotaBytes/markCount
}

func (a *applier) needsMark(stats mvcc.Stats) bool {
	if !a.settings.AutoCompaction {
		return false
	}
	growth := stats.HistoryBytes
	if len(a.marks) != 0 {
		newest := a.marks[len(a.marks)-1]
		if a.logTime-newest.logTime < a.settings.HistoryRetention.Milliseconds()/markCount {
			return false
		}
		growth = stats.TotalHistoryBytes - newest.totalHistoryBytes
	}
	return growth > a.settings.HistoryBytes/markCount || growth > 0 && a.isShortOfSpace(stats)
}

func (s *snapshot) isShortOfSpace(stats mvcc.Stats) bool {
	return s.isQuotaExhausted(stats) || s.compactionRequest.getCauses(stats.CompactedRevision) != 0
}

func (a *applier) encodeMarks(w *codec.Writer) {
	w.WriteCount(len(a.marks))
	for _, mark := range a.marks {
		w.WriteInt(mark.logTime)
		w.WriteInt(mark.revision)
		w.WriteInt(mark.totalHistoryBytes)
	}
	if a.provisionalPosition != 0 {
		w.WriteUint(a.provisionalPosition)
	}
}

func (a *applier) decodeMarks(r *codec.Reader) {
	a.marks = codec.ReadList(r, func() historyMark {
		return historyMark{logTime: r.ReadInt(), revision: r.ReadInt(), totalHistoryBytes: r.ReadInt()}
	})
	if r.HasMore() {
		a.provisionalPosition = r.ReadUint()
	} else if len(a.marks) != 0 {
		a.markedHistoryBytes = a.marks[len(a.marks)-1].totalHistoryBytes
	}
}
