package replica

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// maxDateLead is how far the log's date may be ahead of the store's. It is far above
	// the error of the estimates, and far below state.RequestWindow.
	maxDateLead       = time.Minute
	dateCheckInterval = time.Second
	// dateCheckCount consecutive checks must find the lead, so that the estimate has new samples.
	dateCheckCount = 5
)

// runTimeCorrections repairs a log whose date was moved ahead by a wrong date of the store.
func (r *Replica) runTimeCorrections(ctx context.Context) error {
	var aheadSince int64
	for checkCount := 0; ; {
		if err := r.config.Scheduler.Sleep(ctx, dateCheckInterval); err != nil {
			return err
		}
		storeTime := r.config.Store.EstimateTime().UnixMilli()
		lead := time.Duration(r.machine.Date()-storeTime) * time.Millisecond
		if lead <= maxDateLead || !r.isReady.Load() || !r.IsStoreReachable() {
			checkCount = 0
			continue
		}
		if checkCount++; checkCount == 1 {
			aheadSince = storeTime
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
