package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// addEntries queues new connections without starting a flusher.
func addEntries(list *flushList, priority flushPriority, count int, now time.Time) (added []*connection) {
	for range count {
		c := new(connection)
		c.queuedPriority.Store(priority)
		list.entries, added = append(list.entries, flushEntry{c, now}), append(added, c)
	}
	return added
}

// drainQueue pops the expected connections on simulated time, and returns the time that it took.
func drainQueue(t *testing.T, q *flushQueue, start time.Time, expected []*connection) time.Duration {
	now := start
	for len(expected) > 0 {
		if c, _ := q.pop(now); c == nil {
			now = now.Add(spacingTolerance)
			require.LessOrEqual(t, now.Sub(start), maxSpacingDelay)
		} else {
			require.Same(t, expected[0], c)
			expected = expected[1:]
		}
	}
	return now.Sub(start)
}

func TestSpacingDelaysOnlyBurstsAndForBoundedTime(t *testing.T) {
	drainSpaced := func(count int) time.Duration {
		q, now := new(flushQueue), time.Now()
		return drainQueue(t, q, now, addEntries(&q.spaced, prioritySpaced, count, now))
	}
	require.Zero(t, drainSpaced(20))
	require.InDelta(t, 400*writeSpacing, drainSpaced(400), float64(2*spacingTolerance))
	require.Equal(t, maxSpacingDelay, drainSpaced(4000))
}

func TestUrgentEntriesPrecedeSpacedOnesWithoutDelay(t *testing.T) {
	q, now := new(flushQueue), time.Now()
	spaced := addEntries(&q.spaced, prioritySpaced, 3, now)
	require.Zero(t, drainQueue(t, q, now, addEntries(&q.urgent, priorityUrgent, 400, now)))
	spaced[1].queuedPriority.Store(priorityNone) // Another goroutine has written it.
	require.Equal(t, spacingTolerance, drainQueue(t, q, now, []*connection{spaced[0], spaced[2]}))
}

func TestTimerWritesSpacedEntriesAfterLastFlusherEnds(t *testing.T) {
	q := &flushQueue{nextWriteAt: time.Now().Add(time.Hour)}
	c := new(connection)
	c.queuedPriority.Store(prioritySpaced)
	q.push(c, prioritySpaced, false)
	require.Eventually(t, func() bool { return c.queuedPriority.Load() == priorityNone }, testTimeout, time.Millisecond)
}

func TestDeferredResponseIsWrittenByItsCallerOrByTheTimer(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	finishDeferredCall := func(id uint32) {
		c.check(c.startCall(id, heldPath, "held"))
		held := <-f.held
		held.DeferFlush()
		held.Finish(new([]byte("held")), nil)
	}
	finishDeferredCall(1)
	c.expect(http2.FrameHeaders.String(), "DATA 9", "status 0")

	q := &f.server.flushes
	require.Eventually(t, func() bool {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		isIdle := !q.hasTimer
		q.hasTimer = true // No further timer starts.
		return isIdle
	}, testTimeout, time.Millisecond)
	finishDeferredCall(3)
	f.server.FlushDeferred()
	c.expect(http2.FrameHeaders.String(), "DATA 9", "status 0")
}

// suspendSpacedWrites keeps the spaced entries of the present connections waiting, until the test ends.
func (f *fixture) suspendSpacedWrites() {
	q, resumeAt := &f.server.flushes, time.Now().Add(time.Hour)
	f.server.visitConnections(func(c *connection) {
		c.queuedPriority.Store(prioritySpaced)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.spaced, q.nextWriteAt = flushList{entries: []flushEntry{{c, resumeAt}}}, resumeAt
	})
	f.t.Cleanup(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.spaced = flushList{}
	})
}

func TestResponseDoesNotWaitBehindSpacedOutput(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	c.check(c.startCall(1, heldPath, "held"))
	held := <-f.held
	f.suspendSpacedWrites()
	held.Finish(new([]byte("held")), nil)
	c.expect(http2.FrameHeaders.String(), "DATA 9", "status 0")

	f.suspendSpacedWrites()
	c.check(c.startCall(3, asyncPath, "reply"))
	c.expect(http2.FrameHeaders.String(), "DATA 10", "status 0")
}

func TestOnlyBusyProcessorsDelayResponsesThatAllowIt(t *testing.T) {
	for _, test := range []struct {
		processorPercent int64
		allowsDelay      bool
		expected         bool
	}{
		{busyPercent - 1, true, true},
		{busyPercent, false, true},
		{busyPercent, true, false},
	} {
		call := &Call{conn: &connection{server: new(Server)}, allowsDelay: test.allowsDelay}
		call.conn.server.load.processorPercent.Store(test.processorPercent)
		require.Equal(t, test.expected, call.isResponseUrgent(nil), "%+v", test)
	}
}
