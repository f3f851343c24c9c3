package member

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

const (
	lagSampleInterval = 100 * time.Millisecond
	maxSampleGap      = time.Second
	// A member marks its record at reportedLag, and leaves service at maxLag. The time
	// between them lets the others mark theirs, if the cause is common to all.
	reportedLag = time.Second
	maxLag      = 3 * time.Second
	// A member has caught up once its lag has stayed below caughtUpLag for the recovery period. That period doubles
	// each time the member leaves service, because it may keep up only while it has no clients.
	caughtUpLag       = 500 * time.Millisecond
	minRecoveryPeriod = 2 * time.Second
	maxRecoveryPeriod = 2 * time.Minute
	// recoveryMemory is the time without a lag after which the period is the minimum again.
	recoveryMemory = 10 * time.Minute
	// reportedStall is the write stall from which a member marks its record, if others commit meanwhile.
	reportedStall = 2500 * time.Millisecond
	// censusInterval is how often a lagging member reads the others' records.
	censusInterval = time.Second
	censusTimeout  = 5 * time.Second
	// maxCensusAge is the time after which an outage of the store is reported.
	maxCensusAge = 2500 * time.Millisecond
	// recentRecordAge covers three heartbeats of a member whose log is busy.
	recentRecordAge = 15 * time.Second
)

var (
	errLagging    = errors.New("the member cannot keep up with the log")
	errCatchingUp = errors.New("the member is catching up with the log")
)

// lagState is what runLagMonitor has found.
type lagState struct {
	// lag is how long the oldest entry that is not applied has been known, and applyLag how long it has been
	// committed here. Each is a time.Duration. meanLag is the recent mean of applyLag.
	lag, applyLag atomic.Int64
	meanLag       admission.DecayingMean
	// isLagging is set from reportedLag until the member has caught up.
	isLagging atomic.Bool
	// censusAt is the time of the last successful read of the records during a lag, or nil.
	censusAt atomic.Pointer[time.Time]
	// isOverloaded is set while the member's own clients may be the cause.
	isOverloaded atomic.Bool
	// mustLeave is set while clients should use the other members. changed follows each change.
	mustLeave atomic.Bool
	changed   chan struct{}
}

func (s *lagState) getLag() time.Duration { return time.Duration(s.lag.Load()) }

// IsStoreReachable implements api.Backend. A log whose entries wait for apply stops reading and
// writing the store, so the reads of the records then stand in for its confirmations.
func (g *generation) IsStoreReachable() bool {
	if g.Replica.IsStoreReachable() {
		return true
	}
	censusAt := g.lag.censusAt.Load()
	return censusAt != nil && time.Since(*censusAt) < maxCensusAge && !g.Log().Status().IsPutFailing && time.Duration(g.lag.applyLag.Load()) >= reportedLag
}

// startLagMonitor keeps g.lag up to date until stop is called. None of it uses the disk, which may be stalled.
func (m *member) startLagMonitor(ctx context.Context, g *generation) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { m.runLagSamples(ctx, g) })
	tasks.Go(func() { m.runLagDecisions(ctx, g) })
	return func() {
		cancel()
		tasks.Wait()
		m.registry.SetLagging(false)
		m.listener.SetStopReason(nil)
	}
}

func (m *member) runLagSamples(ctx context.Context, g *generation) {
	var applyMonitor, fetchMonitor admission.ApplyMonitor
	var laggedAt, delayedAt time.Time
	var clock sampleClock
	var mark lagMark
	var delayedCount int64
	recoveryPeriod, hasLeft := minRecoveryPeriod, false
	for sleep(ctx, lagSampleInterval) {
		now, status, applied := time.Now(), g.Log().Status(), g.State().Position()
		sampleTime := clock.advanceTo(now)
		lag := applyMonitor.MeasureDelay(sampleTime, status.Committed, applied)
		g.lag.applyLag.Store(int64(lag))
		g.lag.meanLag.Add(now, lag, 1)
		// In an outage of the store, a position that is in use but not committed says nothing about this member.
		if g.IsStoreReachable() {
			lag = max(lag, fetchMonitor.MeasureDelay(sampleTime, status.Frontier, applied))
		} else {
			fetchMonitor = admission.ApplyMonitor{}
		}
		g.lag.lag.Store(int64(lag))

		load := m.listener.GetLoad()
		if load.DelayedCallCount != delayedCount {
			delayedCount, delayedAt = load.DelayedCallCount, now
		}
		if load.IsLinkSaturated {
			g.Leases().ObserveSaturatedLink()
		}
		g.lag.isOverloaded.Store(now.Sub(delayedAt) < reportedLag)

		isLagging := g.lag.isLagging.Load()
		if hasLeft = hasLeft || g.lag.mustLeave.Load(); !isLagging && now.Sub(laggedAt) > recoveryMemory {
			recoveryPeriod = minRecoveryPeriod
		}
		if lag >= reportedLag || isLagging && lag >= caughtUpLag {
			laggedAt = now
		}
		if isLagging != (now.Sub(laggedAt) < recoveryPeriod) && (isLagging || lag >= reportedLag) {
			if isLagging && hasLeft {
				recoveryPeriod, hasLeft = min(2*recoveryPeriod, maxRecoveryPeriod), false
			}
			g.lag.isLagging.Store(!isLagging)
		}
		m.registry.SetLagging(mark.observeSample(now, g.lag.isLagging.Load() || load.IsLinkSaturated, g.Leases().IsBypassed(), g.GetWriteStall()))
	}
}

