package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/lease"
)

func TestLoggedSuspensionReachesTheLeaseTimersOfAnotherReplica(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		proposer, other := f.members[0], f.members[1]
		f.writeUntil(proposer, "both members serve", func() bool { return proposer.replica != nil && other.replica != nil })
		require.False(f.t, other.replica.Leases().IsSuspended())
		_, err := proposer.replica.Propose(f.ctx, lease.NewSuspensionCommand())
		require.NoError(f.t, err)
		require.NoError(f.t, other.replica.Barrier(f.ctx))
		require.True(f.t, other.replica.Leases().IsSuspended())
	})
}
