package move

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

const (
	// What remains after a round is what the cluster wrote during it. So the seal
	// follows a round that was short or, on a store with a high latency, small.
	shortRoundDuration    = 2 * time.Second
	smallRoundObjectCount = 2 * logformat.ClaimWindow
	smallRoundBytes       = 4 << 20
	// Rounds whose time is that of their round trips never get shorter. Each such round doubles the accepted duration, up to this.
	maxAcceptedDuration = 8 * time.Second
	// logPollInterval separates the copies of the log while a round copies checkpoints.
	logPollInterval = 500 * time.Millisecond
	// slowRoundWarningPeriod is the number of rounds for each warning.
	slowRoundWarningPeriod = 10
	// maxUnrestorableRounds rounds in a row may find no intact checkpoint.
	maxUnrestorableRounds = 10
)

// copyInRounds returns once the target lacks only what the cluster has written in the last moments.
func (p *Plan) copyInRounds(ctx context.Context, log *logCopier, checkpoints *checkpoint.Transfer) error {
	var urgency retry.Urgency
	previousDuration, acceptedDuration, isConfirmed := time.Duration(0), shortRoundDuration, false
	ctx = retry.WithUrgency(ctx, &urgency)
	for roundCount, unrestorableCount := 1, 0; ; roundCount++ {
		startTime, startObjectCount, startBytes := time.Now(), p.progress.objectCount.Load(), p.progress.byteCount.Load()
		isRestorable, err := copyRound(ctx, log, checkpoints)
		if err != nil {
			return err
		}
		duration := time.Since(startTime)
		hasFewBytes := p.progress.byteCount.Load()-startBytes <= smallRoundBytes
		// A round copies the writes of the previous one. If it has stalled, more than that remains.
		isSmall := hasFewBytes && p.progress.objectCount.Load()-startObjectCount <= smallRoundObjectCount && duration <= 2*previousDuration
		if hasFewBytes && roundCount > 1 && duration > previousDuration*3/4 {
			acceptedDuration = min(2*acceptedDuration, maxAcceptedDuration)
		}
		// With the usual timeouts, a round with a lost response is not short. Short ones would waste the bandwidth of a large round.
		if previousDuration = duration; hasFewBytes {
			urgency.ActivateFor(urgencyDuration)
		} else {
			urgency.Deactivate()
		}
		if unrestorableCount++; isRestorable {
			unrestorableCount = 0
		}
		switch {
		case unrestorableCount == maxUnrestorableRounds:
			return fmt.Errorf("no verified checkpoint could be copied in %d rounds, so the cluster replaces them faster than this host copies, or %w", unrestorableCount, errDamagedSource)
		case isRestorable && (duration <= acceptedDuration || isSmall):
			if isConfirmed {
				return nil
			}
			// After long listings, the target lacks too much again.
			if err := confirmCopies(ctx, log, checkpoints); err != nil || time.Since(startTime)-duration <= acceptedDuration/2 {
				return err
			}
			isConfirmed = true
		case roundCount%slowRoundWarningPeriod == 0:
			p.config.Logger.Warn("the copy has not caught up with the cluster (run the command closer to the stores, or reduce the writes)",
				"round_count", roundCount, "round_duration", duration.Round(time.Millisecond))
		}
	}
}

// copyRound copies what the source has gained. It follows the log until the checkpoints are copied, so their time adds no entries to the next round.
func copyRound(ctx context.Context, log *logCopier, checkpoints *checkpoint.Transfer) (isRestorable bool, err error) {
	group, ctx := errgroup.WithContext(ctx)
	copied := make(chan struct{})
	group.Go(func() (err error) {
		defer close(copied)
		if isRestorable, err = checkpoints.CopyCheckpoints(ctx); err != nil {
			return err
		}
		return checkpoints.CopyPendingChunks(ctx)
	})
	group.Go(func() error {
		for {
			if err := log.copyCommitted(ctx); err != nil {
				return err
			}
			select {
			case <-copied:
				return nil
			case <-time.After(logPollInterval):
			}
		}
	})
	err = group.Wait()
	return isRestorable, err
}
