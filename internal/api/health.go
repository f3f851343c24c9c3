package api

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/base/budget"
)

const (
	// stallTimeout is how long calls wait, with none answered, before the store or apply counts as stalled.
	stallTimeout = 500 * time.Millisecond
	// minLatencyWeight is the number of recent batches from which their mean latency says something about this member.
	minLatencyWeight = 30
	// linkQueuePeriod covers the time in which the gate for events raises its rate until a saturated link queues again.
	linkQueuePeriod = 6 * time.Second
)

// stallMonitor notices an outage from the calls that wait, sooner than the log does.
type stallMonitor struct {
	// waitingSince is when the oldest wait began that no success has followed, or nil.
	waitingSince atomic.Pointer[time.Time]
}

func (m *stallMonitor) startWait(now time.Time) { m.waitingSince.CompareAndSwap(nil, &now) }

func (m *stallMonitor) recordSuccess() { m.waitingSince.Store(nil) }

func (m *stallMonitor) isStalled() bool {
	since := m.waitingSince.Load()
	return since != nil && time.Since(*since) > stallTimeout
}

// mustKeepHeadroom reports whether a call that would wait for the store is refused instead. In an outage such
// calls would otherwise take all the streams and the request memory of their connection, which stale reads need too.
func (s *Server) mustKeepHeadroom(ctx context.Context) bool {
	return s.waiting.stall.isStalled() && !budget.GetClient(ctx).HasRequestHeadroom(int64(s.config.getMaxStreams()/2))
}

// Load describes how promptly a member serves its clients.
type Load struct {
	// InputDelay is the recent mean time for which input has waited to be read.
	InputDelay time.Duration
	// CallLatency is the recent mean time of the calls that wait for the store, or 0 if there were too few.
	CallLatency time.Duration
	// DelayedCallCount is the total of the calls that had to wait for the processors or the link.
	DelayedCallCount int64
	// IsLinkSaturated is set while the link to the clients limits the output. The gate for events stays limited
	// after that, until the watchers have caught up, and also reacts to dead hosts. Neither delays a renewal.
	IsLinkSaturated bool
}

// GetLoad returns zeros while no Server runs.
func (l *Listener) GetLoad() Load {
	s := l.getServer()
	if s == nil {
		return Load{}
	}
	return Load{
		InputDelay: s.admission.GetInputDelay(), CallLatency: s.waiting.latency.Get(time.Now(), minLatencyWeight),
		DelayedCallCount: s.admission.GetStatistics()[admission.Serving].DelayedCount,
		IsLinkSaturated:  s.admission.IsLinkSaturated() && s.grpc.HasRecentLinkQueue(linkQueuePeriod),
	}
}

// SetStopReason sets the error of health checks while no Server runs. nil restores the default.
func (l *Listener) SetStopReason(reason error) {
	l.serverMutex.Lock()
	defer l.serverMutex.Unlock()
	l.stopReason = reason
}

func (l *Listener) getStopReason() error {
	l.serverMutex.Lock()
	defer l.serverMutex.Unlock()
	if l.stopReason == nil {
		return errNotServing
	}
	return l.stopReason
}

// StopAsLeaderless is Stop for a member that cannot follow the log. Streams with the metadata key
// "hasleader" end with etcd's "no leader", which clients report instead of resuming silently.
func (s *Server) StopAsLeaderless(ctx context.Context) {
	s.isLeaderless.Store(true)
	s.Stop(ctx)
}
