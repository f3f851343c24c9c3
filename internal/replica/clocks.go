package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/command"
)

const dateCheckInterval = time.Second

// appliedClock relates the age clock, as of position, to this member's monotonic time.
type appliedClock struct {
	state.AgeClock
	position uint64
	// tickAppliedAt is not before the commit of the last tick.
	tickAppliedAt time.Duration
	// hasOwnCommand is set once the log has a command, and so a reading, of this replica.
	hasOwnCommand bool
}

// clockReader makes the readings that this member's commands carry. They take no entry of their own, so an idle log stays idle.
type clockReader struct {
	scheduler scheduler.Scheduler
	store     objectstore.Clock
	machine   *state.Machine
	applied   atomic.Pointer[appliedClock]
}

func newClockReader(config Config, machine *state.Machine) *clockReader {
	c := &clockReader{scheduler: config.Scheduler, store: config.Clock, machine: machine}
	c.applied.Store(&appliedClock{AgeClock: machine.AgeClock(), position: machine.Position(), tickAppliedAt: c.scheduler.Now()})
	return c
}

// observeApply follows each call of Apply.
func (c *clockReader) observeApply(outcomes []state.Outcome) {
	next := *c.applied.Load()
	if clock := c.machine.AgeClock(); clock != next.AgeClock {
		next.AgeClock, next.tickAppliedAt = clock, c.scheduler.Now()
	}
	for _, outcome := range outcomes {
		next.hasOwnCommand = next.hasOwnCommand || len(outcome.Results) > 0
	}
	next.position = c.machine.Position()
	c.applied.Store(&next)
}

func (c *clockReader) readClocks() *command.ClockReading {
	applied := c.applied.Load()
	elapsed, storeTime := c.scheduler.Now()-applied.tickAppliedAt, c.store.EstimateTime()
	return &command.ClockReading{
		Position: applied.position, StoreDate: storeTime.UnixMilli(), HostDate: storeTime.Add(-c.store.GetDateLead()).UnixMilli(),
		IsTick: elapsed >= c.machine.GetTickInterval() || applied.TickPosition == 0, ElapsedMillis: max(elapsed.Milliseconds(), 0),
	}
}

// attachReading gives proposal a reading if one is due. Each command carries it until one has been applied, because any may be lost.
func (c *clockReader) attachReading(proposal *command.Command) {
	if !c.machine.AcceptsClockReadings() {
		if proposal.Settings != nil && proposal.Settings.FeatureVersion >= command.FeatureAgeClock {
			proposal.Annotations.HostDate = c.readClocks().HostDate
		}
		return
	}
	applied := c.applied.Load()
	// A checkpoint may be the last thing that an idle log gets, and it ages only from a tick.
	isVerification := proposal.Checkpoint != nil && proposal.Checkpoint.Kind == catalog.Verify
	if isVerification || proposal.Auth != nil || !applied.hasOwnCommand || c.scheduler.Now()-applied.tickAppliedAt >= c.machine.GetTickInterval() ||
		c.machine.NeedsClockReading(c.store.EstimateTime().UnixMilli()) {
		proposal.Clocks = c.readClocks()
		proposal.Clocks.IsTick = proposal.Clocks.IsTick || isVerification
	}
}

// MeasureCheckpointAge returns a lower bound of the time since the position of checkpoint id was committed.
// It needs command.FeatureAgeClock.
func (r *Replica) MeasureCheckpointAge(id uint64) time.Duration {
	startMillis, hasStarted := r.machine.FindCheckpointStart(id)
	// Between Apply and observeApply, applied may precede the tick that startMillis refers to.
	applied, clock := r.clocks.applied.Load(), r.machine.AgeClock()
	age := time.Duration(clock.Millis-startMillis) * time.Millisecond
	switch {
	case !hasStarted:
		return 0
	case applied.AgeClock != clock:
		return age
	}
	return age + r.config.Scheduler.Now() - applied.tickAppliedAt
}

// runDateChecks ends the effects of a wrong date on a log that no client writes to.
func (r *Replica) runDateChecks(ctx context.Context) error {
	for {
		position := r.machine.Position()
		switch err := r.config.Scheduler.Sleep(ctx, dateCheckInterval); {
		case err != nil:
			return err
		case r.isReady.Load() && r.IsStoreReachable():
			reading := r.clocks.readClocks()
			// A member that has started during a forward step has its date, so its next entry would return to it.
			forwardStep := max(r.config.Clock.GetUnconfirmedDateStep(), 0)
			isStalled := r.machine.Position() == position && r.machine.IsLogTimeStalled(reading.StoreDate+forwardStep.Milliseconds())
			if isStalled || r.machine.HasDisputedDates() && reading.HasEqualDates() {
				_, _ = r.Propose(ctx, command.Command{DeletionStep: &command.DeletionStep{}, Clocks: reading}) // The next check retries.
			}
		}
	}
}
