package transport

import (
	"context"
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

func (s *Server) waitForDivertedClients() {
	if acceptsAt := s.acceptsAt.Load(); acceptsAt != nil {
		time.Sleep(time.Until(*acceptsAt))
	}
}
