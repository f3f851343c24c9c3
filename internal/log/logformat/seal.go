package logformat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

const (
	// sealFormatVersion follows entryMagic, so a release without seals stops at one with ErrUnknownFormat.
	// Versions from 128 on are those of seals.
	sealFormatVersion = 128
	// sealHeaderBytes is fixed, so that all seals of a move have one size, by which a listing finds them.
	sealHeaderBytes = entryPrefixBytes + 3*8
)

// Seal occupies a position in place of an entry. The lowest one ends the log of its prefix, and the
// entries above it never take effect. The log continues at that position in the target.
//
// Seals obey ClaimWindow as entries do, so no object lies that far above a vacant position or above the lowest seal.
// A member of any release would otherwise report a lost entry.
type Seal struct {
	ClusterID, Position, MoveID uint64
	// TargetURL names a bucket and a prefix, and never an endpoint or credentials.
	TargetURL string
}

// SealedError is the result of DecodeEntry for a seal, which need not be the lowest.
type SealedError struct{ Seal Seal }

func (e *SealedError) Error() string {
	return fmt.Sprintf("the log is sealed at %s, because the cluster has moved to %q", FormatName(e.Seal.Position), e.Seal.TargetURL)
}

// Unwrap makes a reader that cannot follow a seal stop at it, and not take it for damage that a checkpoint repairs.
func (*SealedError) Unwrap() error { return ErrUnknownFormat }

// EncodeSeal returns the object for a seal.
func EncodeSeal(seal Seal) []byte {
	object := append([]byte(entryMagic), sealFormatVersion)
	for _, field := range []uint64{seal.ClusterID, seal.Position, seal.MoveID} {
		object = binary.BigEndian.AppendUint64(object, field)
	}
	object = append(object, seal.TargetURL...)
	return binary.BigEndian.AppendUint32(object, crc32.Checksum(object, castagnoliTable))
}

// describeSeal returns a *SealedError if object, which has sealFormatVersion, is an intact seal of this cluster and position.
func describeSeal(object []byte, clusterID, position uint64) error {
	if len(object) < sealHeaderBytes+crc32.Size {
		return errors.New("object has the format version of a seal, which its length contradicts")
	}
	fields := object[entryPrefixBytes:]
	seal := Seal{
		ClusterID: binary.BigEndian.Uint64(fields), Position: binary.BigEndian.Uint64(fields[8:]), MoveID: binary.BigEndian.Uint64(fields[16:]),
		TargetURL: string(object[sealHeaderBytes : len(object)-crc32.Size]),
	}
	switch {
	case !bytes.Equal(object, EncodeSeal(seal)):
		return errors.New("object has the format version of a seal, which its checksum contradicts")
	case seal.ClusterID != clusterID || seal.Position != position:
		return fmt.Errorf("seal has cluster ID %x and position %d, expected %x and %d", seal.ClusterID, seal.Position, clusterID, position)
	}
	return &SealedError{seal}
}
