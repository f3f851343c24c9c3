package transport

import (
	"encoding/binary"
	"time"

	"google.golang.org/grpc"
)

// Heartbeat sends short messages on a stream that has no others, without a goroutine of its own.
// One goroutine at a time uses it.
type Heartbeat struct {
	call     *Call
	interval time.Duration
	dueAt    time.Time
}

// NewHeartbeat takes a stream that this package has passed to a handler.
func NewHeartbeat(stream grpc.ServerStream, interval time.Duration) *Heartbeat {
	return &Heartbeat{call: stream.(*serverStream).call, interval: interval}
}

// SendIfDue never waits. It omits a message for which the client has no window. message is encoded, and fits in a frame.
func (h *Heartbeat) SendIfDue(now time.Time, message []byte) {
	if now.Before(h.dueAt) {
		return
	}
	h.dueAt = now.Add(h.interval)
	const prefixLength = 5
	c, length := h.call.conn, prefixLength+len(message)
	c.mutex.Lock()
	defer c.unlockAndScheduleFlush()
	if !h.call.isClosed.Load() && min(c.sendWindow, h.call.sendWindow) >= int64(length) && c.getOutputLength() < outputBatchBytes {
		c.writeResponseHeaders(h.call)
		c.writeDataHeader(h.call, length)
		*c.output = append(binary.BigEndian.AppendUint32(append(*c.output, 0), uint32(len(message))), message...)
	}
}
