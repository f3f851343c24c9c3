package api

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestHeartbeatsLastWhileTheMemberIsReady(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	stream := testassert.RequireOK(f.dial().NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, "/tailrace.Member/Heartbeats"))(t)
	require.NoError(t, stream.SendMsg(durationpb.New(-time.Hour)))
	results := make(chan error, 1000)
	go func() {
		for err := error(nil); err == nil; results <- err {
			err = stream.RecvMsg(new(emptypb.Empty))
		}
	}()
	startTime := time.Now()
	for range 4 {
		require.NoError(t, <-results)
	}
	require.GreaterOrEqual(t, time.Since(startTime), 2*minHeartbeatInterval)

	f.backend.isUnreachable.Store(true)
	waitUntil(t, func() bool { return !f.server.isReady(t.Context()) })
	waitUntil(t, func() bool {
		select {
		case err := <-results:
			require.NoError(t, err)
			return false
		case <-time.After(10 * minHeartbeatInterval):
			return true
		}
	})
	f.backend.isUnreachable.Store(false)
	require.NoError(t, <-results)

	f.server.drain()
	waitUntil(t, func() bool { return <-results == io.EOF }) //nolint:errorlint // gRPC does not wrap it.
}
