package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

var (
	bidirectional = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	// payloadSizes straddles the limits of a frame, a window and a message.
	payloadSizes = []int{0, 1, maxFrameBytes - prefixBytes, maxFrameBytes - prefixBytes + 1, defaultWindowBytes, streamWindowBytes, testMessageSize}
)

func newPayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(payload)
	return payload
}

func invokeAsync(ctx context.Context, conn *grpc.ClientConn, path string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- conn.Invoke(ctx, path, new([]byte), new([]byte)) }()
	return result
}

func TestConcurrentCallsOfAllSizes(t *testing.T) {
	f := startFixture(t, func(config *Config) { config.MaxStreams = 20 })
	var calls errgroup.Group
	for _, conn := range []*grpc.ClientConn{f.dial(), f.dial(grpc.WithStaticStreamWindowSize(defaultWindowBytes)), f.dial(grpc.WithStaticStreamWindowSize(1<<30), grpc.WithStaticConnWindowSize(1<<30))} {
		for index := range 8 * len(payloadSizes) {
			calls.Go(func() error {
				request, response := newPayload(payloadSizes[index%len(payloadSizes)]), []byte(nil)
				err := conn.Invoke(t.Context(), []string{asyncPath, unaryPath}[index%2], &request, &response)
				if err == nil && !bytes.Equal(request, response) {
					err = fmt.Errorf("the response to %d bytes differs", len(request))
				}
				return err
			})
		}
	}
	require.NoError(t, calls.Wait())
}

func TestStreamKeepsOrderAndMetadata(t *testing.T) {
	value := string(newPayload(20_000)) // It needs CONTINUATION frames.
	ctx := metadata.AppendToOutgoingContext(t.Context(), "echo-bin", value, "echo-bin", "\x00")
	stream, err := startFixture(t).dial().NewStream(ctx, bidirectional, streamPath)
	require.NoError(t, err)
	messageCount := 10 * len(payloadSizes)
	var sender errgroup.Group
	sender.Go(func() error {
		for index := range messageCount {
			if err := stream.SendMsg(new(newPayload(payloadSizes[index%len(payloadSizes)]))); err != nil {
				return err
			}
		}
		return stream.CloseSend()
	})
	var response []byte
	for index := range messageCount {
		require.NoError(t, stream.RecvMsg(&response))
		require.True(t, bytes.Equal(newPayload(payloadSizes[index%len(payloadSizes)]), response), "message %d", index)
	}
	require.ErrorIs(t, stream.RecvMsg(&response), io.EOF)
	require.NoError(t, sender.Wait())
	headers, err := stream.Header()
	require.NoError(t, err)
	require.Equal(t, []string{value, "\x00"}, headers["echo-bin"])
	require.Equal(t, []string{value, "\x00"}, stream.Trailer()["echo-bin"])
}

func TestMessageLimitAndCompression(t *testing.T) {
	conn := startFixture(t).dial()
	for _, path := range []string{asyncPath, unaryPath, streamPath} {
		for _, options := range [][]grpc.CallOption{nil, {grpc.UseCompressor(gzip.Name)}} {
			request, response := bytes.Repeat([]byte{'v'}, testMessageSize), []byte(nil)
			require.NoError(t, conn.Invoke(t.Context(), path, &request, &response, options...))
			require.True(t, bytes.Equal(request, response))
			err := conn.Invoke(t.Context(), path, new(append(request, 0)), &response, options...)
			require.Equal(t, codes.ResourceExhausted, status.Code(err), "%s: %v", path, err)
		}
	}
	require.Equal(t, codes.Unimplemented, status.Code(<-invokeAsync(t.Context(), conn, "/test/Missing")))
}

func TestStatusKeepsMessageAndDetails(t *testing.T) {
	f := startFixture(t)
	expected, err := status.New(codes.NotFound, " 100% é\r\n"+strings.Repeat("x", 20_000)+" ").WithDetails(wrapperspb.String("detail"))
	require.NoError(t, err)
	result := invokeAsync(t.Context(), f.dial(), heldPath)
	(<-f.held).Finish(nil, expected.Err())
	require.True(t, proto.Equal(expected.Proto(), status.Convert(<-result).Proto()))
}

func TestContextCarriesCallAndEndsWithIt(t *testing.T) {
	f := startFixture(t)
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "token", "secret"), time.Hour)
	defer cancel()
	result := invokeAsync(ctx, f.dial(), heldPath)
	call := <-f.held
	defer call.Finish(new([]byte), nil)
	derived, cancelDerived := context.WithCancel(call)
	defer cancelDerived()

	require.Equal(t, []string{"secret"}, GetMetadata(derived, "token"))
	client, _ := peer.FromContext(derived)
	require.Equal(t, f.address, client.LocalAddr.String())
	deadline, _ := derived.Deadline()
	require.WithinDuration(t, time.Now().Add(time.Hour), deadline, testTimeout)
	require.NoError(t, call.Err())
	cancel()
	<-derived.Done()
	require.ErrorIs(t, call.Err(), context.Canceled)
	require.Equal(t, codes.Canceled, status.Code(<-result))
}

func TestAbortCancelsCallsAndWaitsForThem(t *testing.T) {
	f := startFixture(t)
	result := invokeAsync(t.Context(), f.dial(), heldPath)
	call := <-f.held
	f.server.Abort()
	stopped := make(chan struct{}, 1)
	go func() {
		f.server.Wait()
		stopped <- struct{}{}
	}()
	require.Equal(t, codes.Unavailable, status.Code(<-result))
	require.ErrorIs(t, call.Err(), context.Canceled)
	require.Empty(t, stopped)
	call.Finish(new([]byte), nil)
	<-stopped
}
