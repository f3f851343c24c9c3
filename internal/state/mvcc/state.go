package mvcc

import (
	"errors"
	"fmt"
	"slices"
)

const (
	// baseFormatVersion is written until the first deferred deletion, so that
	// releases without them can restore this store's checkpoints.
	baseFormatVersion  = 1
	rangeFormatVersion = 2
	// formatVersion is written while the tombstone of a lease is pending.
	formatVersion = 3
)

// committedState is the row that each Commit writes.
type committedState struct {
	stats Stats
	// deferredHistoryBytes is the part of stats.TotalHistoryBytes that AdvanceDeletions added.
	deferredHistoryBytes int64
	// deletions complements the rows in Pebble.
	deletions deletionList
	// retention has a row of its own.
	retention retention
}

func encodeState(state committedState) []byte {
	data, stats := append(make([]byte, 0, 48), baseFormatVersion), state.stats
	for _, field := range [...]int64{
		stats.Revision, stats.CompactedRevision, stats.KeyCount, stats.LiveBytes, stats.HistoryBytes, stats.TotalHistoryBytes,
	} {
		data = appendInteger(data, field)
	}
	if state.deferredHistoryBytes == 0 && len(state.deletions) == 0 {
		return data
	}
	hasLeases := slices.ContainsFunc(state.deletions, func(d deletion) bool { return d.lease != 0 })
	if data[0] = rangeFormatVersion; hasLeases {
		data[0] = formatVersion
	}
	return appendDeletions(appendInteger(data, state.deferredHistoryBytes), state.deletions, hasLeases)
}

func decodeState(data []byte) (state committedState, err error) {
	if len(data) == 0 {
		return state, errors.New("the state row is empty: a batch spilled its metadata and did not commit")
	}
	fields := decoder{data: data}
	found := fields.readInteger()
	if fields.err == nil && (found < baseFormatVersion || found > formatVersion) {
		return state, fmt.Errorf("%w %d, expected %d to %d", ErrUnknownFormat, found, baseFormatVersion, formatVersion)
	}
	state.stats = Stats{
		Revision: fields.readInteger(), CompactedRevision: fields.readInteger(), KeyCount: fields.readInteger(),
		LiveBytes: fields.readInteger(), HistoryBytes: fields.readInteger(), TotalHistoryBytes: fields.readInteger(),
	}
	if found >= rangeFormatVersion {
		state.deferredHistoryBytes = fields.readInteger()
		state.deletions = readDeletions(&fields, found == formatVersion)
	}
	return state, fields.err
}

func appendDeletions(data []byte, deletions deletionList, hasLeases bool) []byte {
	for _, d := range deletions {
		data = appendBytes(appendBytes(data, d.keys.start), d.keys.end)
		data = appendInteger(appendInteger(appendInteger(data, d.revision), int64(d.subrevision)), d.baseHistoryBytes)
		if hasLeases {
			data = appendInteger(data, d.lease)
		}
	}
	return data
}

// readDeletions reads to the end of fields. The result aliases its data.
func readDeletions(fields *decoder, hasLeases bool) (deletions deletionList) {
	for len(fields.data) > 0 {
		d := deletion{keys: keyRange{fields.readBytes(), fields.readBytes()}}
		d.revision, d.subrevision, d.baseHistoryBytes = fields.readInteger(), uint32(fields.readInteger()), fields.readInteger()
		if hasLeases {
			d.lease = fields.readInteger()
		}
		if len(d.keys.end) == 0 {
			d.keys.end = nil
		}
		deletions = append(deletions, d)
	}
	return deletions
}
