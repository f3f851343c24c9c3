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
