package admission

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// The rates of cost above which a caller is heavy. Those of a client count only its connections that are not heavy themselves.
	connectionReadRate    = 2000 * operationBytes
	clientReadRatePerCore = 4000 * operationBytes
	connectionWriteRate   = 1 << 20
	clientWriteRate       = 8 << 20
	// allowedBurst is the time whose cost a light caller may use at once.
	allowedBurst = 250 * time.Millisecond
	// maxHeavyTime is how long a caller stays heavy after it has stopped.
	maxHeavyTime = time.Second
	// meterSlotCount fixes the memory, whatever the number of callers. Callers that share a
	// slot are heavy together, and the fair queue of the gate then tells them apart.
	meterSlotCount = 1 << 15
	// A connection that has used half of allowedBurst needs no protection for bulkMemory. Or the connections
	// of a loader, between two of its transactions, would count as the light callers that it must not disturb.
	bulkMemory = 5 * time.Second
	// fleetMemory outlasts the pauses of a fleet's load.
	fleetMemory = time.Minute
	// lightSampleCount is the number of adjustments for which a light call is remembered.
	lightSampleCount = 20
)

// rateMeter is a leaky bucket for each hash. A slot holds the time at which its bucket is empty.
type rateMeter struct {
	nanosecondsPerCost float64
	emptyAt            [meterSlotCount]atomic.Int64
}

// add returns the time in which the bucket is empty afterwards. Concurrent calls may lose a cost, which is cheaper than a retry.
func (m *rateMeter) add(slot uint16, now time.Duration, cost int64) time.Duration {
	level := max(time.Duration(m.emptyAt[slot].Load())-now, 0)
	level += time.Duration(min(float64(cost)*m.nanosecondsPerCost, float64(allowedBurst+maxHeavyTime-level)))
	m.emptyAt[slot].Store(int64(now + level))
	return level
}

func (m *rateMeter) isHeavy(slot uint16, now time.Duration) bool {
	return time.Duration(m.emptyAt[slot].Load())-now > allowedBurst
}

// keepHeavy stops a bucket that is above allowedBurst from falling below it, and reports whether it is.
func (m *rateMeter) keepHeavy(slot uint16, now time.Duration) bool {
	if !m.isHeavy(slot, now) {
		return false
	}
	m.emptyAt[slot].Store(max(m.emptyAt[slot].Load(), int64(now+3*allowedBurst)))
	return true
}

// meterSlots locates a caller in the meters.
type meterSlots struct{ connection, client uint16 }

// callerMeters measures the demand of all callers at one of the gates HeavyReads and HeavyWrites.
type callerMeters struct{ connections, clients rateMeter }

func (m *callerMeters) setRates(connectionRate, clientRate float64) {
	m.connections.nanosecondsPerCost, m.clients.nanosecondsPerCost = float64(time.Second)/connectionRate, float64(time.Second)/clientRate
}

// classifier tells heavy callers from light ones.
type classifier struct {
	seed          maphash.Seed
	reads, writes callerMeters
	// now is a time.Duration that advances with each sample of the regulator, so that a call reads no clock.
	now atomic.Int64
	// bulkUntil holds a value of now for the slot of each connection.
	bulkUntil [meterSlotCount]atomic.Int64
	// lightSample holds the first light caller since the last adjustment.
	lightSample atomic.Pointer[meterSlots]
	// fleetSlot is one more than the slot of the client that is exempt from the limits of a client, or 0.
	fleetSlot atomic.Int32
	// The remaining fields belong to the regulator. fleetHeavyAt is a value of now.
	fleetHeavyAt time.Duration
	lightSamples [lightSampleCount]*meterSlots
	sampleIndex  int
}

func (c *classifier) initialize(processorCount int) {
	c.seed = maphash.MakeSeed()
	c.reads.setRates(connectionReadRate, clientReadRatePerCore*float64(processorCount))
	c.writes.setRates(connectionWriteRate, clientWriteRate)
}

// getHash is the same on every member.
func (c Client) getHash() uint64 {
	if c.User != "" {
		return xxhash.Sum64String(c.User)
	}
	address := c.Host.As16()
	return xxhash.Sum64(address[:])
}

