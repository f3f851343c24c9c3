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
	// maxClockDisagreement is the largest difference of the store's and the host's date at which apply accepts a raise after a correction.
	maxClockDisagreement = time.Hour
	// dateCheckCount consecutive checks must agree, so that the estimate has new samples.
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
	// checkCount consecutive checks have found that a correction is due.
	checkCount int
}

// checkDate follows a raise that apply has refused with state.ErrCorrectionPending.
func (c *timeCorrector) checkDate(ctx context.Context) {
	storeTime := c.config.Clock.EstimateTime()
	hostTime := storeTime.Add(-c.config.Clock.GetDateLead())
	// A member that has started during a forward step has its date, so its next entry would undo a correction.
	steppedTime := storeTime.Add(max(c.config.Clock.GetUnconfirmedDateStep(), 0))
	date := time.UnixMilli(c.machine.Date())
	hasLead := date.Sub(steppedTime) > maxDateLead
	var isDue bool
	if hasLead {
		// While a member ignores a backward step, its next entry would undo a correction and add the step to log time.
		c.dates.observeRecords(c.config.Registry.GetRecords())
		isDue = date.Sub(hostTime) > maxDateLead || !c.dates.hasMemberIgnoringStep(storeTime, hostTime)
	} else {
		// A correction under a wrong clock of the host has moved the date back, and left the untracked range ahead.
		clear(c.dates)
		isDue = steppedTime.Sub(hostTime).Abs() <= maxClockDisagreement
	}
	if !isDue || !c.IsStoreReachable() {
		c.checkCount = 0
		return
	}
	if c.checkCount++; c.checkCount < dateCheckCount {
		return
	}
	// Either clock may be the wrong one, so only the later date bounds the request IDs that were evicted untracked.
	aheadSince := max(steppedTime.UnixMilli(), hostTime.UnixMilli())
	if !hasLead {
		c.config.Logger.Warn("limiting the refused request IDs to the date of the store and the host")
		_ = c.limitUntrackedRequests(ctx, aheadSince) // The next check retries.
		return
	}
	c.config.Logger.Warn("correcting the log's date, which is ahead of the store's", "lead", date.Sub(storeTime))
	correction := command.TimeCorrection{Offset: c.machine.LogTime() - storeTime.UnixMilli(), AheadSince: aheadSince}
	_, _ = c.Propose(ctx, command.Command{TimeCorrection: &correction}) // The next check retries.
}

// limitUntrackedRequests logs that no request ID that was evicted untracked had been accepted after lastDate, in Unix milliseconds.
func (r *Replica) limitUntrackedRequests(ctx context.Context, lastDate int64) error {
	// Only a correction that moves the date takes effect, so this one moves it by 1 ms.
	correction := command.TimeCorrection{Offset: r.machine.LogTime() - r.machine.Date() + 1, AheadSince: lastDate}
	_, err := r.Propose(ctx, command.Command{TimeCorrection: &correction})
	return err
}
