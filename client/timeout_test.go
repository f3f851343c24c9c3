package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// startSlowCluster returns a function that sends one put with a deadline of 5 s.
func startSlowCluster(t *testing.T, latency time.Duration) (sendPut func() error) {
	cluster := startCluster(t, client.Options{}, func(ctx context.Context, _ int) (int64, error) {
		select {
		case <-ctx.Done():
		case <-time.After(latency):
		}
		return 1, ctx.Err()
	})
	return func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := cluster.Put(ctx, "key", "value")
		return err
	}
}

func TestAttemptTimeoutFollowsSlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 3 * time.Second
		sendPut := startSlowCluster(t, latency)
		require.NoError(t, sendPut())
		require.NoError(t, sendPut())
		startTime := time.Now()
		require.NoError(t, sendPut())
		require.Equal(t, latency, time.Since(startTime))
	})
}

func TestPutSucceedsWithLatencyJustBelowItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.NoError(t, startSlowCluster(t, 4500*time.Millisecond)()) })
}

func TestCallTakesFirstFinalOutcomeOfOverlappingAttempts(t *testing.T) {
	for name, test := range map[string]struct {
		firstLatency     time.Duration
		firstErr         error
		expectedRevision int64
	}{
		"first attempt":  {1200 * time.Millisecond, nil, 1},
		"second attempt": {time.Minute, nil, 2},
		"late refusal":   {1200 * time.Millisecond, rpctypes.ErrGRPCNoSpace, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, client.Options{DisableHedging: true}, func(ctx context.Context, callIndex int) (int64, error) {
					latency, err := time.Second, error(nil)
					if callIndex == 0 {
						latency, err = test.firstLatency, test.firstErr
					}
					select {
					case <-ctx.Done():
						return 0, ctx.Err()
					case <-time.After(latency):
						return int64(callIndex + 1), err
					}
				})
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				require.Equal(t, test.expectedRevision, testassert.RequireOK(cluster.Put(ctx, "key", "value"))(t).Header.Revision)
				require.Len(t, cluster.getCalls(), 2)
			})
		})
	}
}

// Watch streams can spread only onto a member that the client has connected to again.
func TestReconnectionStaysFrequentInLongAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		conn := testassert.RequireOK(grpc.NewClient("passthrough:///member.invalid:1", append(client.DialOptions(client.Options{}),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
				dialCount.Add(1)
				return nil, errors.New("connection refused")
			}))...))(t)
		defer conn.Close()
		conn.Connect()
		time.Sleep(10 * time.Minute)
		dialCount.Store(0)
		time.Sleep(25 * time.Second)
		require.GreaterOrEqual(t, dialCount.Load(), int64(10))
	})
}
