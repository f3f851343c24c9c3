package transport

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const testMethod = "/test/Echo"

func newDialer(t *testing.T) *Dialer {
	dialer, err := NewDialer(nil, 0)
	require.NoError(t, err)
	t.Cleanup(dialer.Close)
	return dialer
}

// resultHandler collects the messages of a call.
type resultHandler struct {
	message pb.PutRequest
	result  chan error
}

func (h *resultHandler) HandleMessage(data []byte) error { return proto.Unmarshal(data, &h.message) }

func (h *resultHandler) HandleEnd(err error) { h.result <- err }

func startCall(t *testing.T, conn *Conn, deadline time.Time, request *pb.PutRequest) *resultHandler {
	handler := &resultHandler{result: make(chan error, 1)}
	require.True(t, conn.StartCall(testMethod, deadline, request, handler))
	return handler
}

// startServer returns a connection to grpc-go's server, which passes every call to handle.
func startServer(t *testing.T, handle func(grpc.ServerStream) error, options ...grpc.ServerOption) (*Conn, *grpc.Server) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(append(options, grpc.MaxRecvMsgSize(1<<30),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return handle(stream) }))...)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	conn, err := newDialer(t).Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	return conn, server
}

func echoMessages(stream grpc.ServerStream) error {
	for {
		var message pb.PutRequest
		if stream.RecvMsg(&message) != nil {
			return nil //nolint:nilerr // The request has ended.
		}
		if err := stream.SendMsg(&message); err != nil {
			return err
		}
	}
}

func getDeadline() time.Time { return time.Now().Add(time.Minute) }

func callEmpty(ctx context.Context, conn *Conn, deadline time.Time, metadata ...Header) error {
	return conn.Call(ctx, testMethod, deadline, &pb.PutRequest{}, &pb.PutRequest{}, metadata...)
}

// newMessage returns messages that are empty, around a frame's size, and above every window.
func newMessage(index int) *pb.PutRequest {
	sizes := []int{0, 1, 1000, maxFrameSize - 10, maxFrameSize, 300_000, receiveWindow + 1}
	return &pb.PutRequest{Value: bytes.Repeat([]byte{byte(index)}, sizes[index%len(sizes)])}
}

func TestConcurrentCallsObeyStreamLimitAndWindows(t *testing.T) {
	t.Parallel()
	conn, _ := startServer(t, echoMessages, grpc.MaxConcurrentStreams(3), grpc.StaticStreamWindowSize(1<<16), grpc.HeaderTableSize(100))
	var callers sync.WaitGroup
	for index := range 50 {
		callers.Go(func() {
			var response pb.PutRequest
			assert.NoError(t, conn.Call(context.Background(), testMethod, getDeadline(), newMessage(index), &response))
			assert.True(t, bytes.Equal(newMessage(index).Value, response.Value), "response %d", index)
		})
	}
	callers.Wait()
}

func TestStreamKeepsMessagesInOrder(t *testing.T) {
	t.Parallel()
	const messageCount = 30
	conn, _ := startServer(t, echoMessages)
	ctx, cancel := context.WithCancel(t.Context())
	stream, err := conn.OpenStream(ctx, testMethod, getDeadline())
	require.NoError(t, err)
	var sender sync.WaitGroup
	sender.Go(func() {
		for index := range messageCount {
			assert.NoError(t, stream.Send(newMessage(index)))
		}
	})
	var response pb.PutRequest
	for index := range messageCount {
		require.NoError(t, stream.Receive(&response))
		require.True(t, bytes.Equal(newMessage(index).Value, response.Value), "response %d", index)
	}
	sender.Wait()
	cancel()
	assert.Equal(t, codes.Canceled, status.Code(stream.Receive(&response)))
	assert.Equal(t, codes.Canceled, status.Code(stream.Send(&response)))
}

