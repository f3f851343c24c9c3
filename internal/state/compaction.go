package state

import (
	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// markCount is how many marks divide the retention time, and as many again the
// history size. It bounds the mark list and sets the step of automatic compaction.
const markCount = 32

// historyMark records that revision was current at logTime.
type historyMark struct {
	logTime, revision, totalHistoryBytes int64
}

// compactHistory runs before each entry. It compacts to the marks that are older
// than the retention time, one by one, while there is too much history.
func (a *applier) compactHistory() error {
	previousCount := len(a.marks)
	for len(a.marks) != 0 {
		oldest, stats := a.marks[0], a.batch.Stats()
		if a.settings.AutoCompaction && oldest.revision > stats.CompactedRevision {
			isOversized := stats.HistoryBytes > a.settings.HistoryBytes || a.isShortOfSpace(stats)
			if !isOversized || a.logTime-oldest.logTime < a.settings.HistoryRetention.Milliseconds() {
				break
			}
			if err := a.batch.Compact(oldest.revision); err != nil {
				return err
			}
		}
		a.marks = a.marks[1:]
	}
	stats := a.batch.Stats()
	needsMark := a.needsMark(stats)
	if needsMark {
		a.marks = append(a.marks, historyMark{logTime: a.logTime, revision: stats.Revision, totalHistoryBytes: stats.TotalHistoryBytes})
	}
	if needsMark || len(a.marks) != previousCount {
		a.writeHashedRecord([]byte{prefixMarks}, a.encodeMarks)
	}
	return nil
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

func (a *applier) isShortOfSpace(stats mvcc.Stats) bool {
	return a.isQuotaExhausted(stats) || a.compactionRequest.getCauses(stats.CompactedRevision) != 0
}

func (a *applier) encodeMarks(w *codec.Writer) {
	w.WriteCount(len(a.marks))
	for _, mark := range a.marks {
		w.WriteInt(mark.logTime)
		w.WriteInt(mark.revision)
		w.WriteInt(mark.totalHistoryBytes)
	}
}

func (a *applier) decodeMarks(r *codec.Reader) {
	a.marks = codec.ReadList(r, func() historyMark {
		return historyMark{logTime: r.ReadInt(), revision: r.ReadInt(), totalHistoryBytes: r.ReadInt()}
	})
}
