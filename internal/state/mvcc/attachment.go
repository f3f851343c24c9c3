package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
)

// AttachmentPrefix starts the metadata record that attaches a key to a lease. The
// lease ID and the key follow it. A deferred deletion leaves the records of its
// keys until AdvanceDeletions has reached them.
const AttachmentPrefix = 'k'

const attachmentKeyOffset = 1 + 8

func formatAttachment(lease int64, key []byte) []byte {
	record := append(make([]byte, 0, attachmentKeyOffset+len(key)), AttachmentPrefix)
	return append(binary.BigEndian.AppendUint64(record, uint64(lease)), key...)
}

// getAttachmentRange returns the metadata range of the attachments of keys to lease.
func getAttachmentRange(lease int64, keys keyRange) keyRange {
	records := keyRange{formatAttachment(lease, keys.start), []byte{AttachmentPrefix + 1}}
	if keys.end != nil {
		records.end = formatAttachment(lease, keys.end)
	} else if lease != -1 {
		records.end = formatAttachment(int64(uint64(lease)+1), nil)
	}
	return records
}

// scanAttachments visits the keys that have a record for lease, in key order, until
// visit returns false. A key is valid only during the call.
func (r *reader) scanAttachments(lease int64, keys keyRange, visit func(key []byte) (bool, error)) error {
	var visitErr error
	err := r.scanMetadata(getAttachmentRange(lease, keys), func(record, _ []byte) (proceed bool) {
		proceed, visitErr = visit(record[attachmentKeyOffset:])
		return proceed && visitErr == nil
	})
	return errors.Join(err, visitErr)
}

// AttachKey records that a Put has just given key this lease. Lease 0 is no lease.
func (b *Batch) AttachKey(lease int64, key []byte) {
	if lease == 0 {
		return
	}
	b.SetMetadata(formatAttachment(lease, key), nil)
	if leases := &b.store.counter.leases; leases.countAttachment(lease, 1) >= b.store.limits.trackedLeaseKeys {
		_ = b.store.fail(leases.track(&b.reader, lease)) // Commit returns the failure.
	}
}

// DetachKey removes the record of AttachKey, unless the tombstone of an earlier lease
// with the same ID has yet to find key through it.
func (b *Batch) DetachKey(lease int64, key []byte) {
	if lease == 0 {
		return
	}
	for _, d := range b.queue {
		if d.lease != lease || !d.keys.contains(key) {
			continue
		}
		stored, err := b.store.findVersion(b.source, key, d.revision-1, true)
		if b.store.fail(err) != nil || b.deletions.resolveVersion(key, stored, d.revision-1).lease == lease {
			return
		}
	}
	b.DeleteMetadata(formatAttachment(lease, key))
	b.store.counter.leases.countAttachment(lease, -1)
	if b.detachments == nil {
		b.detachments = map[int64]detachedSpan{}
	}
	b.detachments[lease] = b.detachments[lease].extend(key)
}

// detachedSpan describes the attachments that a batch has removed from one lease.
type detachedSpan struct {
	first, last []byte
	count       int64
}

func (s detachedSpan) extend(key []byte) detachedSpan {
	if s.count == 0 || bytes.Compare(key, s.first) < 0 {
		s.first = append(s.first[:0], key...)
	}
	if bytes.Compare(key, s.last) > 0 {
		s.last = append(s.last[:0], key...)
	}
	s.count++
	return s
}

// findAttachmentGaps scans where the batch has removed many attachments, so that no later scan has to
// step over all that a large deletion has removed. Its work is in proportion to the removals.
func (b *Batch) findAttachmentGaps() {
	maps.DeleteFunc(b.detachments, func(_ int64, span detachedSpan) bool { return span.count < b.gaps.minStepCount })
	for _, lease := range slices.Sorted(maps.Keys(b.detachments)) {
		span := b.detachments[lease]
		_ = b.store.fail(b.scanAttachments(lease, keyRange{start: span.first}, func(key []byte) (bool, error) { // Commit returns the failure.
			span.count--
			return span.count > 0 && bytes.Compare(key, span.last) < 0, nil
		}))
	}
}

// MeasureAttachments returns the number of records of lease and the bytes of their
// keys. It stops once either reaches its limit.
func (b *Batch) MeasureAttachments(lease, countLimit, byteLimit int64) (count, keyBytes int64, firstKey []byte, err error) {
	err = b.scanAttachments(lease, keyRange{}, func(key []byte) (bool, error) {
		if count == 0 {
			firstKey = slices.Clone(key)
		}
		count, keyBytes = count+1, keyBytes+int64(len(key))
		return count < countLimit && keyBytes < byteLimit, nil
	})
	return count, keyBytes, firstKey, b.store.fail(err)
}

// scanLeaseDeletion visits the attachments in the keys of a lease's tombstone, in key
// order. The cursor is at the row that the tombstone deletes, and nil if it deletes none.
func (r *reader) scanLeaseDeletion(d deletion, visit func(key []byte, cursor *indexCursor) (bool, error)) (err error) {
	rows := pointReader{source: r.source}
	defer rows.close(&err)
	visitKey := func(key []byte) (bool, error) {
		stored, err := rows.findVersion(key, d.revision-1, true)
		if err != nil {
			return false, err
		}
		if r.deletions.resolveVersion(key, stored, d.revision-1).lease != d.lease {
			return visit(key, nil)
		}
		return visit(key, &rows.cursor)
	}
	// The writer still reads through the whole tombstone, but its steps have removed attachments.
	if r.batch != nil {
		for _, late := range slices.Clip(r.batch.lateTombstones) {
			if late.revision == d.revision && d.keys.contains(late.key) {
				if proceed, err := visitKey(late.key); err != nil || !proceed {
					return err
				}
				d.keys.start = getSuccessor(late.key)
			}
		}
	}
	return r.scanAttachments(d.lease, d.keys, func(key []byte) (bool, error) { return visitKey(bytes.Clone(key)) })
}