func TestStartedCallEndsInItsHandler(t *testing.T) {
	t.Parallel()
	conn, _ := startServer(t, func(stream grpc.ServerStream) error {
		var request pb.PutRequest
		if err := stream.RecvMsg(&request); err != nil || request.Lease < 0 {
			<-stream.Context().Done()
			return stream.Context().Err()
		}
		return stream.SendMsg(newMessage(int(request.Lease)))
	}, grpc.MaxConcurrentStreams(2), grpc.StaticStreamWindowSize(1<<16))
	for index := range 14 {
		handler := startCall(t, conn, getDeadline(), &pb.PutRequest{Lease: int64(index)})
		require.NoError(t, <-handler.result)
		require.True(t, bytes.Equal(newMessage(index).Value, handler.message.Value), "response %d", index)
	}
	unanswered := &pb.PutRequest{Lease: -1}
	assert.False(t, conn.StartCall(testMethod, getDeadline(), &pb.PutRequest{Value: make([]byte, 1<<16)}, nil), "beyond the window")
	assert.Equal(t, codes.DeadlineExceeded, status.Code(<-startCall(t, conn, time.Now().Add(50*time.Millisecond), unanswered).result))
	startCall(t, conn, getDeadline(), unanswered)
	last := startCall(t, conn, getDeadline(), unanswered)
	assert.False(t, conn.StartCall(testMethod, getDeadline(), unanswered, nil), "beyond the limit of streams")
	conn.Close()
	assert.Equal(t, codes.Unavailable, status.Code(<-last.result))
}

func TestConsumeTakesEachMessageUntilItsHandlerFails(t *testing.T) {
	t.Parallel()
	const messageCount = 30
	conn, _ := startServer(t, echoMessages)
	stream, err := conn.OpenStream(t.Context(), testMethod, getDeadline())
	require.NoError(t, err)
	go func() {
		for index := 0; stream.Send(newMessage(index)) == nil; index++ {
			continue
		}
	}()
	receivedCount := 0
	err = stream.Consume(func(data []byte) error {
		var response pb.PutRequest
		assert.NoError(t, proto.Unmarshal(data, &response))
		assert.True(t, bytes.Equal(newMessage(receivedCount).Value, response.Value), "response %d", receivedCount)
		if receivedCount++; receivedCount == messageCount {
			return io.ErrShortBuffer
		}
		return nil
	})
	assert.ErrorContains(t, err, io.ErrShortBuffer.Error())
	assert.Equal(t, messageCount, receivedCount)
}

