package lease

import (
	"time"

	"github.com/nilvane/tailrace/internal/base/renewalpath"
)

const (
	// DefaultFailoverPeriod covers gRPC's shortest keepalive, with which a client leaves a silent member after 13 s.
	DefaultFailoverPeriod = 20 * time.Second
	// DefaultReconnectPeriod covers gRPC's longest default backoff, which is 120 s and a fifth of jitter, and a renewal.
	DefaultReconnectPeriod = 150 * time.Second

	// minAbsence is the time without service from which clients may have disconnected. It exceeds requestTimeout, in which Run does not poll.
	minAbsence = 10 * time.Second

	// maxLagDelay is how long a lease outlasts its TTL during a lag. It counts from the end of the TTL, so repeated lags do not add up.
	maxLagDelay      = time.Minute
	lagCheckInterval = time.Second
	// lagCheckWindow leaves time to read the records of a large cluster, which takes several checks.
	lagCheckWindow = 10 * time.Second
)

// Periods holds the times by which a lease outlasts its TTL. Zero selects the default.
type Periods struct {
	// Failover applies while the lease's client may be moving to another member.
	Failover time.Duration
	// Reconnect replaces Failover for that long after the start of this member.
	Reconnect time.Duration
}

// timerClass says what a member knows about the client of a lease.
type timerClass uint8

const (
	// classOwn means that the client renews through this member, so the lease expires at its TTL.
	classOwn timerClass = iota
	// classFailover means that the client may depend on another member, whose ability to commit is unknown.
	classFailover
	classCount
)

// Urgency tells how soon a lease's client needs a response. It is zero for a missing lease.
type Urgency struct {
	// RenewedFor is the time since the first renewal that this member knows of, and 0 before it.
	RenewedFor time.Duration
	// Remaining is the time after which a client without a response gives up. Unlike a timer, it also runs during an interruption.
	Remaining time.Duration
}

// SetRenewalPath makes this member expire a lease at its TTL only while path is clear for it.
// Without one, the member has no port, and its clients call it directly.
func (e *Expirer) SetRenewalPath(path *renewalpath.Monitor) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.timers.failover.path = path
}

// ObserveGrant records the connection on which a lease was granted, and will probably be renewed.
func (e *Expirer) ObserveGrant(id int64, connection *renewalpath.Span) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if t := e.timers.timers[id]; t != nil && t.origin == nil {
		t.origin = connection
	}
}

// BeginRenewal records a request to renew a lease, from a client or a peer. Until both EndRenewal
// and a ConfirmRenewal have followed, the client may give up on this member, so the lease has a failover period.
func (e *Expirer) BeginRenewal(id int64) Urgency {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	t := e.timers.timers[id]
	if t == nil {
		return Urgency{}
	}
	now, remaining := e.config.Scheduler.Now(), t.end-e.timers.serving.now
	t.openRenewalCount, t.requestedAt = t.openRenewalCount+1, now
	if t.committedAfter != unknownTime {
		remaining = min(remaining, t.committedAfter+t.getTTL()-now)
	}
	return Urgency{RenewedFor: max(now-t.firstRenewedAt, 0), Remaining: max(remaining, 0)}
}

// EndRenewal follows each BeginRenewal, with or without a result.
func (e *Expirer) EndRenewal(id int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// The count is 0 if the lease was granted after BeginRenewal.
	if t := e.timers.timers[id]; t != nil {
		t.openRenewalCount, t.isUnconfirmed = max(t.openRenewalCount-1, 0), true
	}
}

// ConfirmRenewal follows EndRenewal if this member's own proposal has answered the request, on stream.
func (e *Expirer) ConfirmRenewal(id int64, stream *renewalpath.Span) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	t := e.timers.timers[id]
	if t == nil {
		return
	}
	t.isUnconfirmed, t.origin = false, stream
	// A denied renewal leaves the timer as it was, and must not extend the lease.
	if t.IsOwnRenewal && t.class == classFailover && t.queueIndex != notQueued {
		e.timers.moveTimer(t, classOwn, t.end)
	}
}

// ExtendRenewal restarts the TTL of a lease without a command, and reports whether every member now keeps the lease for ttl seconds.
// It follows a barrier and a renewal that was proposed at most age ago. If this member is still the renewer, the others wait a failover period, which covers age.
func (e *Expirer) ExtendRenewal(id, ttl int64, age time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	t := e.timers.timers[id]
	if t == nil || !t.IsOwnRenewal || t.TTL != ttl || t.queueIndex == notQueued || age > e.timers.failover.periods.Failover {
		return false
	}
	e.advance(e.config.Scheduler.Now())
	e.timers.moveTimer(t, t.class, max(t.end, e.timers.serving.now+t.getTTL()))
	return true
}

