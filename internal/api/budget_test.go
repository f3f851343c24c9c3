package api

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state"
)

// testLimits are those of a member with 2 GiB.
var testLimits = budget.DivideMemory(2<<30, 0).Clients

func TestLargeReadsWaitForMemoryAndAllSucceed(t *testing.T) {
	f := startFixture(t)
	kv, request := pb.NewKVClient(f.dial()), putLargeRange(t, f)
	var reads errgroup.Group
	for range 60 {
		reads.Go(func() error {
			response, err := kv.Range(t.Context(), request)
			if err == nil && len(response.Kvs) != largeKeyCount {
				err = fmt.Errorf("response has %d of %d keys", len(response.Kvs), largeKeyCount)
			}
			return err
		})
	}
	require.NoError(t, reads.Wait())
}

func TestReadAboveTheBudgetIsRefusedAndHoldsNothing(t *testing.T) {
	limits := budget.Unlimited
	limits.ResponseBytes = 64 << 20
	clients := budget.NewClients(limits)
	ctx := budget.WithClient(t.Context(), clients.Admit(netip.Addr{}, func() {}))
	var attempts []int64
	err := runRead(ctx, func(maxBytes int64) error {
		require.Greater(t, clients.GetStatistics().ResponseBytes, maxBytes)
		attempts = append(attempts, maxBytes)
		return state.ErrResponseTooLarge
	})
	require.ErrorIs(t, err, state.ErrResponseTooLarge)
	require.Equal(t, []int64{2 << 20, 16 << 20, 24 << 20}, attempts)
	require.Zero(t, clients.GetStatistics().ResponseBytes)
}
