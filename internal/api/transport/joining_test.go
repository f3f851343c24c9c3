package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// fixedProber has no measurement if it is negative.
type fixedProber time.Duration

func (fixedProber) requestProbe() {}

func (p fixedProber) takeQueueDelay(time.Time) (time.Duration, bool) { return time.Duration(p), p >= 0 }

func TestQueueDelayNeedsMostHosts(t *testing.T) {
	const delay = 20 * time.Millisecond
	newHost := func(delay time.Duration) []queueProber {
		return slices.Repeat([]queueProber{fixedProber(delay)}, minProbeCount)
	}
	delayed, prompt, idle := newHost(delay), newHost(0), newHost(-1)
	for name, test := range map[string]struct {
		hosts    [][]queueProber
		expected time.Duration
	}{
		"most hosts":              {[][]queueProber{delayed, delayed, prompt}, delay},
		"all active hosts":        {[][]queueProber{delayed, delayed, idle, idle, idle}, delay},
		"the only host":           {[][]queueProber{delayed}, delay},
		"half of the hosts":       {[][]queueProber{delayed, prompt}, 0},
		"one slow and one idle":   {[][]queueProber{delayed, idle}, 0},
		"half of the connections": {[][]queueProber{slices.Concat(delayed, prompt)}, 0},
		"too few connections":     {[][]queueProber{delayed[1:]}, 0},
	} {
		controller := joinController{probed: test.hosts, hostCount: len(test.hosts)}
		require.Equal(t, test.expected, controller.measureQueueDelay(time.Now()), name)
	}
}

func TestJoinDelayFollowsOnlyALastingQueue(t *testing.T) {
	var controller joinController
	messageRate := float64(busyMessageRate)
	settle := func(queueDelay time.Duration) (joinDelay time.Duration) {
		for range 200 {
			joinDelay = controller.adjustDelay(queueDelay, messageRate)
		}
		return joinDelay
	}
	require.Zero(t, settle(toleratedBusyQueueDelay))
	require.Zero(t, controller.adjustDelay(time.Second, messageRate), "one pause")
	require.Zero(t, controller.adjustDelay(0, messageRate))
	require.InDelta(t, joinDelayFactor*time.Millisecond, settle(toleratedBusyQueueDelay+time.Millisecond), float64(time.Microsecond))
	require.InDelta(t, maxJoinDelay, settle(time.Second), float64(time.Microsecond))
	require.Zero(t, settle(0))

	messageRate--
	require.Zero(t, settle(toleratedQueueDelay))
	require.InDelta(t, maxJoinDelay, settle(time.Second), float64(time.Microsecond))
}

func TestProbeTravelsWithAResponseAndIsTimed(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	var conn *connection
	f.server.visitConnections(func(visited *connection) { conn = visited })
	conn.requestProbe()
	_, isMeasured := conn.takeQueueDelay(time.Now())
	require.False(t, isMeasured, "an idle connection gets no ping")

	conn.requestProbe()
	c.check(c.startCall(1, asyncPath, ""))
	c.expect("HEADERS", "DATA 5", "status 0", "PING")
	delay, _ := conn.takeQueueDelay(time.Now().Add(time.Hour))
	require.Greater(t, delay, time.Hour-testTimeout, "an unanswered ping counts with its age")
	c.check(c.WritePing(true, probePing))
	c.expectIdle()
	delay, isMeasured = conn.takeQueueDelay(time.Now().Add(time.Hour))
	require.True(t, isMeasured)
	require.Less(t, delay, testTimeout)
}

func TestDistanceBehindATCPProxyIsNoQueue(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	var conn *connection
	f.server.visitConnections(func(visited *connection) { conn = visited })
	conn.mutex.Lock()
	conn.shedding.openedAt = conn.shedding.openedAt.Add(-time.Hour)
	conn.mutex.Unlock()
	c.check(c.WriteSettingsAck())
	conn.requestProbe()
	c.check(c.startCall(1, asyncPath, ""))
	c.expect("HEADERS", "DATA 5", "status 0", "PING")
	delay, isMeasured := conn.takeQueueDelay(time.Now().Add(time.Hour - testTimeout))
	require.True(t, isMeasured)
	require.Zero(t, delay)
}

