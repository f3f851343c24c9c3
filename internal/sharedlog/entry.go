package sharedlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/nilvane/tailrace/internal/codec"
)

const (
	// formatVersion is the version of the entry format.
	formatVersion = 1

	entryMagic          = "TRLG"
	entryPrefixBytes    = len(entryMagic) + 1
	maxEntryHeaderBytes = entryPrefixBytes + 4*binary.MaxVarintLen64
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

// encodeEntry returns the object for an entry. Equal entries give equal bytes.
func encodeEntry(entry Entry, clusterID uint64) []byte {
	return appendEntry(nil, entry, clusterID)
}

// appendEntry encodes entry into the empty slice object.
func appendEntry(object codec.Writer, entry Entry, clusterID uint64) []byte {
	object = slices.Grow(object, maxEntryHeaderBytes+estimateEncodedBytes(entry.Batches)+crc32.Size)
	object = appendEntryHeader(object, entry, clusterID)
	codec.WriteList(&object, entry.Batches, writeBatch)
	return binary.BigEndian.AppendUint32(object, crc32.Checksum(object, castagnoliTable))
}

func appendEntryHeader(object codec.Writer, entry Entry, clusterID uint64) codec.Writer {
	object = append(append(object, entryMagic...), formatVersion)
	object.WriteUint(clusterID)
	object.WriteUint(entry.Position)
	object.WriteInt(entry.Timestamp)
	object.WriteUint(entry.ClaimantID)
	return object
}

// DecodeEntry parses and verifies the object found at position. The payloads
// of the result alias object.
func DecodeEntry(object []byte, clusterID, position uint64) (Entry, error) {
	if len(object) < entryPrefixBytes+crc32.Size || !bytes.HasPrefix(object, []byte(entryMagic)) {
		return Entry{}, errors.New("object is not a log entry")
	}
	if version := object[len(entryMagic)]; version != formatVersion {
		return Entry{}, fmt.Errorf("entry has format version %d, and this release reads only version %d", version, formatVersion)
	}
	content := object[:len(object)-crc32.Size]
	if actual, expected := crc32.Checksum(content, castagnoliTable), readChecksum(object); actual != expected {
		return Entry{}, fmt.Errorf("entry has checksum %08x, expected %08x", actual, expected)
	}
	reader := codec.NewReader(content[entryPrefixBytes:])
	if actual := reader.ReadUint(); actual != clusterID {
		return Entry{}, fmt.Errorf("entry has cluster ID %x, expected %x", actual, clusterID)
	}
	entry := Entry{
		Position:   reader.ReadUint(),
		Timestamp:  reader.ReadInt(),
		ClaimantID: reader.ReadUint(),
		Batches:    readBatches(reader),
	}
	if err := reader.Finish(); err != nil {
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
