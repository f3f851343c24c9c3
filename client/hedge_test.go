package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

var withHedging = client.Options{AttemptTimeout: time.Hour, MaxAttempts: 3}

func TestLateWriteIsHedgedUnderOneID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, withHedging, func(ctx context.Context, callIndex int) (int64, error) {
			if callIndex == 0 {
				<-ctx.Done()
			}
			return 7, ctx.Err()
		})
		response, err := cluster.Put(t.Context(), "key", "value")
		require.NoError(t, err)
		calls := cluster.getCalls()
		require.Len(t, calls, 2)
		assert.NotEqual(t, calls[0].memberIndex, calls[1].memberIndex)
		assert.Equal(t, calls[0].metadata[client.RequestIDKey], calls[1].metadata[client.RequestIDKey])
		assert.EqualValues(t, calls[1].memberIndex, response.Header.MemberId)
		assert.EqualValues(t, 7, response.Header.Revision)
	})
}

func TestRefusalOfOneCopyIsNotTheOutcome(t *testing.T) {
	for name, test := range map[string]struct{ firstErr, expected error }{
		"the other copy succeeds":        {nil, nil},
		"the other copy is refused":      {rpctypes.ErrGRPCNoSpace, rpctypes.ErrNoSpace},
		"the other copy's fate is known": {rpctypes.ErrGRPCLeaseNotFound, rpctypes.ErrLeaseNotFound},
		"the other copy times out":       {rpctypes.ErrGRPCTimeout, rpctypes.ErrTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				isRefused := make(chan struct{})
				cluster := startCluster(t, withHedging, func(_ context.Context, callIndex int) (int64, error) {
					switch callIndex {
					case 0:
						<-isRefused
						time.Sleep(50 * time.Millisecond) // The refusal arrives first.
						return 1, test.firstErr
					case 1:
						close(isRefused)
					}
					return 0, rpctypes.ErrGRPCNoSpace
				})
				_, err := cluster.Put(t.Context(), "key", "value")
				assert.ErrorIs(t, err, test.expected)
			})
		})
	}
}

func TestOutageCausesFewHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, savedHedgeCount = 200, 20
		cluster := startCluster(t, withHedging, func(ctx context.Context, _ int) (int64, error) {
			<-ctx.Done()
			return 0, ctx.Err()
		})
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() { _, _ = cluster.Put(ctx, "key", "value") })
		}
		time.Sleep(5 * time.Second) // Any further hedge is due by now.
		cancel()
		calls.Wait()
		assert.Len(t, cluster.getCalls(), callCount+savedHedgeCount)
	})
}

func TestOutageAddsNoAttemptsOnceItIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 100
		cluster := startCluster(t, client.Options{}, func(ctx context.Context, _ int) (int64, error) {
			if len(metadata.ValueFromIncomingContext(ctx, client.RequestIDKey)) > 0 {
				<-ctx.Done()
			}
			return 1, ctx.Err()
		})
		countWriteAttempts := func() int {
			startCount := len(cluster.getCalls())
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			var calls sync.WaitGroup
			for range callCount {
				calls.Go(func() { _, _ = cluster.Put(ctx, "key", "value") })
				testassert.RequireOK(cluster.Get(ctx, "key", clientv3.WithSerializable()))(t)
			}
			calls.Wait()
			return len(cluster.getCalls()) - startCount - callCount
		}
		require.Greater(t, countWriteAttempts(), callCount)
		require.Equal(t, callCount, countWriteAttempts())
	})
}

func TestBarelyLateCallsLeaveCreditForStalledCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, hedgeDelay = 100, 250 * time.Millisecond
		var hasStalled atomic.Bool
		cluster := startCluster(t, withHedging, func(ctx context.Context, _ int) (int64, error) {
			if metadata.ValueFromIncomingContext(ctx, client.RequestIDKey)[0] != "stalled" {
				time.Sleep(hedgeDelay * 6 / 5)
			} else if !hasStalled.Swap(true) {
				<-ctx.Done()
			}
			return 1, ctx.Err()
		})
		// These calls are canceled while late, so they earn no credit.
		ctx, cancel := context.WithTimeout(t.Context(), hedgeDelay*11/10)
		defer cancel()
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() { _, _ = cluster.Put(ctx, "key", "value") })
		}
		calls.Wait()
		ctx, cancel = context.WithTimeout(client.WithRequestID(t.Context(), "stalled"), 2*hedgeDelay)
		defer cancel()
		testassert.RequireOK(cluster.Put(ctx, "key", "value"))(t)
		time.Sleep(hedgeDelay) // The handlers of the hedges end.
	})
}

func TestRecordedErrorOfHedgeEndsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, withHedging, func(ctx context.Context, callIndex int) (int64, error) {
			if callIndex == 0 {
				<-ctx.Done()
			}
			return 0, rpctypes.ErrGRPCLeaseNotFound
		})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := cluster.Put(ctx, "key", "value")
		require.ErrorIs(t, err, rpctypes.ErrLeaseNotFound)
	})
}

func TestRefusalOfOneCallerLeavesTheHedgesOfAnother(t *testing.T) {
	var latency time.Duration
	synctest.Test(t, func(t *testing.T) {
		var hasStalled atomic.Bool
		cluster := startCluster(t, withHedging, func(ctx context.Context, _ int) (int64, error) {
			if metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC)[0] == "limited" {
				return 0, rpctypes.ErrGRPCRequestTooManyRequests
			} else if !hasStalled.Swap(true) {
				<-ctx.Done()
			}
			return 1, ctx.Err()
		})
		_, err := cluster.Put(metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, "limited"), "key", "value")
		require.ErrorIs(t, err, rpctypes.ErrTooManyRequests)
		startTime := time.Now()
		testassert.RequireOK(cluster.Put(metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, "other"), "key", "value"))(t)
		latency = time.Since(startTime)
	})
	assert.LessOrEqual(t, latency, 500*time.Millisecond, "the simulated time exceeds twice the hedge delay")
}
