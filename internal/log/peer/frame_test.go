package peer

import (
	"bufio"
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadMessage(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 'a', 0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0})
	f.Add([]byte{0x7f, 0, 0, 0})
	f.Add([]byte{0, 0, 0, 2, 'a'})
	f.Fuzz(func(t *testing.T, input []byte) {
		const maxSize = 64
		reader := bufio.NewReader(bytes.NewReader(input))
		for {
			message, err := readMessage(reader, maxSize)
			if err != nil {
				return
			}
			require.LessOrEqual(t, len(message), maxSize)
			require.True(t, bytes.Contains(input, message))
		}
	})
}

func FuzzFrameRoundTrip(f *testing.F) {
	f.Add([]byte("first"), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var wire bytes.Buffer
		writer := bufio.NewWriterSize(&wire, 16)
		for _, message := range [][]byte{first, second} {
			writeMessage(writer, message)
			writeHeader(writer, heartbeatLength)
		}
		require.NoError(t, writer.Flush())
		reader := bufio.NewReaderSize(&wire, 16)
		for _, expected := range [][]byte{first, second} {
			message, err := readMessage(reader, maxMessageSize)
			require.NoError(t, err)
			require.Equal(t, string(expected), string(message))
		}
		_, err := readMessage(reader, maxMessageSize)
		require.ErrorIs(t, err, io.EOF)
	})
}
