package state

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// holdStepMillis rounds up the request timestamps of holds, which bounds their number.
	holdStepMillis = 10_000
	// localHoldMillis ends the hold of a response that its caller has abandoned.
	localHoldMillis = 60_000
	// maxHoldStepMillis keeps a jump of log time from ending the holds of responses that are being read.
	maxHoldStepMillis = 1000
)

// retryHold retains history from revision on for the retries of the requests with timestamps below end.
type retryHold struct{ end, revision int64 }

// localHold retains history for one DeferredResponse.
type localHold struct {
	expiresAt, revision int64
	isReleased          *atomic.Bool
}

// historyHolds keeps the history that deferred responses read on disk. It does not
// affect the compacted revision or the quota, so clients see no difference.
type historyHolds struct {
	// retries is replicated, and local belongs to this member.
	retries []retryHold
	local   []localHold
	// localTime is log time without its jumps.
	localTime int64
	// replayRevision is 0 unless RetainHistoryFrom has set it.
	replayRevision int64
}

func (h *historyHolds) advanceTime(elapsedMillis int64) {
	h.localTime += min(elapsedMillis, maxHoldStepMillis)
}

func getHoldEnd(timestamp int64) int64 { return (timestamp/holdStepMillis + 1) * holdStepMillis }

// isFromWrongDate reports whether the records in the holdStepMillis below end are old, although the floor is far below them.
func (a *applier) isFromWrongDate(end int64) bool {
	return end > getHoldEnd(a.getDate()+RequestWindow.Milliseconds()) && end > a.responseAges.getYoungSpan().end
}

// holdForRetries keeps revision for as long as a request with timestamp is remembered.
func (a *applier) holdForRetries(timestamp, revision int64) {
	added := retryHold{end: getHoldEnd(timestamp), revision: revision}
	if slices.ContainsFunc(a.holds.retries, func(hold retryHold) bool { return hold.end >= added.end && hold.revision <= added.revision }) {
		return
	}
	a.setRetryHolds(append(slices.DeleteFunc(a.holds.retries, func(hold retryHold) bool { return hold.end == added.end }), added))
}

// expireRetryHolds runs before each entry. Below FeatureStrictApply, a lack of space
// ends the holds of compacted history, so a retry may then lose its response.
func (a *applier) expireRetryHolds(lacksSpace bool) {
	previousCount := len(a.holds.retries)
	kept := slices.DeleteFunc(a.holds.retries, func(hold retryHold) bool {
		isExpendable := lacksSpace && (!a.rules.keepsRetryHolds || a.isFromWrongDate(hold.end))
		return hold.end <= a.requestFloor || isExpendable && hold.revision < a.batch.Stats().CompactedRevision
	})
	if len(kept) != previousCount {
		a.setRetryHolds(kept)
	}
}

func (a *applier) setRetryHolds(holds []retryHold) {
	a.holds.retries, a.hasRetryHolds = holds, len(holds) > 0
	a.writeHashedRecord([]byte{prefixHolds}, a.holds.encode)
	// The cost of a scan depends on the holds, so the batch must not learn of them only at its commit.
	a.retainHistory()
}

func (h *historyHolds) getOldestForRetries() int64 {
	oldest := int64(mvcc.NoRetention)
	for _, hold := range h.retries {
		oldest = min(oldest, hold.revision)
	}
	return oldest
}

func (a *applier) holdLocally(d *DeferredResponse) {
	d.isReleased = new(atomic.Bool)
	a.holds.local = append(a.holds.local, localHold{expiresAt: a.holds.localTime + localHoldMillis, revision: d.oldestRevision, isReleased: d.isReleased})
}

// retainHistory runs before each commit.
func (a *applier) retainHistory() {
	a.holds.local = slices.DeleteFunc(a.holds.local, func(hold localHold) bool { return hold.isReleased.Load() || hold.expiresAt < a.holds.localTime })
	oldest := cmp.Or(a.holds.replayRevision, mvcc.NoRetention)
	for _, hold := range a.holds.local {
		oldest = min(oldest, hold.revision)
	}
	a.batch.RetainHistory(a.holds.getOldestForRetries(), oldest)
}

func (h *historyHolds) encode(w *codec.Writer) {
	codec.WriteList(w, h.retries, func(w *codec.Writer, hold retryHold) {
		w.WriteInt(hold.end)
		w.WriteInt(hold.revision)
	})
}

func (h *historyHolds) decode(r *codec.Reader) {
	h.retries = codec.ReadList(r, func() retryHold { return retryHold{end: r.ReadInt(), revision: r.ReadInt()} })
}
