package state

import "github.com/nilvane/tailrace/internal/state/mvcc"

// This file has the frozen rules by which history ages in log time, below FeatureAgeClock.

// compactHistoryByLogTime runs before each entry.
func (a *applier) compactHistoryByLogTime() error {
	previousCount := len(a.marks)
	hasNewMark := a.rules.marksRecentHistory && a.provisionalPosition != 0
	if a.rules.marksRecentHistory && !hasNewMark && a.markRecentHistory() {
		hasNewMark, a.provisionalPosition = true, a.position-1
	}
	if hasNewMark {
		a.dateNewestMark()
	}
	if err := a.compactToOldMarks(); err != nil {
		return err
	}
	stats := a.batch.Stats()
	if !a.rules.marksRecentHistory && a.needsMark(stats) {
		hasNewMark, a.markedHistoryBytes = true, stats.TotalHistoryBytes
		a.marks = append(a.marks, historyMark{time: a.logTime, revision: stats.Revision, totalHistoryBytes: stats.TotalHistoryBytes})
	}
	if hasNewMark || len(a.marks) != previousCount {
		a.writeHashedRecord([]byte{prefixMarks}, a.encodeMarks)
	}
	return nil
}

// dateNewestMark moves the mark's time on, up to the first entry that was claimed after its history had
// committed. The time of an earlier entry may precede an outage, and stalled log time precedes the history.
func (a *applier) dateNewestMark() {
	if len(a.marks) == 0 {
		a.provisionalPosition = 0
		return
	}
	newest := &a.marks[len(a.marks)-1]
	if newest.time = a.logTime; a.provisionalPosition+a.pendingCount < a.position && !a.isLogTimeStalled() {
		a.provisionalPosition, a.markedHistoryBytes = 0, newest.totalHistoryBytes
	}
}

func (a *applier) needsMark(stats mvcc.Stats) bool {
	if !a.settings.AutoCompaction {
		return false
	}
	growth := stats.HistoryBytes
	if len(a.marks) != 0 {
		newest := a.marks[len(a.marks)-1]
		if a.logTime-newest.time < a.settings.HistoryRetention.Milliseconds()/markCount {
			return false
		}
		growth = stats.TotalHistoryBytes - newest.totalHistoryBytes
	}
	return growth > a.settings.HistoryBytes/markCount || growth > 0 && a.isShortOfSpace(stats)
}
