package flow

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const millisecond = time.Millisecond

// newMeasuredLink returns a link with an 80 ms round trip, and an unacknowledged mark of 1 s.
func newMeasuredLink(t *testing.T) *Link {
	link := &Link{}
	link.ObserveSend(markBytes)
	require.True(t, link.AddMark(0))
	link.ObserveAcknowledgement(0, 80*millisecond)
	require.Zero(t, link.GetQueueDelay(80*millisecond), "distance is no queue")
	require.False(t, link.AddMark(100*millisecond))
	link.ObserveSend(markBytes)
	require.True(t, link.AddMark(time.Second))
	return link
}

func TestLinkMeasuresQueueBeforeItsMarkArrives(t *testing.T) {
	link, now := newMeasuredLink(t), time.Second
	for range 12 {
		now += 100 * millisecond
		require.True(t, link.NeedsPing(now))
		link.ObservePingAnswer(now, now+80*millisecond)
		require.Equal(t, now-time.Second, link.GetQueueDelay(now+80*millisecond))
		require.Zero(t, link.GetRepairBytes(now+80*millisecond))
	}
	require.True(t, link.IsFull(0))
	require.False(t, link.IsFull(time.Second), "all links have that queue")
}

func TestFailedLinkShowsNoQueue(t *testing.T) {
	link := newMeasuredLink(t)
	require.Zero(t, link.GetQueueDelay(5*time.Second))
	link.ObservePingAnswer(5*time.Second, 5*time.Second+80*millisecond)
	require.Zero(t, link.GetQueueDelay(5*time.Second+80*millisecond))
	require.False(t, link.IsFull(0))
}

func TestRepairsGrowOnlyWithDelivery(t *testing.T) {
	link, now := newMeasuredLink(t), 2*time.Second
	require.Equal(t, initialRepairBytes, link.GetRepairBytes(now))
	link.ObserveRepair(initialRepairBytes, now)
	link.ObserveSend(initialRepairBytes)
	require.Zero(t, link.GetRepairBytes(now))
	require.True(t, link.AddMark(now))
	link.ObserveAcknowledgement(now, now+80*millisecond)
	require.Equal(t, 2*initialRepairBytes, link.GetRepairBytes(now+80*millisecond))
}

func TestSlowStoreIsNoSlowLink(t *testing.T) {
	measureDelay := func(smallLatency time.Duration) time.Duration {
		var link StoreLink
		for range 32 {
			link.ObserveUpload(100, smallLatency, 0)
			link.ObserveUpload(1<<20, time.Second, 0)
		}
		return link.GetQueueDelay(50*millisecond, 0)
	}
	require.Zero(t, measureDelay(time.Second))
	require.Greater(t, measureDelay(50*millisecond), TargetDelay)
}

// Two windows with unlimited demand share a fluid queue, and the second starts late.
func TestWindowsFillBottleneckWithShortQueue(t *testing.T) {
	const baseLatency = 70 * millisecond
	for _, bytesPerSecond := range []float64{3e5, 1e7, 1e8} {
		t.Run(fmt.Sprint(bytesPerSecond), func(t *testing.T) {
			windows := []*Window{{}}
			var queueDelay time.Duration
			var links Level
			for now := time.Duration(0); now < 2*time.Minute; now += SampleInterval {
				if now == 10*time.Second {
					windows = append(windows, &Window{})
				}
				inFlightBytes := 0
				for _, window := range windows {
					inFlightBytes += window.GetSize()
				}
				latency := max(time.Duration(float64(inFlightBytes)/bytesPerSecond*float64(time.Second)), baseLatency)
				queueDelay = latency - baseLatency
				links.Update(queueDelay, now)
				for _, window := range windows {
					window.ObserveBacklog(now)
					window.ObserveCommit(int(time.Duration(window.GetSize())*SampleInterval/latency), latency)
					window.Adjust(Sample{&links, window.GetSize(), 2, float64(inFlightBytes) / latency.Seconds()}, now)
				}
			}
			require.Greater(t, queueDelay, TargetDelay/2)
			require.Less(t, queueDelay, 2*TargetDelay)
			require.InEpsilon(t, windows[0].GetSize(), windows[1].GetSize(), 0.25)
		})
	}
}

