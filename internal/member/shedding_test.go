package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

func TestConnectionsAreShedOnlyForAReturnedMemberThatLacksItsShare(t *testing.T) {
	const ownID = 1
	returnTime := time.Unix(1_000_000, 0)
	newRecord := func(incarnation uint64, connectionCount float64, isLagging bool) registry.Record {
		return registry.Record{
			Member: registry.Member{ID: 2}, Incarnation: incarnation, WrittenAt: returnTime,
			Progress: registry.Progress{IsReady: true, IsLagging: isLagging}, Statistics: map[string]float64{sheddableConnectionsStatistic: connectionCount},
		}
	}
	serving, restarted, previousRelease := newRecord(1, 0, false), newRecord(2, 0, false), newRecord(2, 0, false)
	previousRelease.Statistics = nil
	for name, c := range map[string]struct {
		before, after      registry.Record
		elapsed            time.Duration
		ownCount, expected int
	}{
		"restarted":          {serving, restarted, shedDelay, 1000, 10},
		"caught up":          {newRecord(1, 0, true), serving, shedDelay, 50, 1},
		"never away":         {serving, serving, shedDelay, 1000, 0},
		"just returned":      {serving, restarted, shedDelay - time.Second, 1000, 0},
		"returned long ago":  {serving, restarted, shedTimeout + time.Second, 1000, 0},
		"has its share":      {serving, newRecord(2, 900, false), shedDelay, 1000, 0},
		"few connections":    {serving, restarted, shedDelay, minShedExcess, 0},
		"lags":               {serving, newRecord(2, 0, true), shedDelay, 1000, 0},
		"reports no figures": {serving, previousRelease, shedDelay, 1000, 0},
	} {
		var tracker returnTracker
		tracker.observeRecords([]registry.Record{c.before}, ownID, returnTime.Add(-time.Second), returnTime)
		tracker.observeRecords([]registry.Record{c.after}, ownID, returnTime, returnTime)
		tracker.observeRecords([]registry.Record{c.after}, ownID, returnTime.Add(c.elapsed), returnTime)
		count, openedBefore := tracker.planShedding(returnTime.Add(c.elapsed), func() int { return c.ownCount })
		require.Equal(t, c.expected, count, name)
		require.True(t, count == 0 || openedBefore.Equal(returnTime), name)
	}
}
