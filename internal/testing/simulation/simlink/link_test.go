package simlink_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
)

const (
	megabyte = 1_000_000
	// toleranceSeconds covers one queue.
	toleranceSeconds = 0.025
)

// testNetwork has three links of 1 MB/s.
type testNetwork struct {
	*simscheduler.Simulation
	links          [3]*simlink.Link
	arrivalSeconds map[string]float64
}

func runTransfers(t *testing.T, start func(*testNetwork)) *testNetwork {
	n := &testNetwork{Simulation: simscheduler.New(1), arrivalSeconds: map[string]float64{}}
	defer n.Close()
	for index := range n.links {
		n.links[index] = simlink.New(n.Simulation)
		n.links[index].SetRate(megabyte)
	}
	start(n)
	require.NoError(t, n.Run(func(ctx context.Context) { require.NoError(t, n.Sleep(ctx, time.Minute)) }))
	return n
}

func (n *testNetwork) write(stream *simlink.Stream, name string, byteCount int) {
	stream.Write(byteCount, func() { n.arrivalSeconds[name] = n.Now().Seconds() })
}

func (n *testNetwork) startTransfer(name string, senderIndex, receiverIndex, byteCount int) *simlink.Stream {
	stream := simlink.NewStream(n.links[senderIndex], n.links[receiverIndex])
	n.write(stream, name, byteCount)
	return stream
}

func TestStreamsShareEachDirectionSeparately(t *testing.T) {
	n := runTransfers(t, func(n *testNetwork) {
		n.startTransfer("short outbound", 0, 1, megabyte)
		n.startTransfer("long outbound", 0, 2, 2*megabyte)
		n.startTransfer("short inbound", 1, 0, megabyte/2)
		n.startTransfer("long inbound", 2, 0, megabyte)
	})
	assert.InDeltaMapValues(t, map[string]float64{"short outbound": 2, "long outbound": 3, "short inbound": 1, "long inbound": 1.5}, n.arrivalSeconds, toleranceSeconds)
	assert.EqualValues(t, 3*megabyte, n.links[0].CountSentBytes())
	assert.EqualValues(t, 3*megabyte/2, n.links[0].CountReceivedBytes())
}

func TestSlowReceiverLeavesItsShareToOtherStreams(t *testing.T) {
	n := runTransfers(t, func(n *testNetwork) {
		n.links[1].SetRate(megabyte / 10)
		n.startTransfer("slow", 0, 1, megabyte)
		n.startTransfer("fast", 0, 2, 9*megabyte/10)
	})
	assert.InEpsilonSlice(t, []float64{10, 1}, []float64{n.arrivalSeconds["slow"], n.arrivalSeconds["fast"]}, 0.05)
}

func TestSmallWriteWaitsForItsStreamAndOneQueue(t *testing.T) {
	n := runTransfers(t, func(n *testNetwork) {
		n.write(n.startTransfer("bulk", 0, 1, megabyte), "same stream", 100)
		n.AfterFunc(time.Second/2, func() { n.startTransfer("other stream", 0, 1, 100) })
	})
	assert.Greater(t, n.arrivalSeconds["same stream"], 1.0)
	assert.InDelta(t, 0.5+simlink.QueueDuration.Seconds(), n.arrivalSeconds["other stream"], 0.003)
}

func TestRateChangeAppliesToQueuedBytes(t *testing.T) {
	n := runTransfers(t, func(n *testNetwork) {
		n.write(n.startTransfer("first", 0, 1, megabyte), "second", 100*megabyte)
		n.AfterFunc(time.Second/2, func() { n.links[0].SetRate(megabyte / 4) })
		n.AfterFunc(3*time.Second, func() {
			n.links[0].SetRate(simlink.Unlimited)
			n.links[1].SetRate(simlink.Unlimited)
		})
	})
	assert.InDeltaMapValues(t, map[string]float64{"first": 2.5, "second": 3}, n.arrivalSeconds, toleranceSeconds)
}

func TestDiscardedBytesDoNotUseTheLink(t *testing.T) {
	n := runTransfers(t, func(n *testNetwork) {
		n.AfterFunc(time.Second, n.startTransfer("discarded", 0, 1, 10*megabyte).DiscardUnsent)
		n.startTransfer("kept", 0, 2, megabyte)
		n.startTransfer("already sent", 1, 0, 100).DiscardUnsent()
	})
	assert.InDeltaMapValues(t, map[string]float64{"kept": 1.5, "already sent": 0}, n.arrivalSeconds, toleranceSeconds)
}
