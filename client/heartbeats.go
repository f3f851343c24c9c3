package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"
)

// A member that has heartbeatsKey in its response to a probe sends its response header as heartbeats while it is ready.
// They only make probes unnecessary: a late, missing or lagging one causes the probe that would have been due without them.
const (
	heartbeatsMethod = "/tailrace.Member/Heartbeats"
	heartbeatsKey    = "tailrace-heartbeats"
	// maxUnprobedIntervals limits the probe intervals for which heartbeats replace probes, which also show the cluster's name.
	maxUnprobedIntervals = 150
)

type heartbeat struct {
	probeResult
	receivedAt time.Time
}

// heartbeatStream belongs to the goroutine of a monitor.
type heartbeatStream struct {
	// ctx is nil before the first stream, and ends with each.
	ctx    context.Context
	cancel context.CancelFunc
	member readyMember
	latest *atomic.Pointer[heartbeat]
	// received, unless nil, is notified of each heartbeat.
	received chan struct{}
}

func (s *heartbeatStream) isOpen() bool { return s.ctx != nil && s.ctx.Err() == nil }

// start asks for heartbeats that arrive within timeout of each other. It does nothing while a stream is open.
func (s *heartbeatStream) start(ctx context.Context, member readyMember, timeout time.Duration) {
	if s.isOpen() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	latest := new(atomic.Pointer[heartbeat])
	s.ctx, s.cancel, s.member, s.latest = ctx, cancel, member, latest
	go func() {
		defer cancel()
		producer, release := member.conn.GetOrBuildProducer(connectionProducer{})
		defer release()
		stream, err := producer.(grpc.ClientConnInterface).NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, heartbeatsMethod)
		if err != nil || stream.SendMsg(durationpb.New(timeout*3/4)) != nil {
			return
		}
		for header := new(pb.ResponseHeader); stream.RecvMsg(header) == nil; notify(s.received) {
			latest.Store(&heartbeat{probeResult{clusterID: header.ClusterId, revision: header.Revision, hasAnswered: true, isReady: true}, time.Now()})
			member.health.observeMessage(time.Now())
		}
	}()
}

// getResult returns the zero value unless a heartbeat has arrived within maxAge.
func (s *heartbeatStream) getResult(maxAge time.Duration) probeResult {
	if s.isOpen() {
		if latest := s.latest.Load(); latest != nil && time.Since(latest.receivedAt) < maxAge {
			return latest.probeResult
		}
	}
	return probeResult{}
}

func (s *heartbeatStream) stop() {
	if s.ctx != nil {
		s.cancel()
	}
}

// startReferenceHeartbeats draws the member that this one is compared with. It prefers another zone, which seldom lags together with this one.
func (m *monitor) startReferenceHeartbeats(ctx context.Context, zone string) {
	m.referenceHeartbeats.stop()
	others := slices.DeleteFunc(m.conn.shuffleOtherMembers(m.member.health), func(other readyMember) bool {
		return other.health.getStatus(time.Now()).rank != normalRank
	})
	if len(others) > 0 {
		index := slices.IndexFunc(others, func(other readyMember) bool { return other.health.getStatus(time.Now()).zone != zone })
		m.referenceHeartbeats.start(ctx, others[max(index, 0)], lagProbeIntervals*m.interval)
	}
}

// checkLagByHeartbeats follows each of referenceHeartbeats. It postpones the probes of the lag if this member has
// reached the previous reference, and the new one is higher: two members that have both stopped would also agree.
func (m *monitor) checkLagByHeartbeats() {
	if !slices.Contains(m.conn.picker.Load().members, m.referenceHeartbeats.member) {
		m.referenceHeartbeats.stop() // The stream would keep a draining connection open.
	}
	own, other := m.heartbeats.getResult(m.interval), m.referenceHeartbeats.getResult(m.interval)
	isOneCluster := own.clusterID == m.reference.clusterID && other.clusterID == own.clusterID
	if isOneCluster && own.isHealthy(m.reference) && other.isReady && other.revision > m.reference.revision {
		m.required, m.reference, m.referenceAt = m.reference, other, time.Now()
		m.member.health.setRequiredResult(m.required)
	}
}
