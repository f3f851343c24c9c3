package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func newWithdrawalCommand(createRevision, version int64) command.Command {
	return command.Command{Withdrawal: &command.Withdrawal{Key: []byte("lock/1"), CreateRevision: createRevision, Version: version}}
}

// Calls put the key, and fail in any order. Withdrawals are repeated, and arrive after the key was created again.
func TestKeyExistsExactlyWhileOnePutIsNotWithdrawn(t *testing.T) {
	random, h := rand.New(rand.NewPCG(1, 0)), newHarness(t)
	h.requireApplied(newGrantCommand(1))
	var withdrawals []command.Command
	var createRevision, version int64
	activeVersions := map[int64]bool{}
	for range 3000 {
		switch choice := random.IntN(200); {
		case choice < 40 || len(withdrawals) == 0:
			h.requireApplied(newPutCommand("lock/1", "", 1))
			if version++; len(activeVersions) == 0 {
				createRevision, version = h.Revision(), 1
			}
			activeVersions[version] = true
			withdrawals = append(withdrawals, newWithdrawalCommand(createRevision, version))
		case choice < 44:
			h.requireApplied(command.Command{DeleteRange: &pb.DeleteRangeRequest{Key: []byte("lock/1")}})
			clear(activeVersions)
		case choice < 45:
			h.restart()
		default:
			encoded := command.Encode(withdrawals[len(withdrawals)-1-random.IntN(min(len(withdrawals), 6))])
			c := testassert.RequireOK(command.Decode(encoded))(t)
			h.requireApplied(c)
			if c.Withdrawal.CreateRevision == createRevision {
				delete(activeVersions, c.Withdrawal.Version)
			}
		}
		require.Len(t, h.listKeys(), min(len(activeVersions), 1))
	}
}

func TestWithdrawnVersionsTakeBoundedSpace(t *testing.T) {
	var withdrawn attachment
	for version := int64(2); version < 1000; version += 2 {
		withdrawn.addVersion(version)
	}
	require.Len(t, withdrawn.runs, maxWithdrawnRuns)
	withdrawn.addVersion(3)
	require.Equal(t, versionRun{2, 4}, withdrawn.runs[0])
}