func TestJoinedEntryWaitsForTheJoinDelay(t *testing.T) {
	q, c := &flushQueue{hasTimer: true}, new(connection)
	q.joinDelay.Store(int64(time.Minute))
	c.queuedPriority.Store(priorityJoined)
	q.push(c, priorityJoined, false)
	q.joined.entries[0].queuedAt = c.joinedAt.Add(-time.Hour) // An urgent write has since made this entry obsolete.
	q.push(c, priorityJoined, false)
	popped, _ := q.pop(c.joinedAt.Add(time.Minute - 1))
	require.Nil(t, popped)
	popped, _ = q.pop(c.joinedAt.Add(time.Minute))
	require.Same(t, c, popped)
}

// startJoiningFixture returns a client whose joinable output waits for hours, however the sweeps lower the delay during a test.
func startJoiningFixture(t *testing.T) (*fixture, *rawClient) {
	f := startConfiguredFixture(t, func(s *Server) {
		s.joining.delay = 100_000 * time.Hour
		s.flushes.joinDelay.Store(int64(s.joining.delay))
	})
	return f, f.dialRaw()
}

// finishRead ends a call that allows a delay, after its request was read.
func (f *fixture) finishRead(c *rawClient, id uint32, responseBytes int) *connection {
	c.check(c.startCall(id, heldPath, ""))
	held := <-f.held
	require.Eventually(f.t, func() bool {
		held.conn.mutex.Lock()
		defer held.conn.mutex.Unlock()
		return !held.conn.isReading && !held.conn.isFlushing
	}, testTimeout, time.Millisecond)
	held.AllowDelay()
	held.Finish(new(make([]byte, responseBytes)), nil)
	return held.conn
}

func TestReadsWaitForOtherOutputOfTheirConnection(t *testing.T) {
	for name, test := range map[string]struct {
		addOutput func(*fixture, *rawClient)
		expected  string
	}{
		"a write":               {func(_ *fixture, c *rawClient) { c.check(c.startCall(5, asyncPath, "")) }, "HEADERS"},
		"a renewal":             {func(_ *fixture, c *rawClient) { c.check(c.openStream(5, streamPath)) }, "HEADERS"},
		"a ping":                {func(_ *fixture, c *rawClient) { c.check(c.WritePing(false, keepalivePing)) }, "PING ack"},
		"a drain":               {func(f *fixture, _ *rawClient) { f.server.Drain() }, "GOAWAY NO_ERROR 2147483647"},
		"a large response":      {func(f *fixture, c *rawClient) { f.finishRead(c, 5, 2*maxJoinedBytes) }, "HEADERS"},
		"maxJoinedBytes in all": {func(f *fixture, c *rawClient) { f.finishRead(c, 5, maxJoinedBytes-100) }, "HEADERS"},
	} {
		t.Run(name, func(t *testing.T) {
			f, c := startJoiningFixture(t)
			f.finishRead(c, 1, 100)
			conn := f.finishRead(c, 3, 100)
			require.Equal(t, priorityJoined, conn.queuedPriority.Load())
			conn.mutex.Lock()
			length := conn.getOutputLength()
			conn.mutex.Unlock()
			require.Greater(t, length, 200, "both responses wait")
			test.addOutput(f, c)
			c.expect("HEADERS", "DATA 105", "status 0", "HEADERS", "DATA 105", "status 0", test.expected)
		})
	}
}

func TestJoinedOutputIsWrittenWithoutFurtherOutput(t *testing.T) {
	f, c := startJoiningFixture(t)
	conn, q := f.finishRead(c, 1, 0), &f.server.flushes
	q.mutex.Lock()
	conn.joinedAt = conn.joinedAt.Add(-200_000 * time.Hour)
	q.joined.entries[q.joined.head].queuedAt = conn.joinedAt
	q.mutex.Unlock()
	c.expect("HEADERS", "DATA 5", "status 0")
}

func TestBandwidthPingIsAnsweredAfterALargeSample(t *testing.T) {
	c := &connection{server: new(Server)}
	ping := &http2.PingFrame{Data: bandwidthPing}
	for range 2 {
		c.output = nil
		c.handlePing(ping)
		c.pings.addResponseBytes(maxDeferredSampleBytes - 1)
		c.writePingAckIfSampleIsLarge()
		require.Zero(t, c.getOutputLength())
		c.pings.addResponseBytes(1)
		c.writePingAckIfSampleIsLarge()
		require.Equal(t, frameHeaderBytes+len(ping.Data), c.getOutputLength())
	}
}
