// Package codec holds the varint primitives of the log, command, state and backup formats.
package codec

import (
	"encoding/binary"
	"errors"
)

// errMalformed reports input that is truncated, out of range or has trailing bytes.
var errMalformed = errors.New("malformed encoding")

// Writer is a buffer that fields are appended to.
type Writer []byte

// WriteUint appends an unsigned varint.
func (w *Writer) WriteUint(value uint64) { *w = binary.AppendUvarint(*w, value) }

// WriteInt appends a zigzag varint.
func (w *Writer) WriteInt(value int64) { *w = binary.AppendVarint(*w, value) }

// WriteCount appends the length of a list.
func (w *Writer) WriteCount(count int) { w.WriteUint(uint64(count)) }

// WriteBool appends one byte.
func (w *Writer) WriteBool(value bool) {
	if value {
		*w = append(*w, 1)
	} else {
		*w = append(*w, 0)
	}
}

// WriteBytes appends value with a length prefix.
func (w *Writer) WriteBytes(value []byte) {
	w.WriteCount(len(value))
	*w = append(*w, value...)
}

// WriteString appends value with a length prefix.
func (w *Writer) WriteString(value string) {
	w.WriteCount(len(value))
	*w = append(*w, value...)
}

// WriteList appends the length of elements and each of them.
func WriteList[T any](w *Writer, elements []T, writeElement func(*Writer, T)) {
	w.WriteCount(len(elements))
	for _, element := range elements {
		writeElement(w, element)
	}
}

// Reader decodes what a Writer wrote. After the first failure every read
// returns a zero value, so a decoder checks only Finish.
type Reader struct {
	remaining []byte
	err       error
}

// NewReader returns a Reader over data.
func NewReader(data []byte) *Reader { return &Reader{remaining: data} }

// Fail records err unless an earlier error is recorded.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.err = err
	}
	r.remaining = nil
}

// Finish returns the first error, or errMalformed if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.remaining) != 0 {
		r.Fail(errMalformed)
	}
	return r.err
}

// HasMore reports whether unread bytes remain.
func (r *Reader) HasMore() bool { return len(r.remaining) != 0 }

// ReadUint reads an unsigned varint.
func (r *Reader) ReadUint() uint64 {
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 {
		r.Fail(errMalformed)
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

// ReadInt reads a zigzag varint.
func (r *Reader) ReadInt() int64 {
	zigzag := r.ReadUint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// ReadCount reads the length of a list whose elements take at least one byte
// each, which bounds allocations by the input size.
func (r *Reader) ReadCount() int {
	count := r.ReadUint()
	if count > uint64(len(r.remaining)) {
		r.Fail(errMalformed)
		return 0
	}
	return int(count)
}

// ReadBool reads one byte.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint()
	if value > 1 {
		r.Fail(errMalformed)
	}
	return value == 1
}

// ReadBytes returns a slice that aliases the input, or nil if it is empty.
func (r *Reader) ReadBytes() []byte {
	size := r.ReadCount()
	if size == 0 {
		return nil
	}
	value := r.remaining[:size:size]
	r.remaining = r.remaining[size:]
	return value
}

// ReadString reads a length-prefixed string.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// ReadList reads a count and that many elements. It returns nil for an empty list.
func ReadList[T any](r *Reader, readElement func() T) []T {
	var elements []T
	for count := r.ReadCount(); count > 0 && r.err == nil; count-- {
		elements = append(elements, readElement())
	}
	return elements
}
