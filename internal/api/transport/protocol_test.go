package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func newWindowSetting(size uint32) http2.Setting {
	return http2.Setting{ID: http2.SettingInitialWindowSize, Val: size}
}

// encodeCall returns a whole connection with padding, CONTINUATION and a split message.
func encodeCall(t testing.TB, path string) []byte {
	input := bytes.NewBufferString(http2.ClientPreface)
	framer, block, message := http2.NewFramer(input, nil), encodeRequestHeaders(path, "grpc-timeout", "1H", "echo-bin", "AA=="), addPrefix([]byte("abc"))
	require.NoError(t, errors.Join(
		framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize}),
		framer.WriteRawFrame(0xfe, 0, 0, []byte("unknown")),
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:7], PadLength: 9, Priority: http2.PriorityParam{Weight: 3}}),
		framer.WriteContinuation(1, true, block[7:]),
		framer.WriteDataPadded(1, false, message[:2], make([]byte, 20)),
		framer.WriteWindowUpdate(1, 1),
		framer.WriteData(1, false, message[2:]),
		framer.WriteData(1, true, nil)))
	return input.Bytes()
}

func TestInputMaySplitAnywhere(t *testing.T) {
	f := startFixture(t)
	for _, path := range []string{asyncPath, unaryPath, streamPath} {
		c := f.dialTCP()
		for chunk := range slices.Chunk(encodeCall(t, path), 1) {
			_, err := c.conn.Write(chunk)
			c.check(err)
			time.Sleep(50 * time.Microsecond)
		}
		c.expect("SETTINGS", "SETTINGS ack", "HEADERS", "DATA 8", "status 0")
	}
}

func TestResponseFollowsWindowChanges(t *testing.T) {
	c := startFixture(t).dialRaw(newWindowSetting(10))
	c.check(c.startCall(1, asyncPath, strings.Repeat("v", 95)))
	c.expect("HEADERS", "DATA 10")
	c.check(c.WriteSettings(newWindowSetting(0)), c.WriteWindowUpdate(1, 10)) // The window goes to -10, and back to 0.
	c.expect("SETTINGS ack")
	c.expectIdle()
	c.check(c.WriteSettings(newWindowSetting(30)))
	c.expect("SETTINGS ack", "DATA 30")
	c.check(c.WriteWindowUpdate(1, 1000))
	c.expect("DATA 60", "status 0")
}

func TestResponseWaitsForConnectionWindow(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw(newWindowSetting(1 << 20))
	c.check(c.startCall(1, heldPath, ""))
	(<-f.held).Finish(new(make([]byte, defaultWindowBytes)), nil)
	c.expect("HEADERS", "DATA 16384", "DATA 16384", "DATA 16384", "DATA 16383")
	c.expectIdle()
	c.check(c.WriteWindowUpdate(0, 100))
	c.expect("DATA 5", "status 0")
}

