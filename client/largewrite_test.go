package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestLargeWriteIsRepeatedOnlyForAFaultOfItsMember(t *testing.T) {
	for name, test := range map[string]struct {
		options client.Options
		// The first copy is answered after firstLatency. With isPaused, its member answers no probe meanwhile.
		firstLatency      time.Duration
		isPaused          bool
		expectedCopyCount int64
		maxLatency        time.Duration
	}{
		"congested cluster":             {client.Options{}, 4 * time.Second, false, 1, 4 * time.Second},
		"paused member":                 {client.Options{}, time.Hour, true, 2, 1300 * time.Millisecond},
		"paused member without hedging": {client.Options{DisableHedging: true}, time.Hour, true, 2, 2100 * time.Millisecond},
		"lost request":                  {client.Options{}, time.Hour, false, 2, 8100 * time.Millisecond},
	} {
		for suffix, timeout := range map[string]time.Duration{"/deadline": time.Minute, "/no deadline": 0} {
			t.Run(name+suffix, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var copyCount atomic.Int64
					var servers []*grpc.Server
					for index := range uint64(3) {
						var isPaused atomic.Bool
						servers = append(servers, grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
							header := &pb.ResponseHeader{ClusterId: 1, MemberId: index + 1, Revision: 1}
							response, latency := any(header), time.Duration(0)
							if method, _ := grpc.MethodFromServerStream(stream); method == pb.KV_Put_FullMethodName {
								if response = (&pb.PutResponse{Header: header}); copyCount.Add(1) == 1 {
									isPaused.Store(test.isPaused)
									latency = test.firstLatency
								}
							}
							if isPaused.Load() {
								latency = test.firstLatency
							}
							select {
							case <-stream.Context().Done():
								return stream.Context().Err()
							case <-time.After(latency):
								return stream.SendMsg(response)
							}
						})))
					}
					etcd, ctx := connectInMemory(t, test.options, servers), t.Context()
					if timeout != 0 {
						var cancel context.CancelFunc
						ctx, cancel = context.WithTimeout(ctx, timeout)
						defer cancel()
					}
					startTime := time.Now()
					testassert.RequireOK(etcd.Put(ctx, "key", strings.Repeat("v", 8<<10)))(t)
					assert.Equal(t, test.expectedCopyCount, copyCount.Load())
					assert.LessOrEqual(t, time.Since(startTime), test.maxLatency)
				})
			})
		}
	}
}

func TestOverloadTimeoutEndsOnlyLargeWrites(t *testing.T) {
	const overloadTime = 3 * time.Second
	for name, test := range map[string]struct {
		timeout       time.Duration
		valueBytes    int
		expectedError error
	}{
		"large write": {time.Second, 8 << 10, rpctypes.ErrTooManyRequests},
		"small write": {time.Second, 1, nil},
		"no timeout":  {0, 8 << 10, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime, header := time.Now(), &pb.ResponseHeader{ClusterId: 1, MemberId: 1, Revision: 1}
				server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
					if method, _ := grpc.MethodFromServerStream(stream); method != pb.KV_Put_FullMethodName {
						return stream.SendMsg(header)
					}
					if time.Since(startTime) < overloadTime {
						return rpctypes.ErrGRPCRequestTooManyRequests
					}
					return stream.SendMsg(&pb.PutResponse{Header: header})
				}))
				etcd := connectInMemory(t, client.Options{OverloadTimeout: test.timeout, MaxAttempts: 100}, []*grpc.Server{server})
				_, err := etcd.Put(t.Context(), "key", strings.Repeat("v", test.valueBytes))
				assert.ErrorIs(t, err, test.expectedError)
			})
		})
	}
}