func TestWindowDoesNotGrowWithoutCommits(t *testing.T) {
	var window Window
	for now := time.Duration(0); now < time.Minute; now += SampleInterval {
		window.ObserveBacklog(now)
		window.Adjust(Sample{Links: &Level{}, InFlightBytes: window.GetSize(), MemberCount: 8}, now)
	}
	require.Equal(t, initialClusterBytes/8, window.GetSize())
}

func TestHeardPeerThatAnswersNoPingShowsQueueBriefly(t *testing.T) {
	link := newMeasuredLink(t)
	link.ObserveMessage(1500 * millisecond)
	require.Equal(t, 420*millisecond, link.GetQueueDelay(1500*millisecond))
	link.ObserveMessage(3 * time.Second)
	require.Zero(t, link.GetQueueDelay(3*time.Second), "the link has failed in one direction")
}

func TestRepeatedSaturationLastsLonger(t *testing.T) {
	var level Level
	measurePeriod := func(start time.Duration) (period time.Duration) {
		for level.Update(TargetDelay, start); level.IsSaturated(); level.Update(0, start+period) {
			period += SampleInterval
		}
		return period
	}
	require.Equal(t, congestionPeriod, measurePeriod(time.Second))
	require.Equal(t, 2*congestionPeriod, measurePeriod(3*time.Second))
	require.Equal(t, congestionPeriod, measurePeriod(time.Minute))
}

func TestCopiesEndOnlyOnSlowLink(t *testing.T) {
	allowsCopies := func(latency time.Duration) bool {
		var meter CopyMeter
		for range 32 {
			meter.ObserveTransfer(BulkBytes, latency, 50*millisecond, 0)
		}
		return meter.AllowsCopies(BulkBytes, 0)
	}
	require.True(t, allowsCopies(70*millisecond))
	require.False(t, allowsCopies(150*millisecond))
}

func TestBacklogDelayOmitsDelayOfPing(t *testing.T) {
	for _, row := range []struct{ pingDelay, markDelay, expected time.Duration }{
		{0, 200 * millisecond, 200 * millisecond},
		{100 * millisecond, 150 * millisecond, 50 * millisecond},
		{100 * millisecond, 100 * millisecond, 0},
		{MaxExternalDelay + TargetDelay, MaxExternalDelay + TargetDelay, TargetDelay},
	} {
		link, idleAnswerTime := newMeasuredLink(t), time.Second+80*millisecond
		link.ObservePing(time.Second)
		link.ObservePingAnswer(time.Second, idleAnswerTime+row.pingDelay)
		now := idleAnswerTime + row.markDelay
		link.ObserveAcknowledgement(time.Second, now)
		require.Equal(t, row.markDelay, link.GetQueueDelay(now))
		require.Equal(t, row.expected, link.GetBacklogDelay(now), "the ping is %v late", row.pingDelay)
	}
}

func TestQueueIsAttributedToLogAfterLastingBacklogWhileItDrains(t *testing.T) {
	var attribution Attribution
	var now time.Duration
	isAttributedAfter := func(duration, backlogDelay, queueDelay time.Duration) (isAttributed bool) {
		for end := now + duration; now < end; {
			now += SampleInterval
			isAttributed = attribution.Update(backlogDelay, queueDelay, now)
		}
		return isAttributed
	}
	require.False(t, isAttributedAfter(time.Minute, 0, 3*TargetDelay))
	require.False(t, isAttributedAfter(minOverloadTime/2, TargetDelay, 3*TargetDelay), "after a short backlog")
	require.True(t, isAttributedAfter(minOverloadTime, TargetDelay, 3*TargetDelay))
	require.True(t, isAttributedAfter(attributionPeriod/2, 0, TargetDelay), "while the windows keep the queue short")
	require.False(t, isAttributedAfter(drainTimeout+SampleInterval, 0, 3*TargetDelay), "once they do not")
}
