package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/client"
)

// refuseAfter uses the one token error that clientv3 passes on if it has no password.
func refuseAfter(ctx context.Context, delay time.Duration) (int64, error) {
	select {
	case <-time.After(delay):
		return 0, rpctypes.ErrGRPCUserEmpty
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func sendPutWithDeadline(t *testing.T, cluster *fakeCluster) error {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := cluster.Put(ctx, "key", "value")
	return err
}

func TestSlowTokenRefusalOfEveryCopyIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, client.Options{}, func(ctx context.Context, _ int) (int64, error) { return refuseAfter(ctx, 1100*time.Millisecond) })
		require.ErrorIs(t, sendPutWithDeadline(t, cluster), rpctypes.ErrUserEmpty)
	})
}

func TestSlowTokenRefusalExtendsTimeoutOfNextWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, client.Options{}, func(ctx context.Context, _ int) (int64, error) { return refuseAfter(ctx, 3*time.Second) })
		require.ErrorIs(t, sendPutWithDeadline(t, cluster), rpctypes.ErrTimeout, "the second attempt was canceled, and may have applied")
		require.ErrorIs(t, sendPutWithDeadline(t, cluster), rpctypes.ErrUserEmpty)
	})
}

func TestTokenRefusalIsHiddenIfLateCopyMayHaveApplied(t *testing.T) {
	for _, failureDelay := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, client.Options{}, func(ctx context.Context, callIndex int) (int64, error) {
				if callIndex > 0 {
					return refuseAfter(ctx, 1100*time.Millisecond)
				}
				_, _ = refuseAfter(ctx, failureDelay)
				return 0, rpctypes.ErrGRPCStopped
			})
			require.ErrorIs(t, sendPutWithDeadline(t, cluster), rpctypes.ErrTimeout)
		})
	}
}
