package transport

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// Reads end within frames, as TLS records do. The race detector's pools drop a quarter of their buffers.
func TestFramesThatSpanReadsAllocateLessThanTheirSize(t *testing.T) {
	const frameCount, unknownFrameType = 1024, 0xf0
	var input bytes.Buffer
	for framer, payload := http2.NewFramer(&input, nil), make([]byte, maxFrameBytes); input.Len() < frameCount*maxFrameBytes; {
		require.NoError(t, framer.WriteRawFrame(unknownFrameType, 0, 0, payload))
	}
	c := startFixture(t).dialRaw()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := c.conn.Write(input.Bytes())
	c.check(err)
	c.expectIdle()
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(input.Len()))
}
