// Package logformat defines the stored form of the log: entries, their batches and their keys. It does no I/O.
package logformat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
)

const (
	// An entry of linkedFormatVersion has a Predecessor after its batches.
	plainFormatVersion  = 1
	linkedFormatVersion = 2

	entryMagic       = "TRLG"
	entryPrefixBytes = len(entryMagic) + 1
	// MaxEntryHeaderBytes bounds the output of AppendEntryHeader.
	MaxEntryHeaderBytes = entryPrefixBytes + 4*binary.MaxVarintLen64
)

// ClaimWindow bounds how far above its committed prefix a member claims a position.
// It is part of the format, because GetProvenPosition relies on it.
const ClaimWindow = 64

// ErrUnknownFormat reports an entry that may need a newer release.
var ErrUnknownFormat = errors.New("unknown entry format")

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
	// Predecessor is the zero value in format version 1.
	Predecessor Predecessor
	// Checksum is the object's trailer. It is set in every decoded or delivered entry.
	Checksum uint32
	// strayObject is the stored object, if IsStray.
	strayObject []byte
}

// IsStray reports whether the object is an intact entry of another cluster. A
// member leaves one if its prefix is deleted and initialised again under it.
// Deleting the object would make the position writable twice, so it counts as
// an empty entry instead, with no field set but Position and Checksum.
func (e Entry) IsStray() bool { return e.strayObject != nil }

// Predecessor names the last entry that a claimant knew to be committed.
type Predecessor struct {
	Position uint64
	// Checksum is that entry's trailer, or 0 if the claimant started after it and never read it.
	Checksum uint32
}

// GetProvenPosition returns the position up to which the log was committed
// before e was written. Every release claims at most ClaimWindow positions ahead.
func (e Entry) GetProvenPosition() uint64 {
	if e.IsStray() {
		return 0
	}
	return max(e.Predecessor.Position, e.Position-min(e.Position, ClaimWindow))
}

// WritePredecessor is the inverse of ReadPredecessor.
func WritePredecessor(w *codec.Writer, predecessor Predecessor) {
	w.WriteUint(predecessor.Position)
	w.WriteUint(uint64(predecessor.Checksum))
}

// ReadPredecessor reads the predecessor of the entry at position.
func ReadPredecessor(r *codec.Reader, position uint64) Predecessor {
	predecessorPosition, checksum := r.ReadUint(), r.ReadUint()
	if predecessorPosition == 0 || predecessorPosition >= position || checksum > math.MaxUint32 {
		r.Fail(fmt.Errorf("position %d with checksum %x is not a valid predecessor of position %d", predecessorPosition, checksum, position))
	}
	return Predecessor{Position: predecessorPosition, Checksum: uint32(checksum)}
}

// EncodeEntry returns the object for an entry. Equal entries give equal bytes.
func EncodeEntry(entry Entry, clusterID uint64) []byte {
	if entry.IsStray() {
		return entry.strayObject
	}
	return AppendEntry(nil, entry, clusterID)
}

// AppendEntry encodes entry into the empty slice object.
func AppendEntry(object codec.Writer, entry Entry, clusterID uint64) []byte {
	object = slices.Grow(object, MaxEntryHeaderBytes+EstimateEncodedBytes(entry.Batches)+2*binary.MaxVarintLen64+crc32.Size)
	object = AppendEntryHeader(object, entry, clusterID)
	codec.WriteList(&object, entry.Batches, WriteBatch)
	if entry.Predecessor.Position != 0 {
		WritePredecessor(&object, entry.Predecessor)
	}
	return binary.BigEndian.AppendUint32(object, crc32.Checksum(object, castagnoliTable))
}

// AppendEntryHeader appends the fields that precede the batches.
func AppendEntryHeader(object codec.Writer, entry Entry, clusterID uint64) codec.Writer {
	version := byte(plainFormatVersion)
	if entry.Predecessor.Position != 0 {
		version = linkedFormatVersion
	}
	object = append(append(object, entryMagic...), version)
	object.WriteUint(clusterID)
	object.WriteUint(entry.Position)
	object.WriteInt(entry.Timestamp)
	object.WriteUint(entry.ClaimantID)
	return object
}

// hasDamagedVersion reports whether the checksum of object is right with a known version in place of its own.
func hasDamagedVersion(object []byte) bool {
	return slices.ContainsFunc([]byte{plainFormatVersion, linkedFormatVersion}, func(version byte) bool {
		checksum := crc32.Checksum(append([]byte(entryMagic), version), castagnoliTable)
		return crc32.Update(checksum, castagnoliTable, object[entryPrefixBytes:len(object)-crc32.Size]) == ReadChecksum(object)
	})
}

// DecodeEntry parses and verifies the object found at position. The payloads
// of the result alias object. The error for a seal is a *SealedError.
func DecodeEntry(object []byte, clusterID, position uint64) (Entry, error) {
	if len(object) < entryPrefixBytes+crc32.Size || !bytes.HasPrefix(object, []byte(entryMagic)) {
		return Entry{}, errors.New("object is not a log entry")
	}
	version := object[len(entryMagic)]
	if version != plainFormatVersion && version != linkedFormatVersion {
		if hasDamagedVersion(object) {
			return Entry{}, fmt.Errorf("entry has format version %d, which its checksum contradicts", version)
		}
		if version == sealFormatVersion {
			return Entry{}, describeSeal(object, clusterID, position)
		}
		return Entry{}, fmt.Errorf("%w: entry has format version %d, and this release reads only versions %d and %d", ErrUnknownFormat, version, plainFormatVersion, linkedFormatVersion)
	}
	content := object[:len(object)-crc32.Size]
	if actual, expected := crc32.Checksum(content, castagnoliTable), ReadChecksum(object); actual != expected {
		return Entry{}, fmt.Errorf("entry has checksum %08x, expected %08x", actual, expected)
	}
	reader := codec.NewReader(content[entryPrefixBytes:])
	storedClusterID := reader.ReadUint()
	entry := Entry{
		Position:   reader.ReadUint(),
		Timestamp:  reader.ReadInt(),
		ClaimantID: reader.ReadUint(),
		Batches:    ReadBatches(reader),
		Checksum:   ReadChecksum(object),
	}
	if version == linkedFormatVersion {
		entry.Predecessor = ReadPredecessor(reader, entry.Position)
	}
	if err := reader.Finish(); err != nil {
		return Entry{}, fmt.Errorf("decode entry: %w", err)
	}
	if entry.Position != position {
		return Entry{}, fmt.Errorf("entry has position %d, expected %d", entry.Position, position)
	}
	switch {
	case storedClusterID == clusterID:
		return entry, nil
	case position == 1:
		// The whole log is then likely to be another cluster's.
		return Entry{}, fmt.Errorf("entry has cluster ID %x, expected %x", storedClusterID, clusterID)
	default:
		return Entry{Position: position, Checksum: entry.Checksum, strayObject: object}, nil
	}
}

// ReadChecksum returns the trailer of an encoded entry.
func ReadChecksum(object []byte) uint32 {
	return binary.BigEndian.Uint32(object[len(object)-crc32.Size:])
}
