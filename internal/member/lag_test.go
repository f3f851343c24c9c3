package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

func TestCensusCountsOnlyMembersThatAreKnownToKeepUp(t *testing.T) {
	const ownID, ownPosition = 1, 100
	now := time.Now()
	newRecord := func(id uint64, progress registry.Progress, age time.Duration) registry.Record {
		return registry.Record{Member: registry.Member{ID: id}, Progress: progress, WrittenAt: now.Add(-age)}
	}
	ahead, lagging := registry.Progress{IsReady: true, AppliedPosition: 200}, registry.Progress{IsReady: true, IsLagging: true}
	own := newRecord(ownID, lagging, 0)
	for name, c := range map[string]struct {
		records   []registry.Record
		groupSize int
		expected  lagCensus
	}{
		"alone":            {[]registry.Record{own}, 1, lagCensus{0, 1, true}},
		"mark not written": {[]registry.Record{newRecord(ownID, ahead, 0), newRecord(2, ahead, 0)}, 2, lagCensus{1, 1, false}},
		"all lag":          {[]registry.Record{own, newRecord(2, lagging, 0), newRecord(3, lagging, 0)}, 3, lagCensus{0, 3, true}},
		"one restores":     {[]registry.Record{own, newRecord(2, registry.Progress{}, 0), newRecord(3, ahead, 0)}, 3, lagCensus{1, 1, true}},
		"one has crashed":  {[]registry.Record{own, newRecord(2, ahead, 0), newRecord(3, lagging, 0)}, 2, lagCensus{0, 2, true}},
		"no peer links":    {[]registry.Record{own, newRecord(2, ahead, 0), newRecord(3, ahead, recentRecordAge)}, 1, lagCensus{1, 1, true}},
	} {
		require.Equal(t, c.expected, takeCensus(c.records, ownID, now, ownPosition, c.groupSize), name)
	}
}

func TestOnlyAShrinkingBacklogCountsAsCatchingUp(t *testing.T) {
	for name, c := range map[string]struct {
		backlogs []uint64 // One for each second.
		expected bool
	}{
		"resumed after a pause":       {[]uint64{6000, 5500, 5000}, true},
		"resumed, with a short stall": {[]uint64{6000, 5500, 5550, 5600}, true},
		"resumed, and then stalled":   {[]uint64{6000, 5500, 5550, 5600, 5650}, false},
		"stalled beside a busy log":   {[]uint64{50, 100, 150}, false},
		"stalled beside an idle log":  {[]uint64{50, 50, 50}, false},
		"slow, in bursts":             {[]uint64{50, 100, 80, 130, 110}, false},
	} {
		var trend backlogTrend
		var isShrinking bool
		for second, backlog := range c.backlogs {
			isShrinking = trend.observeBacklog(time.Unix(int64(second), 0), backlog)
		}
		require.Equal(t, c.expected, isShrinking, name)
	}
	require.EqualValues(t, 900, measureBacklog([]registry.Record{{Progress: registry.Progress{AppliedPosition: 1000}}}, 164, 100))
}

func TestSlowValueReturnsPreviousValueWhileReadBlocks(t *testing.T) {
	var value slowValue
	for value.get(func() int64 { return 7 }) != 7 {
		time.Sleep(time.Millisecond)
	}
	require.EqualValues(t, 7, value.get(func() int64 {
		<-t.Context().Done()
		return 8
	}))
}

func TestPauseOfTheProcessIsNoLag(t *testing.T) {
	var clock sampleClock
	now := time.Now()
	start := clock.advanceTo(now)
	require.Equal(t, lagSampleInterval, clock.advanceTo(now.Add(lagSampleInterval)).Sub(start))
	require.Less(t, clock.advanceTo(now.Add(20*time.Second)).Sub(start), maxLag)
}

func TestLogIsStalledOnlyIfNoMemberHasALaterEntry(t *testing.T) {
	records := []registry.Record{{Progress: registry.Progress{AppliedPosition: 240}}}
	require.True(t, isLogStalled(records, 240, 240))
	require.False(t, isLogStalled(records, 241, 240))
	require.False(t, isLogStalled(records, 239, 239))
}

// The three healthy members delay no expiry, so the pair must leave service.
func TestLinkedLaggingPairCountsAnUnlinkedHealthyMajority(t *testing.T) {
	now := time.Now()
	ahead, lagging := registry.Progress{IsReady: true, AppliedPosition: 200}, registry.Progress{IsReady: true, IsLagging: true, AppliedPosition: 100}
	var records []registry.Record
	for index, progress := range []registry.Progress{lagging, lagging, ahead, ahead, ahead} {
		records = append(records, registry.Record{Member: registry.Member{ID: uint64(index + 1)}, Progress: progress, WrittenAt: now})
	}
	census := takeCensus(records, 1, now, lagging.AppliedPosition, 2)
	require.Equal(t, 2, census.laggingCount)
	assert.GreaterOrEqual(t, census.healthyCount, census.laggingCount)
	assert.Zero(t, takeCensus(records, 1, now.Add(recentRecordAge), lagging.AppliedPosition, 2).healthyCount, "the majority has crashed")
}

func TestStalledWritesSetAndKeepTheLagMark(t *testing.T) {
	var mark lagMark
	now := time.Now()
	observeSample := func(isLagging, isBypassed bool, writeStall time.Duration) bool {
		now = now.Add(minRecoveryPeriod / 2)
		return mark.observeSample(now, isLagging, isBypassed, writeStall)
	}
	require.False(t, observeSample(false, false, time.Minute), "no member commits")
	require.False(t, observeSample(false, true, time.Second), "a short stall sets no mark")
	require.True(t, observeSample(true, false, 0))
	require.True(t, observeSample(false, true, time.Second), "a short stall keeps the mark")
	require.True(t, observeSample(false, false, 0), "one commit does not clear the mark")
	require.False(t, observeSample(false, false, 0))
	require.True(t, observeSample(false, true, reportedStall))
}
