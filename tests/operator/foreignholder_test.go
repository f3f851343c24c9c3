package operator_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// Every key under a lock's name is a candidate, also one that is not named after a lease.
func TestLocksShowsPlainKeyThatBlocksLock(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1})
	f.putKey(f.root, "/app/lock/note", "value")
	session := testassert.RequireOK(concurrency.NewSession(f.root))(t)
	require.ErrorIs(t, concurrency.NewMutex(session, "/app/lock").TryLock(t.Context()), concurrency.ErrLocked)
	assert.Contains(t, f.requireOutput("root", "locks", "/app/lock"), "/app/lock/note")
}
