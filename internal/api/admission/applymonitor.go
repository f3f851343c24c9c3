package admission

import "time"

// ApplyProgress describes the log and its apply on this member.
type ApplyProgress struct {
	CommittedPosition, AppliedPosition uint64
	// Cost is the total, by GetCost, of the applied writes of all members.
	Cost int64
	// ByteCount is the total of their bytes.
	ByteCount int64
	// MemberCount is the number of members that write to the log.
	MemberCount int
}

// ApplyMonitor measures how long committed entries wait to be applied.
type ApplyMonitor struct {
	// commits holds the samples whose position is not applied, oldest first.
	commits []commitSample
}

type commitSample struct {
	position uint64
	seenAt   time.Time
}

// maxCommitSamples bounds the memory during a long stall, whose delay is then overestimated at its end.
const maxCommitSamples = 4096

// MeasureDelay returns the age of the oldest entry that is committed and not applied.
func (m *ApplyMonitor) MeasureDelay(now time.Time, committed, applied uint64) time.Duration {
	switch last := len(m.commits) - 1; {
	case last >= maxCommitSamples:
		m.commits[last].position = committed
	case last < 0 || committed > m.commits[last].position:
		m.commits = append(m.commits, commitSample{committed, now})
	}
	for len(m.commits) > 0 && m.commits[0].position <= applied {
		m.commits = m.commits[1:]
	}
	if len(m.commits) == 0 {
		return 0
	}
	return now.Sub(m.commits[0].seenAt)
}
