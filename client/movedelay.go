package client

import (
	"context"
	"time"
)

const (
	// repeatedFaultWindow is how soon after a move a fault counts as a repetition of the previous one.
	repeatedFaultWindow = 2 * time.Second
	maxWatchMoveDelay   = 5 * time.Minute
	// promptLockMoveCount moves of a Lock or Campaign call have no delay.
	promptLockMoveCount = 3
	// lockFailureDelay is the length of a fault that ends a Lock or Campaign attempt on an endpoint without
	// the probe, such as a proxy. The call may be unable to fail over from there, so it outlasts shorter faults.
	lockFailureDelay = 30 * time.Second
	// lockUnreadyDelay exceeds the time between the first member and the last that notice an outage of the store, or its end.
	// A member that still runs withdraws the key of a call that leaves it, so a move during an outage could lose the call's turn.
	lockUnreadyDelay = 1500 * time.Millisecond
	// slowProbeTimeout lets a probe wait behind a full connection window at 10 Mbit/s.
	slowProbeTimeout = 5 * time.Second
)

// moveCondition decides whether a stream or long call leaves a member that has been unhealthy since faultTime.
// It is asked again at each check of the member, under its mutex. A nil condition always holds.
type moveCondition func(faultTime time.Time, member *memberHealth) bool

// newLockMoveCondition doubles the delay with each listed attempt, so that short faults never fill the list.
func newLockMoveCondition(attemptCount int) moveCondition {
	return func(faultTime time.Time, member *memberHealth) bool {
		if member.description.memberID == 0 {
			return time.Since(faultTime) >= lockFailureDelay
		}
		if !member.isSilent && time.Since(faultTime) < lockUnreadyDelay {
			return false
		}
		if attemptCount < promptLockMoveCount {
			return true
		}
		return attemptCount < maxLockAttempts-1 && time.Since(faultTime) >= streamSilenceTimeout<<(attemptCount-promptLockMoveCount)
	}
}

// watchMove passes a delay from a watch stream that has left its member to the streams that open next.
type watchMove struct {
	time      time.Time
	nextDelay time.Duration
}

// newWatchMoveCondition doubles the delay while streams meet a fault right after each move. Probes wait behind
// a large response on a slow link, and without a delay the stream would request it from one member after another.
func (c *failoverConn) newWatchMoveCondition() moveCondition {
	interval, openTime := c.config.Load().ProbeInterval, time.Now()
	var delay time.Duration
	if last := c.lastWatchMove.Load(); last != nil && openTime.Sub(last.time) < repeatedFaultWindow {
		delay = last.nextDelay
	}
	// A congested member answers now and then, so a fault is new only if it follows a longer healthy time.
	healthySince := openTime
	return func(faultTime time.Time, _ *memberHealth) bool {
		if faultTime.Sub(healthySince) > repeatedFaultWindow+2*interval+delay {
			return true
		}
		healthySince = time.Now()
		if min(time.Since(faultTime), time.Since(openTime)) < delay {
			return false
		}
		// A stream with a short delay must not undo the longer one of another stream that has just moved.
		next := min(max(2*delay, interval), maxWatchMoveDelay)
		if last := c.lastWatchMove.Load(); last == nil || last.nextDelay <= next || time.Since(last.time) >= repeatedFaultWindow {
			c.lastWatchMove.Store(&watchMove{time.Now(), next})
		}
		return true
	}
}

// newServerStreamMoveCondition is for RangeStream and Observe, which cannot resume. On a slow link
// probes wait behind responses, so a member counts as silent only once it has missed one of slowProbeTimeout.
// That probe may be the only one that it answers, so it also checks readiness and lag.
func (c *failoverConn) newServerStreamMoveCondition(ctx context.Context, member readyMember, selected *selection) moveCondition {
	health, openTime := member.health, time.Now()
	deadline, hasDeadline := ctx.Deadline()
	// endStreams holds health.mutex.
	return func(faultTime time.Time, _ *memberHealth) bool {
		if health.isUnready || !health.missedSlowProbeTime.Before(faultTime) {
			return true
		}
		// A RangeStream without a response loses nothing, and its caller needs the time to ask another member.
		if hasDeadline && selected.awaitsFirstChunk.Load() && time.Since(openTime) >= deadline.Sub(openTime)/3 {
			return true
		}
		if startTime, required := time.Now(), health.required; !health.hasSlowProbe {
			health.hasSlowProbe = true
			go func() {
				result := member.sendProbe(c.ctx, slowProbeTimeout)
				health.mutex.Lock()
				defer health.mutex.Unlock()
				if health.hasSlowProbe = false; !result.isHealthy(required) {
					health.missedSlowProbeTime = startTime
				}
			}()
		}
		return false
	}
}
