package admission

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
)

const (
	// maxReportedClients bounds a report. Further heavy clients count as if they used one member.
	maxReportedClients = 256
	// reportLifetime is the age at which a peer's report no longer counts, and clientLifetime that of a client's last heavy write.
	reportLifetime = 500 * time.Millisecond
	clientLifetime = 2 * time.Second
	// equalizingGain is the part of the way to its fair rate that a member goes in one adjustInterval.
	equalizingGain = 0.3
)

// writerReport is what a member tells its peers in each adjustInterval, while any member has
// heavy writers. Without reports each member regulates alone, which is safe but less fair.
type writerReport struct {
	hasLightCallers bool
	pressure        float64
	// isLimiting, rate and throughput are those of the gate HeavyWrites.
	isLimiting       bool
	rate, throughput float64
	// clients holds the hash of each client with heavy writes.
	clients []uint64
}

func (r *writerReport) encode() []byte {
	var w codec.Writer
	w.WriteBool(r.hasLightCallers)
	w.WriteUint(uint64(100 * min(max(r.pressure, 0), math.MaxInt16)))
	w.WriteBool(r.isLimiting && !math.IsInf(r.rate, 1))
	w.WriteUint(uint64(min(r.rate, 1<<50)))
	w.WriteUint(uint64(r.throughput))
	codec.WriteList(&w, r.clients, (*codec.Writer).WriteUint)
	return w
}

func decodeWriterReport(payload []byte) (writerReport, error) {
	r := codec.NewReader(payload)
	report := writerReport{r.ReadBool(), float64(r.ReadUint()) / 100, r.ReadBool(), float64(r.ReadUint()), float64(r.ReadUint()), codec.ReadList(r, r.ReadUint)}
	report.clients = report.clients[:min(len(report.clients), maxReportedClients)]
	return report, r.Finish()
}

type receivedReport struct {
	writerReport
	receivedAt time.Time
	// waits follow each report that has clients. They are nil if the peer runs release 0.4.
	waits *writerWaits
}

// clusterWriters knows the heavy writers of all members. It is safe for concurrent use.
type clusterWriters struct {
	broadcast func(payload []byte)

	mutex   sync.Mutex
	reports map[uint64]receivedReport
	// ownClients has the time of the last adjustment before each client's latest heavy write.
	ownClients map[uint64]time.Time
	adjustedAt time.Time
	// spreads has the number of members on which each client is heavy.
	spreads map[uint64]int64
	// equalAt is when no client last had twice the spread of another.
	equalAt time.Time
}

func newClusterWriters(broadcast func([]byte), now time.Time) *clusterWriters {
	return &clusterWriters{broadcast: broadcast, reports: map[uint64]receivedReport{}, ownClients: map[uint64]time.Time{}, adjustedAt: now, equalAt: now}
}

func (c *clusterWriters) receiveReport(now time.Time, memberID uint64, payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last, found := c.reports[memberID]
	if report, err := decodeWriterReport(payload); err == nil {
		c.reports[memberID] = receivedReport{report, now, last.waits}
	} else if waits := decodeWriterWaits(payload); waits != nil && found {
		c.reports[memberID] = receivedReport{last.writerReport, last.receivedAt, waits}
	}
}

// addClient records a heavy write that has arrived or still waits.
func (c *clusterWriters) addClient(client Client) {
	hash := client.getHash()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, found := c.ownClients[hash]; found || len(c.ownClients) < maxReportedClients {
		c.ownClients[hash] = c.adjustedAt
	}
}

// getSpread returns the number of members between which client's share is divided.
func (c *clusterWriters) getSpread(client Client) int64 {
	hash := client.getHash()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(c.spreads[hash], 1)
}

// clusterView sums up the current reports.
type clusterView struct {
	ownClients []uint64
	// sharedWaits has this member's, and then those of the peers that have one of ownClients too.
	sharedWaits []*writerWaits
	// hasLightCallers describes the peers, and pressure is the highest of those that have any.
	hasLightCallers bool
	pressure        float64
	// writerCount counts the members with heavy writers.
	writerCount       int
	hasUnequalSpreads bool
	isPeerLimiting    bool
	peerThroughput    float64
	// A member's weight is the sum of its parts of the heavy clients' shares. limitedWeight and limitedRate are sums over the peers that limit.
	ownWeight, limitedWeight, limitedRate float64
}

