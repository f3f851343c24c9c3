package lease

import (
	"context"

	"github.com/nilvane/tailrace/internal/state/command"
)

// These positions mark an expiry as a query or as its refutation, and its
// LogTime then holds the ID of the query. Every release applies both as no-ops.
const (
	queryPosition      = suspensionPosition - 1
	refutationPosition = suspensionPosition - 2
)

// downtimeQuery checks a downtime that was computed from dates. A member that starts with reconnect periods logs
// a query, and a serving member without any refutes it. That member would itself expire the leases without those periods.
// A refutation names its query, so none from before a downtime counts after it. A member that was itself
// interrupted first waits for as long, because no member may have served in that time.
type downtimeQuery struct {
	// ownID is that of this member's last query, and openID that of another member's unrefuted one, or 0.
	ownID, openID int64
	isLogged      bool
}

func (e *Expirer) observeDowntimeQuery(marker *command.LeaseExpire) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch id, isQuery := marker.LogTime, marker.Position == queryPosition; {
	case isQuery && id == e.query.ownID:
		e.query.isLogged = true
	case isQuery:
		e.query.openID = id
	case id == e.query.ownID:
		e.timers.isDowntimeRefuted = true
	case id == e.query.openID:
		e.query.openID = 0
	}
}

// exchangeDowntimeQueries proposes a query or a refutation if one is due.
func (e *Expirer) exchangeDowntimeQueries(ctx context.Context) {
	var marker *command.LeaseExpire
	e.mutex.Lock()
	switch hasReconnectPeriod := e.timers.reconnectCount > 0; {
	case !e.timers.serving.isServing:
	case hasReconnectPeriod && !e.query.isLogged:
		e.query.ownID = int64(e.config.Scheduler.Uint64()>>1) | 1
		marker = &command.LeaseExpire{Position: queryPosition, LogTime: e.query.ownID}
	case !hasReconnectPeriod && e.query.openID != 0 && e.config.Scheduler.Now() >= e.timers.serving.reconnectedAt:
		marker = &command.LeaseExpire{Position: refutationPosition, LogTime: e.query.openID}
	}
	e.mutex.Unlock()
	if marker != nil {
		e.propose(ctx, command.Command{LeaseExpire: marker})
	}
}
