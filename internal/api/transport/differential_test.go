package transport

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	_ "google.golang.org/grpc/encoding/gzip" // Registers the compressor of the reference server.
	"google.golang.org/grpc/keepalive"
)

// acceptedDifferences lists a call's fault with grpc-go's result, where Server answers INTERNAL instead.
// grpc-go ignores bytes after the last message that the handler reads, and passes on io.EOF as UNKNOWN.
var acceptedDifferences = [][2]string{
	{"two messages", "200 status 0"}, {"truncated prefix", "200 status 0"},
	{"no message", "200 status 2"}, {"truncated prefix", "200 status 2"}, {"truncated message", "200 status 2"},
}

// connectionFaults follow a script. Each takes the highest stream ID so far, which is closed.
var connectionFaults = map[string]func(c *rawClient, lastID uint32) error{
	"none":        func(*rawClient, uint32) error { return nil },
	"even stream": func(c *rawClient, id uint32) error { return c.openStream(id+1, unaryPath) },
	"lower stream": func(c *rawClient, id uint32) error {
		return errors.Join(c.openStream(id+4, unaryPath), c.openStream(id+2, unaryPath))
	},
	"data on closed stream":   func(c *rawClient, id uint32) error { return c.WriteData(id, true, []byte{1}) },
	"reset of closed stream":  func(c *rawClient, id uint32) error { return c.WriteRSTStream(id, http2.ErrCodeCancel) },
	"reset of idle stream":    func(c *rawClient, id uint32) error { return c.WriteRSTStream(id+2, http2.ErrCodeCancel) },
	"window of closed stream": func(c *rawClient, id uint32) error { return c.WriteWindowUpdate(id, 1) },
	"zero stream window":      func(c *rawClient, id uint32) error { return c.WriteWindowUpdate(id, 0) },
	"zero connection window":  func(c *rawClient, _ uint32) error { return c.WriteWindowUpdate(0, 0) },
	"data on stream 0":        func(c *rawClient, _ uint32) error { return c.WriteData(0, false, nil) },
	"lone continuation":       func(c *rawClient, id uint32) error { return c.WriteContinuation(id+2, true, nil) },
	"large frame":             func(c *rawClient, _ uint32) error { return c.WriteRawFrame(0xfe, 0, 0, make([]byte, maxFrameBytes+1)) },
	"short ping":              func(c *rawClient, _ uint32) error { return c.WriteRawFrame(http2.FramePing, 0, 0, []byte{1}) },
	"short settings":          func(c *rawClient, _ uint32) error { return c.WriteRawFrame(http2.FrameSettings, 0, 0, []byte{1}) },
	"large initial window":    func(c *rawClient, _ uint32) error { return c.WriteSettings(newWindowSetting(1 << 31)) },
	"unrequested ping answer": func(c *rawClient, _ uint32) error { return c.WritePing(true, drainPing) },
	"client's GOAWAY":         func(c *rawClient, _ uint32) error { return c.WriteGoAway(0, http2.ErrCodeNo, nil) },
	"unfinished header block": func(c *rawClient, id uint32) error { return c.WriteHeaders(http2.HeadersFrameParam{StreamID: id + 2}) },
	"invalid HPACK": func(c *rawClient, id uint32) error {
		return c.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, id+2, []byte{0x80})
	},
}

// startReference serves the fixture's echo methods with grpc-go and the same limits.
func startReference(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.ForceServerCodecV2(bytesCodec{}), grpc.MaxRecvMsgSize(scriptMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}))
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "test",
		Methods:     []grpc.MethodDesc{{MethodName: "Unary", Handler: echoUnary}, {MethodName: "Async", Handler: echoUnary}},
		Streams:     []grpc.StreamDesc{{StreamName: "Stream", Handler: echoStream, ClientStreams: true, ServerStreams: true}},
	}, nil)
	go func() { _ = server.Serve(listener) }() // It returns only after Stop.
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// callResponse is what a client can tell of one call.
type callResponse struct {
	// result is the HTTP and gRPC status or the reset code, and empty while the stream is open.
	result   string
	metadata []string
	body     []byte
}

// describeMessages decompresses, because only grpc-go compresses its responses.
func (r *callResponse) describeMessages(t *testing.T) (descriptions []string) {
	for body := r.body; len(body) > 0; {
		length, err := getMessageLength(body, scriptMessageBytes)
		require.NoError(t, err)
		payload := body[prefixBytes:length]
		if body[0] == 1 {
			reader, err := gzip.NewReader(bytes.NewReader(payload))
			require.NoError(t, err)
			payload, err = io.ReadAll(reader)
			require.NoError(t, err)
		}
		descriptions, body = append(descriptions, fmt.Sprintf("%d bytes with CRC %x", len(payload), crc32.ChecksumIEEE(payload))), body[length:]
	}
	return descriptions
}

