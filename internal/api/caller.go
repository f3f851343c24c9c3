package api

import (
	"context"
	"strconv"

	"github.com/nilvane/tailrace/internal/base/budget"
)

const (
	// callerKey has the number that a proxy has given to the connection of its caller.
	callerKey = "tailrace-caller"
	// maxProxiedCallers bounds the flows of one connection. Callers with equal numbers modulo this share one.
	maxProxiedCallers = 1024
)

// callerConnection is the unit of fairness within a user or host. The number only
// divides that client's own share, as further connections would, so it needs no trust.
type callerConnection struct {
	client *budget.Client
	number uint64
}

func getCallerConnection(ctx context.Context) any {
	client, text := budget.GetClient(ctx), getMetadata(ctx, callerKey)
	if text == "" {
		return client
	}
	number, _ := strconv.ParseUint(text, 10, 64) // All invalid numbers share a flow.
	return callerConnection{client, number % maxProxiedCallers}
}

// getProxiedCaller returns the Annotations.ProxiedCaller of a call.
func getProxiedCaller(ctx context.Context) uint64 {
	if connection, isProxied := getCallerConnection(ctx).(callerConnection); isProxied {
		return connection.number + 1
	}
	return 0
}