func TestHeaderBlocksDecodeAsTheirFields(t *testing.T) {
	random, encoder := rand.New(rand.NewPCG(1, 2)), headerEncoder{tableBytes: headerTableSize}
	decoder := hpack.NewDecoder(headerTableSize, nil)
	for round := range 5000 {
		if round%1000 == 999 {
			encoder.limitTable(uint32(encoder.tableBytes / 4))
		}
		block, expected := encoder.startBlock(nil), []Header{{Name: ":method", Value: "POST"}}
		for _, name := range []string{":path", "te", "token"} {
			field := Header{Name: name, Value: strings.Repeat("a~"[random.IntN(2):], 1+random.IntN(3)<<random.IntN(12))}
			block, expected = encoder.appendField(block, name, field.Value), append(expected, field)
		}
		actual, err := decoder.DecodeFull(block)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestMetadataAndStatusArriveIntact(t *testing.T) {
	t.Parallel()
	conn, _ := startServer(t, func(stream grpc.ServerStream) error {
		_, hasDeadline := stream.Context().Deadline()
		incoming, _ := metadata.FromIncomingContext(stream.Context())
		return status.Errorf(codes.NotFound, "100%% é %v %v %v", hasDeadline, incoming["token"], incoming["empty"])
	})
	token := strings.Repeat("~", 3*maxFrameSize) // It needs CONTINUATION frames in both directions.
	err := callEmpty(t.Context(), conn, getDeadline(), Header{Name: "token", Value: token}, Header{Name: "empty"})
	assert.Equal(t, codes.NotFound, status.Code(err))
	assert.Equal(t, "100% é true ["+token+"] []", status.Convert(err).Message())
}

func TestUnaryResponseNeedsExactlyOneMessage(t *testing.T) {
	t.Parallel()
	for _, messageCount := range []int{0, 2} {
		conn, _ := startServer(t, func(stream grpc.ServerStream) error {
			for range messageCount {
				assert.NoError(t, stream.SendMsg(&pb.PutRequest{}))
			}
			return nil
		})
		assert.Equal(t, codes.Internal, status.Code(callEmpty(t.Context(), conn, getDeadline())))
		assert.ErrorIs(t, <-startCall(t, conn, getDeadline(), &pb.PutRequest{}).result, errMessageCount)
	}
}

// connectToScript returns a connection whose server sends input, and then nothing.
func connectToScript(t *testing.T, input []byte) (*Conn, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := newDialer(t).openConn(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	serverSide, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = serverSide.Close() })
	go func() { _, _ = io.Copy(io.Discard, serverSide) }()
	go func() { _, _ = serverSide.Write(input) }()
	return conn, serverSide
}

func TestCallsTimeOutOnSilentServer(t *testing.T) {
	t.Parallel()
	for name, setting := range map[string]http2.Setting{
		"waiting for the response": {ID: http2.SettingMaxConcurrentStreams, Val: 10},
		"waiting for a stream":     {ID: http2.SettingMaxConcurrentStreams, Val: 0},
		"waiting for the window":   {ID: http2.SettingInitialWindowSize, Val: 0},
	} {
		var input bytes.Buffer
		require.NoError(t, http2.NewFramer(&input, nil).WriteSettings(setting))
		conn, _ := connectToScript(t, input.Bytes())
		<-conn.ready
		longResult := make(chan error)
		go func() { longResult <- callEmpty(context.Background(), conn, time.Now().Add(time.Hour)) }()
		for range 2 {
			assert.Equal(t, codes.DeadlineExceeded, status.Code(callEmpty(t.Context(), conn, time.Now().Add(50*time.Millisecond))), name)
		}
		conn.Close()
		assert.Equal(t, codes.Unavailable, status.Code(<-longResult), name)
	}
}

func TestGracefulStopCompletesCallsInFlight(t *testing.T) {
	t.Parallel()
	started, released := make(chan struct{}), make(chan struct{})
	conn, server := startServer(t, func(stream grpc.ServerStream) error {
		close(started)
		<-released
		return echoMessages(stream)
	})
	result := make(chan error)
	go func() { result <- callEmpty(t.Context(), conn, getDeadline()) }()
	<-started
	go server.GracefulStop()
	<-conn.Done()
	assert.True(t, conn.IsDraining())
	assert.ErrorIs(t, callEmpty(t.Context(), conn, getDeadline()), ErrNotProcessed)
	close(released)
	assert.NoError(t, <-result)
}

func TestLostConnectionLeavesOutcomeUnknown(t *testing.T) {
	t.Parallel()
	started := make(chan struct{})
	conn, server := startServer(t, func(stream grpc.ServerStream) error {
		close(started)
		<-stream.Context().Done()
		return nil
	})
	go func() {
		<-started
		server.Stop()
	}()
	err := callEmpty(t.Context(), conn, getDeadline())
	assert.Equal(t, codes.Unavailable, status.Code(err))
	assert.NotErrorIs(t, err, ErrNotProcessed)
}

// FuzzServerFrames checks that a stream ends, without a panic, whatever the server sends before it disconnects.
func FuzzServerFrames(f *testing.F) {
	var seed bytes.Buffer
	framer := http2.NewFramer(&seed, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	_ = framer.WriteData(1, false, []byte{0, 0, 0, 0, 3, 10, 1, 'k', 0, 0})
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndStream: true, EndHeaders: true, BlockFragment: []byte("\x00\x0bgrpc-status\x010")})
	_ = framer.WriteGoAway(0, http2.ErrCodeNo, nil)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		conn, serverSide := connectToScript(t, nil)
		stream, err := conn.OpenStream(context.Background(), testMethod, getDeadline())
		require.NoError(t, err)
		_, _ = serverSide.Write(input)
		require.NoError(t, serverSide.Close())
		for err == nil {
			err = stream.Receive(&pb.PutRequest{})
		}
	})
}
