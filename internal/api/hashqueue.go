package api

import (
	"container/list"
	"context"
	"net/netip"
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
	// maxHashTime keeps the logins of one user with a costly hash from denying a hash to callers with usual deadlines.
	maxHashTime = time.Second
)

// errTooManyLogins is Unavailable because clientv3 abandons a watch after any other code.
var errTooManyLogins = status.Error(codes.Unavailable, "tailrace: too many logins are waiting")

// hashClient is a party with a share of a hashQueue. Exactly one field is set,
// except that both are empty if nothing identifies the caller.
type hashClient struct {
	// user is proven by a token.
	user string
	// host is the address of an anonymous caller.
	host netip.Addr
}

// hashQueue bounds the processors that compute password hashes and the calls
// that wait for them. Users go before anonymous clients, because their leases
// may depend on the login. Within each class the clients take turns, and within
// each client its connections, because services can share a user or an address.
type hashQueue struct {
	maxWeight int64

	mutex            sync.Mutex
	freeSlotCount    int
	users, anonymous hashClass
	shares           map[hashClient]*hashShare
	startedCount     int64
	hashTime         time.Duration
	measuredAt       time.Time
}

// hashClass has its own limit, so that anonymous callers cause no refusal of users.
type hashClass struct {
	weight          int64
	connectionCount int64
	turns           list.List // of each *hashShare that has waiters
}

// hashShare holds the admitted calls of one client.
type hashShare struct {
	class       *hashClass
	connections map[any]*hashConnection
	turns       list.List // of each *hashConnection that has waiters
	// turn is the share's element in the turns of class while it has waiters.
	turn *list.Element
}

// hashConnection holds the admitted calls of one client on one connection.
type hashConnection struct {
	share   *hashShare
	weight  int64
	waiters list.List // of *hashWaiter
	// turn is the connection's element in the turns of share while it has waiters.
	turn *list.Element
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

// admitCall counts a call until leave. address is any comparable value that identifies its connection.
func (q *hashQueue) admitCall(client hashClient, address any, requestBytes int) (connection *hashConnection, leave func(), err error) {
	weight := int64(1 + requestBytes/loginWeightBytes)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	share := q.shares[client]
	if share == nil {
		share = &hashShare{class: &q.anonymous, connections: map[any]*hashConnection{}}
		if client.user != "" {
			share.class = &q.users
		}
	}
	class := share.class
	if connection = share.connections[address]; connection == nil {
		connection = &hashConnection{share: share}
	}
	if !q.hasCapacity(connection, weight) {
		return nil, nil, errTooManyLogins
	}
	if connection.weight == 0 {
		q.shares[client], share.connections[address] = share, connection
		class.connectionCount++
	}
	connection.weight, class.weight = connection.weight+weight, class.weight+weight
	return connection, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if connection.weight, class.weight = connection.weight-weight, class.weight-weight; connection.weight > 0 {
			return
		}
		class.connectionCount--
		if delete(share.connections, address); len(share.connections) == 0 {
			delete(q.shares, client)
		}
	}, nil
}

// hasCapacity refuses, in a full class, the connections that have reached an equal share of it, and all at
// twice its size. One small call of each connection is exempt, because the number of connections bounds those.
func (q *hashQueue) hasCapacity(connection *hashConnection, weight int64) bool {
	class := connection.share.class
	return class.weight < q.maxWeight || connection.weight+weight == 1 ||
		class.weight < 2*q.maxWeight && connection.weight*class.connectionCount < q.maxWeight
}

// runHash calls hash in its turn. If ctx would end before hash does, it waits
// for that instead, because clientv3 repeats a call that fails earlier.
func (q *hashQueue) runHash(ctx context.Context, connection *hashConnection, hash func()) error {
	return q.runTurn(ctx, connection, func() (hasHashed bool) {
		hash()
		return true
	})
}

// runTurn is runHash for a caller that may no longer need a hash in its turn.
func (q *hashQueue) runTurn(ctx context.Context, connection *hashConnection, run func() (hasHashed bool)) error {
	waiter := &hashWaiter{ctx: ctx, granted: make(chan struct{})}
	q.mutex.Lock()
	connection.addWaiter(waiter)
	q.grantSlots()
	q.mutex.Unlock()

	select {
	case <-waiter.granted:
	case <-ctx.Done():
	}
	start, err := time.Now(), ctx.Err()
	hasHashed := err == nil && run()

	q.mutex.Lock()
	defer q.mutex.Unlock()
	if hasHashed {
		q.recordHashTime(start)
	}
	if waiter.hasSlot {
		q.freeSlotCount++
		q.grantSlots()
	} else if waiter.element != nil {
		connection.removeWaiter(waiter)
	}
	return err
}

func (c *hashConnection) addWaiter(waiter *hashWaiter) {
	if waiter.element = c.waiters.PushBack(waiter); c.turn == nil {
		c.turn = c.share.turns.PushBack(c)
	}
	if c.share.turn == nil {
		c.share.turn = c.share.class.turns.PushBack(c.share)
	}
}

func (c *hashConnection) removeWaiter(waiter *hashWaiter) {
	c.waiters.Remove(waiter.element)
	if waiter.element = nil; c.waiters.Len() == 0 {
		c.share.turns.Remove(c.turn)
		c.turn = nil
	}
	if c.share.turns.Len() == 0 {
		c.share.class.turns.Remove(c.share.turn)
		c.share.turn = nil
	}
}

func (q *hashQueue) recordHashTime(start time.Time) {
	const smoothingFactor = 4
	now := time.Now()
	if elapsed := min(now.Sub(start), maxHashTime); start.Sub(q.measuredAt) > hashTimeLifetime {
		q.hashTime = elapsed
	} else {
		q.hashTime += (elapsed - q.hashTime) / smoothingFactor
	}
	q.measuredAt = now
}

func (q *hashQueue) grantSlots() {
	for q.freeSlotCount > 0 {
		turns := &q.users.turns
		if turns.Len() == 0 || q.startedCount%anonymousPeriod == anonymousPeriod-1 && q.anonymous.turns.Len() > 0 {
			turns = &q.anonymous.turns
		}
		if turns.Len() == 0 {
			return
		}
		share := turns.Front().Value.(*hashShare)
		connection := share.turns.Front().Value.(*hashConnection)
		waiter := connection.waiters.Front().Value.(*hashWaiter)
		connection.removeWaiter(waiter)
		if !q.canUseHash(waiter.ctx) {
			continue
		}
		if connection.turn != nil {
			share.turns.MoveToBack(connection.turn)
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
