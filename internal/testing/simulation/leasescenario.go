package simulation

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simnetwork"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// propertyLeaseExpiry bounds how late a lease expires, and how low its reported TTL is.
const propertyLeaseExpiry property = "lease expiry"

const (
	// keepAliveRetryInterval is that of clientv3.
	keepAliveRetryInterval = 500 * time.Millisecond
	// recoveryAllowance follows each interruption of the store: the log's longest retry delay.
	recoveryAllowance = time.Second
	maxGracePeriod    = 10 * time.Second
	// expiryMargin is how long members wait beyond a TTL.
	expiryMargin = 500 * time.Millisecond
	// expiryAllowance covers the margin of an expiry, a poll, and the commits of a probe and the expiry.
	expiryAllowance = 1500 * time.Millisecond
	// maxTTLError is how far below the truth a member that saw the renewal may report a TTL.
	maxTTLError = 2 * time.Second
)

// leaseFault is the one kind of store fault in a scenario that checks how leases follow it.
type leaseFault string

const (
	leaseFaultStalls        leaseFault = "short stalls"
	leaseFaultRefusedWrites leaseFault = "refused writes"
	// leaseFaultOneMember refuses the writes of one member, for less than the failover period.
	leaseFaultOneMember leaseFault = "refused writes of one member"
)

// selectLeasePeriods mostly returns periods that end while the faults of a run continue.
func selectLeasePeriods(seed uint64) lease.Periods {
	if seed%32 == 0 {
		return lease.Periods{Failover: lease.DefaultFailoverPeriod, Reconnect: lease.DefaultReconnectPeriod}
	}
	return lease.Periods{Failover: 3 * time.Second, Reconnect: 12 * time.Second}
}

// focusOnLeases drops all other faults, so that the checker knows when clients could renew.
func (s *scenario) focusOnLeases(random *rand.Rand) {
	s.LeaseFault = chooseOne(random, leaseFaultStalls, leaseFaultRefusedWrites, leaseFaultOneMember)
	if s.LeaseFault == leaseFaultOneMember {
		s.LeasePeriods.Failover = lease.DefaultFailoverPeriod
	}
	s.Faults, s.StoreFaults, s.NetworkFaults, s.TruncationFaultRate = nil, simstore.Faults{}, simnetwork.Faults{}, 0
	s.Tuning, s.Checkpoints, s.SegmentSize = log.Tuning{}, checkpoint.Policy{}, 64
	s.MedianLatency, s.LatencySigma, s.HasPeers = 30*time.Millisecond, 0.3, random.IntN(2) == 0
	s.ClientCount, s.MaxThinkTime, s.Duration = chooseOne(random, 0, 0, 1), time.Second, time.Minute
}

// startLeaseClients also starts the scenario's LeaseFault.
func (w *simulatedCluster) startLeaseClients(ctx context.Context, group *scheduler.Group) {
	c := newClient(w, w.scenario.ClientCount)
	// Without other clients, some members have no write that would show them a fault.
	if w.scenario.ClientCount > 0 {
		group.Go(func() error { return c.runLeaseOperations(ctx) })
	}
	group.Go(func() error { return c.runTimeToLiveReads(ctx) })
	if w.scenario.LeaseFault != "" {
		group.Go(func() error { return c.holdLease(ctx) })
		group.Go(func() error { return c.abandonLeases(ctx) })
		group.Go(func() error { return w.injectLeaseFaults(ctx) })
	}
}

func (w *simulatedCluster) injectLeaseFaults(ctx context.Context) error {
	for {
		servingTime, duration := w.DrawDuration(1700*time.Millisecond, 3700*time.Millisecond), w.DrawDuration(time.Second, 2*time.Second)
		if w.scenario.LeaseFault != leaseFaultStalls {
			servingTime, duration = w.DrawDuration(4*time.Second, 8*time.Second), w.DrawDuration(time.Second, 15*time.Second)
		}
		if err := w.Sleep(ctx, servingTime); err != nil {
			return err
		}
		w.recorder.addCount("fault: "+string(w.scenario.LeaseFault), 1)
		w.recorder.tracef("fault: %s for %v", w.scenario.LeaseFault, duration)
		leases := w.checker.leases
		leases.interruptions = append(leases.interruptions, interval{w.Now(), w.Now() + duration + recoveryAllowance})
		switch refusal := (&simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}); w.scenario.LeaseFault {
		case leaseFaultStalls:
			w.bucket.Outage = w.drawOutage()
		case leaseFaultRefusedWrites:
			w.setWriteOutcomes(refusal)
		case leaseFaultOneMember:
			chooseOne(w.Random, w.members...).writeOutcome = refusal
		}
		_ = w.Sleep(ctx, duration) // The next Sleep returns the error.
		w.bucket.Outage = simstore.OutageNone
		w.setWriteOutcomes(nil)
		if w.scenario.LeaseFault != leaseFaultStalls {
			w.extendInterruption(len(leases.interruptions) - 1)
			w.recordReplayEnds(w.oracle.reference.getPosition())
		}
	}
}

