package admission

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

const (
	// userBurstPeriod is the time for which a user's unused rate is saved.
	userBurstPeriod = time.Second
	// userRateTimeConstant smooths the measured rate, so that a client that rotates between members counts on each.
	userRateTimeConstant = 2 * time.Second
	// userDemandTimeout ends the effect of a report that its member does not repeat.
	userDemandTimeout = 2 * time.Second
	// The demands that the members do not report add up to at most this part of a user's rate.
	unreportedShare = 0.1
)

// userGates holds a gate for each user with a rate. It precedes the other gates, and its unit is a call.
type userGates struct {
	// byUser is immutable, and nil while no user has a rate.
	byUser atomic.Pointer[map[string]*userGate]

	mutex sync.Mutex
	// waiting holds the gates that may have waiters.
	waiting     map[*userGate]bool
	peerDemands map[uint64]timedDemands
	adjustedAt  time.Time
	isStopped   bool
}

type timedDemands struct {
	UserDemands
	receivedAt time.Time
}

// userGate passes this member's part of a user's rate, fairly between the user's connections.
type userGate struct {
	gate
	tokens callBucket

	// userGates.mutex guards the remaining fields. The counts are the totals at the last adjustment.
	clusterRate, measuredRate         float64
	lastPassedCount, lastDelayedCount int64
}

// callBucket is a token bucket that needs no periodic refill, because most users are far below their rate.
type callBucket struct {
	mutex       sync.Mutex
	rate        float64
	balance     float64
	refilledAt  time.Time
	passedCount int64
}

func (*callBucket) refill(time.Time) {}

func (b *callBucket) tryTake(int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.addEarnedTokens(); b.balance < 1 {
		return false
	}
	b.balance--
	b.passedCount++
	return true
}

func (b *callBucket) addEarnedTokens() {
	now := time.Now()
	b.balance = min(b.balance+b.rate*now.Sub(b.refilledAt).Seconds(), max(b.rate*userBurstPeriod.Seconds(), 1))
	b.refilledAt = now
}

// setRate fills a new bucket. It returns the number of calls that have passed.
func (b *callBucket) setRate(rate float64) (passedCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.rate = rate
	b.addEarnedTokens()
	return b.passedCount
}

func (u *userGates) getAll() map[string]*userGate {
	if byUser := u.byUser.Load(); byUser != nil {
		return *byUser
	}
	return nil
}

// SetUserRates replaces the calls per second that each user may make on all members together.
func (c *Controller) SetUserRates(rates map[string]int64) {
	u := &c.users
	u.mutex.Lock()
	defer u.mutex.Unlock()
	previous, byUser := u.getAll(), map[string]*userGate{}
	for user, rate := range rates {
		g := previous[user]
		if g == nil {
			g = new(userGate)
			g.resource, g.limit = Serving, &g.tokens
		}
		if byUser[user] = g; g.clusterRate != float64(rate) {
			g.clusterRate = float64(rate)
			g.tokens.setRate(g.clusterRate)
		}
	}
	for user, g := range previous {
		if byUser[user] == nil {
			g.tokens.setRate(math.MaxInt64) // This releases its waiters.
		}
	}
	if len(byUser) == 0 {
		u.byUser.Store(nil)
	} else {
		u.byUser.Store(&byUser)
	}
}

// HasUserRates reports whether any call needs TryAdmitUser.
func (c *Controller) HasUserRates() bool { return c.users.byUser.Load() != nil }

// TryAdmitUser counts a call against the rate of user, if it has one. Unless it reports true, EnqueueUser must follow.
func (c *Controller) TryAdmitUser(user string) bool {
	g := c.users.getAll()[user]
	return g == nil || g.tryPass(1)
}

// EnqueueUser is Enqueue for the rate of the caller's user.
func (c *Controller) EnqueueUser(ctx context.Context, caller Caller, resume func(error)) {
	u := &c.users
	g := u.getAll()[caller.Client.User]
	if g == nil {
		resume(nil)
		return
	}
	if err := u.enqueue(g, newWaiter(ctx, caller, Demand{Serving: 1}, resume, time.Now())); err != nil {
		resume(err)
		return
	}
	wakeup.Notify(c.hasWaiters)
}

