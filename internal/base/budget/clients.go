package budget

import (
	"context"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/renewalpath"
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
	ResponseBytes int64
	// ConnectionBytes covers the connections themselves, and the allowances of those
	// that have a call, while it lasts. With 0, every connection has its allowances.
	ConnectionBytes int64
	// ConnectionCount includes SpareCount. Without spare slots, a new connection replaces an idle one at once.
	ConnectionCount, SpareCount int
}

// Unlimited is for callers without a connection.
var Unlimited = ClientLimits{RequestBytes: 1 << 60, StreamBytes: 1 << 60, ResponseBytes: 1 << 60, ConnectionCount: math.MaxInt}

// Clients admits connections and holds their pools. It is safe for concurrent use.
type Clients struct {
	limits                                ClientLimits
	requests, streams, responses, reserve *pool
	streamedReads                         *pool
	// connectionBytes is the used part of ClientLimits.ConnectionBytes.
	connectionBytes atomic.Int64
	// resetCount counts calls, and the others connections.
	refusedCount, evictedCount, trialCount, resetCount atomic.Int64

	mutex sync.Mutex
	connectionTable
}

// hostUsage is what the connections of one host hold.
type hostUsage struct {
	address                                                netip.Addr
	connectionCount                                        int
	requestBytes, streamBytes, responseBytes, reserveBytes atomic.Int64
	streamedReadBytes                                      atomic.Int64
}

// NewClients returns empty pools.
func NewClients(limits ClientLimits) *Clients {
	c := &Clients{
		limits: limits, connectionTable: connectionTable{hosts: map[netip.Addr]*hostUsage{}},
		requests: newPool(limits.RequestBytes), streams: newPool(limits.StreamBytes), responses: newPool(limits.ResponseBytes),
		reserve: newPool(limits.RequestBytes / reserveDivisor), streamedReads: newPool(limits.ResponseBytes / 2),
	}
	c.requests.prefersSmallCharges, c.unusedTrialTimes = true, map[netip.Addr]time.Time{}
	return c
}

// Client is one connection's part of the budget.
type Client struct {
	Requests, Streams, Responses Account
	// Reserve is what Resize charges to a call with a Priority when another account is full.
	Reserve Account
	// StreamedReads limits the part of Responses that reads hold while their clients receive, so that other reads find memory.
	StreamedReads Account
	// Span follows the connection on the way of lease renewals. It is set before the first call, or nil.
	Span *renewalpath.Span
	// LockWaiterCount counts the open Lock and Campaign calls.
	LockWaiterCount atomic.Int64
	// ExcessWriteBytes counts the unsent responses to writes that are large, or found Responses beyond its share.
	ExcessWriteBytes atomic.Int64
	// writeTurn is Account.turn for ReserveForWrite.
	writeTurn chan struct{}

	owner *Clients
	host  *hostUsage
	// guaranteedBytes holds the used parts of guaranteedBytesByPriority.
	guaranteedBytes [priorityCount]atomic.Int64
	// callCount counts the open calls.
	callCount atomic.Int64
	hasCalled atomic.Bool
	// hasAllowance is unset while Requests, Streams and Responses are each charged with allowanceBytes, so that they use only their pools.
	hasAllowance atomic.Bool
	// isCallTimed is set until the first call of a trial, and hasPromptCall if that followed openedAt closely.
	isCallTimed, hasPromptCall atomic.Bool
	openedAt                   atomic.Pointer[time.Time]

	// owner.mutex guards slot.
	slot
}

// newClient needs the mutex.
func (c *Clients) newClient(host netip.Addr) *Client {
	usage := c.hosts[host]
	if usage == nil {
		usage = &hostUsage{address: host}
		c.hosts[host] = usage
	}
	usage.connectionCount++
	c.connectionBytes.Add(idleConnectionBytes)
	client := &Client{owner: c, host: usage, writeTurn: make(chan struct{}, 1)}
	client.Requests.initialize(c.requests, &usage.requestBytes)
	client.Streams.initialize(c.streams, &usage.streamBytes)
	client.Responses.initialize(c.responses, &usage.responseBytes)
	client.StreamedReads.initialize(c.streamedReads, &usage.streamedReadBytes)
	client.Responses.part = &client.StreamedReads
	client.Reserve.initialize(c.reserve, &usage.reserveBytes)
	client.Reserve.Charge(allowanceBytes) // ConnectionBytes pays for no allowance of this account.
	if c.limits.ConnectionBytes > 0 {
		client.chargeAccounts(allowanceBytes)
	}
	return client
}

func (c *Client) chargeAccounts(byteCount int64) {
	c.Requests.Charge(byteCount)
	c.Streams.Charge(byteCount)
	c.Responses.Charge(byteCount)
}

// setAllowance moves the first allowanceBytes of each account between its pool and ConnectionBytes.
// It also takes an allowance back once further connections need its memory.
func (c *Client) setAllowance(isNeeded bool) {
	limitBytes := c.owner.limits.ConnectionBytes
	if limitBytes == 0 {
		return
	}
	hadAllowance, change := c.hasAllowance.Load(), int64(allowanceBytes)
	if hadAllowance {
		change = -change
	}
	hasAllowance := isNeeded && c.owner.connectionBytes.Load()+max(allowanceAccountCount*change, 0) <= limitBytes
	if hasAllowance != hadAllowance && c.hasAllowance.CompareAndSwap(hadAllowance, hasAllowance) {
		c.owner.connectionBytes.Add(allowanceAccountCount * change)
		c.chargeAccounts(-change)
	}
}

// Statistics describes the use of the budget.
type Statistics struct {
	RequestBytes, StreamBytes, ResponseBytes int64
	ConnectionCount                          int
	// The remaining fields are totals.
	RefusedConnectionCount, EvictedConnectionCount, TrialCount, ResetCallCount int64
}

// GetStatistics returns the current figures.
func (c *Clients) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Statistics{
		RequestBytes: c.requests.usedBytes.Load() + c.reserve.usedBytes.Load(), StreamBytes: c.streams.usedBytes.Load(),
		// A shared buffer may be within the allowances of several accounts.
		ResponseBytes:   max(c.responses.usedBytes.Load(), 0),
		ConnectionCount: len(c.regular) + len(c.spare), TrialCount: c.trialCount.Load(),
		RefusedConnectionCount: c.refusedCount.Load(), EvictedConnectionCount: c.evictedCount.Load(), ResetCallCount: c.resetCount.Load(),
	}
}

// SetCallCount records the number of open calls, which protect the connection from eviction and give it its allowances.
func (c *Client) SetCallCount(callCount int) {
	if previous := c.callCount.Swap(int64(callCount)); int64(callCount) > previous {
		c.recordCall()
	}
	c.setAllowance(callCount > 0)
}

// CountReset records that a call was ended to reclaim its memory.
func (c *Client) CountReset() { c.owner.resetCount.Add(1) }

type clientKey struct{}

var unlimitedClient = NewClients(Unlimited).Admit(netip.Addr{}, func() {})

// WithClient returns a context that carries client.
func WithClient(ctx context.Context, client *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, client)
}

// clientCarrier is a context that knows its Client without a search through its parents.
type clientCarrier interface{ GetBudgetClient() *Client }

// GetClient returns the Client of ctx, or an unlimited one if it carries none.
func GetClient(ctx context.Context) *Client {
	if carrier, found := ctx.(clientCarrier); found {
		return carrier.GetBudgetClient()
	}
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
