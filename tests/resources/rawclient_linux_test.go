package resources

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const frameBytes = 16 << 10

// stalledClient is a gRPC connection that discards what it receives and never
// extends a window, as a client does whose application has stopped reading.
type stalledClient struct {
	t        testing.TB
	framer   *http2.Framer
	block    bytes.Buffer
	encoder  *hpack.Encoder
	streamID uint32
	// acknowledgements receives one value for each SETTINGS frame of the client.
	acknowledgements chan struct{}
}

func dialTCP(t testing.TB, member *testcluster.Member) net.Conn {
	conn := testassert.RequireOK(net.Dial("tcp", member.Address))(t)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func dialStalled(t testing.TB, member *testcluster.Member) *stalledClient {
	return startStalled(t, dialTCP(t, member))
}

func startStalled(t testing.TB, conn net.Conn) *stalledClient {
	t.Cleanup(func() { conn.Close() })
	c := &stalledClient{t: t, framer: http2.NewFramer(conn, conn), acknowledgements: make(chan struct{}, 1)}
	c.encoder = hpack.NewEncoder(&c.block)
	testassert.RequireOK(io.WriteString(conn, http2.ClientPreface))(t)
	go func() {
		defer close(c.acknowledgements)
		for frame, err := c.framer.ReadFrame(); err == nil; frame, err = c.framer.ReadFrame() {
			if settings, ok := frame.(*http2.SettingsFrame); ok && settings.IsAck() {
				c.acknowledgements <- struct{}{}
			}
		}
	}()
	c.waitForServer()
	return c
}

// waitForServer returns once the member has handled all frames so far.
func (c *stalledClient) waitForServer() {
	require.NoError(c.t, c.framer.WriteSettings())
	_, isOpen := <-c.acknowledgements
	require.True(c.t, isOpen, "the connection has closed")
}

func (c *stalledClient) openStream(path string, metadata ...hpack.HeaderField) {
	c.block.Reset()
	for _, field := range append([]hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: path}, {Name: "content-type", Value: "application/grpc"},
	}, metadata...) {
		require.NoError(c.t, c.encoder.WriteField(field))
	}
	c.streamID = (c.streamID + 1) | 1
	require.NoError(c.t, c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.streamID, BlockFragment: c.block.Bytes(), EndHeaders: true}))
}

func (c *stalledClient) sendData(data []byte, endsStream bool) {
	for chunk := range slices.Chunk(data, frameBytes) {
		require.NoError(c.t, c.framer.WriteData(c.streamID, false, chunk))
	}
	if endsStream {
		require.NoError(c.t, c.framer.WriteData(c.streamID, true, nil))
	}
}

func encodeMessage(t testing.TB, message proto.Message) []byte {
	encoded := testassert.RequireOK(proto.Marshal(message))(t)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}
