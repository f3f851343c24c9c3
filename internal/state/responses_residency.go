package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// These are apply rules: changing one needs a new feature version.
const (
	// An entry uses at most maxDistantBuckets that are more than distantMillis from the date.
	distantMillis     = 30_000
	maxDistantBuckets = 32
	// The buckets within currentMillis of the date have a limit on loads of their own, so that
	// old or future timestamps delay no client whose clock is right. They fit in memory even if they are full.
	currentMillis = 1000
	// maxEvictedOverflows is the number of overflow records that one entry deletes.
	maxEvictedOverflows = 4096
)

// residencyFormatVersion starts the records under prefixResident and prefixOverflow.
const residencyFormatVersion = 1

// bucketLimits holds weights of buckets. They are apply rules too.
type bucketLimits struct {
	// resident bounds the buckets in memory.
	resident int
	// full is the weight from which a bucket's new requests get overflow records.
	full int
	// entryLoad is the weight after which an entry loads only empty buckets.
	entryLoad int
}

// With defaultBucketLimits, 300,000 requests a second fill a bucket, whose load takes about 5 ms.
var defaultBucketLimits = bucketLimits{resident: 1 << 20, full: 32 << 10, entryLoad: 8 << 10}

// residency bounds the work of loading buckets, from FeatureBoundedApply on.
//
// The log decides which buckets are in memory, and Open loads those, so apply can limit the other
// loads. A full bucket does not grow: each further request has a record of its own, which needs no index.
type residency struct {
	limits bucketLimits
	// hasOnlyResidents is set once the buckets that an earlier feature version cached are dropped.
	hasOnlyResidents bool
	// mayHaveOverflows saves a scan in each entry.
	mayHaveOverflows bool

	// The remaining fields describe the current entry.
	distantBuckets                     []int64
	currentLoadWeight, otherLoadWeight int
}

func formatBucketKey(prefix byte, number int64, suffix []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{prefix}, uint64(number)), suffix...)
}

func checkResidencyVersion(r *codec.Reader) {
	if version := r.ReadUint(); version != residencyFormatVersion {
		r.Fail(fmt.Errorf("%w: request ID record version %d", mvcc.ErrUnknownFormat, version))
	}
}

// getDistance returns the milliseconds between the date and the start of a bucket.
func getDistance(number, date int64) int64 {
	return max(number*bucketMillis-date, date-number*bucketMillis)
}

// loadResidents is part of Open.
func (s *responseStore) loadResidents(reader mvcc.Reader) error {
	if err := reader.ScanMetadata([]byte{prefixOverflow}, []byte{prefixOverflow + 1}, func(_, _ []byte) bool {
		s.mayHaveOverflows = true
		return false
	}); err != nil {
		return err
	}
	return scanRecords(reader, []byte{prefixResident}, []byte{prefixResident + 1}, func(key, value []byte) error {
		if err := decodeRecord(key, value, checkResidencyVersion); err != nil {
			return err
		}
		bucket, err := s.openBucket(reader, parseBucketNumber(key)*bucketMillis, 0)
		if err == nil {
			bucket.isResident = true
		}
		return err
	})
}

func (r *residency) selectLoadWeight(number, date int64) *int {
	if getDistance(number, date) <= currentMillis {
		return &r.currentLoadWeight
	}
	return &r.otherLoadWeight
}

// admitBucket returns ErrDeferred unless the current entry may use the bucket of a timestamp.
func (a *applier) admitBucket(unixMillis int64) error {
	s, number := &a.responses, unixMillis/bucketMillis
	if !a.rules.boundsResponseBuckets {
		return nil
	}
	if getDistance(number, a.getDate()) > distantMillis && !slices.Contains(s.distantBuckets, number) {
		if len(s.distantBuckets) == maxDistantBuckets {
			return ErrDeferred
		}
		s.distantBuckets = append(s.distantBuckets, number)
	}
	bucket := s.buckets[number]
	if bucket != nil && bucket.isResident || *s.selectLoadWeight(number, a.getDate()) < s.limits.entryLoad {
		return nil
	}
	hasRequests := bucket != nil && len(bucket.positions) > 0
	err := a.batch.ScanMetadataKeys(formatChunkKey(number, 0), formatChunkKey(number+1, 0), func([]byte) bool {
		hasRequests = true
		return false
	})
	if err == nil && hasRequests {
		return ErrDeferred
	}
	return err
}