func (c *clusterWriters) getView(now time.Time, ownWaits *writerWaits) (view clusterView) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.reports, func(_ uint64, report receivedReport) bool { return now.Sub(report.receivedAt) > reportLifetime })
	maps.DeleteFunc(c.ownClients, func(_ uint64, seenAt time.Time) bool { return now.Sub(seenAt) > clientLifetime })
	view.ownClients, c.adjustedAt, c.spreads = slices.Collect(maps.Keys(c.ownClients)), now, map[uint64]int64{}
	view.sharedWaits = []*writerWaits{ownWaits}
	// Members that divided a share in different ways would raise each other's rates.
	areWaitsKnown := true
	for _, report := range c.reports {
		areWaitsKnown = areWaitsKnown && (report.waits != nil || len(report.clients) == 0)
	}
	getClientWeight := func(waits *writerWaits, client uint64) float64 {
		if !areWaitsKnown {
			return 1
		}
		return waits.getWeight(client)
	}
	totalWeights := map[uint64]float64{}
	countClients := func(clients []uint64, waits *writerWaits) {
		view.writerCount += min(len(clients), 1)
		for _, client := range clients {
			c.spreads[client]++
			totalWeights[client] += getClientWeight(waits, client)
		}
	}
	getWeight := func(clients []uint64, waits *writerWaits) (weight float64) {
		for _, client := range clients {
			weight += getClientWeight(waits, client) / totalWeights[client]
		}
		return weight
	}
	countClients(view.ownClients, ownWaits)
	for _, report := range c.reports {
		countClients(report.clients, report.waits)
	}
	view.ownWeight = getWeight(view.ownClients, ownWaits)
	for _, report := range c.reports {
		if view.peerThroughput += report.throughput; report.hasLightCallers {
			view.hasLightCallers, view.pressure = true, max(view.pressure, report.pressure)
		}
		if report.waits != nil && report.waits.applyDelay > maxPacedApplyDelay {
			continue
		}
		if report.waits != nil && slices.ContainsFunc(report.clients, c.isOwnClient) {
			view.sharedWaits = append(view.sharedWaits, report.waits)
		}
		if report.isLimiting {
			view.isPeerLimiting, view.limitedWeight, view.limitedRate = true, view.limitedWeight+getWeight(report.clients, report.waits), view.limitedRate+report.rate
		}
	}
	// The hosts of one loader start at different times, and choose their members by chance.
	if spreads := slices.Collect(maps.Values(c.spreads)); len(spreads) == 0 || slices.Max(spreads) < 2*slices.Min(spreads) {
		c.equalAt = now
	}
	view.hasUnequalSpreads = now.Sub(c.equalAt) > clientLifetime
	return view
}

// isOwnClient requires c.mutex.
func (c *clusterWriters) isOwnClient(client uint64) bool {
	_, found := c.ownClients[client]
	return found
}

// equalizeRate moves this member's rate toward the one that gives every waiting client
// of the cluster the same. The members that limit keep their sum, and the others get no more.
func (v *clusterView) equalizeRate(rate float64, isLimiting bool) float64 {
	switch {
	case v.ownWeight == 0 || v.limitedWeight == 0 || math.IsInf(rate, 1):
		return rate
	case !isLimiting:
		return min(rate, v.ownWeight*v.limitedRate/v.limitedWeight)
	}
	return rate + equalizingGain*(v.ownWeight*(v.limitedRate+rate)/(v.limitedWeight+v.ownWeight)-rate)
}

// publish sends nothing while no member has heavy writers.
func (c *clusterWriters) publish(view clusterView, report writerReport) {
	if report.clients = view.ownClients; c.broadcast != nil && (len(report.clients) > 0 || report.hasLightCallers && view.writerCount > 0) {
		if c.broadcast(report.encode()); len(report.clients) > 0 {
			c.broadcast(view.sharedWaits[0].encode(report.clients))
		}
	}
}
