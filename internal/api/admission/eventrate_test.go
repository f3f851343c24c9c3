package admission

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEventsWaitAtTheGateInsteadOfTheLink(t *testing.T) {
	m := newMemberModel(Events)
	m.isLink, m.capacity = true, 1000*operationBytes
	watchers := m.addClient("", clientModel{rate: 800})
	m.run(5 * time.Second)
	require.False(t, m.IsLinkSaturated())
	require.Zero(t, m.gates[Events].delayedCount.Load())

	// Without the gate, the link would hold 5 s of these.
	watchers.rate, watchers.concurrency = 0, 5000
	m.run(20 * time.Second)
	sentCount := 0
	for range 100 {
		m.run(adjustInterval)
		sentCount += len(watchers.latencies)
		require.True(t, m.IsLinkSaturated())
		require.Less(t, m.takeSample().linkDelay, 2*maxBatchingDelay)
		require.Empty(t, watchers.refusalTimes)
	}
	require.Greater(t, sentCount, 9000, "the link carries 10,000")

	watchers.rate, watchers.concurrency = 100, 0
	m.run(15 * time.Second)
	require.False(t, m.IsLinkSaturated())
}

func TestFloodOfReadsLeavesAShareToEvents(t *testing.T) {
	const readRate = 8000 * operationBytes
	now := modelStartTime
	c := newController(newTestConfig(1000), now)
	for range 200 {
		now = now.Add(adjustInterval)
		c.gates[Serving].bucket.spent.Add(int64(readRate * adjustInterval.Seconds()))
		c.regulator.observe(now, sample{linkDelay: maxBatchingDelay + time.Millisecond})
	}
	require.InEpsilon(t, minEventShare*readRate, c.gates[Events].bucket.rate, 0.01)
}

func TestMeterPaysForEventsAtOnceOnlyOnASaturatedLink(t *testing.T) {
	c := newController(newTestConfig(1000), modelStartTime)
	g, meter := &c.gates[Events], c.NewMeter(Caller{})
	require.False(t, meter.PayForEvents(t.Context(), minMeteredBytes, minMeteredBytes))
	require.Zero(t, g.bucket.spent.Load())
	require.False(t, meter.PayForEvents(t.Context(), minMeteredCost, minMeteredCost))
	require.EqualValues(t, minMeteredBytes+minMeteredCost, g.bucket.spent.Load())

	g.setRate(modelStartTime, 0)
	require.False(t, meter.PayForEvents(t.Context(), 1, minMeteredBytes-1))
	require.False(t, meter.PayForEvents(t.Context(), 1, 0), "a response without events")
	ctx, cancel := context.WithCancel(t.Context())
	hasWaited := make(chan bool)
	go func() { hasWaited <- meter.PayForEvents(ctx, 1, 1) }()
	<-c.hasWaiters
	require.True(t, c.dispatch(time.Now().Add(time.Hour)), "the stream still waits")
	cancel()
	c.dispatch(time.Now().Add(2 * time.Hour))
	require.True(t, <-hasWaited)
}
