package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/budget"
)

const (
	testTimeout     = 60 * time.Second
	testMessageSize = 1 << 20

	asyncPath  = "/test/Async"
	unaryPath  = "/test/Unary"
	streamPath = "/test/Stream"
	// heldPath sends its calls to fixture.held, and the test finishes them.
	heldPath = "/test/Held"
)

// bytesCodec passes a *[]byte through, for both the server and grpc-go's client.
type bytesCodec struct{}

func (bytesCodec) Name() string { return "proto" }

func (bytesCodec) Decode(data []byte, message any) error {
	*message.(*[]byte) = bytes.Clone(data)
	return nil
}

func (c bytesCodec) Unmarshal(data mem.BufferSlice, message any) error {
	return c.Decode(data.Materialize(), message)
}

func (bytesCodec) AppendSmall(buffer []byte, message any) ([]byte, bool) {
	data := *message.(*[]byte)
	if len(buffer)+len(data) > cap(buffer) {
		return nil, false
	}
	return append(buffer, data...), true
}

func (bytesCodec) Marshal(message any) (mem.BufferSlice, error) {
	data := *message.(*[]byte)
	half := len(data) / 2
	return mem.BufferSlice{mem.Copy(data[:half], mem.DefaultBufferPool()), mem.SliceBuffer(data[half:])}, nil
}

type fixture struct {
	t       testing.TB
	server  *Server
	address string
	held    chan *Call
}

func admitInto(clients *budget.Clients) func(net.Conn) *budget.Client {
	return func(net.Conn) *budget.Client { return clients.Admit(netip.Addr{}, func() {}) }
}

func startFixture(t testing.TB, configure ...func(*Config)) *fixture {
	return startConfiguredFixture(t, func(*Server) {}, configure...)
}

// startConfiguredFixture calls prepare before the server starts.
func startConfiguredFixture(t testing.TB, prepare func(*Server), configure ...func(*Config)) *fixture {
	config := Config{
		TakeClient: admitInto(budget.NewClients(budget.Unlimited)), MetadataKeys: []string{"echo-bin", "token", "key-bin"},
		RequestRefusal: status.Error(codes.ResourceExhausted, "no memory"), StreamRefusal: status.Error(codes.Unavailable, "no memory"),
		Codec: bytesCodec{}, MaxMessageBytes: testMessageSize, MaxStreams: 100,
		HandshakeTimeout: time.Hour, MinPingInterval: time.Hour, KeepaliveInterval: time.Hour, KeepaliveTimeout: time.Hour,
	}
	for _, apply := range configure {
		apply(&config)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := &fixture{t: t, server: New(config), address: listener.Addr().String(), held: make(chan *Call, config.MaxStreams)}
	f.server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "test",
		Methods:     []grpc.MethodDesc{{MethodName: "Unary", Handler: echoUnary}},
		Streams:     []grpc.StreamDesc{{StreamName: "Stream", Handler: echoStream}},
	}, nil)
	f.server.RegisterAsync(asyncPath, func(call *Call) { call.Finish(echoUnary(nil, call, call.Decode, nil)) })
	if _, isFuzzer := t.(*testing.F); !isFuzzer { // A fuzzer would not finish these calls.
		f.server.RegisterAsync(heldPath, func(call *Call) { f.held <- call })
	}
	prepare(f.server)
	require.NoError(t, f.server.Start(listener))
	t.Cleanup(func() {
		f.server.Abort()
		f.server.Wait()
	})
	return f
}

//nolint:revive // grpc.MethodHandler has the context second.
func echoUnary(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	message := new([]byte)
	return message, decode(message)
}

func echoStream(_ any, stream grpc.ServerStream) error {
	echoed := metadata.MD{"echo-bin": GetMetadata(stream.Context(), "echo-bin")}
	stream.SetTrailer(echoed)
	if err := stream.SendHeader(echoed); err != nil {
		return err
	}
	for {
		message := new([]byte)
		err := stream.RecvMsg(message)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = stream.SendMsg(message)
		}
		if err != nil {
			return err
		}
	}
}

func (f *fixture) dial(options ...grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient(f.address, append(options,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(bytesCodec{})))...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	return conn
}

// rawClient sends frames of the test's choice, and describes those that it receives.
type rawClient struct {
	*http2.Framer
	t    testing.TB
	conn *net.TCPConn
}

func (f *fixture) dialTCP() *rawClient {
	conn, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	c := &rawClient{Framer: http2.NewFramer(conn, conn), t: f.t, conn: conn.(*net.TCPConn)}
	c.AllowIllegalWrites, c.ReadMetaHeaders = true, hpack.NewDecoder(headerTableBytes, nil)
	c.SetMaxReadFrameSize(maxFrameBytes)
	return c
}

func (f *fixture) dialRaw(settings ...http2.Setting) *rawClient {
	c := f.dialTCP()
	_, err := io.WriteString(c.conn, http2.ClientPreface)
	c.check(err, c.WriteSettings(settings...))
	c.expect("SETTINGS", "SETTINGS ack")
	return c
}

func (c *rawClient) check(errs ...error) {
	c.t.Helper()
	require.NoError(c.t, errors.Join(errs...))
}

// encodeRequestHeaders takes further fields as pairs of a name and a value.
func encodeRequestHeaders(path string, fields ...string) (block []byte) {
	fields = append([]string{":method", "POST", ":scheme", "http", ":path", path, "content-type", grpcContentType}, fields...)
	for index := 0; index < len(fields); index += 2 {
		block = appendField(block, fields[index], fields[index+1])
	}
	return block
}

func addPrefix(payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(payload))), payload...)
}

func (c *rawClient) openStream(id uint32, path string, fields ...string) error {
	return c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: encodeRequestHeaders(path, fields...), EndHeaders: true})
}

func (c *rawClient) startCall(id uint32, path, payload string, fields ...string) error {
	return errors.Join(c.openStream(id, path, fields...), c.WriteData(id, true, addPrefix([]byte(payload))))
}

// describeFrame returns the next frame other than WINDOW_UPDATE, or "EOF".
func (c *rawClient) describeFrame() string {
	c.t.Helper()
	frame, err := c.ReadFrame()
	if errors.Is(err, io.EOF) {
		return "EOF"
	}
	require.NoError(c.t, err)
	description := frame.Header().Type.String()
	switch frame := frame.(type) {
	case *http2.WindowUpdateFrame:
		return c.describeFrame()
	case *http2.SettingsFrame, *http2.PingFrame:
		if frame.Header().Flags.Has(http2.FlagPingAck) {
			description += " ack"
		}
	case *http2.DataFrame:
		description += " " + strconv.Itoa(len(frame.Data()))
	case *http2.RSTStreamFrame:
		description += " " + frame.ErrCode.String()
	case *http2.GoAwayFrame:
		description += " " + frame.ErrCode.String() + " " + strconv.Itoa(int(frame.LastStreamID))
	case *http2.MetaHeadersFrame:
		for _, field := range frame.Fields {
			if field.Name == "grpc-status" && frame.StreamEnded() {
				description = "status " + field.Value
			}
		}
	}
	return description
}

func (c *rawClient) expect(descriptions ...string) {
	c.t.Helper()
	for _, expected := range descriptions {
		require.Equal(c.t, expected, c.describeFrame())
	}
}

// expectIdle proves that the server has handled all input and sent nothing else.
func (c *rawClient) expectIdle() {
	c.t.Helper()
	for range 2 { // A backlog follows the acknowledgement within one write.
		c.check(c.WriteSettings())
		c.expect("SETTINGS ack")
	}
}
