package transport

import (
	"context"
	"net"
	"time"
)

// DivertClient tells the client of ctx's call to connect again, and delays all new connections by up to delay.
// Meanwhile that client sends its calls to other servers, if it has any. No call fails. It ignores other contexts.
func DivertClient(ctx context.Context, delay time.Duration) {
	call, found := ctx.Value(callKey{}).(*Call)
	if !found {
		return
	}
	c := call.conn
	c.mutex.Lock()
	defer c.unlockAndScheduleFlush()
	if c.canShed() {
		c.server.acceptsAt.Store(new(time.Now().Add(delay)))
		c.startDrain()
	}
}

// addConnectionAfterDelay does not block, so that the delays of DivertClient do not add up for queued connections.
func (s *Server) addConnectionAfterDelay(conn net.Conn) {
	acceptsAt := s.acceptsAt.Load()
	if acceptsAt == nil || time.Now().After(*acceptsAt) {
		s.addConnection(conn)
		return
	}
	s.tasks.Go(func() {
		time.Sleep(time.Until(*acceptsAt))
		s.addConnection(conn)
	})
}
