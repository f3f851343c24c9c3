package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// An encoding is the version byte, then each field in declaration order at its
// fixed width, big-endian. Changing a field needs a new version.
const formatVersion = 1

// A catalog with retained checkpoints has retainedFormatVersion: the version byte, their
// number in 4 bytes and the checkpoints precede the encoding of formatVersion.
const retainedFormatVersion = 2

type catalogHeader struct {
	LastID  uint64
	Pending Checkpoint
}

// Encode returns the operation's log encoding.
func (o Operation) Encode() []byte {
	return appendFields([]byte{formatVersion}, o)
}

// DecodeOperation is the inverse of Operation.Encode.
func DecodeOperation(data []byte) (Operation, error) {
	var operation Operation
	remainder, err := decodeHeader(data, &operation)
	switch {
	case err != nil:
		return Operation{}, fmt.Errorf("decode checkpoint operation: %w", err)
	case len(remainder) != 0:
		return Operation{}, fmt.Errorf("decode checkpoint operation: %d trailing bytes", len(remainder))
	case operation.Kind < Start || operation.Kind > Release:
		return Operation{}, fmt.Errorf("decode checkpoint operation: unknown kind %d", operation.Kind)
	}
	return operation, nil
}

// Encode returns the catalog's stored encoding.
func (c Catalog) Encode() []byte {
	var buffer []byte
	if len(c.Retained) > 0 {
		buffer = appendFields(appendFields([]byte{retainedFormatVersion}, uint32(len(c.Retained))), c.Retained)
	}
	return appendFields(appendFields(append(buffer, formatVersion), catalogHeader{c.LastID, c.Pending}), c.Verified)
}

// Decode is the inverse of Catalog.Encode.
func Decode(data []byte) (Catalog, error) {
	var header catalogHeader
	retained, remainder, err := decodeRetained(data)
	if err == nil {
		remainder, err = decodeHeader(remainder, &header)
	}
	if err != nil {
		return Catalog{}, fmt.Errorf("decode checkpoint catalog: %w", err)
	}
	catalog := Catalog{LastID: header.LastID, Pending: header.Pending, Retained: retained}
	for len(remainder) > 0 {
		var checkpoint Checkpoint
		size, err := binary.Decode(remainder, binary.BigEndian, &checkpoint)
		if err != nil {
			return Catalog{}, fmt.Errorf("decode checkpoint catalog: element %d: %w", len(catalog.Verified), err)
		}
		catalog.Verified, remainder = append(catalog.Verified, checkpoint), remainder[size:]
	}
	return catalog, nil
}

func decodeRetained(data []byte) (retained []RetainedCheckpoint, remainder []byte, err error) {
	const headerSize = 1 + 4
	if len(data) < headerSize || data[0] != retainedFormatVersion {
		return nil, data, nil
	}
	count, data := int64(binary.BigEndian.Uint32(data[1:])), data[headerSize:]
	if count == 0 || count > int64(len(data)/binary.Size(RetainedCheckpoint{})) {
		return nil, nil, fmt.Errorf("%d bytes cannot hold %d retained checkpoints", len(data), count)
	}
	retained = make([]RetainedCheckpoint, count)
	size, err := binary.Decode(data, binary.BigEndian, retained)
	return retained, data[size:], err
}

func appendFields(buffer []byte, value any) []byte {
	buffer, err := binary.Append(buffer, binary.BigEndian, value)
	if err != nil {
		panic(err) // Every type in this package has a fixed size.
	}
	return buffer
}

func decodeHeader(data []byte, header any) (remainder []byte, err error) {
	if len(data) == 0 {
		return nil, errors.New("empty input")
	}
	if data[0] != formatVersion {
		return nil, fmt.Errorf("unknown format version %d", data[0])
	}
	size, err := binary.Decode(data[1:], binary.BigEndian, header)
	return data[1+size:], err
}
