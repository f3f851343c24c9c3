package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
)

// The probe needs no credentials and no store request. Its response is an etcd response header.
const (
	probeMethod = "/tailrace.Member/Probe"
	zoneKey     = "tailrace-zone-bin"
	unreadyKey  = "tailrace-unready"
)

const (
	// lagProbeIntervals is how many probe intervals a member has to reach the revision of another.
	lagProbeIntervals = 5
	// callsPerEarlyCheck is how many calls pay for one early check of a slow member, so that many clients add little load.
	callsPerEarlyCheck = 20
	// maxReferenceCount limits the other members that one check asks, except the first that finds a member with streams silent.
	maxReferenceCount = 3
)

// description is what a member says of itself. It is zero for a member without the probe.
type description struct {
	memberID uint64
	zone     string
	// offersSingleAttempt is set for a proxy that supports LockSingleAttemptKey.
	offersSingleAttempt bool
}

type probeResult struct {
	description
	clusterID uint64
	revision  int64
	// clusterName is the value of ClusterNameKey.
	clusterName string
	// hasAnswered is also set for a member without the probe, which counts as ready.
	hasAnswered, isReady bool
	// lacksProbe is set if the server would refuse a further probe too.
	lacksProbe       bool
	offersHeartbeats bool
}

// isHealthy reports whether the member is ready and has reached required, an earlier result of another member.
func (r probeResult) isHealthy(required probeResult) bool {
	return r.isReady && (r.clusterID != required.clusterID || r.revision >= required.revision)
}

// connectionProducer exposes one connection, so that a probe passes no picker or interceptor.
type connectionProducer struct{}

func (connectionProducer) Build(conn any) (balancer.Producer, func()) { return conn, func() {} }

func (m readyMember) sendProbe(ctx context.Context, timeout time.Duration) probeResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	producer, release := m.conn.GetOrBuildProducer(connectionProducer{})
	defer release()
	stream, err := producer.(grpc.ClientConnInterface).NewStream(ctx, &grpc.StreamDesc{}, probeMethod)
	if err != nil {
		return probeResult{}
	}
	header := new(pb.ResponseHeader)
	if err = stream.SendMsg(new(emptypb.Empty)); err == nil || errors.Is(err, io.EOF) {
		err = stream.RecvMsg(header)
	}
	if err != nil {
		code, hasAnswered := status.Code(err), classifyOutcome(err) != unknownOutcome
		return probeResult{
			description: description{offersSingleAttempt: len(stream.Trailer()[LockSingleAttemptKey]) > 0},
			clusterName: strings.Join(stream.Trailer()[ClusterNameKey], ""),
			hasAnswered: hasAnswered, isReady: code == codes.Unimplemented || code == codes.ResourceExhausted, lacksProbe: hasAnswered && code != codes.ResourceExhausted,
		}
	}
	fields, _ := stream.Header() // The response has followed the header.
	return probeResult{
		description: description{memberID: header.MemberId, zone: strings.Join(fields[zoneKey], "")},
		clusterName: strings.Join(fields[ClusterNameKey], ""),
		clusterID:   header.ClusterId, revision: header.Revision, hasAnswered: true, isReady: len(fields[unreadyKey]) == 0,
		offersHeartbeats: len(fields[heartbeatsKey]) > 0,
	}
}

// monitor probes one member: once when it connects, and then only while it has streams or
// long calls, or is skipped after a failure. It never judges a member unless another is healthy.
type monitor struct {
	conn     *failoverConn
	member   readyMember
	interval time.Duration
	stop     context.CancelFunc
	endpoint *EndpointState

	// conn.mutex guards isIdentified, isNamedProxy and clusterID.
	isIdentified bool
	// isNamedProxy is set for a proxy that requires Options.ClusterName of its members.
	isNamedProxy bool
	clusterID    uint64
	// isForeign is set while the member belongs to another cluster. Behind a load balancer, that can change on one connection.
	isForeign atomic.Bool
	// identifiedAt is when clusterID last changed. conn.mutex guards it.
	identifiedAt time.Time
	// drainingSince is nil while the connection takes new calls.
	drainingSince atomic.Pointer[time.Time]

	// reference is the result of another member at referenceAt. It becomes required at the next check of the lag.
	reference, required probeResult
	referenceAt         time.Time
	// checkedCallCount is conn.callCount at the last check.
	checkedCallCount int64
	// hasSuspectedOthers lasts until the member answers a probe again.
	hasSuspectedOthers bool
	heartbeats         heartbeatStream
}

func (c *failoverConn) startMonitor(member readyMember, endpoint *EndpointState) *monitor {
	ctx, cancel := context.WithCancel(c.ctx)
	m := &monitor{conn: c, member: member, interval: c.config.Load().ProbeInterval, stop: cancel, endpoint: endpoint}
	go m.runChecks(ctx)
	return m
}

