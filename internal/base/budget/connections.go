package budget

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	// sampledConnectionCount bounds the work of one eviction.
	sampledConnectionCount = 64
	// A host is dominant with more than one of dominantHostDivisor connections.
	dominantHostDivisor = 8
	// maxSpareCount connections get their trials within gRPC's timeout for connecting.
	maxSpareCount = 2048
)

// connectionTable decides which connections stay open. Clients.mutex guards it.
//
// A gRPC client connects to every endpoint, and again at once when it loses an idle connection, so evicting
// one for each new connection never ends. Connections beyond the regular slots therefore get a spare one, and
// replace a regular one only if a trial shows that their client needs them. See journal/connection-limit.md.
//
// Each admitted Client is in regular, at its index, or in spare, which is ordered by age.
type connectionTable struct {
	regular, spare []*Client
	hosts          map[netip.Addr]*hostUsage
	httpCount      int
	trialQueue
}

// slot is a Client's state in the connectionTable.
type slot struct {
	isAdmitted, isSpare, isHTTP bool
	// skipsTrial is set by SkipTrial.
	skipsTrial bool
	// isDismissed is set once the client is asked to leave.
	isDismissed bool
	index       int
	// trialStartTime is zero unless the connection is on trial.
	trialStartTime time.Time
	// turn is nil unless AdmitGRPC waits, until it is closed.
	turn chan struct{}
	// drainConnection is nil until the connection's handshake has begun.
	closeConnection, drainConnection func()
}

// action is a Client's closeConnection or drainConnection, or nil. It runs without the mutex.
type action func()

// LimitConnections returns l with at most maxCount connections, some of which are spare.
func (l ClientLimits) LimitConnections(maxCount int) ClientLimits {
	l.ConnectionCount = min(l.ConnectionCount, maxCount)
	l.SpareCount = min(max(l.ConnectionCount/5, 2), maxSpareCount)
	return l
}

// Admit returns the Client of a new connection from host, which closeConnection
// closes without blocking. At the limit it evicts another connection, or returns nil.
func (c *Clients) Admit(host netip.Addr, closeConnection func()) (client *Client) {
	c.changeTable(func() (end action, isAdmitted bool) {
		if len(c.regular)+len(c.spare) >= c.limits.ConnectionCount {
			if end = c.freeSlot(host); end == nil {
				return nil, false
			}
		}
		client = c.newClient(host)
		client.slot = slot{isAdmitted: true, isSpare: true, closeConnection: closeConnection}
		c.spare = append(c.spare, client)
		c.fillRegularSlots()
		return end, true
	})
	return client
}

// AdmitHTTP is AdmitGRPC for HTTP/1.1, whose connections take more memory and have a lower limit. It does not wait.
func (c *Client) AdmitHTTP() bool {
	table := c.owner
	return table.changeTable(func() (end action, isAdmitted bool) {
		if !c.isAdmitted {
			return nil, true // The eviction has closed it.
		}
		if table.limits.ConnectionBytes > 0 && int64(table.httpCount) >= table.limits.ConnectionBytes/activeConnectionBytes {
			if end = table.evict(table.selectVictim(table.regular, c.host.address, func(other *Client) bool { return other.isHTTP })); end == nil {
				return nil, false
			}
		}
		table.leaveTrialQueue(c)
		c.isHTTP = true
		table.httpCount++
		table.connectionBytes.Add(extraHTTPBytes)
		return end, true
	})
}

// changeTable runs change under the mutex, and then the action that it returns.
func (c *Clients) changeTable(change func() (end action, isAdmitted bool)) bool {
	c.mutex.Lock()
	end, isAdmitted := change()
	if c.mutex.Unlock(); end != nil {
		end()
	}
	if !isAdmitted {
		c.refusedCount.Add(1)
	}
	return isAdmitted
}

// freeSlot evicts a connection for a new one from host, unless it returns nil.
func (c *Clients) freeSlot(host netip.Addr) action {
	if c.limits.SpareCount == 0 {
		return c.evict(c.selectVictim(c.regular, host, func(*Client) bool { return true }))
	}
	if end := c.evict(c.selectVictim(c.spare, host, func(other *Client) bool {
		return !other.isOnTrial() && (!other.isDismissed || other.callCount.Load() > 0)
	})); end != nil {
		return end
	}
	// The spare connections are in use, so one of them takes the slot of an idle one.
	for _, spare := range drawSample(c.spare) {
		if spare.callCount.Load() > 0 && !spare.isDismissed {
			return c.evict(c.replaceRegular(spare))
		}
	}
	return nil
}

