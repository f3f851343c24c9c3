package state

import (
	"bytes"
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
	if id.isUUIDv7 {
		err = m.checkRequestAge(view, id.timestamp)
	} else {
		found, err = readRecord(view, id.formatPermanentKey(), record.decode)
		id.timestamp = record.date
	}
	if err != nil || !id.isUUIDv7 && !found {
		return false, err
	}
	encoded, err := readResponseRecord(view, id)
	if err != nil || encoded == nil {
		return found, err
	}
	return true, decodeRecord([]byte{prefixResponses}, encoded, record.decode)
}

func (m *Machine) checkRequestAge(reader mvcc.Reader, timestamp int64) error {
	stored, err := readProgress(reader, m.options.ClusterID)
	if err != nil {
		return err
	}
	var dates calendar
	if _, err := readRecord(reader, []byte{prefixCalendar}, dates.decode); err != nil {
		return err
	}
	if timestamp < stored.requestFloor || dates.mayHaveEvicted(timestamp) {
		return ErrRequestIDTooOld
	}
	if timestamp >= (stored.logTime-dates.timeOffset-RequestWindow.Milliseconds())/bucketMillis*bucketMillis {
		return nil
	}
	// While eviction lags, requestFloor is below the window, and apply refuses the IDs in between too.
	var lastReturn dateReturn
	if _, err := readRecord(reader, []byte{prefixDateReturn}, lastReturn.decode); err != nil || lastReturn.getEvictionLag(stored.logTime) == 0 {
		return err
	}
	return ErrRequestIDTooOld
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