func (c *classifier) getSlots(caller Caller) meterSlots {
	return meterSlots{c.getConnectionSlot(caller.Connection), uint16(caller.Client.getHash() % meterSlotCount)}
}

func (c *classifier) getConnectionSlot(connection any) uint16 {
	return uint16(maphash.Comparable(c.seed, connection) % meterSlotCount)
}

func (c *classifier) getMeters(resource Resource) *callerMeters {
	if resource == HeavyWrites {
		return &c.writes
	}
	return &c.reads
}

// addCost reports whether the caller is heavy at resource.
func (c *classifier) addCost(resource Resource, caller Caller, cost int64) (isHeavy bool) {
	meters, slots, now := c.getMeters(resource), c.getSlots(caller), time.Duration(c.now.Load())
	level := meters.connections.add(slots.connection, now, cost)
	if level > allowedBurst/2 {
		c.bulkUntil[slots.connection].Store(int64(now + bulkMemory))
	}
	if level > allowedBurst || meters.clients.add(slots.client, now, cost) > allowedBurst && !c.isFleet(slots) {
		return true
	}
	if c.lightSample.Load() == nil && c.isLight(slots) {
		c.lightSample.Store(new(slots))
	}
	return false
}

// keepHeavy is for a connection that waits at resource. The gate, not its demand, has lowered its rate.
func (c *classifier) keepHeavy(resource Resource, caller Caller) {
	meters, slots, now := c.getMeters(resource), c.getSlots(caller), time.Duration(c.now.Load())
	if meters.connections.keepHeavy(slots.connection, now) {
		c.bulkUntil[slots.connection].Store(int64(now + bulkMemory))
	} else {
		meters.clients.keepHeavy(slots.client, now)
	}
}

func (c *classifier) isLight(slots meterSlots) bool {
	return c.bulkUntil[slots.connection].Load() <= c.now.Load() && (!c.isClientHeavy(slots.client) || c.isFleet(slots))
}

func (c *classifier) isClientHeavy(slot uint16) bool {
	now := time.Duration(c.now.Load())
	return c.reads.clients.isHeavy(slot, now) || c.writes.clients.isHeavy(slot, now)
}

func (c *classifier) isFleet(slots meterSlots) bool {
	return c.fleetSlot.Load() == int32(slots.client)+1
}

// adoptFleet looks for a client with at least minCount connections that wait at g and are light by themselves. If its
// demand does not yield, it is the member's main load under one user or address, and no limit for one client may apply.
func (c *classifier) adoptFleet(g *gate, minCount int) (found bool) {
	counts, now := map[uint16]int{}, time.Duration(c.now.Load())
	g.visitWaitingCallers(func(caller Caller, _ time.Time) {
		if slots := c.getSlots(caller); !c.getMeters(g.resource).connections.isHeavy(slots.connection, now) {
			if counts[slots.client]++; counts[slots.client] >= minCount {
				c.fleetSlot.Store(int32(slots.client) + 1)
				c.fleetHeavyAt, found = now, true
			}
		}
	})
	return found
}

// expireFleet ends the exemption once the client has not needed it for fleetMemory.
func (c *classifier) expireFleet() {
	if slot, now := c.fleetSlot.Load(), time.Duration(c.now.Load()); slot > 0 && c.isClientHeavy(uint16(slot-1)) {
		c.fleetHeavyAt = now
	} else if now-c.fleetHeavyAt > fleetMemory {
		c.fleetSlot.Store(0)
	}
}

// hasLightCallers is called once in each adjustInterval. The first calls of a heavy
// caller were light too, so only callers that are still light count.
func (c *classifier) hasLightCallers() (found bool) {
	c.sampleIndex = (c.sampleIndex + 1) % lightSampleCount
	c.lightSamples[c.sampleIndex] = c.lightSample.Swap(nil)
	for index, slots := range c.lightSamples {
		if slots != nil && !c.isLight(*slots) {
			c.lightSamples[index] = nil
		}
		found = found || c.lightSamples[index] != nil
	}
	return found
}
