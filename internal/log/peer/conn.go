package peer

import (
	"net"
	"time"
)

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
