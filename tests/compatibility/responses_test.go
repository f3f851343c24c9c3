package compatibility_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// drawClientCommand returns a request with an ID, whose outcome does not depend on the time.
func drawClientCommand(g *commandtest.Generator) command.Command {
	g.LogTime = time.Now().Add(5 * time.Minute).UnixMilli()
	for {
		if drawn := g.DrawCommand(); drawn.Kind().IsFromClient() && drawn.LeaseRenew == nil && drawn.Alarm == nil {
			if drawn.LeaseGrant != nil {
				drawn.LeaseGrant.TTL = longTTL
			}
			drawn.RequestID = cmp.Or(drawn.RequestID, fmt.Sprint(g.Uint64()))
			return drawn
		}
	}
}

// One member executes each request, and the other repeats the response that it has stored itself.
func TestReleasesGiveEqualResponses(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{
		MemberCount: 2, UsePreviousRelease: true, ServeFlags: []string{"--bcrypt-cost", "4"},
	})
	c.Members[1].Upgrade()
	connections := []*grpc.ClientConn{c.Members[0].NewClient().ActiveConnection(), c.Members[1].NewClient().ActiveConnection()}
	for _, kind := range []auth.OperationKind{auth.UserAdd, auth.UserGrantRole} {
		testassert.RequireOK(sendAuthCommand(t.Context(), connections[0], command.Command{Auth: &auth.Operation{Kind: kind, User: "root", Role: "root"}}))(t)
	}
	g, refusals, tokenCount := commandtest.NewGenerator(*mixedSeed), map[string]bool{}, 0
	for range 100 * *mixedRoundCount {
		ctx, drawn, first, send := t.Context(), drawClientCommand(g), g.IntN(2), sendCommand
		if drawn.Auth != nil {
			send = sendAuthCommand
		}
		if login, err := pb.NewAuthClient(connections[first]).Authenticate(ctx, &pb.AuthenticateRequest{Name: drawn.Identity.User, Password: userPassword}); err == nil {
			ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, login.Token)
			tokenCount++
		}
		expected, expectedErr := send(ctx, connections[first], drawn)
		actual, err := send(ctx, connections[1-first], drawn)
		switch {
		case expectedErr != nil:
			require.EqualError(t, err, expectedErr.Error(), "%+v", drawn)
			refusals[err.Error()] = true
		case drawn.Auth == nil: // A change of access may end that of its own repetition.
			require.NoError(t, err, "%+v", drawn)
			header := expected.GetHeader()
			header.MemberId, header.RaftTerm = actual.GetHeader().MemberId, actual.GetHeader().RaftTerm
			require.True(t, proto.Equal(expected, actual), "%+v\n%v\n%v", drawn, expected, actual)
			g.Revision = header.Revision
		}
	}
	require.Greater(t, len(refusals), 10)
	require.Positive(t, tokenCount)
	requireEqualHashes(t, c, uint64(g.Revision))
}
