package member

import (
	"context"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

const (
	standbyPollInterval = 100 * time.Millisecond
	// linkTimeout is how long the member may lack links to whole members before it counts them as lost.
	linkTimeout = time.Second
	// A member whose input or entries wait for busyLocalDelay has no room for more clients.
	busyLocalDelay = 25 * time.Millisecond
	// maxStoppingStall is how long a member that stops lets apply wait for a remote value.
	maxStoppingStall = 500 * time.Millisecond
)

// waitUntilNeeded keeps clients away from a partial state, whose reads are slower, while
// the members that have all data can serve them. A member that has begun to serve goes on.
func (m *member) waitUntilNeeded(ctx context.Context, g *generation) {
	if g.State().Store().IsPartial() {
		m.registry.RequestRefresh()
	}
	defer m.listener.SetStopReason(nil)
	for linkedAt := time.Now(); g.State().Store().IsPartial(); {
		census := takeStandbyCensus(m.registry.GetRecords(), m.id, m.store.EstimateTime())
		if linked := census.limitToGroup(g.Log().Status().GroupSize); !linked.isMemberNeeded() {
			linkedAt = time.Now()
		} else if time.Since(linkedAt) >= linkTimeout {
			census = linked
		}
		if census.isMemberNeeded() {
			m.logger.Info("serving before all data is local", "whole_members", census.wholeCount, "busy_members", census.busyCount, "other_members", census.otherCount)
			m.registry.MarkServingEarly()
			return
		}
		progress := g.GetDownloadProgress()
		m.listener.SetStopReason(fmt.Errorf("the member is downloading its data (%d MiB and about %v left), and other members have room for its clients",
			progress.RemainingBytes>>20, progress.RemainingTime.Round(time.Second)))
		if !sleep(ctx, standbyPollInterval) {
			return
		}
	}
}

// waitForStalledApply returns true once the calls in flight cannot finish, because apply lacks a
// remote value. It returns false when ctx ends or the state is whole.
func (g *generation) waitForStalledApply(ctx context.Context) bool {
	for g.GetDownloadProgress().WriterStallTime < maxStoppingStall {
		if !g.State().Store().IsPartial() || !sleep(ctx, standbyPollInterval) {
			return false
		}
	}
	return true
}

// standbyCensus counts the live members, as one with a partial state sees them.
type standbyCensus struct {
	// wholeCount members serve with all data and free disk space, and busyCount of those have no room. otherCount is the rest, with this member.
	wholeCount, busyCount, otherCount int
}

func takeStandbyCensus(records []registry.Record, ownID uint64, now time.Time) standbyCensus {
	census := standbyCensus{otherCount: 1}
	for _, record := range records {
		switch {
		case record.ID == ownID || !record.IsLive(now):
		case !record.IsReady || record.IsLagging || record.IsDiskShort || record.RestoringCheckpointID != 0:
			census.otherCount++
		default:
			if census.wholeCount++; record.Statistics[registry.LocalDelayStatistic] >= busyLocalDelay.Seconds() {
				census.busyCount++
			}
		}
	}
	return census
}

// limitToGroup counts as whole only members among the groupSize that exchange messages, because the record of a crashed member stays live for a while.
func (c standbyCensus) limitToGroup(groupSize int) standbyCensus {
	lostCount := c.wholeCount - max(min(c.wholeCount, groupSize-c.otherCount), 0)
	c.wholeCount, c.otherCount = c.wholeCount-lostCount, c.otherCount+lostCount
	return c
}

// isMemberNeeded is true if fewer than half of the members are whole, or at least half of those are busy.
func (c standbyCensus) isMemberNeeded() bool {
	return c.wholeCount < c.otherCount || 2*c.busyCount >= c.wholeCount
}
