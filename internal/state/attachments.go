package state

import (
	"bytes"
	"encoding/binary"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// maxImmediateKeyBytes is the size of a lease's keys from which their deletion is deferred. It is an apply rule.
const maxImmediateKeyBytes = 1 << 20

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

// attachedKeys describes the attachments of a lease that is about to be revoked.
type attachedKeys struct {
	// isDeferred selects a tombstone. cost is the work of the chosen way.
	isDeferred bool
	cost       work
	// onlyKey is set if the lease has exactly one, as most do. It saves a second scan.
	onlyKey []byte
}

// measureAttachedKeys chooses a tombstone if deleting the keys of a lease one by one
// costs more than a command may, so that no limit ever refuses a revocation.
// With mustFitExpiryWork, it also does so if they cost more than expiryWork.
func (a *applier) measureAttachedKeys(id int64, mustFitExpiryWork bool) (attachedKeys, error) {
	if !a.rules.defersAllDeletions {
		return attachedKeys{}, nil
	}
	const keyCost = lookupCost + writeCost
	countLimit := min(int64(a.getDeferredDeletionKeys()), a.meter.commandLimit.keys/keyCost/2)
	byteLimit := min(maxImmediateKeyBytes, a.meter.commandLimit.bytes/2)
	if mustFitExpiryWork {
		countLimit, byteLimit = min(countLimit, (expiryWork.keys-writeCost)/keyCost), min(byteLimit, expiryWork.bytes)
	}
	// Either way costs at least 2 for each key, so a longer scan could only confirm that the command must wait.
	count, keyBytes, firstKey, err := a.batch.MeasureAttachments(id, min(countLimit, a.meter.allowance.keys/2+1), byteLimit)
	if count >= countLimit || keyBytes >= byteLimit {
		return attachedKeys{isDeferred: true, cost: work{keys: 2*count + leaseTombstoneCost, bytes: min(keyBytes, byteLimit)}}, err
	}
	keys := attachedKeys{cost: work{keys: writeCost + count*keyCost, bytes: keyBytes}}
	if count == 1 && !a.batch.IsDeletionPending(firstKey) {
		keys.onlyKey = firstKey
	}
	return keys, err
}

// deleteAttachedKeys deletes the keys of a lease in one revision, in key order.
func (a *applier) deleteAttachedKeys(id int64, keys attachedKeys) error {
	if keys.isDeferred {
		deletedCount, err := a.batch.DeleteLeaseDeferred(id)
		a.updateHash(deletedCount)
		return err
	}
	if keys.onlyKey != nil {
		_, err := a.batch.DeleteRange(keys.onlyKey, nil, false, a.recordDeletion)
		return err
	}
	return scanAttachedKeys(a.batch, getAttachmentRange(id), func(key []byte) error {
		_, err := a.batch.DeleteRange(bytes.Clone(key), nil, false, a.recordDeletion)
		return err
	})
}
