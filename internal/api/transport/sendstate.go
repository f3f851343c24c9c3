package transport

import "time"

// sendState is the kernel's account of a socket's output. The zero value, which
// stands for unknown, describes a socket with nothing to send.
type sendState struct {
	// acknowledgedBytes counts from the start of the connection, and
	// outstandingBytes is the rest of what was written.
	acknowledgedBytes, outstandingBytes int64
	// deliveryRate is in bytes per second.
	deliveryRate float64
	minRoundTrip time.Duration
	// idleTime is the time since data was last sent, and silentTime since a segment was last received.
	idleTime, silentTime time.Duration
	// isReceiverLimited is set while the client's receive buffer is full.
	isReceiverLimited bool
}

// getSendState may be called from any goroutine, without mutex.
func (c *connection) getSendState() (state sendState) {
	c.socket.Control(func(descriptor int) { state = readSendState(descriptor) })
	return state
}
