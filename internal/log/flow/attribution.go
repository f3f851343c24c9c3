package flow

import "time"

const (
	// A backlog delay of overloadDelay that lasts for minOverloadTime is no retransmission or short stall.
	overloadDelay, minOverloadTime = TargetDelay * 3 / 4, 4 * SampleInterval
	// Times without a backlog count less, because the windows remove one within a round.
	backlogDecayDivisor = 4
	// A queue that smaller windows have not reduced to drainedDelay within drainTimeout is not the log's.
	drainedDelay, drainTimeout = TargetDelay * 3 / 2, 1200 * time.Millisecond
	// attributionPeriod is how long an attribution outlasts the backlog.
	attributionPeriod = 6 * time.Second
)

// Attribution says whether the whole queue delay is the log's. A lasting backlog shows that the log exceeds the links, so that
// it also fills the network's buffers, which delay pings too. The windows then follow the queue delay, as long as that reduces it.
type Attribution struct {
	// backlogTime is the recent time with a backlog, as of updatedAt.
	backlogTime, updatedAt time.Duration
	// drainedAt is the start of the attribution, or the last time since then at which the queue was short.
	drainedAt       time.Duration
	attributedUntil time.Duration
}

// Update takes the group's delays, and reports whether its whole queue delay counts as a backlog delay.
func (a *Attribution) Update(backlogDelay, queueDelay, now time.Duration) bool {
	if now >= a.attributedUntil || queueDelay < drainedDelay {
		a.drainedAt = now
	} else if now-a.drainedAt > drainTimeout {
		a.attributedUntil = now
	}
	elapsed := min(now-a.updatedAt, 2*SampleInterval)
	if a.updatedAt = now; backlogDelay < overloadDelay {
		a.backlogTime = max(a.backlogTime-elapsed/backlogDecayDivisor, 0)
	} else if a.backlogTime = min(a.backlogTime+elapsed, minOverloadTime); a.backlogTime == minOverloadTime {
		a.attributedUntil = now + attributionPeriod
	}
	return now < a.attributedUntil
}
