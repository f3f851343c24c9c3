package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A goroutine that receives from a stream may still decompress a message when the handler returns.
func TestFinishedCallIsNotChargedForDecompression(t *testing.T) {
	f, clients := startLimitedFixture(t, 1<<20)
	c := f.dialRaw()
	c.check(c.startCall(1, heldPath, ""))
	call := <-f.held
	call.Finish(new([]byte), nil)
	c.expect("HEADERS", "DATA 5", "status 0")
	call.chargeDecompressed(100 << 10)
	require.Zero(t, clients.GetStatistics().RequestBytes)
}
