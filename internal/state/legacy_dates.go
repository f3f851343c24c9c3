package state

import (
	"cmp"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// This file has the frozen rules for a wrong date below FeatureAgeClock, where only a TimeCorrection moves the date back.

const (
	dateReturnVersion = 1
	// dateToleranceMillis exceeds the error of the members' estimates of the date. It is an apply rule.
	dateToleranceMillis = 15_000
	// maxUntrackedLeadMillis is how much longer a correction keeps UUIDv7s refused, from FeatureStrictApply on,
	// because its own date may be the wrong one. Without a limit, a jump of years would refuse them for years.
	maxUntrackedLeadMillis = 3_600_000
	// The log's date may be this far behind or ahead of the proposer's clock, and still date
	// a credential alone. The second exceeds the lifetime of a command.
	maxCredentialLagMillis  = 4000
	maxCredentialLeadMillis = 60_000
)

// ErrCorrectionPending refuses a raise to FeatureAgeClock.
var ErrCorrectionPending = status.Error(codes.FailedPrecondition,
	"tailrace: the log's date is ahead of the store's or this member's clock; correct the clocks, and raise the feature version 10 s later")

// checkPendingCorrection refuses a raise to FeatureAgeClock that would make a wrong date refuse UUIDv7s until that date.
func (a *applier) checkPendingCorrection(c *command.Command) error {
	tracked := a.calendar
	tracked.startTracking(a.requestFloor)
	isRaise := !a.rules.usesAgeClock && newRules(c.Settings).usesAgeClock
	earlierDate := min(a.entryTimestamp, cmp.Or(c.Annotations.HostDate, a.entryTimestamp))
	if isRaise && tracked.untrackedEnd-earlierDate > RequestWindow.Milliseconds()+maxUntrackedLeadMillis {
		return ErrCorrectionPending
	}
	return nil
}

func (a *applier) correctTime(correction *command.TimeCorrection) {
	if !a.rules.appliesTimeCorrections || a.hasAgeClock() || correction.Offset <= a.calendar.timeOffset {
		return
	}
	a.calendar.startTracking(a.requestFloor)
	correctedMillis := correction.Offset - a.calendar.timeOffset
	a.calendar.timeOffset = correction.Offset
	// An ID that was accepted before the jump is at most one window ahead of that date.
	if end := correction.AheadSince + RequestWindow.Milliseconds(); !a.rules.discountsDateReturns || a.calendar.untrackedEnd-end > maxUntrackedLeadMillis {
		a.calendar.untrackedEnd = min(a.calendar.untrackedEnd, end)
	}
	a.requestFloor = min(a.requestFloor, a.computeRequestFloor())
	if a.rules.discountsDateReturns {
		a.storeAuth(a.auth.SettleDisputedDates(a.getDate()))
		a.expectDateReturn(correctedMillis)
	}
	a.writeHashedRecord([]byte{prefixCalendar}, a.calendar.encode)
}

// addLegacySpan is addSpan, except that it closes the oldest gap.
func addLegacySpan(spans []timeSpan, added timeSpan) []timeSpan {
	merged := insertSpan(spans, added)
	if len(merged) > maxTimeSpanCount {
		merged[1].start, merged = merged[0].start, merged[1:]
	}
	return merged
}

// isBelowLegacyFloor reports whether the date refuses a UUIDv7 with timestamp as too old.
func (s *snapshot) isBelowLegacyFloor(timestamp int64) bool {
	return timestamp < s.requestFloor || s.getEvictionLag() > 0 && timestamp < s.computeRequestFloor()
}

// selectLegacyCredentialDates takes Annotations.HostDate.
func (a *applier) selectLegacyCredentialDates(hostDate int64) (date, disputedDate int64) {
	switch date = a.getDate(); {
	case !a.rules.datesCredentials:
		return 0, 0
	case hostDate-date > maxCredentialLagMillis:
		return hostDate, 0
	case hostDate != 0 && date-hostDate > maxCredentialLeadMillis:
		return hostDate, date
	}
	return date, 0
}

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
		a.marks[index].time += elapsedMillis
	}
	a.writeHashedRecord([]byte{prefixMarks}, a.encodeMarks)
}

func (s *snapshot) getEvictionLag() int64 { return s.dateReturn.getEvictionLag(s.logTime) }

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