func (m *monitor) runChecks(ctx context.Context) {
	defer m.stop()
	health := m.member.health
	m.referenceAt = time.Now()
	hasAnswered := m.checkMember(ctx, m.interval, false)
	go m.identifyMember(ctx)
	for checkedAt := time.Now(); ctx.Err() == nil; {
		heardAt, hasStreams := health.getActivity()
		if m.isDraining() || !hasStreams {
			m.heartbeats.stop()
		}
		if m.isDraining() && !hasStreams {
			return
		}
		isFailed, isSlow := health.getStatus(time.Now()).rank >= failedRank, hasStreams && m.isSkippedAsSlow()
		interval, maxLag := m.interval, lagProbeIntervals*m.interval
		// A slow member gets too few calls for them to show that it is silent or has stopped applying.
		if isSlow && m.conn.callCount.Load()-m.checkedCallCount >= callsPerEarlyCheck {
			interval, maxLag = min(interval, streamSilenceTimeout), min(maxLag, streamSilenceTimeout)
		}
		// Traffic shows that the member is not silent, but not that it keeps up.
		lagCheckAt, dueAt := m.referenceAt.Add(maxLag), checkedAt.Add(interval)
		if !isFailed && heardAt.After(checkedAt) && lagCheckAt.After(dueAt) {
			dueAt = slices.MinFunc([]time.Time{heardAt.Add(interval), lagCheckAt}, time.Time.Compare)
		}
		if health.takeProbeRequest() {
			dueAt = checkedAt
		}
		var due <-chan time.Time
		if hasStreams || isFailed || !hasAnswered || m.isForeign.Load() {
			if !time.Now().Before(dueAt) {
				hasAnswered, checkedAt = m.checkMember(ctx, interval, !time.Now().Before(lagCheckAt)), time.Now()
				continue
			}
			delay := time.Until(dueAt)
			if isSlow {
				delay = min(delay, streamSilenceTimeout/2) // Further calls may have paid for an early check by then.
			}
			due = time.After(delay)
		}
		select {
		case <-ctx.Done():
		case <-due:
		case <-health.wakeup:
			// A short call ends before the next check, and then needs none.
			if due == nil {
				checkedAt = time.Now()
			}
		}
	}
}

// isSkippedAsSlow is false while the whole cluster is slow.
func (m *monitor) isSkippedAsSlow() bool {
	picker := m.conn.picker.Load()
	index := slices.Index(picker.members, m.member)
	return index >= 0 && picker.rankMembers(time.Now())[index].rank == slowRank
}

// checkMember reports whether the member has answered.
func (m *monitor) checkMember(ctx context.Context, timeout time.Duration, renewsReference bool) bool {
	health, startTime := m.member.health, time.Now()
	m.checkedCallCount = m.conn.callCount.Load()
	if renewsReference {
		m.required, m.referenceAt = m.reference, startTime
		health.setRequiredResult(m.required)
	}
	own := m.probeOwnMember(ctx, timeout)
	isHealthy := own.isHealthy(m.required)
	if _, hasStreams := health.getActivity(); own.offersHeartbeats && hasStreams && !m.isDraining() {
		m.heartbeats.start(ctx, m.member, m.interval)
	}
	if own.hasAnswered {
		m.hasSuspectedOthers = false
		described := own.description
		if described.memberID == 0 && !described.offersSingleAttempt {
			described = health.getStatus(startTime).description
		}
		health.observeProbe(time.Now(), described, isHealthy)
	}
	if m.observeClusterName(own); own.memberID != 0 {
		m.observeClusterID(own.clusterID, own.revision)
	} else if own.lacksProbe && m.isForeign.Load() {
		m.conn.refreshClusterID(ctx, m.member)
	}
	if own.hasAnswered && m.isForeign.Load() && !m.isDraining() {
		m.checkReplacement(ctx)
	}
	if isHealthy && !renewsReference {
		return true
	}
	others := m.conn.drawOtherMembers(health)
	// A whole zone may be silent. Members without streams are not probed, so the streams would try one after another.
	if heardAt, hasStreams := health.getActivity(); hasStreams && heardAt.Before(startTime) && !m.hasSuspectedOthers {
		m.hasSuspectedOthers, others = true, m.conn.shuffleOtherMembers(health)
		for _, other := range others {
			other.health.markSuspected(startTime)
		}
	}
	_, other := findReadyMember(ctx, others, m.interval)
	if renewsReference {
		m.reference = other
	}
	// A probe can time out behind the member's other responses.
	heardAt, _ := health.getActivity()
	if !isHealthy && other.isReady && (own.hasAnswered || heardAt.Before(startTime)) {
		health.observeUnhealthy(time.Now(), !own.hasAnswered)
	} else if !isHealthy && own.hasAnswered {
		health.observeSharedFault()
	}
	return own.hasAnswered
}

// drawOtherMembers returns up to maxReferenceCount members, in random order.
func (c *failoverConn) drawOtherMembers(own *memberHealth) []readyMember {
	others := c.shuffleOtherMembers(own)
	return others[:min(len(others), maxReferenceCount)]
}

func (c *failoverConn) shuffleOtherMembers(own *memberHealth) (others []readyMember) {
	if picker := c.picker.Load(); picker != nil {
		others = slices.DeleteFunc(slices.Clone(picker.members), func(other readyMember) bool { return other.health == own })
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// findReadyMember returns the first of others that passes a probe, or zero values. It asks
// one member, and further ones only while none has answered.
func findReadyMember(ctx context.Context, others []readyMember, timeout time.Duration) (*memberHealth, probeResult) {
	type answer struct {
		probeResult
		health *memberHealth
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan answer, len(others))
	for runningCount := 0; runningCount > 0 || len(others) > 0; {
		var next <-chan time.Time
		if len(others) > 0 {
			other := others[0]
			go func() {
				result := other.sendProbe(ctx, timeout)
				if result.hasAnswered {
					other.health.observeMessage(time.Now())
				}
				results <- answer{result, other.health}
			}()
			others, runningCount, next = others[1:], runningCount+1, time.After(timeout/8)
		}
		select {
		case result := <-results:
			if runningCount--; result.isReady {
				return result.health, result.probeResult
			}
		case <-next:
		}
	}
	return nil, probeResult{}
}
