package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// drainQueue pops connectionCount entries on simulated time, and returns the time that it took.
func drainQueue(t *testing.T, messageRate int64, connectionCount int) time.Duration {
	start := time.Now()
	// With all flushers counted, pop starts no goroutine. One that it ends is restored below.
	q := flushQueue{flusherCount: maxFlusherCount}
	q.messageRate.Store(messageRate)
	connections := make([]connection, connectionCount)
	for index := range connections {
		q.entries = append(q.entries, flushEntry{&connections[index], start})
	}
	now := start
	for index := 0; index < connectionCount; q.flusherCount = maxFlusherCount {
		if c, _ := q.pop(now); c == nil {
			now = now.Add(spacingTolerance)
		} else {
			require.Same(t, &connections[index], c)
			index++
		}
	}
	return now.Sub(start)
}

func TestWritesAreSpacedOnlyUnderLoadAndForBoundedTime(t *testing.T) {
	require.Zero(t, drainQueue(t, busyMessagesPerSecond-1, 400))
	require.Zero(t, drainQueue(t, busyMessagesPerSecond, 20))
	require.InDelta(t, 400*writeSpacing, drainQueue(t, busyMessagesPerSecond, 400), float64(2*spacingTolerance))
	require.Equal(t, maxSpacingDelay, drainQueue(t, busyMessagesPerSecond, 4000))
}

func TestLastFlusherWaitsWhileOthersEnd(t *testing.T) {
	now := time.Now()
	q := flushQueue{flusherCount: 2, entries: []flushEntry{{new(connection), now}}, nextWriteAt: now.Add(2 * spacingTolerance)}
	q.messageRate.Store(busyMessagesPerSecond)
	for _, expectedDelay := range []time.Duration{0, spacingTolerance} {
		c, delay := q.pop(now)
		require.Nil(t, c)
		require.Equal(t, expectedDelay, delay)
		require.Equal(t, 1, q.flusherCount)
	}
}
