package replica

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// maxDateLead is how far the log's date may be ahead of the store's. It is far above
	// the error of the estimates, and far below state.RequestWindow.
	maxDateLead = time.Minute
	// dateCheckCount consecutive checks must find the lead, so that the estimate has new samples.
	dateCheckCount = 5
	// maxRecordAge exceeds the age of a running member's cached record: the intervals of an idle heartbeat and an idle refresh.
	maxRecordAge = 2 * time.Minute
)

// recordDates holds WrittenAt of the members' last records, by member ID.
// It outlasts the records, because the registry deletes those whose date is hours ahead.
type recordDates map[uint64]time.Time

func (d recordDates) observeRecords(records []registry.Record) {
	for _, record := range records {
		if d[record.ID] = record.WrittenAt; record.IsStopped {
			delete(d, record.ID)
		}
	}
}

// hasMemberIgnoringStep reports whether a running member's date is ahead of storeTime and agrees with hostTime.
func (d recordDates) hasMemberIgnoringStep(storeTime, hostTime time.Time) bool {
	for _, writtenAt := range d {
		if age := hostTime.Sub(writtenAt); writtenAt.Sub(storeTime) > dateTolerance && -maxDateLead <= age && age < maxRecordAge {
			return true
		}
	}
	return false
}

// timeCorrector repairs a log whose date was moved ahead by a wrong date of the store, so that it can be raised to command.FeatureAgeClock.
type timeCorrector struct {
	*Replica
	dates recordDates
	// checkCount consecutive checks have found the lead, the first at aheadSince.
	checkCount int
	aheadSince int64
}

func (c *timeCorrector) checkDate(ctx context.Context) {
	storeTime := c.config.Clock.EstimateTime().UnixMilli()
	lead := time.Duration(c.machine.Date()-storeTime) * time.Millisecond
	// A member that has started during a forward step has its date, so its next entry would undo a correction.
	forwardStep := max(c.config.Clock.GetUnconfirmedDateStep(), 0)
	if lead-forwardStep <= maxDateLead || !c.IsStoreReachable() {
		c.checkCount = 0
		clear(c.dates)
		return
	}
	// While a member ignores a backward step, its next entry would undo a correction and add the step to log time.
	hostTime := time.UnixMilli(storeTime).Add(-c.config.Clock.GetDateLead())
	c.dates.observeRecords(c.config.Registry.GetRecords())
	if time.UnixMilli(c.machine.Date()).Sub(hostTime) <= maxDateLead && c.dates.hasMemberIgnoringStep(time.UnixMilli(storeTime), hostTime) {
		c.checkCount = 0
		return
	}
	if c.checkCount++; c.checkCount == 1 {
		// If the store's date is the wrong one, it is no bound for the request IDs that were evicted untracked.
		c.aheadSince = max(storeTime, hostTime.UnixMilli())
	}
	if c.checkCount >= dateCheckCount {
		c.config.Logger.Warn("correcting the log's date, which is ahead of the store's", "lead", lead)
		correction := command.TimeCorrection{Offset: c.machine.LogTime() - storeTime, AheadSince: c.aheadSince}
		_, _ = c.Propose(ctx, command.Command{TimeCorrection: &correction}) // The next check retries.
	}
}
