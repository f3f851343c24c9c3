package transport

import (
	"bytes"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fixedSocket never gets an acknowledgement.
type fixedSocket struct{ sendState }

func (s *fixedSocket) getSendState() sendState { return s.sendState }

func TestLinkDelayNeedsMostHosts(t *testing.T) {
	prompt, idle, delayed := sendState{}, sendState{idleTime: time.Hour}, sendState{outstandingBytes: 1}
	distant := sendState{outstandingBytes: 1, minRoundTrip: 900 * time.Millisecond}
	notReading := sendState{outstandingBytes: 1, isReceiverLimited: true}
	gone := sendState{outstandingBytes: 1, silentTime: 2 * maxIdleTime}
	for name, test := range map[string]struct {
		hosts    []sendState
		expected time.Duration
	}{
		"most hosts":            {[]sendState{delayed, delayed, prompt}, time.Second},
		"all active hosts":      {[]sendState{delayed, delayed, idle, idle, idle}, time.Second},
		"the only host":         {[]sendState{delayed}, time.Second},
		"one slow host":         {[]sendState{delayed, prompt}, 0},
		"one slow and one idle": {[]sendState{delayed, idle}, 0},
		"half of the hosts":     {[]sendState{delayed, delayed, prompt, prompt}, 0},
		"distant hosts":         {[]sendState{distant, distant}, 100 * time.Millisecond},
		"hosts that are gone":   {[]sendState{gone, gone, prompt}, 0},
		"full receive buffers":  {[]sendState{notReading, notReading}, 0},
	} {
		var monitor linkMonitor
		var removals []func()
		for index, state := range test.hosts {
			for range 1 + 1000*state.outstandingBytes {
				removals = append(removals, monitor.addSocket(&net.TCPAddr{IP: net.IPv4(192, 0, 2, byte(index))}, &fixedSocket{state}))
			}
		}
		start := time.Now()
		require.Zero(t, monitor.measureDelay(start), name)
		require.Equal(t, test.expected, monitor.measureDelay(start.Add(time.Second)), name)
		for _, remove := range removals {
			remove()
		}
		require.Empty(t, monitor.hosts, name)
	}
}

func TestLinkDelayEndsWithAcknowledgement(t *testing.T) {
	var monitor linkMonitor
	socket, start := &fixedSocket{sendState{outstandingBytes: 10}}, time.Now()
	monitor.addSocket(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, socket)
	monitor.measureDelay(start)
	socket.acknowledgedBytes = 9
	require.Equal(t, time.Second, monitor.measureDelay(start.Add(time.Second)))
	socket.acknowledgedBytes = 10
	require.Equal(t, 2*time.Second, monitor.measureDelay(start.Add(3*time.Second)))
	socket.acknowledgedBytes = 19
	require.Equal(t, time.Second, monitor.measureDelay(start.Add(4*time.Second)))
}

func TestLinkDelayEndsWhenHostFallsSilent(t *testing.T) {
	var monitor linkMonitor
	socket, start := &fixedSocket{sendState{outstandingBytes: 10}}, time.Now()
	monitor.addSocket(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, socket)
	monitor.measureDelay(start)
	require.Equal(t, maxIdleTime, monitor.measureDelay(start.Add(maxIdleTime)))
	socket.silentTime = 2 * maxIdleTime
	require.Zero(t, monitor.measureDelay(start.Add(2*maxIdleTime)))
}

func TestClientsThatDoNotReadHoldNoBulkSlot(t *testing.T) {
	f := startFixture(t)
	for range 2 * bulkSlotCount {
		c := f.dialRaw(newWindowSetting(math.MaxInt32))
		c.check(c.WriteWindowUpdate(0, math.MaxInt32-defaultWindowBytes), c.startCall(1, heldPath, ""))
		(<-f.held).Finish(new(make([]byte, 16<<20)), nil)
	}
	request := []byte(strings.Repeat("0123456789", testMessageSize/10))
	var response []byte
	require.NoError(t, f.dial().Invoke(t.Context(), asyncPath, &request, &response))
	require.True(t, bytes.Equal(request, response))
	require.Eventually(t, func() bool { return f.server.bulk.demandCount.Load() == 0 }, testTimeout, time.Millisecond)
}

func TestSmallResponsePassesBulkResponseThatWaitsForSlot(t *testing.T) {
	f := startFixture(t)
	for range bulkSlotCount {
		f.server.bulk.acquire()
	}
	c := f.dialRaw()
	c.check(c.startCall(1, heldPath, ""))
	(<-f.held).Finish(new(make([]byte, bulkMessageBytes)), nil)
	c.expect("HEADERS")
	c.check(c.startCall(3, asyncPath, "abc"))
	c.expect("HEADERS", "DATA 8", "status 0")
	f.server.bulk.release()
	c.expect("DATA 16384")
}

func TestOnlyLateAcknowledgementProvesAQueue(t *testing.T) {
	for name, test := range map[string]struct {
		delay    time.Duration
		state    sendState
		expected bool
	}{
		"late acknowledgement":   {minLateDelay, sendState{acknowledgedBytes: 10}, true},
		"prompt acknowledgement": {minLateDelay / 2, sendState{acknowledgedBytes: 10}, false},
		"dead host":              {minLateDelay, sendState{outstandingBytes: 10, silentTime: 2 * maxIdleTime}, false},
	} {
		var server Server
		socket, start := &fixedSocket{sendState{outstandingBytes: 10}}, time.Now()
		server.link.addSocket(&net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, socket)
		server.link.measureDelay(start)
		require.Equal(t, test.delay, server.link.measureDelay(start.Add(test.delay)), name)
		socket.sendState = test.state
		require.Zero(t, server.link.measureDelay(start.Add(2*maxIdleTime)), name)
		require.Equal(t, test.expected, server.HasRecentLinkQueue(time.Hour), name)
	}
}