// ObserveSaturatedLink records that the link to the clients loses and delays renewals and reconnections, so a silent
// client may be alive. It acts as a refusal and as a lag, because the records that show lags cross that link too.
func (e *Expirer) ObserveSaturatedLink() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	r := &e.timers.failover
	r.refusedThrough, r.lagEnds[classFailover] = e.timers.position, e.timers.serving.now+maxGracePeriod
}

// failoverRules decides by how much a lease outlasts its TTL. Within one class, a
// later end of the TTL never gives an earlier result, so the timers stay in order.
type failoverRules struct {
	periods Periods
	// path is nil without SetRenewalPath.
	path *renewalpath.Monitor
	// refusedThrough is the applied position at which this member was last absent, or its link saturated.
	refusedThrough uint64
	// presentAt is the last scheduler time at which this member ran and accepted renewals.
	presentAt time.Duration
	// reconnectedAt is the serving time by which the clients' reconnect backoffs to this member have ended.
	reconnectedAt time.Duration
	// Each class waits for lagging members until its lagEnds. These and nextLagCheckAt are serving times.
	lagEnds        [classCount]time.Duration
	nextLagCheckAt time.Duration
}

// needsFailover reports whether the client of an own renewal may still wait for this member, or may have left it.
func (r *failoverRules) needsFailover(t *timer) bool {
	return t.openRenewalCount > 0 || t.isUnconfirmed || t.RenewedPosition <= r.refusedThrough || r.path != nil && !r.path.IsClear(t.origin, t.requestedAt)
}

// waitsForLogin reports whether a login that began within the TTL of an own renewal has yet to show whether it is of a client.
func (r *failoverRules) waitsForLogin(t *timer, servingTime time.Duration) bool {
	overdueTime := servingTime - t.end
	return t.class == classOwn && r.path != nil && overdueTime > 0 && overdueTime < r.periods.Failover && r.path.GetLoginWait(t.requestedAt) > overdueTime
}

// observePresence reports whether an absence has ended: the time before the start, a pause, an isolation or a time out of service.
// The backoffs of gRPC and TCP last at most about as long as the absence, which for a start only a date could bound.
func (r *failoverRules) observePresence(now, servingTime time.Duration) (hasReturned bool) {
	absence := now - r.presentAt
	if r.presentAt = now; absence < minAbsence {
		return false
	}
	r.reconnectedAt = max(r.reconnectedAt, servingTime+min(absence+r.periods.Failover, r.periods.Reconnect))
	return true
}

// addPeriods takes the end of a TTL. The reconnect period counts from it at the latest, so repeated restarts add only one.
func (r *failoverRules) addPeriods(class timerClass, end time.Duration) time.Duration {
	if class == classOwn {
		return end
	}
	return max(end+r.periods.Failover, min(r.reconnectedAt, end+r.periods.Reconnect))
}

// computeExtendedEnd is addPeriods with the delay for lagging members.
func (r *failoverRules) computeExtendedEnd(t *timer, servingTime time.Duration) time.Duration {
	extended := r.addPeriods(t.class, t.end)
	if servingTime < r.lagEnds[t.class] {
		return max(extended, t.end+maxLagDelay)
	}
	return extended
}

// Lags is what the members' records say about their lags.
type Lags struct {
	IsAnyLagging bool
	// IsMajorityCutOff means that this member keeps up, and the lagging majority cannot hedge renewals through it.
	IsMajorityCutOff bool
}

// checkLags looks for lagging members while a lease is about to expire. The caller holds the mutex.
//
// Any lagging member delays classFailover: the log names the proposer of a renewal, but not a member that
// forwarded it, nor one to which the client has moved. A client that leaves this member probably reaches a lagging majority.
func (e *Expirer) checkLags(status LogStatus) {
	r, now := &e.timers.failover, e.timers.serving.now
	isNearExpiry := func(class timerClass) bool {
		end := e.timers.findEarliestEnd(class)
		return end <= now+probeWindow && r.addPeriods(class, end) <= now+lagCheckWindow
	}
	needsCheck := isNearExpiry(classFailover) || isNearExpiry(classOwn) && 2*status.GroupSize <= e.config.CountLiveMembers()
	if now < r.nextLagCheckAt || !needsCheck {
		return
	}
	lags := e.config.GetLags()
	if r.nextLagCheckAt = now + lagCheckInterval; lags.IsAnyLagging {
		r.lagEnds[classFailover] = now + maxGracePeriod
	}
	if lags.IsMajorityCutOff {
		r.lagEnds[classOwn] = now + maxGracePeriod
	}
}
