package budget

import (
	"container/list"
	"context"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
)

// MinTransferRate is the rate in bytes per second below which a connection counts as stalled.
const MinTransferRate = 128 << 10

// ClientLimits holds the limits of all connections together.
type ClientLimits struct {
	// RequestBytes covers unary calls and request messages, from the first byte until the answer.
	RequestBytes int64
	// StreamBytes covers open streams and watches. It is separate, so that large
	// requests never cause the refusal of a watch or a lease renewal.
	StreamBytes int64
	// ResponseBytes covers responses and watch events, from the read until they are sent.
	ResponseBytes   int64
	ConnectionCount int
}

// Unlimited is for callers without a connection.
var Unlimited = ClientLimits{RequestBytes: 1 << 60, StreamBytes: 1 << 60, ResponseBytes: 1 << 60, ConnectionCount: math.MaxInt}

// Clients admits connections and holds their pools. It is safe for concurrent use.
type Clients struct {
	limits                                ClientLimits
	requests, streams, responses, reserve *pool
	streamedReads                         *pool
	// refusedCount and evictedCount count connections, and resetCount calls.
	refusedCount, evictedCount, resetCount atomic.Int64

	mutex sync.Mutex
	// connections holds each *Client, oldest first.
	connections list.List
	hosts       map[netip.Addr]*hostUsage
}

// hostUsage is what the connections of one host hold.
type hostUsage struct {
	connectionCount                                        int
	requestBytes, streamBytes, responseBytes, reserveBytes atomic.Int64
	streamedReadBytes                                      atomic.Int64
}

func (c *Clients) countConnections(host netip.Addr) int {
	if usage := c.hosts[host]; usage != nil {
		return usage.connectionCount
	}
	return 0
}

// NewClients returns empty pools.
func NewClients(limits ClientLimits) *Clients {
	c := &Clients{
		limits: limits, hosts: map[netip.Addr]*hostUsage{},
		requests: newPool(limits.RequestBytes), streams: newPool(limits.StreamBytes), responses: newPool(limits.ResponseBytes),
		reserve: newPool(limits.RequestBytes / reserveDivisor), streamedReads: newPool(limits.ResponseBytes / 2),
	}
	c.requests.prefersSmallCharges = true
	return c
}

// Client is one connection's part of the budget.
type Client struct {
	Requests, Streams, Responses Account
	// Reserve is what Resize charges to a call with a Priority when another account is full.
	Reserve Account
	// StreamedReads limits the part of Responses that reads hold while their clients receive, so that other reads find memory.
	StreamedReads Account
	// LockWaiterCount counts the open Lock and Campaign calls.
	LockWaiterCount atomic.Int64
	// ExcessWriteBytes counts the unsent responses to writes that are large, or found Responses beyond its share.
	ExcessWriteBytes atomic.Int64
	// writeTurn is Account.turn for ReserveForWrite.
	writeTurn chan struct{}

	owner *Clients
	host  netip.Addr
	// callCount counts the open calls.
	callCount atomic.Int64
	hasCalled atomic.Bool

	// owner.mutex guards the remaining fields. element is nil after Close or an eviction.
	element         *list.Element
	closeConnection func()
}

// Admit returns the Client of a new connection from host, which closeConnection
// closes without blocking. At the limit it evicts another connection, or returns nil.
func (c *Clients) Admit(host netip.Addr, closeConnection func()) *Client {
	c.mutex.Lock()
	if c.connections.Len() >= c.limits.ConnectionCount {
		victim := c.selectVictim(host)
		if victim == nil {
			c.mutex.Unlock()
			c.refusedCount.Add(1)
			return nil
		}
		c.remove(victim)
		c.evictedCount.Add(1)
		defer victim.closeConnection()
	}
	defer c.mutex.Unlock()
	client := &Client{owner: c, host: host, closeConnection: closeConnection}
	usage := c.hosts[host]
	if usage == nil {
		usage = new(hostUsage)
		c.hosts[host] = usage
	}
	usage.connectionCount++
	client.Requests.initialize(c.requests, &usage.requestBytes)
	client.Streams.initialize(c.streams, &usage.streamBytes)
	client.Responses.initialize(c.responses, &usage.responseBytes)
	client.writeTurn = make(chan struct{}, 1)
	client.StreamedReads.initialize(c.streamedReads, &usage.streamedReadBytes)
	client.Responses.part = &client.StreamedReads
	client.Reserve.initialize(c.reserve, &usage.reserveBytes)
	client.Reserve.Charge(allowanceBytes) // The connection limit pays for no allowance of this account.
	client.element = c.connections.PushBack(client)
	return client
}

