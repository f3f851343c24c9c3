package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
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
	var err error
	synctest.Test(t, func(t *testing.T) { err = startSlowCluster(t, 4500*time.Millisecond)() })
	assert.NoError(knownbug.ExpectFailure(t, "7.18", knownbug.Always), err)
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
