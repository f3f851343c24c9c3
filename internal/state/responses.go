package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// bucketMillis is the span of request timestamps in one bucket, and the step of the floor.
	bucketMillis = 100
	// defaultIndexLimit is the weight of the buckets in memory below FeatureBoundedApply. A request key takes about 50 bytes.
	defaultIndexLimit = 1 << 20
	// bucketWeight is the memory of an empty bucket, in request keys.
	bucketWeight = 8
	// loadCostPerEntry is the weight that keeps a bucket in memory for one more entry after its last use, even above
	// the index limit. So no client can make every entry load a large bucket again. It applies below FeatureBoundedApply.
	loadCostPerEntry = 4096
)

// requestKey is a UUIDv7, or the hash of any other request ID.
type requestKey [16]byte

// responseStore keeps one record per request until the floor passes its timestamp.
//
// The records that one entry adds to one bucket form a chunk, which is a single
// metadata record, so a new request costs no lookup or write of its own in the
// store (journal/request-ids.md). The in-memory index of a bucket is loaded
// whole from its chunks. Below FeatureBoundedApply it is a cache; see residency for later versions.
type responseStore struct {
	buckets map[int64]*responseBucket
	// changed lists the buckets that the current entry has added to.
	changed []*responseBucket
	// indexSize is the weight of buckets, which trimIndex keeps within indexLimit.
	indexSize, indexLimit int
	residency
}

type responseBucket struct {
	number int64
	// positions maps each request to the entry whose chunk holds it.
	positions    map[requestKey]uint64
	usedPosition uint64
	// isResident is set if the bucket has a record under prefixResident.
	isResident bool
	// chunkBytes is the size of the bucket's chunks, including the open one.
	chunkBytes int
	// openChunk is the chunk of the current entry.
	openChunk codec.Writer
}

func newResponseStore(limits bucketLimits) responseStore {
	return responseStore{buckets: map[int64]*responseBucket{}, indexLimit: defaultIndexLimit, residency: residency{limits: limits}}
}

func formatChunkKey(bucket int64, position uint64) []byte {
	key := append(make([]byte, 0, 1+8+8), prefixResponses)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, uint64(bucket)), position)
}

// parseBucketNumber takes a key from formatChunkKey or formatBucketKey.
func parseBucketNumber(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[1:])) }

// scanBuckets visits the first bucket with a chunk in each stride of the numbers in [first, end), with one seek for each.
func scanBuckets(reader mvcc.Reader, first, end, stride int64, visit func(number int64)) (err error) {
	for hasMore := true; hasMore && first < end && err == nil; {
		hasMore = false
		err = reader.ScanMetadata(formatChunkKey(first, 0), formatChunkKey(end, 0), func(key, _ []byte) bool {
			number := parseBucketNumber(key)
			visit(number)
			first, hasMore = (number/stride+1)*stride, true
			return false
		})
	}
	return err
}

// scanChunk visits each request in chunk.
func scanChunk(chunk []byte, visit func(key requestKey, record []byte)) error {
	r := codec.NewReader(chunk)
	for r.HasMore() {
		var key requestKey
		copy(key[:], r.ReadBytes())
		visit(key, r.ReadBytes())
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("decode chunk of responses: %w", err)
	}
	return nil
}

// getWeight measures the bucket's memory, and the work of loading it.
func (b *responseBucket) getWeight() int {
	return bucketWeight + len(b.positions) + b.chunkBytes/bytesPerKey
}

// openBucket returns the bucket of a timestamp for use by the entry at position.
func (s *responseStore) openBucket(reader mvcc.Reader, unixMillis int64, position uint64) (*responseBucket, error) {
	number := unixMillis / bucketMillis
	bucket := s.buckets[number]
	if bucket == nil {
		bucket = &responseBucket{number: number, positions: map[requestKey]uint64{}}
		if err := scanRecords(reader, formatChunkKey(number, 0), formatChunkKey(number+1, 0), func(chunkKey, chunk []byte) error {
			bucket.chunkBytes += len(chunk)
			chunkPosition := binary.BigEndian.Uint64(chunkKey[1+8:])
			return scanChunk(chunk, func(key requestKey, _ []byte) { bucket.positions[key] = chunkPosition })
		}); err != nil {
			return nil, err
		}
		s.buckets[number] = bucket
		s.indexSize += bucket.getWeight()
	}
	bucket.usedPosition = position
	return bucket, nil
}

