package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// maxFutureRequestBytes bounds FutureRequests to about 20,000 request IDs.
const maxFutureRequestBytes = 1 << 20

// FutureRequests has the request IDs whose timestamps are ahead of the log's date. With it, a
// new cluster refuses just those, instead of every ID up to Summary.RequestFloor.
type FutureRequests struct {
	// floor is above the timestamps of all other IDs that have taken effect.
	floor int64
	// evictedSpans are those of the calendar that end above floor.
	evictedSpans []timeSpan
	// chunks has one element for each bucket, in ascending order.
	chunks []futureChunk
}

// futureChunk holds records without their responses.
type futureChunk struct {
	bucket  int64
	records codec.Writer
}

// readFutureRequests omits the earliest IDs, and raises the floor above them, if there are too many.
func readFutureRequests(reader mvcc.Reader, clusterID uint64) (*FutureRequests, error) {
	var dates calendar
	stored, progressErr := readProgress(reader, clusterID)
	_, calendarErr := readRecord(reader, []byte{prefixCalendar}, dates.decode)
	f := &FutureRequests{floor: max(stored.requestFloor, dates.untrackedEnd, ((stored.logTime-dates.timeOffset)/bucketMillis+1)*bucketMillis)}
	overflowErr := scanRecords(reader, formatBucketKey(prefixOverflow, f.floor/bucketMillis, nil), []byte{prefixOverflow + 1}, func(key, _ []byte) error {
		f.floor = (int64(binary.BigEndian.Uint64(key[1:])) + 1) * bucketMillis
		return nil
	})
	chunksErr := f.readChunks(reader)
	f.evictedSpans = slices.DeleteFunc(dates.evictedSpans, func(span timeSpan) bool { return span.end <= f.floor })
	return f, cmp.Or(progressErr, calendarErr, overflowErr, chunksErr)
}

func (f *FutureRequests) readChunks(reader mvcc.Reader) error {
	byteCount := 0
	return scanRecords(reader, formatChunkKey(f.floor/bucketMillis, 0), []byte{prefixResponses + 1}, func(chunkKey, chunk []byte) error {
		if bucket := int64(binary.BigEndian.Uint64(chunkKey[1:])); len(f.chunks) == 0 || f.chunks[len(f.chunks)-1].bucket != bucket {
			f.chunks = append(f.chunks, futureChunk{bucket: bucket})
		}
		records := &f.chunks[len(f.chunks)-1].records
		byteCount -= len(*records)
		err := appendWithoutResponses(records, chunk)
		for byteCount += len(*records); byteCount > maxFutureRequestBytes; f.chunks = f.chunks[1:] {
			f.floor, byteCount = (f.chunks[0].bucket+1)*bucketMillis, byteCount-len(f.chunks[0].records)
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

// loadRequestFloor makes a new state refuse every UUIDv7 that has taken effect in the source of summary. It updates start.
func loadRequestFloor(loader metadataLoader, summary Summary, start *progress) error {
	if summary.RequestFloor == 0 {
		return nil // etcd has no request IDs.
	}
	future := cmp.Or(summary.FutureRequests, &FutureRequests{floor: summary.RequestFloor})
	// No valid ID is more than a window ahead: a higher floor comes from a wrong date of the store.
	floor := min(max(future.floor, start.logTime), start.logTime+RequestWindow.Milliseconds()+bucketMillis)
	start.requestFloor = floor / bucketMillis * bucketMillis
	for _, chunk := range future.chunks {
		if chunk.bucket*bucketMillis < start.requestFloor {
			continue
		}
		start.chunkCount++
		if err := loader.SetMetadata(formatChunkKey(chunk.bucket, start.position), chunk.records); err != nil {
			return err
		}
	}
	if len(future.evictedSpans) == 0 {
		return nil
	}
	return loadRecord(loader, []byte{prefixCalendar}, (&calendar{untrackedEnd: start.requestFloor, evictedSpans: future.evictedSpans}).encode)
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
