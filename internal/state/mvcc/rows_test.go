package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzRowOrderMatchesKeyOrder(f *testing.F) {
	f.Add([]byte("a"), []byte("a\x00"), int64(2))
	f.Add([]byte("\x00\x01"), []byte("\x00\xff"), int64(256))
	f.Fuzz(func(t *testing.T, first, second []byte, revision int64) {
		expected := version{revision: revision, createRevision: 1, number: 1, lease: -revision, subrevision: 1, valueSize: 7}
		firstRow, secondRow := appendHeader(appendRowPrefix(nil, first), &expected), appendHeader(appendRowPrefix(nil, second), &expected)
		require.Equal(t, bytes.Compare(first, second), rowComparer.Compare(firstRow, secondRow))

		prefix, rowHeader, err := splitRow(firstRow)
		require.NoError(t, err)
		require.Equal(t, string(first), string(decodeKey(prefix)))
		actual, err := rowHeader.decode()
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		successor := rowComparer.ImmediateSuccessor(nil, prefix)
		require.Positive(t, bytes.Compare(successor, firstRow))
		require.Equal(t, bytes.Compare(first, second) < 0, bytes.Compare(successor, secondRow) <= 0)
	})
}

// FuzzDecoders checks that no input panics and that accepted input survives re-encoding.
func FuzzDecoders(f *testing.F) {
	row := appendHeader(appendRowPrefix(nil, []byte("key")), &version{revision: 2, createRevision: 2, number: 1})
	f.Add(row)
	f.Add(appendLogEntry([]byte{0}, logEntry{key: []byte("key"), current: row[findHeaderOffset(row):]}))
	f.Add(encodeState(committedState{stats: Stats{Revision: 1, CompactedRevision: -1}}))
	f.Add(encodeBuckets(2, []bucket{{start: []byte{}}, {[]byte("key"), bucketStats{1, 2, 3}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if prefix, rowHeader, err := splitRow(data); err == nil {
			require.LessOrEqual(t, len(decodeKey(prefix)), len(prefix))
			_, _ = rowHeader.decode()
		}
		var entry, repeated logEntry
		for events := decodeChunk(data); events.readEntry(&entry); {
			reencoded := decodeChunk(appendLogEntry([]byte{0}, entry))
			require.True(t, reencoded.readEntry(&repeated))
			require.Equal(t, entry, repeated)
		}
		if stats, err := decodeState(data); err == nil {
			decoded, err := decodeState(encodeState(stats))
			require.NoError(t, err)
			require.Equal(t, stats, decoded)
		}
		if revision, buckets, err := decodeBuckets(data); err == nil {
			_, decoded, err := decodeBuckets(encodeBuckets(revision, buckets))
			require.NoError(t, err)
			require.Equal(t, buckets, decoded)
		}
	})
}
