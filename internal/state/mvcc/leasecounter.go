package mvcc

import (
	"encoding/binary"
	"maps"
	"math"
)

// leaseCounter knows how the keys of each large lease are spread over the buckets of
// the count tree, so that revoking it costs one update for each bucket instead of one
// for each key. Like the buckets it is local to a member, and Open rebuilds it.
type leaseCounter struct {
	// attachmentCounts is approximate, because it only selects the leases to track.
	attachmentCounts map[int64]int64
	tracked          map[int64]bucketCounts
}

// bucketCounts maps the start of a bucket to the exact number of a lease's live keys in it.
type bucketCounts map[string]int64

func (c bucketCounts) add(start []byte, change int64) {
	if c[string(start)] += change; c[string(start)] == 0 {
		delete(c, string(start))
	}
}

// load counts the attachments of all leases, and tracks those with at least minCount.
func (c *leaseCounter) load(r *reader, minCount int64) error {
	c.attachmentCounts, c.tracked = map[int64]int64{}, map[int64]bucketCounts{}
	err := r.scanMetadata(keyRange{[]byte{AttachmentPrefix}, []byte{AttachmentPrefix + 1}}, func(record, _ []byte) bool {
		if len(record) >= attachmentKeyOffset {
			c.attachmentCounts[int64(binary.BigEndian.Uint64(record[1:]))]++
		}
		return true
	})
	for lease, count := range c.attachmentCounts {
		if err == nil && count >= minCount {
			err = c.track(r, lease)
		}
	}
	return err
}

// countAttachment returns the new number of attachments of lease.
func (c *leaseCounter) countAttachment(lease, change int64) int64 {
	if c.attachmentCounts[lease] += change; c.attachmentCounts[lease] <= 0 {
		delete(c.attachmentCounts, lease)
		delete(c.tracked, lease)
	}
	return c.attachmentCounts[lease]
}

// track scans the attachments of lease, unless it is tracked already.
func (c *leaseCounter) track(r *reader, lease int64) error {
	if c.tracked[lease] != nil {
		return nil
	}
	counts, root := bucketCounts{}, r.store.counter.root
	var current keyRange
	var currentCount int64
	err := r.scanAttachments(lease, keyRange{}, func(key []byte) (bool, error) {
		if r.IsDeletionPending(key) {
			if live, err := r.getVersion(key, r.stats.Revision, true, nil); err != nil || live.lease != lease {
				return true, err
			}
		}
		if currentCount == 0 || !current.endsAfter(key) {
			counts.add(current.start, currentCount)
			found, end := root.findBucket(key)
			current, currentCount = keyRange{found.start, end}, 0
		}
		currentCount++
		return true, nil
	})
	counts.add(current.start, currentCount)
	c.tracked[lease] = counts
	return err
}

// recordRow adds change for the row with rowHeader, which belongs to key.
func (c *leaseCounter) recordRow(root *countNode, key []byte, rowHeader header, change int64) {
	if len(c.tracked) == 0 {
		return
	}
	if counts := c.tracked[rowHeader.getLease()]; counts != nil {
		found, _ := root.findBucket(key)
		counts.add(found.start, change)
	}
}

// forgetBucket precedes a new count of the bucket at start.
func (c *leaseCounter) forgetBucket(start []byte) {
	for _, counts := range c.tracked {
		delete(counts, string(start))
	}
}

// clearBuckets precedes the deletion of all keys in the buckets of root that start in keys.
// For each lease it visits those buckets or the lease's own, whichever are fewer.
func (c *leaseCounter) clearBuckets(root *countNode, keys keyRange) {
	if len(c.tracked) == 0 {
		return
	}
	var starts [][]byte
	for start, found := root.skipEmptyBuckets(keys.start, math.MaxInt64); found && keys.endsAfter(start); {
		starts = append(starts, start)
		start, found = root.findOccupiedBucket(start, math.MaxInt64)
	}
	for _, counts := range c.tracked {
		if len(starts) < len(counts) {
			for _, start := range starts {
				delete(counts, string(start))
			}
			continue
		}
		maps.DeleteFunc(counts, func(start string, _ int64) bool {
			return start >= string(keys.start) && (keys.end == nil || start < string(keys.end))
		})
	}
}

// mergeBuckets follows a merge of oldBuckets that resulted in root.
func (c *leaseCounter) mergeBuckets(root *countNode, oldBuckets []bucket) {
	for _, old := range oldBuckets {
		merged, _ := root.findBucket(old.start)
		for _, counts := range c.tracked {
			if count, exists := counts[string(old.start)]; exists {
				delete(counts, string(old.start))
				counts.add(merged.start, count)
			}
		}
	}
}
