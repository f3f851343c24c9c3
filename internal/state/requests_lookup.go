package state

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// IsRequestIDUsed reports whether apply would answer a command with requestID from its record,
// or as too old, and so not execute it. It reads at most one bucket.
func (m *Machine) IsRequestIDUsed(requestID string) (bool, error) {
	found, err := m.readRequest(requestID, new(requestRecord))
	if errors.Is(err, ErrRequestIDTooOld) {
		return true, nil
	}
	return found, err
}

// HasRequestRecord is false for an ID that is too old, or whose record cannot be read.
func (m *Machine) HasRequestRecord(requestID string) bool {
	found, err := m.readRequest(requestID, new(requestRecord))
	return found && err == nil
}

// readRequest is applier.findRequest outside apply.
func (m *Machine) readRequest(requestID string, record *requestRecord) (found bool, err error) {
	if requestID == "" {
		return false, nil
	}
	view, err := m.store.NewView()
	if err != nil {
		return false, err
	}
	defer view.Close()
	id := newRequestID(requestID, 0)
	var refusal error
	if id.isUUIDv7 {
		var s snapshot
		if err := s.readTimeRecords(view, m.options.ClusterID); err != nil {
			return false, err
		}
		if errors.Is(s.checkNewTimestamp(id.timestamp), ErrRequestIDTooOld) {
			if refusal = ErrRequestIDTooOld; !s.mayRemember(id.timestamp) {
				return false, refusal
			}
		}
	} else {
		if found, err = readRecord(view, id.formatPermanentKey(), record.decode); err != nil || !found {
			return false, err
		}
		id.timestamp = record.date
	}
	encoded, err := readResponseRecord(view, id)
	if err != nil || encoded == nil {
		return found, cmp.Or(err, refusal)
	}
	return true, decodeRecord([]byte{prefixResponses}, encoded, record.decode)
}

// readResponseRecord returns a copy of the record of id, or nil.
func readResponseRecord(reader mvcc.Reader, id requestID) (encoded []byte, err error) {
	bucket := id.timestamp / bucketMillis
	found, err := readRecord(reader, formatBucketKey(prefixOverflow, bucket, id.key[:]), func(r *codec.Reader) { encoded = bytes.Clone(decodeOverflow(r)) })
	if found || err != nil {
		return encoded, err
	}
	err = scanRecords(reader, formatChunkKey(bucket, 0), formatChunkKey(bucket+1, 0), func(_, chunk []byte) error {
		return scanChunk(chunk, func(key requestKey, value []byte) {
			if key == id.key {
				encoded = bytes.Clone(value)
			}
		})
	})
	return encoded, err
}
