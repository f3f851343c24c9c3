package transport

import (
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/cputime"
)

const (
	// sweepInterval is the precision of the timeouts of connections.
	sweepInterval = 250 * time.Millisecond
	// keepaliveCheckCount times in each Config.KeepaliveInterval, a sweep includes the idle connections.
	keepaliveCheckCount = 8
	// Input that outlasts more than maxInputSweepCount sweeps counts as delayed.
	maxInputSweepCount = 1
)

// sweepList holds the connections that may have a timeout running. Idle ones cost no CPU time.
type sweepList struct {
	mutex       sync.Mutex
	connections []*connection
}

func (l *sweepList) addConnections(connections ...*connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = append(l.connections, connections...)
}

func (l *sweepList) takeConnections() (connections []*connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connections, l.connections = l.connections, nil
	return connections
}

// startSweeps precedes each change that can make isIdle false.
func (c *connection) startSweeps() {
	if !c.isSwept {
		c.isSwept = true
		c.server.sweeps.addConnections(c)
	}
}

func (c *connection) isIdle() bool {
	return c.phase == phaseOpen && c.phaseDeadline.IsZero() && c.callCount == 0 && c.partialInput.byteCount == 0 && c.inputAge.Load() == 0 &&
		c.pings.deferredSweeps == 0 && c.pings.keepaliveAt.IsZero() && c.uploads.withheldBytes == 0
}

// runSweeps replaces a timer for each connection, which every read would reset.
func (s *Server) runSweeps() {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	defer s.poller.Close()
	for checkedAt := time.Now(); !s.hasStopped(); {
		now := <-ticker.C
		s.load.measureLoad(now, cputime.Read())
		s.adjustJoinDelay(time.Now())
		s.updateUploadLimit()
		if interval := s.config.KeepaliveInterval; interval > 0 && now.Sub(checkedAt) >= interval/keepaliveCheckCount {
			checkedAt = now
			s.visitConnections((*connection).startSweeps)
		}
		connections := s.sweeps.takeConnections()
		kept := connections[:0]
		for _, c := range connections {
			c.mutex.Lock()
			c.checkTimeouts(now)
			if c.isSwept = c.phase != phaseClosed && !c.isIdle(); c.isSwept {
				kept = append(kept, c)
			}
			c.unlockAndScheduleFlush()
		}
		s.sweeps.addConnections(kept...)
	}
}

// checkInputDelay reports a connection on which a renewal would wait unseen: behind input that
// the reader does not get through, whatever stops it, or in the client for lack of a stream.
func (c *connection) checkInputDelay() {
	age := c.inputAge.Load()
	if age > 0 && c.inputAge.CompareAndSwap(age, age+1) && age > maxInputSweepCount || c.callCount >= c.server.config.MaxStreams+c.extraStreamCount {
		c.client.Span.ReportDelay()
	}
}