func TestInvalidInputIsRefused(t *testing.T) {
	f := startFixture(t)
	callWith := func(fields ...string) func(*rawClient) error {
		return func(c *rawClient) error { return c.startCall(1, asyncPath, "", fields...) }
	}
	sendBody := func(body []byte) func(*rawClient) error {
		return func(c *rawClient) error { return errors.Join(c.openStream(1, asyncPath), c.WriteData(1, true, body)) }
	}
	for name, test := range map[string]struct {
		send     func(*rawClient) error
		expected string
	}{
		"even stream":         {func(c *rawClient) error { return c.openStream(2, asyncPath) }, "GOAWAY PROTOCOL_ERROR 0"},
		"lower stream":        {func(c *rawClient) error { return errors.Join(c.openStream(3, asyncPath), c.openStream(1, asyncPath)) }, "GOAWAY PROTOCOL_ERROR 3"},
		"data on idle stream": {func(c *rawClient) error { return c.WriteData(1, true, nil) }, "GOAWAY PROTOCOL_ERROR 0"},
		"large frame":         {func(c *rawClient) error { return c.WriteData(1, true, make([]byte, maxFrameBytes+1)) }, "GOAWAY FRAME_SIZE_ERROR 0"},
		"window overflow":     {func(c *rawClient) error { return c.WriteWindowUpdate(0, math.MaxInt32) }, "GOAWAY FLOW_CONTROL_ERROR 0"},
		"invalid HPACK": {func(c *rawClient) error {
			return c.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, []byte{0xff})
		}, "GOAWAY COMPRESSION_ERROR 0"},
		"endless CONTINUATION": {func(c *rawClient) error {
			empty := []byte{0, 0, 0, byte(http2.FrameContinuation), 0, 0, 0, 0, 1}
			err := c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			_, writeErr := c.conn.Write(bytes.Repeat(empty, 2*maxHeaderListBytes/len(empty)))
			return errors.Join(err, writeErr)
		}, "GOAWAY ENHANCE_YOUR_CALM 0"},
		"header list from the table": {func(c *rawClient) error {
			var block bytes.Buffer
			encoder, field := hpack.NewEncoder(&block), hpack.HeaderField{Name: "key", Value: strings.Repeat("v", 3000)}
			for range 100 {
				c.check(encoder.WriteField(field))
			}
			return c.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, append(encodeRequestHeaders(asyncPath), block.Bytes()...))
		}, "status 8"},
		"stream window overflow": {func(c *rawClient) error {
			return errors.Join(c.openStream(1, asyncPath), c.WriteWindowUpdate(1, math.MaxInt32))
		}, "RST_STREAM FLOW_CONTROL_ERROR"},
		"uppercase name":      {callWith("Key", "v"), "RST_STREAM PROTOCOL_ERROR"},
		"late pseudo-header":  {callWith(":authority", "host"), "RST_STREAM PROTOCOL_ERROR"},
		"content type":        {callWith("content-type", "text/plain"), "status 3"},
		"timeout":             {callWith("grpc-timeout", "-1S"), "status 13"},
		"binary metadata":     {callWith("key-bin", "!"), "status 13"},
		"encoding":            {callWith("grpc-encoding", "snappy"), "status 12"},
		"no message":          {sendBody(nil), "status 13"},
		"truncated message":   {sendBody(addPrefix([]byte("abc"))[:6]), "status 13"},
		"two messages":        {sendBody(slices.Concat(addPrefix(nil), addPrefix(nil))), "status 13"},
		"flag without coding": {sendBody([]byte{1, 0, 0, 0, 0}), "status 13"},
	} {
		t.Run(name, func(t *testing.T) {
			c := f.dialRaw()
			c.t = t
			c.check(test.send(c))
			c.expect(test.expected)
		})
	}
}

func TestDataAfterEndOfRequestResetsStream(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	c.check(c.startCall(1, heldPath, ""), c.WriteData(1, true, addPrefix(nil)))
	c.expect("RST_STREAM STREAM_CLOSED")
	(<-f.held).Finish(new([]byte), nil)
	c.expectIdle()
	require.Empty(t, f.held)
}

func TestQueuedMessagesKeepTheirOwnFrames(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw(newWindowSetting(0))
	c.check(c.openStream(1, streamPath), c.WriteData(1, true, slices.Concat(addPrefix([]byte("a")), addPrefix([]byte("bc")))))
	c.expect("HEADERS")
	for isRunning := true; isRunning; time.Sleep(time.Millisecond) {
		f.server.visitConnections(func(conn *connection) { isRunning = conn.streams.Get(1).isRunning })
	}
	c.check(c.WriteWindowUpdate(1, 100))
	c.expect("DATA 6", "DATA 7", "status 0")
}

func TestStreamThatIsNotReadCannotExceedItsWindow(t *testing.T) {
	c := startFixture(t).dialRaw(newWindowSetting(0))
	c.check(c.openStream(1, streamPath))
	c.expect("HEADERS")
	for range 2 * (streamWindowBytes + maxBacklogBytes) / maxFrameBytes {
		c.check(c.WriteData(1, false, addPrefix(make([]byte, maxFrameBytes-prefixBytes))))
	}
	c.expect("RST_STREAM FLOW_CONTROL_ERROR")
}

func TestCanceledCallCountsUntilItsHandlerFinishes(t *testing.T) {
	f := startFixture(t, func(config *Config) { config.MaxStreams = 1 })
	c := f.dialRaw()
	c.check(c.startCall(1, heldPath, ""), c.WriteRSTStream(1, http2.ErrCodeCancel), c.startCall(3, asyncPath, ""))
	c.expect("RST_STREAM REFUSED_STREAM")
	(<-f.held).Finish(new([]byte), nil)
	c.check(c.startCall(5, asyncPath, ""))
	c.expect("HEADERS", "DATA 5", "status 0")
}

