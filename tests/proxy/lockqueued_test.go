package proxy_test

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestProxyReportsQueuedLockWhileItWaits(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	conn := c.StartProxy(c.Endpoints()).NewClient().ActiveConnection()
	locks, request := concurrencypb.NewLockClient(conn), &concurrencypb.LockRequest{Name: []byte("lock")}
	owner := testassert.RequireOK(locks.Lock(ctx, request))(t)
	waiterCtx := metadata.AppendToOutgoingContext(client.WithRequestID(ctx, "id"), client.LockRepeatableKey, "true", client.LockAttemptsKey, uuid.Must(uuid.NewV7()).String())
	waiter := testassert.RequireOK(conn.NewStream(waiterCtx, new(grpc.StreamDesc), concurrencypb.Lock_Lock_FullMethodName))(t)
	require.NoError(t, waiter.SendMsg(request))
	require.Contains(t, testassert.RequireOK(waiter.Header())(t), client.LockQueuedKey)
	testassert.RequireOK(locks.Unlock(ctx, &concurrencypb.UnlockRequest{Key: owner.Key}))(t)
	require.NoError(t, waiter.RecvMsg(new(concurrencypb.LockResponse)))
}
