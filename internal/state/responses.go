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
	// defaultIndexLimit is the number of request keys in memory, at about 50 bytes each.
	defaultIndexLimit = 1 << 20
	// bucketWeight is the memory of an empty bucket, in request keys.
	bucketWeight = 8
	// loadCostPerEntry is the cost of loading a bucket that keeps it in memory for one more entry after its
	// last use, even above the index limit. So no client can make every entry load a large bucket again.
	loadCostPerEntry = 4096
)

// From FeatureBoundedApply, an entry uses at most maxDistantBuckets that are more
// than distantMillis from the date. These are apply rules.
const (
	distantMillis     = 30_000
	maxDistantBuckets = 32
)

// requestKey is a UUIDv7, or the hash of any other request ID.
type requestKey [16]byte

// responseStore keeps one record per request until the floor passes its timestamp.
//
// The records that one entry adds to one bucket form a chunk, which is a single
// metadata record, so a new request costs no lookup or write of its own in the
// store (journal/request-ids.md). The in-memory index of a bucket is a cache that
// is loaded whole from its chunks, so it never changes a decision.
type responseStore struct {
	buckets map[int64]*responseBucket
	// changed lists the buckets that the current entry has added to.
	changed []*responseBucket
	// distantBuckets lists the buckets far from the date that the current entry has used.
	distantBuckets []int64
	// indexSize is the weight of buckets, which trimIndex keeps within indexLimit.
	indexSize, indexLimit int
}

type responseBucket struct {
	number int64
	// positions maps each request to the entry whose chunk holds it.
	positions    map[requestKey]uint64
	usedPosition uint64
	// chunkBytes is the size of the bucket's chunks.
	chunkBytes int
	// openChunk is the chunk of the current entry.
	openChunk codec.Writer
}

func newResponseStore() responseStore {
	return responseStore{buckets: map[int64]*responseBucket{}, indexLimit: defaultIndexLimit}
}

func formatChunkKey(bucket int64, position uint64) []byte {
	key := append(make([]byte, 0, 1+8+8), prefixResponses)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, uint64(bucket)), position)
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

// admitBucket reports whether the current entry may use the bucket of a timestamp. The log
// does not decide which buckets are in memory, so it limits those that probably are not.
func (s *responseStore) admitBucket(unixMillis, date int64) bool {
	number := unixMillis / bucketMillis
	if max(unixMillis-date, date-unixMillis) <= distantMillis || slices.Contains(s.distantBuckets, number) {
		return true
	}
	if len(s.distantBuckets) == maxDistantBuckets {
		return false
	}
	s.distantBuckets = append(s.distantBuckets, number)
	return true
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
		s.indexSize += bucketWeight + len(bucket.positions)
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
	bucket.openChunk.WriteBytes(key[:])
	bucket.openChunk.WriteBytes(record)
	bucket.positions[key] = bucket.usedPosition
	s.indexSize++
}

// finishEntry writes the open chunks and returns their number.
func (s *responseStore) finishEntry(batch *mvcc.Batch, position uint64) (chunkCount int64) {
	for _, bucket := range s.changed {
		batch.SetMetadata(formatChunkKey(bucket.number, bucket.usedPosition), bucket.openChunk)
		bucket.chunkBytes, bucket.openChunk = bucket.chunkBytes+len(bucket.openChunk), nil
	}
	chunkCount, s.changed, s.distantBuckets = int64(len(s.changed)), nil, s.distantBuckets[:0]
	if s.indexSize > s.indexLimit {
		s.trimIndex(position)
	}
	return chunkCount
}

// trimIndex drops a quarter of the index, least recently used buckets first.
func (s *responseStore) trimIndex(position uint64) {
	for _, bucket := range slices.SortedFunc(maps.Values(s.buckets), func(a, b *responseBucket) int {
		return cmp.Or(cmp.Compare(a.usedPosition, b.usedPosition), cmp.Compare(a.number, b.number))
	}) {
		if s.indexSize <= s.indexLimit/4*3 {
			return
		}
		if loadCost := len(bucket.positions) + bucket.chunkBytes/bytesPerKey; position-bucket.usedPosition >= uint64(loadCost/loadCostPerEntry) {
			s.dropIndex(bucket.number)
		}
	}
}

func (s *responseStore) dropIndex(number int64) {
	if bucket := s.buckets[number]; bucket != nil {
		s.indexSize -= bucketWeight + len(bucket.positions)
		delete(s.buckets, number)
	}
}

// evict deletes the records between two floors, and returns the bucket of each of their chunks.
// After chunkLimit chunks it stops at the end of a bucket, and returns the floor that it reached.
func (s *responseStore) evict(batch *mvcc.Batch, previousFloor, floor int64, chunkLimit int) (buckets []int64, reachedFloor int64, err error) {
	err = batch.ScanMetadataKeys(formatChunkKey(previousFloor/bucketMillis, 0), formatChunkKey(floor/bucketMillis, 0), func(key []byte) bool {
		number := int64(binary.BigEndian.Uint64(key[1:]))
		if len(buckets) >= chunkLimit && number != buckets[len(buckets)-1] {
			floor = number * bucketMillis
			return false
		}
		s.dropIndex(number)
		batch.DeleteMetadata(key)
		buckets = append(buckets, number)
		return true
	})
	return buckets, floor, err
}