func TestClientThatDoesNotReadIsNotRead(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	settings := bytes.Repeat([]byte{0, 0, 0, byte(http2.FrameSettings), 0, 0, 0, 0, 0}, 1<<16)
	for err := error(nil); err == nil; {
		c.check(c.conn.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err = c.conn.Write(settings)
		f.server.visitConnections(func(conn *connection) {
			require.LessOrEqual(t, conn.getOutputLength(), maxOutputBytes+4*maxFrameBytes)
		})
	}
	require.NoError(t, <-invokeAsync(t.Context(), f.dial(), asyncPath))
}

func TestDeadlineEndsStream(t *testing.T) {
	c := startFixture(t).dialRaw()
	c.check(c.openStream(1, streamPath, "grpc-timeout", "1m"))
	if first := c.describeFrame(); first != "status 4" { // The deadline may precede the headers.
		c.expect("status 4")
	}
	c.expect("RST_STREAM NO_ERROR")
}

func TestCloseWithLastRequestCancelsIt(t *testing.T) {
	f := startFixture(t)
	for range 20 {
		c := f.dialRaw()
		c.check(c.startCall(1, heldPath, ""), c.conn.Close())
		call := <-f.held
		<-call.Done()
		call.Finish(nil, context.Canceled)
	}
}

func TestDrainServesCallsThatWereUnderWay(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	f.server.visitConnections(func(conn *connection) {
		conn.startDrain()
		conn.phaseDeadline = time.Time{} // The test may be slower than drainPingTimeout.
	})
	c.expect("GOAWAY NO_ERROR 2147483647", "PING")
	c.check(c.startCall(1, heldPath, ""), c.WritePing(true, drainPing), c.startCall(3, asyncPath, ""))
	c.expect("GOAWAY NO_ERROR 1", "RST_STREAM REFUSED_STREAM")
	(<-f.held).Finish(new([]byte), nil)
	c.expect("HEADERS", "DATA 5", "status 0", "EOF")
}

func TestDrainEndsWithoutTheClient(t *testing.T) {
	f := startFixture(t)
	c := f.dialRaw()
	f.server.Drain()
	f.server.Wait()
	c.expect("GOAWAY NO_ERROR 2147483647", "PING", "GOAWAY NO_ERROR 0", "EOF")
}

func TestEarlyPingsEndConnectionUnlessResponsesFlow(t *testing.T) {
	c := startFixture(t).dialRaw()
	for id := uint32(1); id < 10; id += 2 {
		c.check(c.startCall(id, asyncPath, ""), c.WritePing(false, keepalivePing))
		c.expect("HEADERS", "DATA 5", "status 0", "PING ack")
	}
	for range maxPingStrikes + 1 {
		c.check(c.WritePing(false, keepalivePing))
		c.expect("PING ack")
	}
	c.expect("GOAWAY ENHANCE_YOUR_CALM 9", "EOF")
}

func TestBandwidthPingIsAnsweredWithoutFurtherCalls(t *testing.T) {
	c := startFixture(t).dialRaw()
	c.check(c.WritePing(false, bandwidthPing))
	c.expect("PING ack")
}

func TestSilentConnectionsAreClosed(t *testing.T) {
	startFixture(t, func(config *Config) { config.HandshakeTimeout = time.Millisecond }).dialTCP().expect("SETTINGS", "EOF")
	f := startFixture(t, func(config *Config) { config.KeepaliveInterval, config.KeepaliveTimeout = time.Second, time.Second })
	f.dialRaw().expect("PING", "EOF")
}

// FuzzConnection requires valid frames in reply to any input, and that the
// connection and its calls end when the input does.
func FuzzConnection(fuzzer *testing.F) {
	for _, path := range []string{asyncPath, unaryPath, streamPath} {
		fuzzer.Add(encodeCall(fuzzer, path)[len(http2.ClientPreface):])
	}
	f := startFixture(fuzzer)
	fuzzer.Fuzz(func(t *testing.T, input []byte) {
		scoped := *f
		scoped.t = t
		c := scoped.dialTCP()
		_, err := c.conn.Write(append([]byte(http2.ClientPreface), input...))
		c.check(err, c.conn.CloseWrite())
		for err == nil {
			_, err = c.ReadFrame()
		}
		require.ErrorIs(t, err, io.EOF)
		for connectionCount := 1; connectionCount > 0; {
			connectionCount = 0
			f.server.visitConnections(func(*connection) { connectionCount++ })
		}
	})
}

func FuzzHeaderValues(fuzzer *testing.F) {
	for _, seed := range []string{"", " %é\n ", "99999999H", "1n", strings.Repeat("v", 127), strings.Repeat("v", 255)} {
		fuzzer.Add(seed)
	}
	fuzzer.Fuzz(func(t *testing.T, text string) {
		timeout, _ := parseTimeout(text)
		require.GreaterOrEqual(t, timeout, time.Duration(0))

		fields, err := hpack.NewDecoder(0, nil).DecodeFull(appendField(nil, "name", encodeStatusMessage(text)))
		require.NoError(t, err)
		require.True(t, httpguts.ValidHeaderFieldValue(fields[0].Value))
		decoded, err := url.PathUnescape(fields[0].Value)
		require.NoError(t, err)
		require.Equal(t, strings.ToValidUTF8(text, "\ufffd"), decoded)
	})
}
