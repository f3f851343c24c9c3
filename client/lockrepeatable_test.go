package client_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
)

func TestOnlyRequestIDOfCallerMakesLockRepeatable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, true)
		getMark := func(pairs ...string) []string {
			startLock(metadata.AppendToOutgoingContext(t.Context(), pairs...), conn)
			return (<-calls).metadata[client.LockRepeatableKey]
		}
		require.Empty(t, getMark())
		require.NotEmpty(t, getMark(client.RequestIDKey, "id"))
		require.Empty(t, getMark(client.RequestIDKey, "id", client.LockAttemptsKey, "first"))
	})
}
