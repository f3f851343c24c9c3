package peer

import (
	"bufio"
	"net"
	"sync"
	"time"
)

// maxRecordPayloadSize is the limit of a TLS record's plaintext.
const maxRecordPayloadSize = 16 << 10

// coalescingConn lies below TLS, which writes each record separately. It holds
// full records until a shorter one or a flush, so that a message takes one system call.
type coalescingConn struct {
	net.Conn
	// mutex is needed because a TLS read can write an alert.
	mutex  sync.Mutex
	buffer *bufio.Writer
}

func newCoalescingConn(socket net.Conn) *coalescingConn {
	return &coalescingConn{Conn: socket, buffer: bufio.NewWriterSize(socket, streamBufferSize)}
}

func (c *coalescingConn) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	byteCount, err := c.buffer.Write(record)
	if err == nil && len(record) < maxRecordPayloadSize {
		err = c.buffer.Flush()
	}
	return byteCount, err
}

func (c *coalescingConn) flush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.buffer.Flush()
}

// idleTimeoutConn fails a Read that receives no byte within timeout. Both ends
// send heartbeats and always read, so this detects a dead or paused peer.
type idleTimeoutConn struct {
	net.Conn
	timeout time.Duration
}

func (c idleTimeoutConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}
