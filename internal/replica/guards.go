package replica

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// witnessReportInterval is how often the cached member records are compared with the log's position.
	witnessReportInterval = time.Second
)

// GetWriteStall returns how long this member has been unable to get a write
// committed, directly or through a peer. It is 0 while nothing waits.
func (r *Replica) GetWriteStall() time.Duration {
	return r.log.Status().GetWriteStall(r.config.Scheduler.Now())
}

// enableLogFeatures lets the log use what the feature version allows.
func (r *Replica) enableLogFeatures() { EnableLogFeatures(r.log, r.machine.Settings().FeatureVersion) }

// EnableLogFeatures lets sharedLog use what featureVersion allows. The cluster must have reached that version at the log's position.
func EnableLogFeatures(sharedLog *log.Log, featureVersion uint64) {
	if featureVersion >= command.FeatureBoundedApply {
		sharedLog.EnablePredecessors()
	}
	if featureVersion >= command.FeatureOriginConfirmation {
		sharedLog.EnableOriginConfirmation()
	}
}

// runWitnessReports makes the log check the store when a member record is ahead of it.
// It also tells the registry when the log last saw the tail.
func (r *Replica) runWitnessReports(ctx context.Context) error {
	var previous log.Status
	var vacantAt time.Duration
	for reportedSum := uint64(0); ; {
		if err := r.config.Scheduler.Sleep(ctx, witnessReportInterval); err != nil {
			return err
		}
		// A vacancy above a missing entry refutes no record. On a busy log, the prefix has reached only the previous vacancy.
		current := r.log.Status()
		for _, status := range []log.Status{current, previous} {
			if status.VacantPosition != 0 && status.VacantPosition <= current.Committed+1 && status.VacantAt > vacantAt {
				vacantAt = status.VacantAt
				r.config.Registry.SetTailSeenAt(r.config.Clock.EstimateTime().Add(vacantAt - r.config.Scheduler.Now()))
			}
		}
		previous = current
		// The sum changes with any record that is ahead, so one wrong record neither hides the others nor repeats the check.
		committed, highestPosition, positionSum := r.GetCommittedPosition(), uint64(0), uint64(0)
		for _, record := range r.config.Registry.GetRecords() {
			if record.AppliedPosition > committed {
				highestPosition, positionSum = max(highestPosition, record.AppliedPosition), positionSum+record.AppliedPosition
			}
		}
		if positionSum != reportedSum {
			reportedSum = positionSum
			r.log.ReportWitness(highestPosition)
		}
	}
}

// HasReleasedReplacedState calls recovery.Manager.HasReleasedReplacedState.
func (r *Replica) HasReleasedReplacedState() bool { return r.recovery.HasReleasedReplacedState() }
