package api

import (
	"cmp"
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/replica/lease"
)

const (
	// A member that cannot write and has just lost half of its group has to assume that those members can. Its writes count as
	// stalled after minPartitionedStall, or after minIsolatedStall if all its peers have just become silent too.
	minPartitionedStall = time.Second
	minIsolatedStall    = 400 * time.Millisecond
	// maxCongestedStall is the longest stall that the congestion of a whole group explains.
	maxCongestedStall = 4 * time.Second
	// stallLatencyFactor tells a stall from a slow store.
	stallLatencyFactor = 3
	// bypassLatencyFactor does so while entries commit. It is lower, so that commits of up to 0.5 s delay no failover.
	bypassLatencyFactor = 2
	// maxIsolatedSilence ends the time in which that silence is recent. Streams with "hasleader" have ended before.
	maxIsolatedSilence = 3 * time.Second
	// maxUrgentDelay is the allowedDelay of a lease whose client has only a few attempts left.
	maxUrgentDelay = firstResponseTimeout / renewalDelayDivisor
	// divertDelay exceeds the 500 ms after which clientv3 opens its next keep-alive stream.
	divertDelay = 800 * time.Millisecond
	// A lease with minFailoverTime left outlasts those 500 ms and a renewal of 1 s, which contention
	// can cause. One with maxFailoverTime left also outlasts the wait until maxIsolatedSilence.
	minFailoverTime = 1900 * time.Millisecond
	maxFailoverTime = minFailoverTime + maxIsolatedSilence
	// failoverReserve is the time before its client's deadline until which a stream waits for its proposals in a stall.
	failoverReserve = 2 * maxFailoverTime
)

var errPartitioned = status.Error(codes.Unavailable, "tailrace: this member cannot write to the store, and does not hear all other members")

var errRenewalsLag = status.Error(codes.Unavailable, "tailrace: this member lags too far behind the log to renew the lease in time")

// runStallMonitor acts on the renewals that get no result while other members may count their
// TTLs. It hedges them, or ends their streams so that the clients move to one of those in time.
func (q *renewalQueue) runStallMonitor(ctx context.Context) {
	wakeup.RunPeriodically(ctx, monitorInterval, func(time.Time) {
		if !q.server.backend.IsStoreReachable() {
			q.server.backend.Leases().ObserveUnreachableStore()
		}
		if !q.canRenewLeases() {
			q.endStalledStreams(q.leaderStreams, rpctypes.ErrGRPCNoLeader)
			q.outageCheckCount.Add(1)
		}
		q.refillWindow(q.server.backend.Leases().GetLogStatus().WriteStall)
		q.grants.adjustSize(q.hasBacklog(), q.server.admission.AreProcessorsSaturated())
		if q.server.peers != nil {
			q.remeasureLatency()
			q.probeSlowLog()
			q.sendHedges()
			q.detectUnansweredHedges()
			q.endPartitionedStreams()
			q.endLaggingStreams()
		}
		if leases := q.server.backend.Leases(); leases.IsBypassed() && !q.isStallShared(leases.GetLogStatus()) {
			q.endStalledStreams(q.busyStreams, errBypassed)
		}
	})
}

// isStallShared reports whether another member would answer no sooner. A client that moves there loses its renewals in flight.
func (q *renewalQueue) isStallShared(logStatus lease.LogStatus) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return logStatus.IsGroupCongested && logStatus.WriteStall < maxCongestedStall || logStatus.WriteStall < bypassLatencyFactor*q.latency
}

func (q *renewalQueue) endStalledStreams(streams map[*renewalStream]struct{}, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for s := range streams {
		if !s.canAwaitProposals() {
			s.fail(err)
		}
	}
}

// canAwaitProposals reports whether s has renewals in the log, and time to move to another member later. The end of a
// stream discards their results. If load causes the stall, that adds to the load (journal/renewal-bursts.md).
func (s *renewalStream) canAwaitProposals() bool {
	if s.proposedCount == 0 {
		return false
	}
	if time.Until(s.minDeadline) <= failoverReserve {
		s.minDeadline = time.Now().Add(2 * failoverReserve)
		for _, r := range s.newest {
			s.lowerMinDeadline(r)
		}
	}
	return time.Until(s.minDeadline) > failoverReserve
}

func (q *renewalQueue) endPartitionedStreams() {
	backend := q.server.backend
	logStatus := backend.Leases().GetLogStatus()
	stall, silence := logStatus.WriteStall, q.server.peers.GetPeerSilence()
	groupSize := backend.GetApplyProgress().MemberCount
	previousGroupSize := q.observeGroupSize(groupSize)
	if stall < minIsolatedStall {
		return
	}
	memberCount := len(backend.Members())
	isIsolated := memberCount > 1 && silence >= minIsolatedStall && silence < maxIsolatedSilence
	isUnlinked := groupSize == 1 && memberCount > 1
	isPartitioned := stall >= minPartitionedStall && 2*groupSize <= cmp.Or(previousGroupSize, memberCount) ||
		stall >= maxIsolatedSilence && isUnlinked
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if stall < stallLatencyFactor*q.latency {
		return
	}
	for s := range q.busyStreams {
		switch {
		case isIsolated && s.isUrgent():
			// A client that balances its calls could otherwise return here until its lease has expired.
			s.divertClient()
			s.fail(errPartitioned)
		case isPartitioned, isUnlinked && logStatus.IsPutFailing && s.needsEarlyFailover():
			s.fail(errPartitioned)
		}
	}
}

// observeGroupSize returns the largest groupSize since the last result of a renewal, or 0 before the first. Peers
// that were lost before that result say nothing about a stall, and ending streams in a general stall loses leases.
func (q *renewalQueue) observeGroupSize(groupSize int) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hasNewResult || q.maxGroupSize > 0 && groupSize > q.maxGroupSize {
		q.maxGroupSize, q.hasNewResult = groupSize, false
	}
	return q.maxGroupSize
}

func newClientDiverter(ctx context.Context) func() {
	return func() { transport.DivertClient(ctx, divertDelay) }
}

func (s *renewalStream) isUrgent() bool {
	for _, r := range s.newest {
		if r.allowedDelay <= maxUrgentDelay {
			return true
		}
	}
	return false
}

// needsEarlyFailover is for a member that cannot tell its own stall from a general one. It reports whether
// ending s saves a lease in the first case, and loses none in the second. A new login could wait for a hash.
func (s *renewalStream) needsEarlyFailover() (isNeeded bool) {
	for _, r := range s.newest {
		if r.allowedDelay > maxUrgentDelay {
			continue
		}
		remaining := s.queue.server.backend.Leases().GetRemainingTime(r.id)
		if hasPassword := r.identity.CredentialRevision != 0; hasPassword || remaining < minFailoverTime {
			return false
		}
		isNeeded = isNeeded || remaining < maxFailoverTime && time.Since(r.requestedAt) >= minPartitionedStall
	}
	return isNeeded
}

// endLaggingStreams is for a member that hears no peer to hedge with. From a lag of a third of
// the TTL, responses come too late for clientv3, so its only chance is another member.
func (q *renewalQueue) endLaggingStreams() {
	backend, lag := q.server.backend, q.server.peers.GetApplyLag()
	if lag < minPartitionedStall || backend.GetApplyProgress().MemberCount > 1 || len(backend.Members()) <= 1 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, r := range q.hedges.proposed {
		if age, remaining := backend.Leases().GetTimer(r.id); lag >= cmp.Or(age+remaining, 3*firstResponseTimeout)/3 {
			r.stream.fail(errRenewalsLag)
		}
	}
}