func (u *userGates) enqueue(g *userGate, w *waiter) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isStopped {
		return ErrStopped
	}
	if u.waiting == nil {
		u.waiting = map[*userGate]bool{}
	}
	u.waiting[g] = true
	_, err := g.enqueue(w)
	return err
}

// dispatch resumes the calls that can pass or must be refused, and reports whether any still wait.
func (u *userGates) dispatch(now time.Time) (hasWaiters bool) {
	var released []*waiter
	u.mutex.Lock()
	for g := range u.waiting {
		if released = append(released, g.release(now)...); g.waitingCount.Load() == 0 {
			delete(u.waiting, g)
		}
	}
	hasWaiters = len(u.waiting) > 0
	u.mutex.Unlock()
	for _, w := range released {
		w.resume(w.err)
	}
	return hasWaiters
}

// stop refuses the calls that wait, and all that would wait later.
func (u *userGates) stop() {
	u.mutex.Lock()
	waiting := u.waiting
	u.waiting, u.isStopped = nil, true
	u.mutex.Unlock()
	for g := range waiting {
		for _, w := range g.stop() {
			w.resume(ErrStopped)
		}
	}
}

// SetPeerDemands records the result of another member's AdjustUserRates.
func (c *Controller) SetPeerDemands(memberID uint64, demands UserDemands) {
	u := &c.users
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.peerDemands == nil {
		u.peerDemands = map[uint64]timedDemands{}
	}
	u.peerDemands[memberID] = timedDemands{demands, time.Now()}
}

// AdjustUserRates divides each user's rate between the members, and returns this member's demands for the
// others. Call it several times in each userDemandTimeout. A member that hears no other allows the whole rate.
func (c *Controller) AdjustUserRates(memberCount int) UserDemands {
	u, now := &c.users, time.Now()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	peerDemands := map[string][]float64{}
	for memberID, report := range u.peerDemands {
		if now.Sub(report.receivedAt) > userDemandTimeout {
			delete(u.peerDemands, memberID)
			continue
		}
		for user, demand := range report.UserDemands {
			peerDemands[user] = append(peerDemands[user], demand)
		}
	}
	elapsed, demands := max(now.Sub(u.adjustedAt), time.Millisecond).Seconds(), UserDemands{}
	u.adjustedAt = now
	for user, g := range u.getAll() {
		g.maintain(now)
		passedCount, delayedCount := g.tokens.setRate(computeLocalRate(g.clusterRate, peerDemands[user])), g.delayedCount.Load()
		g.measuredRate += (float64(passedCount-g.lastPassedCount)/elapsed - g.measuredRate) * min(elapsed/userRateTimeConstant.Seconds(), 1)
		if delayedCount > g.lastDelayedCount || g.waitingCount.Load() > 0 {
			demands[user] = math.Inf(1)
		} else if g.measuredRate > unreportedShare*g.clusterRate/float64(max(memberCount, 1)) {
			demands[user] = g.measuredRate
		}
		g.lastPassedCount, g.lastDelayedCount = passedCount, delayedCount
	}
	return demands
}

// computeLocalRate returns the max-min fair part of clusterRate for a member with unlimited demand. It sorts peerDemands.
func computeLocalRate(clusterRate float64, peerDemands []float64) float64 {
	slices.Sort(peerDemands)
	for index, demand := range peerDemands {
		clusterRate -= min(demand, clusterRate/float64(len(peerDemands)-index+1))
	}
	return clusterRate
}

// GetUserStatistics returns the figures of the users that have had to wait for their rate.
func (c *Controller) GetUserStatistics() map[string]Statistics {
	statistics := map[string]Statistics{}
	for user, g := range c.users.getAll() {
		if delayedCount := g.delayedCount.Load(); delayedCount > 0 {
			statistics[user] = Statistics{WaitingCount: g.waitingCount.Load(), DelayedCount: delayedCount, RefusedCount: g.refusedCount.Load()}
		}
	}
	return statistics
}
