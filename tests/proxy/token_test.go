package proxy_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestTokenInUseIsValidOnEveryMember(t *testing.T) {
	const tokenTTL = 10 * time.Second
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2, ServeFlags: []string{"--auth-token-ttl", "10"}})
	enableAuth(ctx, t, c.NewClient())
	endpoints := c.Endpoints()
	c.Members[1].Stop()
	caller := c.StartProxy(endpoints).NewClient()
	ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, testassert.RequireOK(caller.Authenticate(ctx, "root", password))(t).Token)
	expiresAt, kv := time.Now().Add(tokenTTL+2*time.Second), pb.NewKVClient(caller.ActiveConnection())
	readKey := func() (*pb.RangeResponse, error) { return kv.Range(ctx, &pb.RangeRequest{Key: []byte("key")}) }
	firstID := testassert.RequireOK(readKey())(t).Header.MemberId
	// An open stream keeps the token in use, however long the start of a member takes.
	testassert.RequireOK(pb.NewWatchClient(caller.ActiveConnection()).Watch(ctx))(t)
	testassert.WaitUntil(t, "the token's own expiry has passed", func() bool { return time.Now().After(expiresAt) })

	c.Members[1].Restart()
	for memberID := firstID; memberID == firstID; {
		memberID = testassert.RequireOK(readKey())(t).Header.MemberId
	}
	testassert.RequireOK(caller.UserChangePassword(ctx, "root", "changed"))(t)
	for range 4 {
		_, err := readKey()
		require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken)
	}
}
