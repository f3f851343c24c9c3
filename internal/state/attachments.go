package state

import (
	"bytes"
	"encoding/binary"

	"github.com/nilvane/tailrace/internal/keyrange"
	"github.com/nilvane/tailrace/internal/mvcc"
)

// allAttachments is the metadata range of the keys attached to any lease.
var allAttachments = keyrange.Range{Key: []byte{prefixAttachment}, End: []byte{prefixAttachment + 1}}

// getAttachmentRange returns the metadata range of the keys attached to one lease.
func getAttachmentRange(id int64) keyrange.Range {
	attachments := keyrange.Range{Key: formatLeaseKey(prefixAttachment, id, nil), End: allAttachments.End}
	if id != -1 {
		attachments.End = formatLeaseKey(prefixAttachment, int64(uint64(id)+1), nil)
	}
	return attachments
}

// scanAttachedKeys visits keys in key order. A key is valid only during the call.
// It skips the records that a deferred deletion has yet to remove.
func scanAttachedKeys(reader mvcc.Reader, attachments keyrange.Range, visit func(key []byte) error) error {
	return scanRecords(reader, attachments.Key, attachments.End, func(record, _ []byte) error {
		key := record[leaseKeySize:]
		if reader.IsDeletionPending(key) {
			current, err := reader.Get(key, true)
			if err != nil || current.GetLease() != int64(binary.BigEndian.Uint64(record[1:])) {
				return err
			}
		}
		return visit(key)
	})
}

func (a *applier) attachKey(id int64, key []byte) {
	if id != 0 {
		a.batch.SetMetadata(formatLeaseKey(prefixAttachment, id, key), nil)
	}
}

func (a *applier) detachKey(id int64, key []byte) {
	if id != 0 {
		a.batch.DeleteMetadata(formatLeaseKey(prefixAttachment, id, key))
	}
}

// deleteAttachedKeys deletes the keys of a lease in one revision, in key order.
func (a *applier) deleteAttachedKeys(id int64) error {
	return scanAttachedKeys(a.batch, getAttachmentRange(id), func(key []byte) error {
		_, err := a.batch.DeleteRange(bytes.Clone(key), nil, false, a.recordDeletion)
		return err
	})
}