// lagMark is the mark in the member's record. It also covers a member that loses every race for a log position.
// That member measures no lag, but commits no renewal either, so the others must count it when they delay expiries.
type lagMark struct {
	isSet     bool
	stalledAt time.Time
}

// observeSample returns the new mark. A stall below reportedStall is common without peer links, so it only keeps a mark.
func (m *lagMark) observeSample(now time.Time, isLagging, isBypassed bool, writeStall time.Duration) bool {
	if isBypassed && (m.isSet || writeStall >= reportedStall) {
		m.stalledAt = now
	}
	m.isSet = isLagging || now.Sub(m.stalledAt) < minRecoveryPeriod
	return m.isSet
}

// sampleClock omits the time in which the process was paused, which says nothing about the speed of apply.
type sampleClock struct{ sampledAt, value time.Time }

func (c *sampleClock) advanceTo(now time.Time) time.Time {
	c.sampledAt, c.value = now, c.value.Add(min(now.Sub(c.sampledAt), maxSampleGap))
	return c.value
}

// isLogStalled reports whether the next entry is late for all members: this one has applied what it has, and no record is ahead.
func isLogStalled(records []registry.Record, committed, applied uint64) bool {
	return measureBacklog(records, committed, applied) == 0
}

// runLagDecisions sets mustLeave. A member counts the others only after its own mark is in the
// bucket. Of several that decide at once, the last thus sees all the marks, and at most half leave.
func (m *member) runLagDecisions(ctx context.Context, g *generation) {
	var isMarkVisible bool
	var trend backlogTrend
	// reason is the last one that was logged, or nil.
	var reason error
	var readAt time.Time
	for sleep(ctx, lagSampleInterval) {
		if !g.lag.isLagging.Load() {
			if reason != nil {
				m.logger.Info("this member has caught up with the log")
			}
			isMarkVisible, trend, reason = false, backlogTrend{}, nil
			m.setMustLeave(g, false, nil)
			continue
		}
		if time.Since(readAt) < censusInterval {
			continue
		}
		readAt = time.Now()
		readCtx, cancel := context.WithTimeout(ctx, censusTimeout)
		err := m.registry.Refresh(readCtx)
		cancel()
		if err != nil {
			m.setMustLeave(g, false, nil) // Without the store, this member's stale reads are as good as any.
			continue
		}
		g.lag.censusAt.Store(new(time.Now()))
		records, applied, status := m.registry.GetRecords(), g.State().Position(), g.Log().Status()
		census := takeCensus(records, m.id, m.store.EstimateTime(), applied, status.GroupSize)
		isShrinking := trend.observeBacklog(time.Now(), measureBacklog(records, status.Frontier, applied))
		canLeave := isMarkVisible && census.healthyCount >= census.laggingCount
		isMarkVisible = census.isMarkVisible
		lag, hasLeft := g.lag.getLag(), g.lag.mustLeave.Load()
		if lag < maxLag && !hasLeft {
			continue
		}
		// The clients of an overloaded member would only overload the next one.
		mustLeave := canLeave && (hasLeft || !g.lag.isOverloaded.Load())
		if !mustLeave && !hasLeft && isLogStalled(records, status.Committed, applied) {
			continue
		}
		previousReason := reason
		if lag >= maxLag && !isShrinking {
			reason = errLagging
		} else if reason == nil {
			reason = errCatchingUp
		}
		if !errors.Is(reason, previousReason) || mustLeave != hasLeft {
			m.logLag(g, reason, mustLeave, census)
		}
		m.setMustLeave(g, mustLeave, reason)
	}
}

