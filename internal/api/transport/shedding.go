package transport

import (
	"context"
	"time"
)

// shedState decides whether ShedConnections may select a connection.
type shedState struct {
	openedAt time.Time
	isExempt bool
}

func (c *connection) canShed() bool { return c.phase == phaseOpen && !c.shedding.isExempt }

// ExemptFromShedding keeps ShedConnections from the call's connection.
func (c *Call) ExemptFromShedding() {
	c.conn.mutex.Lock()
	defer c.conn.mutex.Unlock()
	c.conn.shedding.isExempt = true
}

// CountSheddableConnections counts the connections that take new calls and are not exempt.
func (s *Server) CountSheddableConnections() (count int) {
	s.visitConnections(func(c *connection) {
		if c.canShed() {
			count++
		}
	})
	return count
}

// ShedConnections tells the clients of up to maxCount connections, opened before openedBefore, to
// connect again for their next call. Their calls and streams go on, and each connection closes after its last one.
func (s *Server) ShedConnections(maxCount int, openedBefore time.Time) {
	s.visitConnections(func(c *connection) {
		if maxCount > 0 && c.shedIfOpenedBefore(openedBefore) {
			maxCount--
		}
	})
}

// IsExemptFromShedding is also true unless ctx belongs to a gRPC call.
func IsExemptFromShedding(ctx context.Context) bool {
	call, found := ctx.Value(callKey{}).(*Call)
	if !found {
		return true
	}
	call.conn.mutex.Lock()
	defer call.conn.mutex.Unlock()
	return call.conn.shedding.isExempt
}

// ShedConnection is ShedConnections for the connection of ctx's call, and reports whether it was selected.
func ShedConnection(ctx context.Context, openedBefore time.Time) bool {
	call, found := ctx.Value(callKey{}).(*Call)
	if !found {
		return false
	}
	call.conn.mutex.Lock()
	defer call.conn.unlockAndScheduleFlush()
	return call.conn.shedIfOpenedBefore(openedBefore)
}

func (c *connection) shedIfOpenedBefore(openedBefore time.Time) bool {
	isSelected := c.canShed() && c.shedding.openedAt.Before(openedBefore)
	if isSelected {
		c.startDrain()
	}
	return isSelected
}