// selectVictim prefers the host with the most connections, then a connection
// that has never made a call, then one without an open call, and then the
// oldest. One with an open call yields only to a host that has fewer connections.
func (c *Clients) selectVictim(newHost netip.Addr) (victim *Client) {
	bestRank, newHostCount := 0, c.countConnections(newHost)
	for element := c.connections.Front(); element != nil; element = element.Next() {
		client := element.Value.(*Client)
		hostCount := c.countConnections(client.host)
		rank := 3 * hostCount
		switch {
		case hostCount < newHostCount:
			continue
		case !client.hasCalled.Load():
			rank += 2
		case client.callCount.Load() == 0:
			rank++
		case hostCount <= newHostCount+1:
			continue
		}
		if rank > bestRank {
			victim, bestRank = client, rank
		}
	}
	return victim
}

func (c *Clients) remove(client *Client) {
	c.connections.Remove(client.element)
	client.element = nil
	usage := c.hosts[client.host]
	if usage.connectionCount--; usage.connectionCount == 0 {
		delete(c.hosts, client.host)
	}
}

// Statistics describes the use of the budget.
type Statistics struct {
	RequestBytes, StreamBytes, ResponseBytes int64
	ConnectionCount                          int
	// The remaining fields are totals.
	RefusedConnectionCount, EvictedConnectionCount, ResetCallCount int64
}

// GetStatistics returns the current figures.
func (c *Clients) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Statistics{
		RequestBytes: c.requests.usedBytes.Load() + c.reserve.usedBytes.Load(), StreamBytes: c.streams.usedBytes.Load(), ResponseBytes: c.responses.usedBytes.Load(),
		ConnectionCount:        c.connections.Len(),
		RefusedConnectionCount: c.refusedCount.Load(), EvictedConnectionCount: c.evictedCount.Load(), ResetCallCount: c.resetCount.Load(),
	}
}

// SetCloser replaces the function that an eviction calls. It reports false if
// the connection is already evicted, and the caller must then close it.
func (c *Client) SetCloser(closeConnection func()) (isAdmitted bool) {
	c.owner.mutex.Lock()
	defer c.owner.mutex.Unlock()
	c.closeConnection = closeConnection
	return c.element != nil
}

// SetCallCount records the number of open calls, which protect the connection from eviction.
func (c *Client) SetCallCount(callCount int) {
	c.callCount.Store(int64(callCount))
	if callCount > 0 && !c.hasCalled.Load() {
		c.hasCalled.Store(true)
	}
}

// CountReset records that a call was ended to reclaim its memory.
func (c *Client) CountReset() { c.owner.resetCount.Add(1) }

// Close frees the connection's slot. The accounts stay usable, so that calls can release their memory.
func (c *Client) Close() {
	c.owner.mutex.Lock()
	defer c.owner.mutex.Unlock()
	if c.element != nil {
		c.owner.remove(c)
	}
}

type clientKey struct{}

var unlimitedClient = NewClients(Unlimited).Admit(netip.Addr{}, func() {})

// WithClient returns a context that carries client.
func WithClient(ctx context.Context, client *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, client)
}

// GetClient returns the Client of ctx, or an unlimited one if it carries none.
func GetClient(ctx context.Context) *Client {
	if client, found := ctx.Value(clientKey{}).(*Client); found {
		return client
	}
	return unlimitedClient
}

// ReserveForWrite is Responses.Reserve, but does not queue behind the connection's reads.
func (c *Client) ReserveForWrite(ctx context.Context, byteCount int64) error {
	return c.Responses.reserveInTurn(ctx, byteCount, c.writeTurn)
}

// AddExcessWriteBytes changes ExcessWriteBytes.
func (c *Client) AddExcessWriteBytes(byteCount int64) {
	c.ExcessWriteBytes.Add(byteCount)
	c.Responses.pool.excessWriteBytes.Add(byteCount)
}

// HasWriteBacklog reports whether the ExcessWriteBytes of all connections exceed an eighth of the memory for responses.
func (c *Client) HasWriteBacklog() bool {
	return c.Responses.pool.excessWriteBytes.Load() > c.Responses.GetCapacity()/8
}
