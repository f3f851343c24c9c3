package client

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
)

const (
	// proxyCallerKey is the metadata with which a proxy tells its callers apart.
	proxyCallerKey = "tailrace-caller"
	// callerIdleTimeout outlasts a caller's overloadMemory and most of its retry credit.
	callerIdleTimeout = 2 * retryCreditLifetime
)

// callerState is what the members' refusals change. They refuse a caller for its own rate or
// share, so each caller of a proxy has its own. Any other client is one caller.
type callerState struct {
	hedger hedger
	// Small and large writes have separate budgets, so that bulk data does not delay the release of a lock.
	writeBudget, largeWriteBudget retryBudget
}

type callerID struct{ connection, token string }

// callerTable forgets a caller that has started no call for one or two periods of callerIdleTimeout.
type callerTable struct {
	isHedgingDisabled bool
	statistics        callStatistics

	mutex             sync.Mutex
	current, previous map[callerID]*callerState
	periodStartedAt   time.Time
}

func (t *callerTable) getState(ctx context.Context) *callerState {
	var id callerID
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	if values := outgoing[proxyCallerKey]; len(values) > 0 {
		id.connection = values[0]
	}
	if values := outgoing[rpctypes.TokenFieldNameGRPC]; len(values) > 0 {
		id.token = values[0]
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); now.Sub(t.periodStartedAt) >= callerIdleTimeout {
		t.current, t.previous, t.periodStartedAt = map[callerID]*callerState{}, t.current, now
	}
	state := t.current[id]
	if state == nil {
		if state = t.previous[id]; state == nil {
			state = &callerState{hedger: hedger{isDisabled: t.isHedgingDisabled, shared: &t.statistics}}
		}
		t.current[id] = state
	}
	return state
}
