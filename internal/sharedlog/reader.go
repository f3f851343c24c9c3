package sharedlog

import (
	"encoding/binary"
	"errors"
)

var errMalformed = errors.New("a field is truncated or out of range")

// fieldReader consumes binary fields. After the first error it returns zeros,
// so a decoder checks once, in finish.
type fieldReader struct {
	data      []byte
	hasFailed bool
}

func (r *fieldReader) fail() {
	r.data, r.hasFailed = nil, true
}

func (r *fieldReader) readBytes(length uint64) []byte {
	if length > uint64(len(r.data)) {
		r.fail()
		return nil
	}
	if length == 0 {
		return nil
	}
	field := r.data[:length:length]
	r.data = r.data[length:]
	return field
}

func (r *fieldReader) readFixed64() uint64 {
	if field := r.readBytes(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

func (r *fieldReader) readUvarint() uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.fail()
		return 0
	}
	r.data = r.data[length:]
	return value
}

func (r *fieldReader) finish() error {
	if r.hasFailed || len(r.data) > 0 {
		return errMalformed
	}
	return nil
}

// readList reads a count and that many elements. It grows the slice as it
// reads, so a corrupt count cannot cause a large allocation.
func readList[T any](r *fieldReader, readElement func(*fieldReader) T) []T {
	var elements []T
	for count := r.readUvarint(); count > 0 && !r.hasFailed; count-- {
		elements = append(elements, readElement(r))
	}
	return elements
}

func appendList[T any](buffer []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(elements)))
	for _, element := range elements {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

func readLengthPrefixed(r *fieldReader) []byte {
	return r.readBytes(r.readUvarint())
}

func appendLengthPrefixed(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}
