package api

import (
	"container/list"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// One hash in anonymousPeriod goes to an anonymous client if one waits, so that users cannot starve them.
	anonymousPeriod = 8
	// loginWeightBytes is the size of a request that counts as one more waiting login.
	loginWeightBytes = 4 << 10
	// A hash starts only if its caller has hashTimeFactor times its usual duration left.
	hashTimeFactor = 1.5
	// hashTimeLifetime keeps an estimate from a stall from blocking all further measurements.
	hashTimeLifetime = 5 * time.Second
)

// errTooManyLogins is Unavailable because clientv3 abandons a watch after any other code.
var errTooManyLogins = status.Error(codes.Unavailable, "tailrace: too many logins are waiting")

// hashClient is a party with a share of a hashQueue. Exactly one field is set,
// except that both are empty if nothing identifies the caller.
type hashClient struct {
	// user is proven by a token.
	user string
	// host is the address of an anonymous caller.
	host string
}

// hashQueue bounds the processors that compute password hashes and the calls
// that wait for them. Users go before anonymous clients, because their leases
// may depend on the login. Within each class, the clients take turns.
type hashQueue struct {
	maxWeight int64

	mutex         sync.Mutex
	freeSlotCount int
	totalWeight   int64
	shares        map[hashClient]*hashShare
	// userTurns and anonymousTurns hold each *hashShare that has waiters.
	userTurns, anonymousTurns list.List
	startedCount              int64
	hashTime                  time.Duration
	measuredAt                time.Time
}

// hashShare holds the admitted calls of one client.
type hashShare struct {
	weight  int64
	waiters list.List // of *hashWaiter
	// turn is the share's element in turns while it has waiters.
	turns *list.List
	turn  *list.Element
}

type hashWaiter struct {
	ctx context.Context
	// element is nil once the waiter has left the queue.
	element *list.Element
	hasSlot bool
	granted chan struct{}
}

func newHashQueue(slotCount int, maxWeight int64) *hashQueue {
	return &hashQueue{maxWeight: maxWeight, freeSlotCount: slotCount, shares: map[hashClient]*hashShare{}}
}

// admitCall counts a call until leave. A full queue refuses only the clients that
// have reached an equal share of it, and all clients at twice its size.
func (q *hashQueue) admitCall(client hashClient, requestBytes int) (share *hashShare, leave func(), err error) {
	weight := int64(1 + requestBytes/loginWeightBytes)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if share = q.shares[client]; share == nil {
		share = &hashShare{turns: &q.anonymousTurns}
		if client.user != "" {
			share.turns = &q.userTurns
		}
	}
	if q.totalWeight >= q.maxWeight && (share.weight*int64(len(q.shares)) >= q.maxWeight || q.totalWeight >= 2*q.maxWeight) {
		return nil, nil, errTooManyLogins
	}
	q.shares[client] = share
	share.weight, q.totalWeight = share.weight+weight, q.totalWeight+weight
	return share, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if share.weight, q.totalWeight = share.weight-weight, q.totalWeight-weight; share.weight == 0 {
			delete(q.shares, client)
		}
	}, nil
}

// runHash calls hash in its turn. If ctx would end before hash does, it waits
// for that instead, because clientv3 repeats a call that fails earlier.
func (q *hashQueue) runHash(ctx context.Context, share *hashShare, hash func()) error {
	waiter := &hashWaiter{ctx: ctx, granted: make(chan struct{})}
	q.mutex.Lock()
	if waiter.element = share.waiters.PushBack(waiter); share.turn == nil {
		share.turn = share.turns.PushBack(share)
	}
	q.grantSlots()
	q.mutex.Unlock()

	select {
	case <-waiter.granted:
	case <-ctx.Done():
	}
	start, err := time.Now(), ctx.Err()
	if err == nil {
		hash()
	}

	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err == nil {
		q.recordHashTime(start)
	}
	if waiter.hasSlot {
		q.freeSlotCount++
		q.grantSlots()
	} else if waiter.element != nil {
		share.removeWaiter(waiter)
	}
	return err
}

func (s *hashShare) removeWaiter(waiter *hashWaiter) {
	s.waiters.Remove(waiter.element)
	if waiter.element = nil; s.waiters.Len() == 0 {
		s.turns.Remove(s.turn)
		s.turn = nil
	}
}

func (q *hashQueue) recordHashTime(start time.Time) {
	const smoothingFactor = 4
	now := time.Now()
	if elapsed := now.Sub(start); start.Sub(q.measuredAt) > hashTimeLifetime {
		q.hashTime = elapsed
	} else {
		q.hashTime += (elapsed - q.hashTime) / smoothingFactor
	}
	q.measuredAt = now
}

func (q *hashQueue) grantSlots() {
	for q.freeSlotCount > 0 {
		turns := &q.userTurns
		if turns.Len() == 0 || q.startedCount%anonymousPeriod == anonymousPeriod-1 && q.anonymousTurns.Len() > 0 {
			turns = &q.anonymousTurns
		}
		if turns.Len() == 0 {
			return
		}
		share := turns.Front().Value.(*hashShare)
		waiter := share.waiters.Front().Value.(*hashWaiter)
		share.removeWaiter(waiter)
		if !q.canUseHash(waiter.ctx) {
			continue
		}
		if share.turn != nil {
			turns.MoveToBack(share.turn)
		}
		q.freeSlotCount--
		q.startedCount++
		waiter.hasSlot = true
		close(waiter.granted)
	}
}

func (q *hashQueue) canUseHash(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	if hasDeadline && time.Since(q.measuredAt) < hashTimeLifetime && time.Until(deadline).Seconds() < hashTimeFactor*q.hashTime.Seconds() {
		return false
	}
	return ctx.Err() == nil
}
