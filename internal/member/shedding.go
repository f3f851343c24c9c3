package member

import (
	"context"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

const (
	sheddableConnectionsStatistic = "client_connections_sheddable"

	// In each shedInterval a member sheds one of shedDivisor connections, so a returned member's caches warm up under a slowly rising load.
	shedInterval = time.Second
	shedDivisor  = 100
	// Shedding starts shedDelay after a member's return, by which time most clients that know its address
	// have connected by themselves. It ends at shedTimeout, because the clients may have no way to reach that member.
	shedDelay   = 30 * time.Second
	shedTimeout = 5 * time.Minute
	// A returned member has its share with fairShareRatio of this member's connections, or with only minShedExcess fewer.
	fairShareRatio = 0.85
	minShedExcess  = 10
)

// startShedding runs runShedding until stop is called. That waits, because the next generation may replace the registry and the store.
func (m *member) startShedding(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() { m.runShedding(ctx) })
	return func() {
		cancel()
		task.Wait()
	}
}

// runShedding spreads the connections that come through a load balancer, which
// would otherwise stay with the members that took them over in a failure.
func (m *member) runShedding(ctx context.Context) {
	var returns returnTracker
	for sleep(ctx, shedInterval) {
		records, now := m.registry.GetRecords(), time.Now()
		returns.observeRecords(records, m.id, now, m.store.EstimateTime())
		if count, openedBefore := returns.planShedding(now, m.listener.CountSheddableConnections); count > 0 {
			m.listener.ShedConnections(count, openedBefore)
		}
	}
}

// returnTracker knows since when each other member has served.
type returnTracker struct {
	// peers is by incarnation, and nil before the first records.
	peers map[uint64]servingPeer
}

type servingPeer struct {
	// returnedAt is zero for a member that served before this one.
	returnedAt      time.Time
	connectionCount float64
}

func (t *returnTracker) observeRecords(records []registry.Record, ownID uint64, now, storeTime time.Time) {
	peers := map[uint64]servingPeer{}
	for _, record := range records {
		count, hasCount := record.Statistics[sheddableConnectionsStatistic]
		if record.ID == ownID || !hasCount || !record.IsLive(storeTime) || !record.IsReady || record.IsLagging || record.IsStandby() {
			continue
		}
		peer, isKnown := t.peers[record.Incarnation]
		if peer.connectionCount = count; !isKnown && t.peers != nil {
			peer.returnedAt = now
		}
		peers[record.Incarnation] = peer
	}
	t.peers = peers
}

// planShedding selects only connections from before a return, so that each return costs a client at most one new connection.
func (t *returnTracker) planShedding(now time.Time, countOwnConnections func() int) (count int, openedBefore time.Time) {
	for _, peer := range t.peers {
		if age := now.Sub(peer.returnedAt); age < shedDelay || age > shedTimeout || peer.returnedAt.Before(openedBefore) {
			continue
		}
		if own := countOwnConnections(); peer.connectionCount < min(fairShareRatio*float64(own), float64(own-minShedExcess)) {
			count, openedBefore = (own+shedDivisor-1)/shedDivisor, peer.returnedAt
		}
	}
	return count, openedBefore
}
