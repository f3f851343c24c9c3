package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
)

// uncoveredBackend stops while a call waits for coverage, as a member does in a deleted prefix.
type uncoveredBackend struct{ Backend }

func (uncoveredBackend) WaitForCoverage(context.Context) error { return rpctypes.ErrGRPCStopped }

func TestUncoveredUnlockReturnsNoLockOrCampaign(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Server) error{
		"Lock": func(ctx context.Context, member *Server) error { return member.callLock(ctx, "lock", 2) },
		"Campaign": func(ctx context.Context, member *Server) error {
			return getError(member.newLockService().Campaign(ctx, &concurrencypb.CampaignRequest{Name: []byte("lock"), Lease: 2}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithdrawalFixture(t)
			member, revision := f.newMember(uncoveredBackend{f.backend}), f.backend.machine.Revision()
			waiting := runAsync(func() error { return call(t.Context(), member) })
			f.waitForRevision(revision + 1)
			f.unlockKey("lock/1")
			require.ErrorIs(t, <-waiting, rpctypes.ErrGRPCStopped)
		})
	}
}