// runScript returns once every ping is answered and every call that is not canceled has
// ended. It fails if the server exceeds a window, which it extends only once that is empty.
func (c *rawClient) runScript(s *script) map[uint32]*callResponse {
	responses, windows := map[uint32]*callResponse{}, maps.Clone(s.windowUpdates)
	windows[0] += defaultWindowBytes
	consumeWindow := func(id uint32, length int) {
		windows[id] -= length
		require.GreaterOrEqual(c.t, windows[id], 0, "window of stream %d", id)
		if windows[id] == 0 {
			windows[id] = 1 + s.random.IntN(30_000)
			c.check(c.WriteWindowUpdate(id, uint32(windows[id])))
		}
	}
	for input := s.input.Bytes(); len(input) > 0; {
		_, err := c.conn.Write(s.takeFragment(&input))
		c.check(err)
	}
	for _, call := range s.calls {
		responses[call.id], windows[call.id] = new(callResponse), windows[call.id]+s.initialWindow
		consumeWindow(call.id, 0)
	}
	isWaiting := func(call *scriptedCall) bool { return !call.isCanceled && responses[call.id].result == "" }
	httpStatuses := map[uint32]string{}
	for pingCount := 0; pingCount < s.pingCount || slices.ContainsFunc(s.calls, isWaiting); {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err, "server %v", c.conn.RemoteAddr())
		id := frame.Header().StreamID
		switch response := responses[id]; frame := frame.(type) {
		case *http2.PingFrame:
			pingCount++
		case *http2.GoAwayFrame:
			require.Fail(c.t, "unexpected GOAWAY", "%v: %s", frame.ErrCode, frame.DebugData())
		case *http2.RSTStreamFrame:
			if response.result == "" {
				response.result = frame.ErrCode.String()
			}
		case *http2.DataFrame:
			require.Empty(c.t, response.result, "DATA after the end of stream %d", id)
			response.body = append(response.body, frame.Data()...)
			consumeWindow(0, int(frame.Length))
			consumeWindow(id, int(frame.Length))
		case *http2.MetaHeadersFrame:
			httpStatuses[id] += frame.PseudoValue("status")
			for _, field := range frame.RegularFields() {
				if field.Name == "echo-bin" {
					response.metadata = append(response.metadata, field.Value)
				} else if field.Name == "grpc-status" && frame.StreamEnded() {
					response.result = httpStatuses[id] + " status " + field.Value
				}
			}
		}
	}
	return responses
}

// survivesFault reports whether the server answers a ping after fault.
func (c *rawClient) survivesFault(fault string, lastID uint32) bool {
	marker := [8]byte{2}
	if connectionFaults[fault](c, lastID) != nil || c.WritePing(false, marker) != nil {
		return false
	}
	for {
		frame, err := c.ReadFrame()
		require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
		if _, isGoAway := frame.(*http2.GoAwayFrame); err != nil || isGoAway {
			return false
		}
		if ping, isPing := frame.(*http2.PingFrame); isPing && ping.Data == marker {
			return true
		}
	}
}

func TestServerAgreesWithGRPCGo(t *testing.T) {
	const seedCount = 600
	addresses := [2]string{startReference(t), startFixture(t, func(config *Config) {
		config.MaxMessageBytes, config.MinPingInterval = scriptMessageBytes, 0
	}).address}
	callFaultNames, connectionFaultNames := slices.Sorted(maps.Keys(callFaults)), slices.Sorted(maps.Keys(connectionFaults))
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := generateScript(t, rand.New(rand.NewPCG(seed, 0)), callFaultNames)
			fault := choose(s.random, connectionFaultNames...)
			var responses [2]map[uint32]*callResponse
			var survives [2]bool
			for index, address := range addresses {
				c := (&fixture{t: t, address: address}).dialTCP()
				responses[index] = c.runScript(s)
				survives[index] = c.survivesFault(fault, s.calls[len(s.calls)-1].id)
			}
			assert.Equal(t, survives[0], survives[1], "whether the connection survives the fault %q", fault)
			for _, call := range s.calls {
				if call.isCanceled {
					continue
				}
				expected, actual := responses[0][call.id], responses[1][call.id]
				if actual.result == "200 status 13" && slices.Contains(acceptedDifferences, [2]string{call.fault, expected.result}) {
					continue
				}
				if call.fault == "" {
					assert.Equal(t, "200 status 0", actual.result)
				}
				assert.Equal(t, expected.result, actual.result, "fault %q", call.fault)
				assert.Equal(t, expected.metadata, actual.metadata, "fault %q", call.fault)
				assert.Equal(t, expected.describeMessages(t), actual.describeMessages(t), "fault %q", call.fault)
			}
		})
	}
}

// grpc-go never reports the end of this request to the handler, so no script has it.
func TestRequestMayEndWithItsHeaders(t *testing.T) {
	c := startFixture(t).dialRaw()
	c.check(c.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, 1, encodeRequestHeaders(streamPath)))
	c.expect("HEADERS", "status 0")
}
