package api

import (
	"time"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// minProbedLatency is just below half of the 3 s after which the log's tail check expires.
	minProbedLatency = 1400 * time.Millisecond
	// logProbeInterval, a monitorInterval and a commit of 2.5 s fit into those 3 s.
	logProbeInterval = 400 * time.Millisecond
	// logProbePeriod covers the time between the renewals of a lease that is too short to outlast a scan of the log.
	logProbePeriod = 10 * time.Second
)

// probeSlowLog keeps a slow log from being idle between renewals. The first write after a pause fills the position that the
// polls in flight were to find vacant. If it is slow too, the tail check expires, and no renewal commits until a scan has ended.
func (q *renewalQueue) probeSlowLog() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.latency >= minProbedLatency && time.Since(q.finishedAt) < logProbePeriod && time.Since(q.proposedAt) >= logProbeInterval {
		_, _ = q.proposeEmptyCommand() // The next probe repeats a failed one.
	}
}

// remeasureLatency follows the last of some slow renewals with one empty command. After a single
// stall, their latency would otherwise excuse the next one, and so delay the failover of the clients.
func (q *renewalQueue) remeasureLatency() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.latency < repeatInterval || q.isLatencyRemeasured || q.proposedCount > 0 {
		return
	}
	q.isLatencyRemeasured = true
	if pending, err := q.proposeEmptyCommand(); err == nil {
		asyncCall{server: q.server}.resumeAfter(pending, &latencyProbe{q, q.proposedAt})
	}
}

type latencyProbe struct {
	queue      *renewalQueue
	proposedAt time.Time
}

// resume implements continuation.
func (p *latencyProbe) resume(_ []state.Result, err error) {
	q := p.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err == nil && !q.finishedAt.After(p.proposedAt) {
		q.latency = min(q.latency, time.Since(p.proposedAt))
	}
}

// proposeEmptyCommand proposes an expiry of no lease, which has the priority of a renewal. The caller holds the mutex.
func (q *renewalQueue) proposeEmptyCommand() (replica.Pending, error) {
	q.proposedAt = time.Now()
	pending, _, err := q.server.backend.StartProposal(command.Command{LeaseExpire: &command.LeaseExpire{}})
	return pending, err
}
