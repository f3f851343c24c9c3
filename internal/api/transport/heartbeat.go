package transport

import (
	"time"

	"google.golang.org/grpc"
)

// emptyMessage is the prefix of a gRPC message of length 0.
var emptyMessage [5]byte

// Heartbeat sends empty messages on a stream that has no others, while its connection sends no message either.
// One goroutine at a time uses it.
type Heartbeat struct {
	call     *Call
	interval time.Duration
	dueAt    time.Time
	// frameCount is the connection's dataFrameCount at the last call of SendIfDue.
	frameCount uint32
}

// NewHeartbeat takes a stream that this package has passed to a handler.
func NewHeartbeat(stream grpc.ServerStream, interval time.Duration) *Heartbeat {
	return &Heartbeat{call: stream.(*serverStream).call, interval: interval}
}

// SendIfDue never waits. It omits a message for which the client has no window.
func (h *Heartbeat) SendIfDue(now time.Time) {
	c := h.call.conn
	if frameCount := c.dataFrameCount.Load(); frameCount != h.frameCount {
		h.frameCount, h.dueAt = frameCount, now.Add(h.interval)
	}
	if now.Before(h.dueAt) {
		return
	}
	c.mutex.Lock()
	defer c.unlockAndScheduleFlush()
	if !h.call.isClosed.Load() && min(c.sendWindow, h.call.sendWindow) >= int64(len(emptyMessage)) && c.getOutputLength() < outputBatchBytes {
		c.writeResponseHeaders(h.call)
		c.writeDataHeader(h.call, len(emptyMessage))
		*c.output = append(*c.output, emptyMessage[:]...)
	}
	h.frameCount, h.dueAt = c.dataFrameCount.Load(), now.Add(h.interval)
}
