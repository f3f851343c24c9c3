package api

import "time"

// CountSheddableConnections counts the gRPC connections that ShedConnections can select.
func (l *Listener) CountSheddableConnections() int {
	if s := l.getServer(); s != nil {
		return s.grpc.CountSheddableConnections()
	}
	return 0
}

// ShedConnections makes the clients of up to maxCount connections, opened before openedBefore, connect again, so
// that a load balancer can choose another member. It does nothing from half of the limit on connections,
// because a client with open streams keeps the old connection too.
func (l *Listener) ShedConnections(maxCount int, openedBefore time.Time) {
	if s := l.getServer(); s != nil && l.budget.GetStatistics().ConnectionCount < l.budget.GetLimits().ConnectionCount/2 {
		s.grpc.ShedConnections(maxCount, openedBefore)
	}
}
