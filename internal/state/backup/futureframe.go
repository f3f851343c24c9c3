package backup

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/nilvane/tailrace/internal/state"
)

// Below feature version 4, release 0.3 wrote format version 1, with the FutureRequests in a skippable
// zstd frame before the records. The frame's payload starts with futureRequestsFormatVersion.
const (
	skippableFrameMagic = 0x184D2A50
	frameHeaderSize     = 8
)

// readFutureFrame returns nil if the backup has no such frame.
func readFutureFrame(input *io.SectionReader) (*state.FutureRequests, error) {
	var header [frameHeaderSize]byte
	if _, err := input.ReadAt(header[:], int64(headerSize)); err != nil || binary.LittleEndian.Uint32(header[:]) != skippableFrameMagic {
		return nil, err
	}
	payload, err := io.ReadAll(io.NewSectionReader(input, int64(headerSize+frameHeaderSize), int64(binary.LittleEndian.Uint32(header[4:]))))
	if err != nil {
		return nil, err
	}
	if len(payload) == 0 || payload[0] != futureRequestsFormatVersion {
		return nil, fmt.Errorf("the frame has another format version than %d", futureRequestsFormatVersion)
	}
	return state.ParseFutureRequests(payload[1:])
}
