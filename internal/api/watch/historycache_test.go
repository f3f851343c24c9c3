package watch

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// newHistoryFixture returns a fixture whose revisions 2 to lastRevision are only in the history.
// The garbage collector is off, so that no cached page is dropped.
func newHistoryFixture(t *testing.T, lastRevision int) *fixture {
	previousPercent := debug.SetGCPercent(-1)
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	f := newFixture(t, Options{WindowBytes: 1, ResponseBytes: 400})
	for revision := 2; revision <= lastRevision; revision++ {
		f.apply(write{fmt.Sprint("key", revision%7), fmt.Sprint(revision)})
	}
	f.waitForDispatch()
	f.apply(write{"other", "value"})
	f.waitForDispatch()
	return f
}

func newHistoryRequest(startRevision int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte("key"), RangeEnd: []byte("kez"), StartRevision: startRevision}
}

func (c *client) requireRevisions(first, last int64) {
	for index, revision := range c.receiveRevisions(int(last - first + 1)) {
		require.Equal(c.t, first+int64(index), revision)
	}
}

func TestWatchersWithDifferentStartsShareHistoryReads(t *testing.T) {
	const lastRevision, watcherCount = 400, 50
	f := newHistoryFixture(t, lastRevision)
	var clients []*client
	for index := range int64(watcherCount) {
		clients = append(clients, f.connect(Connection{}))
		clients[index].requests <- newCreateRequest(newHistoryRequest(2 + index*37%watcherCount))
	}
	for index, c := range clients {
		require.True(t, c.receive().Created)
		c.requireRevisions(2+int64(index)*37%watcherCount, lastRevision)
	}
	// A page has at least 10 events, unless it ends at another watcher's start.
	require.LessOrEqual(t, f.hub.GetStatistics().HistoryReadCount, int64(lastRevision/10+watcherCount+1))
}

func TestCachedHistoryRespectsOptionsAndCompaction(t *testing.T) {
	const lastRevision, compactedRevision = 100, 50
	f := newHistoryFixture(t, lastRevision)
	receiveFirstEvents := func(startRevision int64, withPrevKV bool) *pb.WatchResponse {
		c, request := f.connect(Connection{}), newHistoryRequest(startRevision)
		request.PrevKv = withPrevKV
		c.create(request)
		return c.receive()
	}
	require.Nil(t, receiveFirstEvents(compactedRevision, false).Events[0].PrevKv)
	require.NotNil(t, receiveFirstEvents(compactedRevision, true).Events[0].PrevKv)

	behind := f.connect(Connection{})
	behind.create(newHistoryRequest(2))
	ahead := f.connect(Connection{})
	ahead.create(newHistoryRequest(2))
	ahead.requireRevisions(2, lastRevision)
	behind.receive()
	f.compact(compactedRevision)

	events := receiveFirstEvents(compactedRevision, true).Events
	require.Nil(t, events[0].PrevKv)
	require.NotNil(t, events[1].PrevKv)
	response := behind.receive()
	if !response.Canceled { // This page was collected before the compaction.
		response = behind.receive()
	}
	require.EqualValues(t, compactedRevision, response.CompactRevision)
}

func TestCollectedHistoryPagesLeaveNoRecords(t *testing.T) {
	const lastRevision = 100
	f := newHistoryFixture(t, lastRevision)
	for range 2 {
		c := f.connect(Connection{})
		c.create(newHistoryRequest(2))
		c.requireRevisions(2, lastRevision)
		require.Eventually(t, func() bool {
			runtime.GC()
			f.hub.history.mutex.Lock()
			defer f.hub.history.mutex.Unlock()
			return len(f.hub.history.lists) == 0
		}, receiveTimeout, time.Millisecond)
	}
}
