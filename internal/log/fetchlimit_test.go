package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConfirmationsDoNotSlowReplayWithSmallBuffer(t *testing.T) {
	t.Parallel()
	const entryCount = 3000
	c := newTestCluster(t, 1)
	c.tuning.BufferBytes = 10 << 20
	c.storeLog(entryCount)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		for c.members[0].position < entryCount && c.simulation.Now() < time.Minute {
			c.sleep(ctx, 100*time.Millisecond)
		}
		t.Log("replay duration:", c.simulation.Now())
		require.Less(t, c.simulation.Now(), 20*time.Second)
	})
}

func TestFetchLimitCountsHeldBytes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		entryCount, entryBytes int
		expectedLimit          uint64
	}{
		"small entries":  {10, 100, 19},
		"medium entries": {10, 512 << 10, 15},
		"large entries":  {10, 8 << 20, 10},
		"full window":    {fetchWindow, 100, fetchWindow},
	} {
		p := newProtocol(Config{MemberID: 1, SegmentSize: 1024, Tuning: Tuning{BufferBytes: 10 << 20}}, newTestCluster(t, 1).simulation, &intake{}, 1)
		slots := make([]slot, test.entryCount)
		for index := range slots {
			p.tailReader.holdResponse(&slots[index], test.entryBytes)
		}
		require.Equal(t, test.expectedLimit, p.computeFetchLimit(), name)
		for index := range slots {
			p.tailReader.releaseResponses(&slots[index])
		}
		require.EqualValues(t, 10, p.computeFetchLimit(), name)
	}
}