// extendInterruption adds the time, up to one more recoveryAllowance, in which any member still reports its writes as
// stalled. Only the renewer expires a lease at its TTL, so the recovery of the other members does not end an interruption.
func (w *simulatedCluster) extendInterruption(index int) {
	const step = recoveryAllowance / 10
	for delay := recoveryAllowance; delay < 2*recoveryAllowance; delay += step {
		w.AfterFunc(delay, func() {
			isStalled := func(m *member) bool { return m.process.generation != nil && !m.process.generation.IsStoreReachable() }
			if slices.ContainsFunc(w.members, isStalled) {
				w.checker.leases.interruptions[index].end += step
			}
		})
	}
}

// recordReplayEnds polls until every member has applied position, and has found the end of the log.
// A member that cannot write gets no pin, so it falls behind.
func (w *simulatedCluster) recordReplayEnds(position uint64) {
	isReplaying := false
	for _, m := range w.members {
		if g := m.process.generation; g != nil && (g.State().Position() < position || !g.IsStoreReachable()) {
			w.checker.leases.replayEnds[m.process.name], isReplaying = w.Now(), true
		}
	}
	if isReplaying {
		w.AfterFunc(recoveryAllowance/10, func() { w.recordReplayEnds(position) })
	}
}

func (w *simulatedCluster) setWriteOutcomes(outcome *simstore.Outcome) {
	for _, m := range w.members {
		m.writeOutcome = outcome
	}
}

// injectPauseDuringGrant aims at the time between the commit of a grant and its response. The pause outlasts
// the failover period, so the other members expire the lease less than its TTL after that response.
func injectPauseDuringGrant(w *simulatedCluster, target *member, _ func()) {
	const ttlSeconds = 10
	c, grant := newClient(w, -3), command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: w.newOperationID(), TTL: ttlSeconds}}
	c.nameOperation(&grant)
	ctx, cancel := w.WithTimeout(context.Background(), w.DrawDuration(0, 2*w.scenario.MedianLatency))
	defer cancel()
	target.process.call(ctx, c.newWrite(grant))
	injectPause(w, target, func() {
		_ = w.Sleep(context.Background(), w.scenario.LeasePeriods.Failover+w.DrawDuration(time.Second, 4*time.Second)) // The context never ends.
	})
}

// grantLease returns 0 if ctx ends first. It repeats a grant whose request ID is refused for its date.
func (c *client) grantLease(ctx context.Context, ttl time.Duration) int64 {
	for ctx.Err() == nil {
		if id := c.simulatedCluster.newOperationID(); c.write(ctx, command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: id, TTL: int64(ttl / time.Second)}}) &&
			c.simulatedCluster.checker.leases.grantedTTLs[id] != 0 {
			return id
		}
	}
	return 0
}

// holdLease renews one lease through one member as clientv3 does, except that it never gives up. Under a fault
// of all members it may also move after each renewal, so that the renewer has no write that would show it the fault.
func (c *client) holdLease(ctx context.Context) error {
	w := c.simulatedCluster
	ttl := chooseOne[time.Duration](w.Random, 2, 3, 5, 10) * time.Second
	id, target := c.grantLease(ctx, ttl), chooseOne(w.Random, w.members...)
	isMoving := w.scenario.LeaseFault != leaseFaultOneMember && w.DrawChance(0.5)
	for confirmedAt := w.Now(); ctx.Err() == nil; {
		if w.oracle.reference.leases[id] == 0 {
			// A restart between two faults of the client's only member can make them outlast the failover period.
			endTime := w.checker.leases.endTimes[id]
			if w.scenario.LeaseFault != leaseFaultOneMember || target.startCount == 1 || endTime-confirmedAt < ttl+w.scenario.LeasePeriods.Failover {
				w.failf(propertyLeaseSafety, "lease %d with TTL %v expired at %v while it was being renewed", id, ttl, endTime)
			}
			break
		}
		renewal, nextAt := command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: id}}, w.Now()+keepAliveRetryInterval
		c.nameOperation(&renewal)
		callCtx, cancel := w.WithTimeout(ctx, keepAliveRetryInterval)
		if target.process.call(callCtx, c.newWrite(renewal)) {
			confirmedAt, nextAt = w.Now(), w.Now()+ttl/3+w.DrawDuration(0, keepAliveRetryInterval)
			if isMoving {
				target = chooseOne(w.Random, w.members...)
			}
		}
		cancel()
		_ = w.Sleep(ctx, max(nextAt-w.Now(), 0)) // The loop condition checks ctx.
	}
	return ctx.Err()
}

