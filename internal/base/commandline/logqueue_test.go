package commandline

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogQueueBoundsWhatABlockedDestinationHolds(t *testing.T) {
	const lineBytes = 1 << 10
	reader, writer := io.Pipe()
	queue := &logQueue{destination: writer}
	line := []byte(strings.Repeat("x", lineBytes-1) + "\n")
	for range 3 * maxQueuedLogBytes / lineBytes {
		_, err := queue.Write(line)
		require.NoError(t, err)
	}
	queue.flushLines(time.Now())

	go func() {
		queue.flushLines(time.Now().Add(time.Hour))
		writer.Close()
	}()
	lineCount := 0
	for lines := bufio.NewScanner(reader); lines.Scan(); lineCount++ {
		require.Len(t, lines.Bytes(), lineBytes-1)
	}
	require.Equal(t, maxQueuedLogBytes/lineBytes+1, lineCount)
}
