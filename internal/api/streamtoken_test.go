package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestFirstRequestOfStreamOnLaggingMemberMayFollowTokenExpiry(t *testing.T) {
	issuer, lagging, commands := startFixture(t), startFixture(t), newAuthCommands(t)
	testassert.RequireOK(issuer.backend.applyCommands(commands...))(t)
	synctest.Test(t, func(t *testing.T) {
		server := &Server{listener: lagging.server.listener, state: lagging.backend.machine, tokens: &tokenCache{ttl: time.Minute}}
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("token", issuer.issueToken(t, "alice")))
		streamCtx := server.pinIdentity(ctx)
		server.state = issuer.backend.machine
		time.Sleep(2 * time.Hour)
		testassert.RequireOK(server.authorizeLocally(streamCtx, (*auth.State).CheckUser))(t)
		require.ErrorIs(t, getError(server.authorizeLocally(ctx, (*auth.State).CheckUser)), rpctypes.ErrGRPCInvalidAuthToken)
		require.ErrorIs(t, getError(server.authorizeLocally(server.pinIdentity(ctx), (*auth.State).CheckUser)), rpctypes.ErrGRPCInvalidAuthToken)
	})
}
