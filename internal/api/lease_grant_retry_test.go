package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestRetriedGrantGetsItsLeaseAfterAnotherUserHasAttachedAKey(t *testing.T) {
	f := startUndelayedFixture(t)
	f.enableAuth(t)
	leases, ctx := pb.NewLeaseClient(f.dial()), withMetadata(t, "token", f.issueToken(t, "alice"), requestIDKey, "id")
	first := testassert.RequireOK(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600}))(t)
	f.applyAsRoot(command.Command{Put: commandtest.NewPut("root/key", "", first.ID)})
	retry := testassert.RequireOK(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600}))(t)
	assert.Equal(t, first.ID, retry.ID)
	assert.InDelta(t, 570, retry.TTL, 30)
}
