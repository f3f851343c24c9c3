package proxy

import (
	"bytes"
	"io"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/test/bufconn"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// In each turn grpc-go sends one renewal, and a frame of every other stream that has a window.
func TestBacklogOfCallerCannotPrecedeItsRenewals(t *testing.T) {
	// maxInputBytes is the largest turn with which no lease expired in the measurements of bug 50.4.
	const putCount, putBytes, maxInputBytes = 6000, 10_000, 40_000_000
	// limits starts with the defaults of HTTP/2.
	limits := map[http2.SettingID]uint32{http2.SettingMaxConcurrentStreams: math.MaxUint32, http2.SettingInitialWindowSize: 65535}
	synctest.Test(t, func(t *testing.T) {
		config, listener, result := DefaultConfig(), bufconn.Listen(1<<20), make(chan error)
		config.Endpoints = []string{"member.invalid:1"}
		go func() {
			result <- runOnNetwork(t.Context(), config, func(url string) (port, error) { return port{listener, url}, nil }, newDialer(bufconn.Listen(1)))
		}()
		t.Cleanup(func() { require.NoError(t, <-result) })
		conn := testassert.RequireOK(listener.Dial())(t)
		defer conn.Close()
		testassert.RequireOK(io.WriteString(conn, http2.ClientPreface))(t)
		framer := http2.NewFramer(conn, conn)
		require.NoError(t, framer.WriteSettings())
		require.NoError(t, framer.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, encodeRequestHeaders(t, pb.Lease_LeaseKeepAlive_FullMethodName)))
		putHeaders := encodeRequestHeaders(t, pb.KV_Put_FullMethodName)
		for index := range uint32(putCount) {
			require.NoError(t, framer.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 2*index+3, putHeaders))
		}
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Second)))
		for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
			if settings, isSettings := frame.(*http2.SettingsFrame); isSettings {
				for index := range settings.NumSettings() {
					limits[settings.Setting(index).ID] = settings.Setting(index).Val
				}
			}
		}
	})
	inputBytes := min(limits[http2.SettingMaxConcurrentStreams], putCount) * min(limits[http2.SettingInitialWindowSize], putBytes)
	assert.LessOrEqual(knownbug.ExpectFailure(t, "50.4"), int(inputBytes), maxInputBytes)
}

func encodeRequestHeaders(t *testing.T, path string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "proxy"}, {":path", path}, {"content-type", "application/grpc"}} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	return block.Bytes()
}
