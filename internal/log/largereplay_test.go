package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
)

// largeLog is a log of smallCount entries of a few bytes, and then largeCount of largeBytes.
type largeLog struct{ smallCount, largeCount, largeBytes int }

// replay has a member replay the log over a link of linkRate, and returns the simulated time and the bytes that it took.
func (l largeLog) replay(c *testCluster, linkRate simlink.Rate) (duration time.Duration, receivedBytes int64) {
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		writer := c.members[0]
		writer.writeEntries(ctx, l.smallCount)
		c.paddingBytes = l.largeBytes
		writer.writeEntries(ctx, l.largeCount)
		writer.process.Kill()
		c.startMembers(ctx, 1)
		member, startTime := c.members[1], c.simulation.Now()
		member.store.Link.SetRate(linkRate)
		for member.startRead(); len(member.reads) > 0; c.sleep(ctx, 100*time.Millisecond) {
			require.Less(c.t, c.simulation.Now()-startTime, 10*time.Minute, "simulated time")
		}
		duration, receivedBytes = c.simulation.Now()-startTime, member.store.Link.CountReceivedBytes()
	})
	return duration, receivedBytes
}

func TestSlowLinkCarriesLargeEntriesAboutOnce(t *testing.T) {
	for _, test := range []struct {
		largeLog
		linkRate simlink.Rate
	}{
		// The small entries grow the window, and the tail is beyond the fetch limit after them.
		{largeLog{300, 120, 1 << 20}, 2e6},
		// Each download outlasts requestTimeout.
		{largeLog{0, 30, 2 << 20}, 250e3},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			duration, receivedBytes := test.replay(newTestCluster(t, 1), test.linkRate)
			t.Logf("%v of simulated time, %d MiB", duration, receivedBytes>>20)
			require.Less(t, receivedBytes, int64(test.largeCount*test.largeBytes*5/4))
		})
	}
}

// slowConnectionStore never completes the first GET of key, which receives bytesPerTick in each of its first tickCount ticks.
type slowConnectionStore struct {
	objectstore.Store
	tasks                   scheduler.Scheduler
	key                     string
	bytesPerTick, tickCount int64
}

func (s *slowConnectionStore) Get(ctx context.Context, key string) ([]byte, error) {
	body, err := s.Store.Get(ctx, key)
	if key != s.key || err != nil {
		return body, err
	}
	s.key = ""
	for tick := int64(1); s.tasks.Sleep(ctx, 10*time.Millisecond) == nil; tick++ {
		if tick <= s.tickCount {
			objectstore.GetProgressFunc(ctx)(tick*s.bytesPerTick, int64(len(body)))
		}
	}
	return nil, ctx.Err()
}

func TestReplayHedgesDownloadOnSlowConnection(t *testing.T) {
	for name, store := range map[string]slowConnectionStore{
		"stalled": {bytesPerTick: 500 << 10, tickCount: 2},
		"slow":    {bytesPerTick: 100, tickCount: 10000},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.wrapStore = func(config Config, inner objectstore.Store) objectstore.Store {
				if len(c.members) == 0 {
					return inner
				}
				store.Store, store.tasks, store.key = inner, config.Scheduler, logformat.FormatKey(5)
				return &store
			}
			duration, _ := largeLog{0, 10, 1 << 20}.replay(c, simlink.Unlimited)
			require.Empty(t, store.key)
			require.Less(t, duration, 2*time.Second, "simulated time")
		})
	}
}

// throttledStore delivers the bodies of the first slowGetCounts[key] successful GETs of each key at bytesPerSecond.
type throttledStore struct {
	objectstore.Store
	tasks          scheduler.Scheduler
	slowGetCounts  map[string]int
	bytesPerSecond int64
	isSizeUnknown  bool
}

// wrapReplayStore returns a testCluster.wrapStore that leaves the writer's store unthrottled.
func (s *throttledStore) wrapReplayStore(c *testCluster) func(Config, objectstore.Store) objectstore.Store {
	return func(config Config, inner objectstore.Store) objectstore.Store {
		if len(c.members) == 0 {
			return inner
		}
		s.Store, s.tasks = inner, config.Scheduler
		return s
	}
}

func (s *throttledStore) Get(ctx context.Context, key string) ([]byte, error) {
	report := objectstore.GetProgressFunc(ctx)
	if report == nil || s.slowGetCounts[key] == 0 {
		return s.Store.Get(ctx, key)
	}
	s.slowGetCounts[key]--
	body, err := s.Store.Get(ctx, key)
	totalBytes := int64(len(body))
	if s.isSizeUnknown {
		totalBytes = -1
	}
	for receivedBytes := s.bytesPerSecond / 100; receivedBytes < int64(len(body)); receivedBytes += s.bytesPerSecond / 100 {
		report(receivedBytes, totalBytes)
		if err := s.tasks.Sleep(ctx, 10*time.Millisecond); err != nil {
			return nil, err
		}
	}
	return body, err
}

func TestReplayReplacesSlowConnections(t *testing.T) {
	for name, test := range map[string]struct {
		slowGetCounts map[uint64]int
		isSizeUnknown bool
	}{
		"slow hedges":      {slowGetCounts: map[uint64]int{5: 4}},
		"first entry":      {slowGetCounts: map[uint64]int{1: 3}},
		"several entries":  {slowGetCounts: map[uint64]int{3: 2, 4: 1, 9: 3, 15: 2}},
		"unknown size":     {slowGetCounts: map[uint64]int{5: 1}, isSizeUnknown: true},
		"unknown, repeats": {slowGetCounts: map[uint64]int{5: 3}, isSizeUnknown: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1)
			store := &throttledStore{slowGetCounts: map[string]int{}, bytesPerSecond: 5000, isSizeUnknown: test.isSizeUnknown}
			for position, count := range test.slowGetCounts {
				store.slowGetCounts[logformat.FormatKey(position)] = count
			}
			c.wrapStore = store.wrapReplayStore(c)
			duration, _ := largeLog{0, 20, 500 << 10}.replay(c, simlink.Unlimited)
			t.Logf("%v of simulated time", duration)
			require.Less(t, duration, 10*time.Second, "simulated time")
			for key, count := range store.slowGetCounts {
				require.Zero(t, count, "unused slow GETs of %s", key)
			}
		})
	}
}

func TestFinishedSlowDownloadDoesNotPreventHedge(t *testing.T) {
	p := &protocol{}
	p.now, p.slots = 10*time.Second, map[uint64]*slot{}
	body := make([]byte, 50000)
	p.tailReader.replay.observeRate(fetchResult{body: body, latency: 20 * time.Millisecond}, true)
	p.tailReader.replay.observeRate(fetchResult{body: body, latency: 10 * time.Second}, false)
	p.slots[1] = &slot{position: 1, downloads: downloads{{receivedAt: p.now, receivedBytes: 50000, totalBytes: 500000}}}
	require.False(t, p.isReceiving(p.slots[1]))
}

func TestScanDoesNotWaitForSlowReadOfCommittedEntry(t *testing.T) {
	c := newTestCluster(t, 1)
	// The rate extends checkTimeout. The scan and the replay each get one slow read of the last entry.
	store := &throttledStore{slowGetCounts: map[string]int{logformat.FormatKey(40): 2}, bytesPerSecond: 12000}
	c.wrapStore = store.wrapReplayStore(c)
	duration, _ := largeLog{0, 40, 500 << 10}.replay(c, simlink.Unlimited)
	t.Logf("%v of simulated time", duration)
	require.Zero(t, store.slowGetCounts[logformat.FormatKey(40)])
	require.Less(t, duration, 10*time.Second, "simulated time")
}
