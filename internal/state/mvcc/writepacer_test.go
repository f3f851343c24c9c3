package mvcc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritePacerSpreadsBurstsAndFollowsBacklog(t *testing.T) {
	const writeBytes = 256 << 10
	pacer, now := writePacer{minRate: 32 << 20}, time.Unix(1, 0)
	measureWrite := func(byteCount int) float64 {
		start := now
		for range byteCount / writeBytes {
			now = now.Add(pacer.reserveBytes(now, writeBytes))
		}
		return now.Sub(start).Seconds()
	}
	require.InDelta(t, 0.9, measureWrite(32<<20), 0.1)
	require.Less(t, measureWrite(2000<<20), 12.0)
	require.Less(t, measureWrite(32<<20), 0.1)
	now = now.Add(time.Minute)
	require.InDelta(t, 0.9, measureWrite(32<<20), 0.1)
}
