package client_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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

func TestRepeatableLockSaysThatItHasWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, true)
		startLock(client.WithRequestID(t.Context(), "id"), conn)
		first := <-calls
		time.Sleep(time.Minute)
		first.result <- rpctypes.ErrGRPCTimeout
		second := <-calls
		require.Equal(t, []string{"true"}, second.metadata[client.LockRepeatableKey])
		time.Sleep(time.Minute)
		second.result <- rpctypes.ErrGRPCStopped
		third := <-calls
		require.Equal(t, []string{"true"}, third.metadata[client.LockRepeatableKey], "a silent member may have been paused")
		require.NoError(t, third.stream.SendHeader(metadata.Pairs("tailrace-lock-queued", "42")))
		third.result <- rpctypes.ErrGRPCStopped
		require.Equal(t, []string{"42"}, (<-calls).metadata[client.LockRepeatableKey])
	})
}