// replaceRegular gives a regular slot to needed. It returns that slot's previous holder, which now has a spare one, or nil.
func (c *Clients) replaceRegular(needed *Client) *Client {
	victim := c.selectVictim(c.regular, needed.host.address, func(*Client) bool { return true })
	if victim != nil {
		c.unlist(victim)
		victim.isSpare, c.spare = true, append(c.spare, victim)
		c.promote(needed)
	}
	return victim
}

// drawSample is random, so that all members do not evict the same clients.
func drawSample(clients []*Client) []*Client {
	if len(clients) <= sampledConnectionCount {
		return clients
	}
	sample := make([]*Client, sampledConnectionCount)
	for index := range sample {
		sample[index] = clients[rand.IntN(len(clients))]
	}
	return sample
}

func (c *Clients) isDominant(connectionCount int) bool {
	return connectionCount > c.limits.ConnectionCount/dominantHostDivisor
}

// selectVictim prefers a dominant host, then a connection without an open call, then the host with the most connections,
// and then a connection that has never made a call. One with an open call yields only to a host that has fewer
// connections, and a dominant host evicts none of a smaller one.
func (c *Clients) selectVictim(candidates []*Client, newHost netip.Addr, isEligible func(*Client) bool) (victim *Client) {
	var bestRank [4]int
	newHostCount := c.countConnections(newHost)
	for _, client := range drawSample(candidates) {
		hostCount, isIdle := client.host.connectionCount, client.callCount.Load() == 0
		if !isEligible(client) || !isIdle && hostCount <= newHostCount+1 || c.isDominant(newHostCount) && hostCount < newHostCount {
			continue
		}
		rank := [4]int{2: hostCount}
		if c.isDominant(hostCount) {
			rank[0] = hostCount
		}
		if isIdle {
			rank[1] = 1
		}
		if !client.hasCalled.Load() {
			rank[3] = 1
		}
		if slices.Compare(rank[:], bestRank[:]) > 0 {
			victim, bestRank = client, rank
		}
	}
	return victim
}

func (c *Clients) countConnections(host netip.Addr) int {
	if usage := c.hosts[host]; usage != nil {
		return usage.connectionCount
	}
	return 0
}

func (c *Clients) fillRegularSlots() {
	for len(c.spare) > 0 && len(c.regular) < c.limits.ConnectionCount-c.limits.SpareCount {
		c.promote(c.spare[0])
	}
}

func (c *Clients) promote(client *Client) {
	c.unlist(client)
	client.isSpare, client.index = false, len(c.regular)
	c.regular = append(c.regular, client)
}

func (c *Clients) unlist(client *Client) {
	if client.isSpare {
		c.leaveTrialQueue(client)
		c.spare = slices.DeleteFunc(c.spare, func(other *Client) bool { return other == client })
		return
	}
	lastIndex := len(c.regular) - 1
	last := c.regular[lastIndex]
	c.regular[client.index], last.index = last, client.index
	c.regular = slices.Delete(c.regular, lastIndex, lastIndex+1)
}

// evict returns nil for a victim that is nil.
func (c *Clients) evict(victim *Client) action {
	if victim == nil {
		return nil
	}
	if c.remove(victim); !victim.isDismissed {
		c.evictedCount.Add(1)
	}
	return victim.closeConnection
}

func (c *Clients) remove(client *Client) {
	c.unlist(client)
	client.isAdmitted, client.isSpare = false, false
	if client.host.connectionCount--; client.host.connectionCount == 0 {
		delete(c.hosts, client.host.address)
	}
	c.connectionBytes.Add(-idleConnectionBytes)
	if client.isHTTP {
		c.httpCount--
		c.connectionBytes.Add(-extraHTTPBytes)
	}
}

// SetClosers replaces the function that an eviction calls, and adds one that closes the connection after its calls.
// It reports false if the connection is already evicted, and the caller must then close it.
func (c *Client) SetClosers(closeConnection, drainConnection func()) (isAdmitted bool) {
	c.owner.mutex.Lock()
	defer c.owner.mutex.Unlock()
	c.closeConnection, c.drainConnection = closeConnection, drainConnection
	return c.isAdmitted
}

// Close frees the connection's slot. The accounts stay usable, so that calls can release their memory.
func (c *Client) Close() {
	c.Span.MarkClosed()
	c.setAllowance(false)
	c.owner.mutex.Lock()
	defer c.owner.mutex.Unlock()
	if c.isAdmitted {
		c.owner.remove(c)
		c.owner.fillRegularSlots()
	}
}
