package transport

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A closed socket answers any input with a reset, and discards the output that the client has not received.
func TestDrainedConnectionKeepsResponsesOfSlowClient(t *testing.T) {
	const responseBytes = 10_000
	f := startFixture(t)
	c := f.dialRaw(newWindowSetting(math.MaxInt32))
	c.check(c.WriteWindowUpdate(0, math.MaxInt32-defaultWindowBytes))
	var conn *connection
	f.server.visitConnections(func(visited *connection) { conn = visited })
	// The responses exceed the client's receive buffer, but fit the server's send buffer.
	callCount := uint32(0)
	for ; !conn.getSendState().isReceiverLimited; callCount++ {
		if callCount == 90 {
			t.Skip("the kernel does not report the state of a socket")
		}
		c.check(c.startCall(2*callCount+1, heldPath, ""))
		(<-f.held).Finish(new(make([]byte, responseBytes)), nil)
		time.Sleep(time.Millisecond)
	}
	f.server.visitConnections(func(conn *connection) { conn.refuseNewCalls() })
	require.Eventually(t, func() bool {
		conn.mutex.Lock()
		defer conn.mutex.Unlock()
		if conn.isHalfClosed {
			conn.checkTimeouts(conn.phaseDeadline.Add(1))
		}
		return conn.isHalfClosed
	}, testTimeout, time.Millisecond)
	time.Sleep(100 * time.Millisecond) // A wrong close runs on another goroutine.

	c.check(c.WriteWindowUpdate(0, 1))
	for range callCount {
		c.expect("HEADERS", "DATA "+strconv.Itoa(prefixBytes+responseBytes), "status 0")
	}
	c.expect("GOAWAY NO_ERROR "+strconv.Itoa(int(2*callCount-1)), "EOF")
}
