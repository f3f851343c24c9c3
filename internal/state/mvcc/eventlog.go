package mvcc

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// versionOverhead approximates the bytes that a retained version occupies
// beside its key and value. It is part of Stats, so it must never change.
const versionOverhead = 64

// logEntry is one event in the event log. Its slices alias the chunk.
type logEntry struct {
	key     []byte
	current header
	// previous is empty if the event created the key.
	previous header
}

// getCountChange returns the event's effect on the number of keys.
func (e *logEntry) getCountChange() int64 {
	switch {
	case len(e.previous) == 0:
		return 1
	case !e.current.isLive():
		return -1
	default:
		return 0
	}
}

// getHistoryBytes returns the size of what a change turns into history.
func getHistoryBytes(key []byte, current, previous *version) int64 {
	var size int64
	if previous.isLive() {
		size = int64(len(key)) + int64(previous.valueSize) + versionOverhead
	}
	if !current.isLive() {
		size += int64(len(key)) + versionOverhead
	}
	return size
}

// chunk is a row of the event log: Batch.getBaseHistoryBytes before its first
// event, then consecutive entries. A chunk never spans a Commit.
type chunk struct {
	totalHistoryBytes int64
	entries           decoder
}

func appendLogEntry(data []byte, entry logEntry) []byte {
	return appendBytes(appendBytes(appendBytes(data, entry.key), entry.current), entry.previous)
}

func decodeChunk(data []byte) chunk {
	entries := decoder{data: data}
	totalHistoryBytes := entries.readInteger()
	return chunk{totalHistoryBytes, entries}
}

// readEntry returns false at the end of the chunk, and after an error, which
// it leaves in entries.err.
func (c *chunk) readEntry(entry *logEntry) bool {
	if len(c.entries.data) == 0 {
		return false
	}
	entry.key, entry.current, entry.previous = c.entries.readBytes(), c.entries.readBytes(), c.entries.readBytes()
	if len(entry.current) < eventIDSize || (len(entry.previous) > 0 && !entry.previous.isLive()) {
		c.entries = decoder{err: errMalformedRow}
	}
	return c.entries.err == nil
}

func formatChunkKey(revision int64, subrevision uint32) []byte {
	key := binary.BigEndian.AppendUint64([]byte{tableEvents}, uint64(revision))
	return binary.BigEndian.AppendUint32(key, subrevision)
}

// scanChunks visits, until visit returns false, the chunks whose keys are in
// [start, end). A nil end is unbounded.
func scanChunks(source rowSource, start, end []byte, visit func(key []byte, events *chunk) (bool, error)) (err error) {
	if end == nil {
		end = []byte{tableEvents + 1}
	}
	iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	defer closeIterator(iterator, &err)
	fetcher := chunkFetcher{source: source}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if err := fetcher.fetchChunk(iterator); err != nil {
			return err
		}
		data, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		events := decodeChunk(data)
		proceed, err := visit(iterator.Key(), &events)
		if err = errors.Join(err, events.entries.err); err != nil || !proceed {
			return err
		}
		if err := paceScan(source); err != nil {
			return err
		}
	}
	return nil
}

// scanLog visits the events of revisions [from, to] until visit returns false.
func scanLog(source rowSource, from, to int64, visit func(*logEntry) (bool, error)) error {
	return scanLogFrom(source, eventID{revision: from}, to, visit)
}

// scanLogFrom is scanLog, but skips the chunks that end before start.
func scanLogFrom(source rowSource, start eventID, to int64, visit func(*logEntry) (bool, error)) error {
	from := start.revision
	if from > to {
		return nil
	}
	var entry logEntry
	return scanChunks(source, formatChunkKey(max(from, 0), start.subrevision), nil, func(_ []byte, events *chunk) (bool, error) {
		for events.readEntry(&entry) {
			if revision := entry.current.revision(); revision > to {
				return false, nil
			} else if revision < from {
				continue
			}
			if proceed, err := visit(&entry); err != nil || !proceed {
				return false, err
			}
		}
		return true, nil
	})
}

// readTotalHistoryBytes returns Batch.getBaseHistoryBytes as it was at revision.
// It returns latest if no event is newer than revision.
func readTotalHistoryBytes(source rowSource, revision, latest int64) (int64, error) {
	total := latest
	err := scanChunks(source, formatChunkKey(revision+1, 0), nil, func(_ []byte, events *chunk) (bool, error) {
		total = events.totalHistoryBytes
		var entry logEntry
		for events.readEntry(&entry) && entry.current.revision() <= revision {
			if len(entry.previous) == 0 {
				continue
			}
			current, currentErr := entry.current.decode()
			previous, previousErr := entry.previous.decode()
			if err := errors.Join(currentErr, previousErr); err != nil {
				return false, err
			}
			total += getHistoryBytes(entry.key, &current, &previous)
		}
		return false, nil
	})
	return total, err
}

// closeIterator reports the iterator's error, which may be why it ended early.
func closeIterator(iterator *pebble.Iterator, err *error) {
	if closeErr := iterator.Close(); *err == nil {
		*err = closeErr
	}
}
