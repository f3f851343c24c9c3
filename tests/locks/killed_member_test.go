package locks_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestLockOnKilledMemberLeavesNoOwner(t *testing.T) {
	ctx, c := startTest(t), startCluster(t, testcluster.Options{MemberCount: 2})
	client, killed := c.Members[0].NewClient(), c.Members[1]
	ownerKey := testassert.RequireOK(acquireLock(ctx, client, "lock", grantLease(ctx, t, client)))(t)
	waiter, leaseID, result := killed.NewClient(), grantLease(ctx, t, client), make(chan error, 1)
	go func() { result <- getError(acquireLock(ctx, waiter, "lock", leaseID)) }()
	testassert.WaitUntil(t, "the call is queued", func() bool { return countKeys(ctx, t, client, "lock/") == 2 })
	killed.Kill()
	require.Error(t, <-result)
	killed.Restart()
	require.NoError(t, releaseLock(ctx, client, ownerKey))
	assert.Zero(knownbug.ExpectFailure(t, "9.9"), countKeys(ctx, t, client, "lock/"))
}