// abandonLeases requires one lease after another to expire within its TTL, the interruptions and one grace period.
// If a restart has removed its renewer, the failover and reconnect periods apply instead.
func (c *client) abandonLeases(ctx context.Context) error {
	w, leases := c.simulatedCluster, c.simulatedCluster.checker.leases
	for ctx.Err() == nil {
		ttl := chooseOne[time.Duration](w.Random, 3, 5, 12) * time.Second
		id := c.grantLease(ctx, ttl)
		for w.Sleep(ctx, retryDelay) == nil && w.oracle.reference.leases[id] != 0 {
			position := w.oracle.reference.leases[id]
			grantedAt := leases.commitTimes[position]
			startTime, timeout := grantedAt, ttl+min(ttl, maxGracePeriod)+expiryAllowance
			if leases.hasLostRenewer(id, position) {
				startTime, timeout = max(grantedAt, w.findEarliestReadyTime()), w.computeExpiryTimeout(ttl)
			}
			if served := w.Now() - startTime - leases.sumInterruptions(startTime); served > timeout {
				w.failf(propertyLeaseExpiry, "lease %d with TTL %v, granted at %v, has outlasted %v without a fault", id, ttl, grantedAt, served)
				return nil
			}
		}
	}
	return ctx.Err()
}

// hasLostRenewer reports whether a member has restarted, and no running process has proposed the renewal at position.
func (c *leaseChecker) hasLostRenewer(id int64, position uint64) bool {
	members := c.simulatedCluster.members
	return slices.ContainsFunc(members, func(m *member) bool { return m.startCount > 1 }) &&
		!slices.ContainsFunc(members, func(m *member) bool { return c.ownRenewals[ownRenewal{m.process.generation, id, position}] })
}

// findEarliestReadyTime returns since when the longest serving process has served, or the present time if none serves.
func (w *simulatedCluster) findEarliestReadyTime() time.Duration {
	earliest := w.Now()
	for _, m := range w.members {
		if g := m.process.generation; g != nil && g.isReady {
			earliest = min(earliest, g.readyAt)
		}
	}
	return earliest
}

// sumInterruptions returns how much of the time since start was in an interruption.
func (c *leaseChecker) sumInterruptions(start time.Duration) (sum time.Duration) {
	for _, interruption := range c.interruptions {
		sum += max(min(interruption.end, c.simulatedCluster.Now())-max(interruption.start, start), 0)
	}
	return sum
}

// runTimeToLiveReads asks random members for the TTL of every lease.
func (c *client) runTimeToLiveReads(ctx context.Context) error {
	w := c.simulatedCluster
	for w.Sleep(ctx, w.DrawDuration(0, time.Second)) == nil {
		c.callAnyMember(ctx, func(ctx context.Context, g *generation) bool {
			if !c.recordAnswer(g, "time to live", c.name, w.checker.startRequest(), g.Barrier(ctx)) {
				return false
			}
			for _, id := range slices.Sorted(maps.Keys(w.oracle.reference.leases)) {
				if stored, err := g.State().LeaseTimeToLive(ctx, auth.Identity{}, &pb.LeaseTimeToLiveRequest{ID: id}, 0); err == nil && stored.TTL > 0 {
					w.checker.leases.checkRemainingTTL(g, id, time.Duration(stored.GrantedTTL)*time.Second)
				}
			}
			return true
		})
	}
	return ctx.Err()
}

// checkRemainingTTL compares a member's answer with the time since the renewal really committed.
// The answer comes from clocks, so runs in which a member's has been wrong are not checked.
func (c *leaseChecker) checkRemainingTTL(g *generation, id int64, ttl time.Duration) {
	w := c.simulatedCluster
	counts := w.recorder.copyCounts()
	if counts["fault: clock rate"]+counts["fault: clock jump"] > 0 {
		return
	}
	position := w.oracle.reference.leases[id]
	renewedAt, reported := c.commitTimes[position], time.Duration(g.Leases().GetRemainingTTL(id))*time.Second
	remaining := renewedAt + ttl - w.Now()
	w.recorder.addCount("answer: checked time to live", 1)
	if reported > max(remaining+expiryMargin, 0) {
		w.failf(propertyLeaseSafety, "%s reports a TTL of %v for lease %d, which has %v left", g.process.name, reported, id, remaining)
	}
	// The member saw the renewal if it ran undisturbed from before it.
	seenSince := renewedAt - maxTTLError
	hasRestartedSince := g.process.member.startCount > 1 && g.readyAt > seenSince
	if w.scenario.LeaseFault != "" && !hasRestartedSince && seenSince > c.replayEnds[g.process.name] && c.sumInterruptions(seenSince) == 0 && g.State().Position() >= position && reported < remaining-maxTTLError {
		w.failf(propertyLeaseExpiry, "%s reports a TTL of only %v for lease %d, which has %v left", g.process.name, reported, id, remaining)
	}
}
