package state

import (
	"cmp"
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// maxFutureRequestBytes bounds FutureRequests to about 20,000 request IDs.
const maxFutureRequestBytes = 1 << 20

// FutureRequests covers every UUIDv7 that has taken effect: each is below floor, in a span or in a chunk.
// With it, a new cluster refuses just those, instead of every ID up to Summary.RequestFloor.
type FutureRequests struct {
	// floor is calendar.untrackedEnd, but the log's date in a backup of release 0.3.
	floor int64
	// evictedSpans cover the IDs that the source has evicted, and those that the backup omits.
	evictedSpans []timeSpan
	// chunks has the IDs ahead of the log's date, whose spans would refuse new IDs. It has one element for each bucket, in ascending order.
	chunks []futureChunk
}

// futureChunk holds records without their responses.
type futureChunk struct {
	bucket  int64
	records codec.Writer
}

// readFutureRequests also returns Summary.RequestFloor. It replaces the earliest chunks by spans if there are too many.
func readFutureRequests(reader mvcc.Reader, clusterID uint64) (f *FutureRequests, requestFloor int64, err error) {
	var s snapshot
	if err := s.readTimeRecords(reader, clusterID); err != nil {
		return nil, 0, err
	}
	s.calendar.startTracking(s.requestFloor)
	f = &FutureRequests{floor: s.calendar.untrackedEnd, evictedSpans: s.calendar.evictedSpans}
	firstListed := s.getDate()/bucketMillis + 1
	// The chunks of a bucket with overflow records lack some of its IDs.
	overflowErr := scanRecords(reader, formatBucketKey(prefixOverflow, firstListed, nil), []byte{prefixOverflow + 1}, func(key, _ []byte) error {
		firstListed = parseBucketNumber(key) + 1
		return nil
	})
	omitBucket := func(number int64) {
		if span := getBucketSpan(number); !s.hasAgeClock() || s.mayRemember(span.start) {
			f.evictedSpans = addSpan(f.evictedSpans, span, s.getDate())
		}
	}
	omissionErr := scanBuckets(reader, s.requestFloor/bucketMillis, firstListed, 1, omitBucket)
	chunksErr := f.readChunks(reader, firstListed, omitBucket)
	return f, max(f.getCeiling(), firstListed*bucketMillis), cmp.Or(overflowErr, omissionErr, chunksErr)
}

func (f *FutureRequests) readChunks(reader mvcc.Reader, firstBucket int64, omitBucket func(number int64)) error {
	byteCount := 0
	return scanRecords(reader, formatChunkKey(firstBucket, 0), []byte{prefixResponses + 1}, func(chunkKey, chunk []byte) error {
		if bucket := parseBucketNumber(chunkKey); len(f.chunks) == 0 || f.chunks[len(f.chunks)-1].bucket != bucket {
			f.chunks = append(f.chunks, futureChunk{bucket: bucket})
		}
		records := &f.chunks[len(f.chunks)-1].records
		byteCount -= len(*records)
		err := appendWithoutResponses(records, chunk)
		for byteCount += len(*records); byteCount > maxFutureRequestBytes; f.chunks = f.chunks[1:] {
			omitBucket(f.chunks[0].bucket)
			byteCount -= len(f.chunks[0].records)
		}
		return err
	})
}

func appendWithoutResponses(records *codec.Writer, chunk []byte) error {
	var decodeErr error
	err := scanChunk(chunk, func(key requestKey, encoded []byte) {
		var record requestRecord
		decodeErr = cmp.Or(decodeErr, decodeRecord([]byte{prefixResponses}, encoded, record.decode))
		record.response, record.body = responseAbsent, nil
		var w codec.Writer
		record.encode(&w)
		records.WriteBytes(key[:])
		records.WriteBytes(w)
	})
	return cmp.Or(err, decodeErr)
}

// getCeiling returns a time above the timestamps of all IDs that have taken effect.
func (f *FutureRequests) getCeiling() int64 {
	ceiling := f.floor
	for _, span := range f.evictedSpans {
		ceiling = max(ceiling, span.end)
	}
	for _, chunk := range f.chunks {
		ceiling = max(ceiling, (chunk.bucket+1)*bucketMillis)
	}
	return ceiling
}

// loadRequests makes a new state refuse every UUIDv7 that has taken effect in the source of summary, whatever the
// date of the restore. That date only adds a floor, for the IDs that the source applied later. It updates start.
func loadRequests(loader metadataLoader, summary Summary, rules rules, start *progress) error {
	if summary.RequestFloor == 0 {
		return nil // etcd has no request IDs.
	}
	future, date := cmp.Or(summary.FutureRequests, &FutureRequests{floor: summary.RequestFloor}), start.logTime
	restored := calendar{untrackedEnd: future.floor, evictedSpans: future.evictedSpans}
	// A floor that an earlier release took from its date may be years ahead. A span then covers the IDs that it still accepted.
	if limit := (date + RequestWindow.Milliseconds() + bucketMillis) / bucketMillis * bucketMillis; future.floor > limit {
		accepted := timeSpan{start: max(future.floor-2*RequestWindow.Milliseconds(), limit), end: future.floor}
		restored = calendar{untrackedEnd: limit, evictedSpans: addSpan(future.evictedSpans, accepted, date)}
	}
	start.requestFloor = max(restored.untrackedEnd, date) / bucketMillis * bucketMillis
	for _, chunk := range future.chunks {
		if span := getBucketSpan(chunk.bucket); span.start < start.requestFloor {
			restored.evictedSpans = addSpan(restored.evictedSpans, span, date)
			continue
		}
		start.chunkCount++
		if err := loader.SetMetadata(formatChunkKey(chunk.bucket, start.position), chunk.records); err != nil {
			return err
		}
	}
	if !rules.usesAgeClock {
		restored.untrackedEnd = start.requestFloor // It stands for responseAges.initialFloor.
	} else if err := loadRecord(loader, []byte{prefixResponseAges}, (&responseAges{initialFloor: start.requestFloor}).encode); err != nil {
		return err
	}
	if !rules.tracksEvictions && !slices.ContainsFunc(restored.evictedSpans, func(span timeSpan) bool { return span.end > start.requestFloor }) {
		return nil // The record would claim that evictions are tracked.
	}
	return loadRecord(loader, []byte{prefixCalendar}, restored.encode)
}

func (f *FutureRequests) encode(w *codec.Writer) {
	(&calendar{untrackedEnd: f.floor, evictedSpans: f.evictedSpans}).encode(w)
	codec.WriteList(w, f.chunks, func(w *codec.Writer, chunk futureChunk) {
		w.WriteInt(chunk.bucket)
		w.WriteBytes(chunk.records)
	})
}

func decodeFutureRequests(r *codec.Reader) *FutureRequests {
	var dates calendar
	dates.decode(r)
	return &FutureRequests{
		floor: dates.untrackedEnd, evictedSpans: dates.evictedSpans,
		chunks: codec.ReadList(r, func() futureChunk { return futureChunk{bucket: r.ReadInt(), records: r.ReadBytes()} }),
	}
}
