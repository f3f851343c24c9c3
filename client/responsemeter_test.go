package client

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type readerConn struct {
	net.Conn
	input io.Reader
}

func (c readerConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func encodeFrame(frameType, flags, streamID byte, payload ...byte) []byte {
	return append([]byte{0, 0, byte(len(payload)), frameType, flags, 0, 0, 0, streamID}, payload...)
}

var interleavedFrames = slices.Concat(
	encodeFrame(headersFrameType, 0, 1, 0x88),
	encodeFrame(dataFrameType, 0, 1, 0, 0, 0, 0, 100, 7, 7),
	encodeFrame(headersFrameType, 0, 3),
	encodeFrame(dataFrameType, 0, 1, 7, 7, 7),
	encodeFrame(dataFrameType, 0, 3, 0, 0, 0, 0, 1, 7),
	encodeFrame(headersFrameType, endStreamFlag, 3, 0x88),
)

// readThroughMeter tracks all responses until ctx ends.
func readThroughMeter(ctx context.Context, input []byte, readBytes int) (meter *responseMeter, tracked []*meteredResponse, output []byte) {
	meter = &responseMeter{Conn: readerConn{input: bytes.NewReader(input)}, clientBytes: new(atomic.Int64)}
	for buffer := make([]byte, readBytes); ; {
		count, err := meter.Read(buffer)
		if err != nil {
			return meter, tracked, output
		}
		tracked, output = append(tracked, meter.trackNewResponses(ctx)...), append(output, buffer[:count]...)
	}
}

func TestResponseMeterFollowsFramesAcrossReads(t *testing.T) {
	for readBytes := 1; readBytes <= len(interleavedFrames); readBytes++ {
		meter, tracked, _ := readThroughMeter(t.Context(), interleavedFrames, readBytes)
		require.Equal(t, transferProgress{responseBytes: 10, connectionBytes: 16, clientBytes: 16, remainingBytes: 95}, meter.getProgress(tracked))
	}
}

func FuzzResponseMeter(f *testing.F) {
	f.Add(interleavedFrames, byte(7))
	f.Fuzz(func(t *testing.T, input []byte, readBytes byte) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		meter, _, output := readThroughMeter(ctx, input, int(readBytes)+1)
		require.True(t, bytes.Equal(input, output))
		require.Empty(t, meter.responses, "the responses of canceled calls")
	})
}
