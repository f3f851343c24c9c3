package state

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockKeepsItsCreatorThroughPutsWithdrawalsAndRestarts(t *testing.T) {
	h, address := newHarness(t), netip.MustParseAddrPort("[2001:db8::1]:4000")
	h.requireApplied(newGrantCommand(1))
	creation := newPutCommand("lock/1", "", 1)
	creation.Identity.User, creation.ClientAddress = "alice", address
	h.requireApplied(creation)
	createRevision := h.Revision()
	for _, key := range []string{"lock/1", "other/11", "other1", "other/2"} {
		h.requireApplied(newPutCommand(key, "", 1))
	}
	h.requireApplied(newWithdrawalCommand(createRevision, 2))
	h.restart()

	var locks []Lock
	hasMore, err := h.ScanLocks(t.Context(), LockQuery{LockLimit: 10, CandidateLimit: 10}, func(lock Lock) bool {
		locks = append(locks, lock)
		return true
	})
	require.NoError(t, err)
	require.False(t, hasMore)
	require.Len(t, locks, 1)
	holder := locks[0].Candidates[0]
	require.Equal(t, []any{"lock/", createRevision, "alice", address}, []any{locks[0].Prefix, holder.CreateRevision, holder.Creator.User, holder.Creator.Address})
	require.Positive(t, holder.Creator.Date)
}
