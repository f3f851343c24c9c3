package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
)

const (
	// maxMessageSize is the largest message that a link carries.
	maxMessageSize = 32 << 20

	// A frame is a big-endian uint32 length and that many bytes. heartbeatLength
	// marks a frame without a message, and dormantLength the last frame before a connection is dormant.
	frameHeaderSize = 4
	heartbeatLength = math.MaxUint32
	dormantLength   = math.MaxUint32 - 1
)

var errDormant = errors.New("peer has made the connection dormant")

// The write functions leave errors to the Flush that follows them.

func writeHeader(writer *bufio.Writer, length uint32) {
	_, _ = writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), length))
}

func writeMessage(writer *bufio.Writer, message []byte) {
	writeHeader(writer, uint32(len(message)))
	_, _ = writer.Write(message)
}

// readMessage skips heartbeats and returns the next message in a new buffer.
func readMessage(reader *bufio.Reader, maxSize uint32) ([]byte, error) {
	for {
		header, err := reader.Peek(frameHeaderSize)
		if err != nil {
			return nil, err
		}
		length := binary.BigEndian.Uint32(header)
		_, _ = reader.Discard(frameHeaderSize) // Cannot fail after Peek.
		if length == heartbeatLength {
			continue
		}
		if length == dormantLength {
			return nil, errDormant
		}
		if length > maxSize {
			return nil, fmt.Errorf("message of %d bytes exceeds the limit of %d", length, maxSize)
		}
		message := make([]byte, length)
		if _, err := io.ReadFull(reader, message); err != nil {
			return nil, err
		}
		return message, nil
	}
}
