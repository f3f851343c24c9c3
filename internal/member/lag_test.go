package member

import (
	"testing"
	"time"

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
