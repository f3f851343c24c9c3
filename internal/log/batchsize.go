package log

import "github.com/klauspost/compress/zstd"

// GetDecodedBytes returns the size of the payload after decompression, without
// decompressing it. A payload can be ten thousand times smaller than its records.
func (b Batch) GetDecodedBytes() int64 {
	// The encoder omits the size from the header of a frame below this size.
	const minDeclaredBytes = 256
	var header zstd.Header
	if header.Decode(b.Payload) != nil {
		return int64(len(b.Payload))
	}
	return int64(min(max(header.FrameContentSize, minDeclaredBytes), 2*maxRecordBytes))
}
