package api

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

func TestLoginsOfAProxysCallersTakeTurns(t *testing.T) {
	f := startLoginFixture(t, newAuthCommands(t))
	queue := f.service.hashes
	queue.freeSlotCount = 0
	callers := []string{"1", "1", "1", "2"}
	for _, caller := range callers {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(callerKey, caller))
		runAsync(func() error { return getError(f.service.Authenticate(ctx, &pb.AuthenticateRequest{Name: "alice"})) })
	}
	var connectionCount int64
	waitUntil(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		connectionCount = queue.anonymous.connectionCount
		return queue.anonymous.weight == int64(len(callers))
	})
	require.EqualValues(t, 2, connectionCount)
}

// clientv3 abandons a watch after any other code.
func TestLoginWithoutMemoryIsUnavailable(t *testing.T) {
	f := startFixture(t)
	conn := f.dial()
	f.exhaustMemory(t.Context(), conn)
	f.listener.budget.Admit(netip.Addr{}, func() {}).Reserve.Charge(testLimits.RequestBytes)
	request := &pb.AuthenticateRequest{Password: strings.Repeat("p", 4<<10)} // It exceeds the connection's guarantee.
	require.Equal(t, codes.Unavailable, status.Code(getError(pb.NewAuthClient(conn).Authenticate(t.Context(), request))))
}
