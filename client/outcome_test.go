package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// unrecordedRefusals precede the lookup of the request ID, so they say nothing about other attempts.
var unrecordedRefusals = []error{
	rpctypes.ErrGRPCTooManyOps, rpctypes.ErrGRPCRequestTooLarge, rpctypes.ErrGRPCCorrupt, rpctypes.ErrGRPCNoSpace,
	rpctypes.ErrGRPCUserNotFound, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCPermissionDenied,
	state.ErrRequestIDReused, state.ErrRequestIDTooOld, state.ErrRequestIDInFuture,
	status.Error(codes.FailedPrecondition, "an error of a later release"),
}

func TestRefusalIsReportedOnlyIfNoAttemptMayHaveApplied(t *testing.T) {
	for _, refusal := range unrecordedRefusals {
		t.Run(rpctypes.ErrorDesc(refusal), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, withoutTimeout, failWith(refusal, rpctypes.ErrGRPCStopped, refusal))
				_, err := cluster.Put(t.Context(), "key", "value")
				require.ErrorContains(t, err, rpctypes.ErrorDesc(refusal))
				_, err = cluster.Put(t.Context(), "key", "value")
				require.ErrorIs(t, err, rpctypes.ErrTimeout)

				cluster = startCluster(t, withHedging, func(_ context.Context, callIndex int) (int64, error) {
					if callIndex > 0 {
						return 0, refusal
					}
					time.Sleep(time.Second)
					return 1, nil
				})
				_, err = cluster.Put(t.Context(), "key", "value")
				time.Sleep(time.Second) // The handler of the first copy ends.
				require.NoError(t, err)
			})
		})
	}
}

func TestLockHasUnknownOutcomeIfItsFailoverIsRefused(t *testing.T) {
	for _, refusal := range append(unrecordedRefusals, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Run(rpctypes.ErrorDesc(refusal), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn, _, calls := startProbedCluster(t, true)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				result := startLock(ctx, conn)
				(<-calls).result <- rpctypes.ErrGRPCStopped
				(<-calls).result <- refusal
				require.ErrorIs(t, <-result, rpctypes.ErrGRPCTimeout)
			})
		})
	}
}

// clientv3 repeats these writes after Unavailable, and each repetition would get its own request ID.
func TestRepeatableWritesEndAfterMaxAttempts(t *testing.T) {
	for name, write := range map[string]func(context.Context, *clientv3.Client) (any, error){
		"Grant":  func(ctx context.Context, etcd *clientv3.Client) (any, error) { return etcd.Grant(ctx, 10) },
		"Revoke": func(ctx context.Context, etcd *clientv3.Client) (any, error) { return etcd.Revoke(ctx, 1) },
		"AlarmDisarm": func(ctx context.Context, etcd *clientv3.Client) (any, error) {
			return etcd.AlarmDisarm(ctx, &clientv3.AlarmMember{MemberID: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				attempts := make(chan struct{}, 1000)
				server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
					if method, _ := grpc.Method(stream.Context()); method != "/tailrace.Member/Probe" {
						attempts <- struct{}{}
					}
					return rpctypes.ErrGRPCTimeout
				}))
				_, err := write(t.Context(), connectInMemory(t, withoutTimeout, []*grpc.Server{server}))
				require.ErrorIs(t, err, rpctypes.ErrTimeout)
				require.Len(t, attempts, withoutTimeout.MaxAttempts)
			})
		})
	}
}

func TestWithRequestIDReplacesInheritedID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, withoutTimeout, failWith())
		_, err := cluster.Put(client.WithRequestID(client.WithRequestID(t.Context(), "first"), "second"), "key", "value")
		require.NoError(t, err)
		require.Equal(t, []string{"second"}, cluster.getCalls()[0].metadata[client.RequestIDKey])
	})
}

// clientv3 itself repeats such a call 100 times, which takes about a second.
func TestCallsEndSoonAfterClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, client.Options{}, failWith())
		require.NoError(t, cluster.Close())
		startTime := time.Now()
		_, err := cluster.Get(t.Context(), "key")
		require.Less(t, time.Since(startTime), 3*time.Second)
		require.True(t, clientv3.IsConnCanceled(err), err)
		require.True(t, clientv3.IsConnCanceled(<-startLock(t.Context(), cluster.ActiveConnection())))
	})
}

// Members take an empty ID as none, so a retry under it would apply again.
func TestEmptyRequestIDIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, withoutTimeout, failWith())
		_, err := cluster.Put(client.WithRequestID(t.Context(), ""), "key", "value")
		require.NoError(t, err)
		require.NotEmpty(t, cluster.getCalls()[0].metadata[client.RequestIDKey][0])
	})
}

// Members give this error to a caller whose certificate names its user.
func TestRetryReportsMissingUser(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		var attemptCount atomic.Int64
		server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			if method, _ := grpc.Method(stream.Context()); method != pb.Auth_UserDelete_FullMethodName {
				return status.Error(codes.Unimplemented, "unknown method")
			} else if attemptCount.Add(1) == 1 {
				return rpctypes.ErrGRPCStopped
			}
			return rpctypes.ErrGRPCUserNotFound
		}))
		_, err = connectInMemory(t, withoutTimeout, []*grpc.Server{server}).UserDelete(t.Context(), "absent")
	})
	assert.ErrorIs(knownbug.ExpectFailure(t, "7.41"), err, rpctypes.ErrUserNotFound)
}
