package peer

import (
	"net"
	"sync"
	"time"
)

// idleTimeoutConn fails a Read that receives no byte within timeout. Both ends
// send heartbeats and always read, so this detects a dead or paused peer.
//
// Most links of a large cluster carry no message, and their heartbeats would grow with
// the square of the member count. The dialer therefore makes an unused connection dormant:
// until its next message neither end sends or expects anything, and TCP keepalive detects a dead host.
type idleTimeoutConn struct {
	net.Conn
	timeout time.Duration

	mutex   sync.Mutex
	dormant bool
}

func (c *idleTimeoutConn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	err := c.updateDeadline()
	c.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

// updateDeadline requires c.mutex.
func (c *idleTimeoutConn) updateDeadline() error {
	if c.dormant {
		return c.SetReadDeadline(time.Time{})
	}
	return c.SetReadDeadline(time.Now().Add(c.timeout))
}

// setDormant also applies to a Read that is waiting.
func (c *idleTimeoutConn) setDormant(isDormant bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.dormant != isDormant {
		c.dormant = isDormant
		_ = c.updateDeadline() // It fails only on a closed connection, which Read reports.
	}
}

func (c *idleTimeoutConn) isDormant() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.dormant
}
