package backup

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state"
)

// A backup of format version 1 has its FutureRequests in a skippable zstd frame before the records, which
// releases up to 0.2 ignore. The frame's payload starts with futureRequestsFormatVersion.
const (
	skippableFrameMagic = 0x184D2A50
	frameHeaderSize     = 8
)

// appendFutureFrame appends nothing if the summary record has all of the summary.
func appendFutureFrame(header []byte, contents state.Contents) []byte {
	future := contents.GetSummary().FutureRequests
	if future == nil || getStoredSummary(contents).FutureRequests != nil {
		return header
	}
	payload := codec.Writer{futureRequestsFormatVersion}
	state.EncodeFutureRequests(&payload, future)
	header = binary.LittleEndian.AppendUint32(header, skippableFrameMagic)
	return append(binary.LittleEndian.AppendUint32(header, uint32(len(payload))), payload...)
}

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
