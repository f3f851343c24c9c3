package client

import (
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResponseMeterFollowsFramesAcrossReads(t *testing.T) {
	encodeFrame := func(frameType, flags, streamID byte, payload ...byte) []byte {
		return append([]byte{0, 0, byte(len(payload)), frameType, flags, 0, 0, 0, streamID}, payload...)
	}
	frames := slices.Concat(
		encodeFrame(headersFrameType, 0, 1, 0x88),
		encodeFrame(dataFrameType, 0, 1, 0, 0, 0, 0, 100, 7, 7),
		encodeFrame(headersFrameType, 0, 3),
		encodeFrame(dataFrameType, 0, 1, 7, 7, 7),
		encodeFrame(dataFrameType, 0, 3, 0, 0, 0, 0, 1, 7),
		encodeFrame(headersFrameType, endStreamFlag, 3, 0x88),
	)
	for readBytes := 1; readBytes <= len(frames); readBytes++ {
		reader, writer := net.Pipe()
		go func() {
			for chunk := range slices.Chunk(frames, readBytes) {
				_, _ = writer.Write(chunk)
			}
			_ = writer.Close()
		}()
		meter := &responseMeter{Conn: reader, streams: map[uint32]int64{}}
		received, err := io.ReadAll(meter)
		require.NoError(t, err)
		require.Equal(t, frames, received)
		require.EqualValues(t, 16, meter.getProgress().receivedBytes)
		require.EqualValues(t, 95, meter.getProgress().remainingBytes)
		require.Equal(t, map[uint32]int64{1: 95}, meter.streams)
	}
}
