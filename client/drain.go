package client

import (
	"context"
	"time"
)

// startDraining follows the removal of the connection from the balancer. After Sync or a GOAWAY,
// gRPC keeps the connection for its streams, so the monitor runs until the last of them has ended.
func (m *monitor) startDraining() {
	m.drainingSince.Store(new(time.Now()))
	notify(m.member.health.wakeup)
}

func (m *monitor) isDraining() bool { return m.drainingSince.Load() != nil }

// probeOwnMember replaces a draining connection, which takes no probe, by another one to the same member.
// Without one, the streams stay only while they receive messages, and for exclusionPeriod at most.
func (m *monitor) probeOwnMember(ctx context.Context, timeout time.Duration) probeResult {
	if !m.isDraining() {
		return m.member.sendProbe(ctx, timeout)
	}
	now := time.Now()
	for _, other := range m.conn.picker.Load().members {
		if other.health.getStatus(now).memberID == m.member.health.getStatus(now).memberID {
			return other.sendProbe(ctx, timeout)
		}
	}
	select {
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return probeResult{hasAnswered: time.Since(*m.drainingSince.Load()) > exclusionPeriod, isReady: false}
}
