package transport

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestWaitForDeliveryIgnoresLaterOutput(t *testing.T) {
	state, pollCount := sendState{outstandingBytes: 4 * maxQueuedBytes}, 0
	waitForDelivery(func() sendState {
		pollCount++
		require.LessOrEqual(t, pollCount, 4)
		state.acknowledgedBytes += maxQueuedBytes
		return state
	}, time.Time{})
	require.Equal(t, 4, pollCount)
}

func TestWaitForDeliveryEndsWhenSocketCloses(t *testing.T) {
	states := []sendState{{acknowledgedBytes: 1 << 30, outstandingBytes: 1 << 20}, {}}
	waitForDelivery(func() (state sendState) {
		require.NotEmpty(t, states)
		state, states = states[0], states[1:]
		return state
	}, time.Time{})
	require.Empty(t, states)
}

func TestBulkResponseAdvancesAfterItsTurnPassedInSendQueue(t *testing.T) {
	f := startFixture(t)
	slots := &f.server.bulk
	waitForDemand := func(expected int64) {
		require.Eventually(t, func() bool { return slots.demandCount.Load() == expected }, testTimeout, time.Millisecond)
	}
	for range bulkSlotCount {
		slots.acquire()
		defer slots.release()
	}
	c := f.dialRaw(newWindowSetting(math.MaxInt32))
	c.check(c.startCall(1, heldPath, ""))
	(<-f.held).Finish(new(make([]byte, 2*bulkMessageBytes)), nil)
	waitForDemand(bulkSlotCount + 1)
	// A smaller response uses up the connection's window, so the turn sends nothing.
	c.check(c.startCall(3, heldPath, ""))
	(<-f.held).Finish(new(make([]byte, defaultWindowBytes)), nil)
	c.expect("HEADERS", "HEADERS", "DATA 16384", "DATA 16384", "DATA 16384", "DATA 16383")
	slots.release()
	waitForDemand(bulkSlotCount - 1)
	slots.acquire()

	c.check(c.WriteRSTStream(3, http2.ErrCodeCancel), c.WriteWindowUpdate(0, maxFrameBytes))
	c.expect("DATA 16384")
}
