package netpoll

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"
)

// maxIdleBufferBytes fits the records of small requests, so that those allocate nothing.
const maxIdleBufferBytes = 2 << 10

// tlsBuffers points to the input buffers of a tls.Conn, which only its reader uses. One large record grows them to
// up to 40 KiB for the life of the connection, and crypto/tls has no method that releases them.
type tlsBuffers struct {
	records, handshake *bytes.Buffer
	// plaintext is the unread part of the last record, in the memory of records.
	plaintext *bytes.Reader
}

// findTLSBuffers returns nil if the fields of tls.Conn have changed, which a test detects.
func findTLSBuffers(conn *tls.Conn) *tlsBuffers {
	b := &tlsBuffers{findField[bytes.Buffer](conn, "rawInput"), findField[bytes.Buffer](conn, "hand"), findField[bytes.Reader](conn, "input")}
	if b.records == nil || b.handshake == nil || b.plaintext == nil {
		return nil
	}
	return b
}

func findField[Field any](conn *tls.Conn, name string) *Field {
	field := reflect.ValueOf(conn).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[Field]() {
		return nil
	}
	return (*Field)(unsafe.Pointer(field.UnsafeAddr()))
}

// releaseUnused runs between two reads, and returns the size of the buffers that hold incomplete input. b may be nil.
func (b *tlsBuffers) releaseUnused() (bufferedBytes int) {
	if b == nil || b.plaintext.Len() > 0 {
		return 0
	}
	b.plaintext.Reset(nil)
	return releaseIfEmpty(b.records, maxIdleBufferBytes) + releaseIfEmpty(b.handshake, 0)
}

func releaseIfEmpty(buffer *bytes.Buffer, keptBytes int) (bufferedBytes int) {
	if buffer.Len() > 0 {
		return buffer.Cap()
	}
	if buffer.Cap() > keptBytes {
		*buffer = bytes.Buffer{}
	}
	return 0
}
