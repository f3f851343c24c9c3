package state

import (
	"fmt"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	dateReturnVersion = 1
	// dateToleranceMillis exceeds the error of the members' estimates of the date. It is an apply rule.
	dateToleranceMillis = 15_000
)

// dateReturn keeps a jump that undoes a TimeCorrection from aging history and stored responses, from FeatureStrictApply on.
// Apply cannot tell that jump from an equally long idle period, so it discounts at most one for each correction.
type dateReturn struct {
	// correctedMillis, unless 0, is the distance of the last correction, which no jump has undone.
	correctedMillis int64
	// jumpMillis is the distance of the jumps that have undone corrections, less later corrections.
	// Eviction lags by it until log time reaches evictionLagEnd.
	jumpMillis, evictionLagEnd int64
}

func (a *applier) expectDateReturn(correctedMillis int64) {
	// A concurrent correction of another member adds only the difference of the estimates.
	if correctedMillis > 2*dateToleranceMillis {
		remainingJump := max(a.dateReturn.getActiveJump(a.logTime)-correctedMillis, 0)
		a.setDateReturn(dateReturn{correctedMillis: correctedMillis, jumpMillis: remainingJump, evictionLagEnd: a.dateReturn.evictionLagEnd})
	}
}

// discountDateReturn runs before each entry, which has advanced log time by elapsedMillis.
func (a *applier) discountDateReturn(elapsedMillis int64) {
	if corrected := a.dateReturn.correctedMillis; corrected == 0 || elapsedMillis < corrected-dateToleranceMillis {
		return
	}
	remainingJump := a.dateReturn.getActiveJump(a.logTime - elapsedMillis)
	a.setDateReturn(dateReturn{jumpMillis: remainingJump + elapsedMillis, evictionLagEnd: a.logTime + RequestWindow.Milliseconds()})
	for index := range a.marks {
		a.marks[index].logTime += elapsedMillis
	}
	a.writeHashedRecord([]byte{prefixMarks}, a.encodeMarks)
}

func (a *applier) getEvictionLag() int64 { return a.dateReturn.getEvictionLag(a.logTime) }

func (d *dateReturn) getEvictionLag(logTime int64) int64 {
	return d.getActiveJump(logTime) / bucketMillis * bucketMillis
}

func (d *dateReturn) getActiveJump(logTime int64) int64 {
	if logTime >= d.evictionLagEnd {
		return 0
	}
	return d.jumpMillis
}

// isLogTimeStalled reports whether this entry's timestamp is so far behind the date that log time may stand still.
func (a *applier) isLogTimeStalled() bool { return a.getDate()-a.entryTimestamp > dateToleranceMillis }

func (a *applier) setDateReturn(updated dateReturn) {
	a.dateReturn = updated
	a.writeHashedRecord([]byte{prefixDateReturn}, a.dateReturn.encode)
}

func (d *dateReturn) encode(w *codec.Writer) {
	w.WriteUint(dateReturnVersion)
	w.WriteInt(d.correctedMillis)
	w.WriteInt(d.jumpMillis)
	w.WriteInt(d.evictionLagEnd)
}

func (d *dateReturn) decode(r *codec.Reader) {
	if version := r.ReadUint(); version != dateReturnVersion {
		r.Fail(fmt.Errorf("%w: date return version %d", mvcc.ErrUnknownFormat, version))
	}
	*d = dateReturn{correctedMillis: r.ReadInt(), jumpMillis: r.ReadInt(), evictionLagEnd: r.ReadInt()}
}
