package member

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

// After an outage of all members, every client would connect to the first one that serves, and most never leave it.
// So while other members are starting, a member accepts only about as many connections as it had before.
// journal/wipe-of-all-members.md has the alternatives and the measurements.

const (
	usualConnectionsStatistic = "client_connections_usual"

	rampPollInterval    = 100 * time.Millisecond
	rampRefreshInterval = time.Second
	// The limit doubles in each rampDoublingTime, so that clients wait only seconds for a member that is late.
	rampDoublingTime = 6 * time.Second
	// rampHeadroom covers clients that connect to every member, whose number may have grown since the last record.
	rampHeadroom = 1.05
	// minRampConnections is the usual count below which there is no limit.
	minRampConnections = 50
)

// getUsualConnectionCount returns the gRPC connections of the last sample in which this member served, even before a restart.
func (m *member) getUsualConnectionCount() float64 {
	if count := m.usualConnectionCount.Load(); count != nil {
		return *count
	}
	return m.registry.GetPreviousStatistic(usualConnectionsStatistic)
}

// startConnectionRamp precedes the first Server of a generation. It limits the connections only at the start of
// the process, and then samples their number, until stop is called.
func (m *member) startConnectionRamp(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	startedAt, usualCount := time.Now(), m.getUsualConnectionCount()
	updateLimit := func() (isLimited bool) {
		limit := computeConnectionLimit(m.registry.GetRecords(), m.id, m.store.EstimateTime(), usualCount, time.Since(startedAt))
		m.listener.LimitGRPCConnections(limit)
		return limit < math.MaxInt
	}
	isLimited := m.usualConnectionCount.CompareAndSwap(nil, &usualCount) && updateLimit()
	if isLimited {
		m.logger.Info("limiting new connections while other members start", "usual_connections", int(usualCount))
	}
	var task sync.WaitGroup
	task.Go(func() {
		for refreshedAt := (time.Time{}); isLimited && sleep(ctx, rampPollInterval); isLimited = updateLimit() {
			if time.Since(refreshedAt) >= rampRefreshInterval {
				refreshedAt = time.Now()
				m.registry.RequestRefresh()
			}
		}
		m.listener.LimitGRPCConnections(math.MaxInt)
		for sleep(ctx, time.Second) {
			if count := float64(m.listener.CountGRPCConnections()); m.listener.IsServing() && ctx.Err() == nil {
				m.usualConnectionCount.Store(&count)
			}
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

// computeConnectionLimit returns the limit of a member that has served for servingTime, or math.MaxInt.
// ownCount is its usual number of connections, or 0 if it has a new name.
func computeConnectionLimit(records []registry.Record, ownID uint64, now time.Time, ownCount float64, servingTime time.Duration) int {
	totalCount, memberCount, isAnyStarting := ownCount, convertBool(ownCount > 0), false
	for _, record := range records {
		if record.ID == ownID || !record.IsLive(now) {
			continue
		}
		isAnyStarting = isAnyStarting || !record.IsReady
		if count := record.Statistics[usualConnectionsStatistic]; count > 0 {
			totalCount, memberCount = totalCount+count, memberCount+1
		}
	}
	share := max(ownCount, totalCount/max(memberCount, 1))
	limit := rampHeadroom * share * math.Exp2(servingTime.Seconds()/rampDoublingTime.Seconds())
	if !isAnyStarting || share < minRampConnections || limit >= totalCount {
		return math.MaxInt
	}
	return int(limit)
}
