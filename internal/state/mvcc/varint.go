package mvcc

import (
	"encoding/binary"
)

// decoder reads varints and length-prefixed bytes. After the first error it
// has no data and returns zero values.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) readInteger() int64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data, d.err = nil, errMalformedRow
		return 0
	}
	d.data = d.data[size:]
	return int64(value)
}

func (d *decoder) readBytes() []byte {
	size := d.readInteger()
	if size < 0 || size > int64(len(d.data)) {
		d.data, d.err = nil, errMalformedRow
		return nil
	}
	field := d.data[:size:size]
	d.data = d.data[size:]
	return field
}

func appendInteger(data []byte, value int64) []byte {
	return binary.AppendUvarint(data, uint64(value))
}

func appendBytes(data, field []byte) []byte {
	return append(appendInteger(data, int64(len(field))), field...)
}
