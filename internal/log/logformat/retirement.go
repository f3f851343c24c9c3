package logformat

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// A retirement record holds retirementFormatVersion, the checksum of each entry of its segment (0 if unknown), and a
// CRC-32 of both. Releases up to 0.2 write empty records. Only a record's existence retires a segment.
const retirementFormatVersion = 1

// EncodeRetirementRecord returns the record of a segment whose entries have checksums, by offset.
func EncodeRetirementRecord(checksums []uint32) []byte {
	body := []byte{retirementFormatVersion}
	for _, checksum := range checksums {
		body = binary.BigEndian.AppendUint32(body, checksum)
	}
	return binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
}

// DecodeRetirementRecord returns nil if body is empty, damaged or of an unknown version.
func DecodeRetirementRecord(body []byte, segmentSize uint64) []uint32 {
	if uint64(len(body)) != 1+(segmentSize+1)*crc32.Size {
		return nil
	}
	checksums := make([]uint32, segmentSize)
	for offset := range checksums {
		checksums[offset] = binary.BigEndian.Uint32(body[1+offset*crc32.Size:])
	}
	if !bytes.Equal(body, EncodeRetirementRecord(checksums)) {
		return nil
	}
	return checksums
}
