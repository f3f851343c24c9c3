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
	maxDateLead       = time.Minute
	dateCheckInterval = time.Second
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

// runTimeCorrections repairs a log whose date was moved ahead by a wrong date of the store.
func (r *Replica) runTimeCorrections(ctx context.Context) error {
	var aheadSince int64
	dates := recordDates{}
	for checkCount := 0; ; {
		if err := r.config.Scheduler.Sleep(ctx, dateCheckInterval); err != nil {
			return err
		}
		storeTime := r.config.Clock.EstimateTime().UnixMilli()
		lead := time.Duration(r.machine.Date()-storeTime) * time.Millisecond
		// A member that has started during a forward step has its date, so its next entry would undo a correction.
		forwardStep := max(r.config.Clock.GetUnconfirmedDateStep(), 0)
		if lead-forwardStep <= maxDateLead || !r.isReady.Load() || !r.IsStoreReachable() {
			checkCount = 0
			clear(dates)
			continue
		}
		// While a member ignores a backward step, its next entry would undo a correction and add the step to log time.
		hostTime := time.UnixMilli(storeTime).Add(-r.config.Clock.GetDateLead())
		dates.observeRecords(r.config.Registry.GetRecords())
		if time.UnixMilli(r.machine.Date()).Sub(hostTime) <= maxDateLead && dates.hasMemberIgnoringStep(time.UnixMilli(storeTime), hostTime) {
			checkCount = 0
			continue
		}
		if checkCount++; checkCount == 1 {
			// If the store's date is the wrong one, it is no bound for the request IDs that were evicted untracked.
			aheadSince = max(storeTime, hostTime.UnixMilli())
		}
		switch {
		case checkCount < dateCheckCount:
		case r.machine.Settings().FeatureVersion >= command.FeatureBoundedApply:
			r.config.Logger.Warn("correcting the log's date, which is ahead of the store's", "lead", lead)
			correction := command.TimeCorrection{Offset: r.machine.LogTime() - storeTime, AheadSince: aheadSince}
			_, _ = r.Propose(ctx, command.Command{TimeCorrection: &correction}) // The next check retries.
		case checkCount == dateCheckCount:
			r.config.Logger.Error("the log's date is ahead of the store's, so writes with request IDs may be refused; raise --feature-version to correct it",
				"lead", lead, "feature_version", command.FeatureBoundedApply)
		}
	}
}