// measureBacklog returns the number of entries that are known and not applied. Without peer links, only the records show them all.
func measureBacklog(records []registry.Record, frontier, applied uint64) uint64 {
	for _, record := range records {
		frontier = max(frontier, record.AppliedPosition)
	}
	return max(frontier, applied) - applied
}

// backlogTrend tells a member that catches up, as after a pause, from one whose backlog grows.
type backlogTrend struct {
	hasSample  bool
	minBacklog uint64
	shrunkAt   time.Time
}

// observeBacklog reports whether the backlog has reached a new minimum within maxLag.
func (t *backlogTrend) observeBacklog(now time.Time, backlog uint64) (isShrinking bool) {
	if !t.hasSample {
		t.hasSample, t.minBacklog = true, backlog
	} else if backlog < t.minBacklog {
		t.minBacklog, t.shrunkAt = backlog, now
	}
	return now.Sub(t.shrunkAt) < maxLag
}

func (m *member) logLag(g *generation, reason error, mustLeave bool, census lagCensus) {
	status, applied := g.Log().Status(), g.State().Position()
	if errors.Is(reason, errCatchingUp) {
		m.logger.Info(reason.Error(), "is_serving", !mustLeave, "applied_position", applied, "known_position", status.Frontier)
		return
	}
	action := "it goes on serving, because too few other members keep up"
	if mustLeave {
		action = "it sends its clients to the other members until it has caught up"
	} else if g.lag.isOverloaded.Load() {
		action = "it goes on serving, because its clients would overload another member"
	}
	cause := "entries arrive late: check the network to the store and the peers"
	if time.Duration(g.lag.applyLag.Load()) >= caughtUpLag {
		cause = "apply is slow or stalled: check the disk of --data-dir, and the CPU; during a download, also the object store"
	}
	// It is no error, because a slow store or host has this effect too, and the member recovers by itself.
	m.logger.Warn(fmt.Sprintf("%v; %s", errLagging, action), "cause", cause, "lag", g.lag.getLag().Round(time.Millisecond),
		"applied_position", applied, "committed_position", status.Committed, "healthy_members", census.healthyCount, "lagging_members", census.laggingCount)
}

func (m *member) setMustLeave(g *generation, mustLeave bool, reason error) {
	if !mustLeave {
		reason = nil
	}
	m.listener.SetStopReason(reason)
	if g.lag.mustLeave.Swap(mustLeave) == mustLeave {
		return
	}
	wakeup.Notify(g.lag.changed)
}

// waitForMustLeave returns once mustLeave has the expected value, or false once ctx has ended.
func (s *lagState) waitForMustLeave(ctx context.Context, expected bool) (isRunning bool) {
	for s.mustLeave.Load() != expected && ctx.Err() == nil {
		select {
		case <-s.changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// lagCensus counts the members, as a lagging one sees them. laggingCount includes that one.
type lagCensus struct {
	healthyCount, laggingCount int
	isMarkVisible              bool
}

// takeCensus errs toward too few healthy members. The record of a crashed member stays live for a while, so
// a member counts as running only if it is among the groupSize that exchange messages, or has recently been ahead.
func takeCensus(records []registry.Record, ownID uint64, now time.Time, ownPosition uint64, groupSize int) lagCensus {
	census, unreadyCount, readyCount, aheadCount := lagCensus{laggingCount: 1}, 0, 0, 0
	for _, record := range records {
		switch {
		case record.ID == ownID:
			census.isMarkVisible = record.IsLagging
		case !record.IsLive(now):
		case record.IsLagging:
			census.laggingCount++
		case !record.IsReady || record.IsStandby():
			unreadyCount++
		default:
			if readyCount++; record.AppliedPosition > ownPosition && now.Sub(record.WrittenAt) < recentRecordAge {
				aheadCount++
			}
		}
	}
	if census.healthyCount = aheadCount; groupSize > 1 {
		census.healthyCount = max(min(readyCount, groupSize-census.laggingCount-unreadyCount), 0)
	}
	// A healthy majority counts even if it is outside the group, because clients can renew only through it.
	if aheadCount > census.laggingCount {
		census.healthyCount = max(census.healthyCount, aheadCount)
	}
	return census
}
