package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestDigestIsRetriedOnMemberThatLagsBehindTheRaise(t *testing.T) {
	const digest = "d41d8cd98f007204a9800998ecf8427e"
	startLaggingFixture := func(first command.Command) *fixture {
		f := startFixture(t)
		testassert.RequireOK(f.backend.applyCommands(newFeatureCommand(command.FeatureBoundedApply)))(t)
		first.RequestID = command.EscapeRequestID(digest)
		f.backend.commitElsewhere(newFeatureCommand(command.FeatureStrictApply), first)
		return f
	}
	ctx := withMetadata(t, requestIDKey, digest)

	put := newPutCommand("key", "value")
	f := startLaggingFixture(put)
	testassert.RequireOK(pb.NewKVClient(f.dial()).Put(ctx, put.Put))(t)
	require.EqualValues(t, 2, f.backend.State().Revision())

	grant := command.Command{LeaseGrant: &pb.LeaseGrantRequest{TTL: defaultSessionTTL}}
	testassert.RequireOK(pb.NewLeaseClient(startLaggingFixture(grant).dial()).LeaseGrant(ctx, grant.LeaseGrant))(t)
	testassert.RequireOK(concurrencypb.NewLockClient(startLaggingFixture(grant).dial()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock")}))(t)

	role := &pb.AuthRoleAddRequest{Name: "role"}
	f = startLaggingFixture(command.Command{Auth: testassert.RequireOK(auth.NewOperation(role, 0))(t)})
	testassert.RequireOK(pb.NewAuthClient(f.dial()).RoleAdd(ctx, role))(t)
}