// useBucket returns the bucket of a timestamp, which it makes resident from FeatureBoundedApply on.
func (a *applier) useBucket(unixMillis int64) (*responseBucket, error) {
	bucket, err := a.responses.openBucket(a.batch, unixMillis, a.position)
	if err == nil && a.rules.boundsResponseBuckets && !bucket.isResident {
		bucket.isResident = true
		*a.responses.selectLoadWeight(bucket.number, a.getDate()) += bucket.getWeight()
		writeRecord(a.batch, formatBucketKey(prefixResident, bucket.number, nil), func(w *codec.Writer) { w.WriteUint(residencyFormatVersion) })
	}
	return bucket, err
}

func (s *responseStore) isFull(bucket *responseBucket) bool {
	return bucket.isResident && bucket.getWeight() >= s.limits.full
}

// addResponseRecord stores the encoded record of a request in bucket, or beside it.
func (a *applier) addResponseRecord(bucket *responseBucket, key requestKey, record []byte) {
	if !a.responses.isFull(bucket) {
		a.responses.addRecord(bucket, key, record)
		return
	}
	a.responses.mayHaveOverflows = true
	writeRecord(a.batch, formatBucketKey(prefixOverflow, bucket.number, key[:]), func(w *codec.Writer) {
		w.WriteUint(residencyFormatVersion)
		w.WriteBytes(record)
	})
}

// findResponseRecord returns what addResponseRecord stored, or nil.
func (a *applier) findResponseRecord(bucket *responseBucket, key requestKey) ([]byte, error) {
	record, err := bucket.findRecord(a.batch, key, &a.meter)
	if err != nil || record != nil || !a.responses.isFull(bucket) {
		return record, err
	}
	recordKey := formatBucketKey(prefixOverflow, bucket.number, key[:])
	if a.meter.isEntryExhausted() {
		// Only a retry waits, and its record may be too large to read.
		isRetry := false
		if err := a.batch.ScanMetadataKeys(recordKey, slices.Concat(recordKey, []byte{0}), func([]byte) bool {
			isRetry = true
			return false
		}); err != nil || !isRetry {
			return nil, err
		}
		return nil, ErrDeferred
	}
	_, err = readRecord(a.batch, recordKey, func(r *codec.Reader) { record = decodeOverflow(r) })
	a.meter.addToEntry(work{keys: int64(len(record)) / bytesPerKey})
	return record, err
}

// dropBucket is dropIndex for a bucket that may be resident.
func (s *responseStore) dropBucket(batch *mvcc.Batch, number int64) {
	if bucket := s.buckets[number]; bucket != nil && bucket.isResident {
		batch.DeleteMetadata(formatBucketKey(prefixResident, number, nil))
	}
	s.dropIndex(number)
}

// finishResponses runs at the end of each entry.
func (a *applier) finishResponses() error {
	s := &a.responses
	if a.chunkCount += s.finishEntry(a.batch); !a.rules.boundsResponseBuckets {
		s.trimIndex(a.position)
		return nil
	}
	s.distantBuckets, s.currentLoadWeight, s.otherLoadWeight = s.distantBuckets[:0], 0, 0
	s.trimResidents(a.batch, a.getDate())
	return s.evictOverflows(a.batch, a.requestFloor)
}

// trimResidents drops a quarter of a full index. It starts with the buckets furthest
// from the date, because Open could not restore the order of their uses.
func (s *responseStore) trimResidents(batch *mvcc.Batch, date int64) {
	if !s.hasOnlyResidents {
		s.hasOnlyResidents = true
		for number, bucket := range s.buckets {
			if !bucket.isResident {
				s.dropIndex(number)
			}
		}
	}
	if s.indexSize <= s.limits.resident {
		return
	}
	for _, number := range slices.SortedFunc(maps.Keys(s.buckets), func(a, b int64) int {
		return cmp.Or(cmp.Compare(getDistance(b, date), getDistance(a, date)), cmp.Compare(a, b))
	}) {
		if s.indexSize > s.limits.resident/4*3 {
			s.dropBucket(batch, number)
		}
	}
}

// evictOverflows deletes some of the overflow records below floor.
func (s *responseStore) evictOverflows(batch *mvcc.Batch, floor int64) error {
	if !s.mayHaveOverflows {
		return nil
	}
	s.mayHaveOverflows = false
	remainingCount := maxEvictedOverflows
	return batch.ScanMetadataKeys([]byte{prefixOverflow}, []byte{prefixOverflow + 1}, func(key []byte) bool {
		if s.mayHaveOverflows = remainingCount == 0 || parseBucketNumber(key) >= floor/bucketMillis; !s.mayHaveOverflows {
			batch.DeleteMetadata(key)
			remainingCount--
		}
		return !s.mayHaveOverflows
	})
}

// decodeOverflow returns the encoded requestRecord in an overflow record.
func decodeOverflow(r *codec.Reader) []byte {
	checkResidencyVersion(r)
	return r.ReadBytes()
}
