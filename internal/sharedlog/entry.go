package sharedlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

const (
	// FormatVersion is the version of the entry format.
	FormatVersion = 1

	entryMagic       = "TRLG"
	entryHeaderBytes = len(entryMagic) + 1 + 4*8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Entry is the content of one log object.
type Entry struct {
	Position uint64
	// Timestamp is the claimant's estimate of the store's time, in Unix
	// milliseconds. Log time is the running maximum of timestamps.
	Timestamp int64
	// ClaimantID is the member that wrote the object.
	ClaimantID uint64
	Batches    []Batch
}

// EncodeEntry returns the object for an entry. Equal entries give equal bytes.
func EncodeEntry(entry Entry, clusterID uint64) []byte {
	return appendEntry(make([]byte, 0, entryHeaderBytes+estimateEncodedBytes(entry.Batches)+crc32.Size), entry, clusterID)
}

// appendEntry encodes entry into the empty slice object.
func appendEntry(object []byte, entry Entry, clusterID uint64) []byte {
	object = append(append(object, entryMagic...), FormatVersion)
	for _, field := range []uint64{clusterID, entry.Position, uint64(entry.Timestamp), entry.ClaimantID} {
		object = binary.BigEndian.AppendUint64(object, field)
	}
	object = appendList(object, entry.Batches, appendBatch)
	return binary.BigEndian.AppendUint32(object, crc32.Checksum(object, castagnoliTable))
}

// DecodeEntry parses and verifies the object found at position. The payloads
// of the result alias object.
func DecodeEntry(object []byte, clusterID, position uint64) (Entry, error) {
	if len(object) < entryHeaderBytes+crc32.Size || !bytes.HasPrefix(object, []byte(entryMagic)) {
		return Entry{}, errors.New("object is not a log entry")
	}
	if version := object[len(entryMagic)]; version != FormatVersion {
		return Entry{}, fmt.Errorf("entry has format version %d, and this release reads only version %d", version, FormatVersion)
	}
	content := object[:len(object)-crc32.Size]
	if actual, expected := crc32.Checksum(content, castagnoliTable), readChecksum(object); actual != expected {
		return Entry{}, fmt.Errorf("entry has checksum %08x, expected %08x", actual, expected)
	}
	reader := fieldReader{data: content[len(entryMagic)+1:]}
	if actual := reader.readFixed64(); actual != clusterID {
		return Entry{}, fmt.Errorf("entry has cluster ID %x, expected %x", actual, clusterID)
	}
	entry := Entry{
		Position:   reader.readFixed64(),
		Timestamp:  int64(reader.readFixed64()),
		ClaimantID: reader.readFixed64(),
		Batches:    readList(&reader, readBatch),
	}
	if err := reader.finish(); err != nil {
		return Entry{}, fmt.Errorf("decode entry: %w", err)
	}
	if entry.Position != position {
		return Entry{}, fmt.Errorf("entry has position %d, expected %d", entry.Position, position)
	}
	return entry, nil
}

// readChecksum returns the trailer of an encoded entry.
func readChecksum(object []byte) uint32 {
	return binary.BigEndian.Uint32(object[len(object)-crc32.Size:])
}
