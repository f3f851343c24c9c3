package api

import "time"

// applyMonitor measures how long committed entries wait to be applied.
type applyMonitor struct {
	// commits holds the samples whose position is not applied, oldest first.
	commits     []commitSample
	lastApplied uint64
	// wasBehind is set if entries had waited long when apply last advanced.
	wasBehind bool
}

type commitSample struct {
	position uint64
	seenAt   time.Time
}

// measureDelay does not report isKnown during a step that began without a
// backlog, because one long step or disk stall is not overload.
func (m *applyMonitor) measureDelay(now time.Time, committed, applied uint64) (delay time.Duration, isKnown bool) {
	if len(m.commits) == 0 || committed > m.commits[len(m.commits)-1].position {
		m.commits = append(m.commits, commitSample{committed, now})
	}
	for len(m.commits) > 0 && m.commits[0].position <= applied {
		m.commits = m.commits[1:]
	}
	if len(m.commits) > 0 {
		delay = now.Sub(m.commits[0].seenAt)
	}
	if applied > m.lastApplied {
		m.lastApplied, m.wasBehind = applied, delay > maxApplyDelay/2
	}
	return delay, m.wasBehind || delay <= maxApplyDelay/2
}
