package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestNewTokenKeyInvalidatesTokensOfOpenStreams(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	ctx := withMetadata(t, "token", f.issueToken(t, "alice"))
	watchStream := f.openWatch(ctx)
	renewalStream := testassert.RequireOK(pb.NewLeaseClient(f.dial()).LeaseKeepAlive(ctx))(t)
	renewLease := func() error {
		require.NoError(t, renewalStream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
		return getError(renewalStream.Recv())
	}
	require.NoError(t, renewLease())

	f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.Disable}})
	f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.Enable, Secret: []byte("another key")}})
	f.applyAsRoot(newPutCommand("alice/key", "secret"))
	t.Run("watch", func(t *testing.T) { require.ErrorIs(t, getError(watchStream.Recv()), errAccessReduced) })
	t.Run("renewal", func(t *testing.T) { require.ErrorIs(t, renewLease(), rpctypes.ErrGRPCInvalidAuthToken) })
}