// findRecord returns the record of key, or nil.
func (b *responseBucket) findRecord(reader mvcc.Reader, key requestKey, meter *workMeter) (record []byte, err error) {
	position, found := b.positions[key]
	if !found {
		return nil, nil
	}
	if meter.isEntryExhausted() {
		return nil, ErrDeferred
	}
	chunk := []byte(b.openChunk)
	if position != b.usedPosition {
		if chunk, _, err = reader.GetMetadata(formatChunkKey(b.number, position)); err != nil {
			return nil, err
		}
	}
	meter.addToEntry(work{keys: int64(len(chunk)) / bytesPerKey})
	err = scanChunk(chunk, func(candidate requestKey, value []byte) {
		if candidate == key {
			record = bytes.Clone(value)
		}
	})
	if err == nil && record == nil {
		err = fmt.Errorf("chunk of responses at position %d lacks request %x", position, key)
	}
	return record, err
}

func (s *responseStore) addRecord(bucket *responseBucket, key requestKey, record []byte) {
	if len(bucket.openChunk) == 0 {
		s.changed = append(s.changed, bucket)
	}
	previousWeight, previousBytes := bucket.getWeight(), len(bucket.openChunk)
	bucket.openChunk.WriteBytes(key[:])
	bucket.openChunk.WriteBytes(record)
	bucket.positions[key] = bucket.usedPosition
	bucket.chunkBytes += len(bucket.openChunk) - previousBytes
	s.indexSize += bucket.getWeight() - previousWeight
}

// finishEntry writes the open chunks and returns their number.
func (s *responseStore) finishEntry(batch *mvcc.Batch) (chunkCount int64) {
	for _, bucket := range s.changed {
		batch.SetMetadata(formatChunkKey(bucket.number, bucket.usedPosition), bucket.openChunk)
		bucket.openChunk = nil
	}
	chunkCount, s.changed = int64(len(s.changed)), nil
	return chunkCount
}

// trimIndex drops a quarter of a full index, least recently used buckets first. It runs below FeatureBoundedApply.
func (s *responseStore) trimIndex(position uint64) {
	if s.indexSize <= s.indexLimit {
		return
	}
	for _, bucket := range slices.SortedFunc(maps.Values(s.buckets), func(a, b *responseBucket) int {
		return cmp.Or(cmp.Compare(a.usedPosition, b.usedPosition), cmp.Compare(a.number, b.number))
	}) {
		if s.indexSize <= s.indexLimit/4*3 {
			return
		}
		if position-bucket.usedPosition >= uint64(bucket.getWeight()/loadCostPerEntry) {
			s.dropIndex(bucket.number)
		}
	}
}

func (s *responseStore) dropIndex(number int64) {
	if bucket := s.buckets[number]; bucket != nil {
		s.indexSize -= bucket.getWeight()
		delete(s.buckets, number)
	}
}

// evict deletes the records between two floors, and returns the bucket of each of their chunks.
// After chunkLimit chunks it stops at the end of a bucket, and returns the floor that it reached.
func (s *responseStore) evict(batch *mvcc.Batch, previousFloor, floor int64, chunkLimit int) (buckets []int64, reachedFloor int64, err error) {
	err = batch.ScanMetadataKeys(formatChunkKey(previousFloor/bucketMillis, 0), formatChunkKey(floor/bucketMillis, 0), func(key []byte) bool {
		number := parseBucketNumber(key)
		if len(buckets) >= chunkLimit && number != buckets[len(buckets)-1] {
			floor = number * bucketMillis
			return false
		}
		s.dropBucket(batch, number)
		batch.DeleteMetadata(key)
		buckets = append(buckets, number)
		return true
	})
	return buckets, floor, err
}
