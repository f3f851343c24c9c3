package mvcc

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// getBaseHistoryBytes returns the figure that chunks record. It omits deferred
// deletions, because later chunks are written before their size is known.
func (b *Batch) getBaseHistoryBytes() int64 {
	return b.stats.TotalHistoryBytes - b.deferredHistoryBytes
}

// addDeferredHistory accounts for size bytes that became history at revision.
func (b *Batch) addDeferredHistory(revision, size int64) error {
	b.stats.TotalHistoryBytes += size
	b.deferredHistoryBytes += size
	if revision <= b.stats.CompactedRevision {
		return nil
	}
	b.stats.HistoryBytes += size
	key := binary.BigEndian.AppendUint64([]byte{tableDeferredHistory}, uint64(revision))
	data, found, err := readRow(b.metadata, key)
	fields := decoder{data: data}
	if found {
		size += fields.readInteger()
	}
	return errors.Join(err, fields.err, b.metadata.Set(key, appendInteger(nil, size), nil))
}

// compactDeferredHistory forgets the sizes of the deferred deletions through
// revision, and returns the total of the later ones.
func (b *Batch) compactDeferredHistory(revision int64) (retainedBytes int64, err error) {
	iterator, err := b.metadata.NewIter(&pebble.IterOptions{LowerBound: []byte{tableDeferredHistory}, UpperBound: []byte{tableDeferredHistory + 1}})
	if err != nil {
		return 0, err
	}
	defer closeIterator(iterator, &err)
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		if int64(binary.BigEndian.Uint64(iterator.Key()[1:])) <= revision {
			err = b.metadata.Delete(iterator.Key(), nil)
			continue
		}
		var fields decoder
		fields.data, err = iterator.ValueAndErr()
		retainedBytes += fields.readInteger()
		err = errors.Join(err, fields.err)
	}
	return retainedBytes, err
}
