package checkpoint

import (
	"bytes"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

func newTestUnitTable() (table UnitTable, content []byte) {
	for index := range 300 {
		content = append(content, byte(index/3))
	}
	table = newUnitTable(File{Size: int64(len(content)), ChunkSize: 100})
	table.appendUnits(content)
	table.Index = content[290:]
	return table, content
}

func TestUnitTableMatchesOnlyTheBytesOfEachUnit(t *testing.T) {
	table, content := newTestUnitTable()
	require.True(t, table.MatchesUnits(0, content))
	require.True(t, table.MatchesUnits(4, content[256:]))
	require.False(t, table.MatchesUnits(1, content[:64]), "another unit")
	require.False(t, table.MatchesUnits(0, content[:63]), "a truncated unit")
	content[200] ^= 1
	require.False(t, table.MatchesUnits(0, content))
}

func TestDecodeUnitTableTellsDamageFromALaterVersion(t *testing.T) {
	table, _ := newTestUnitTable()
	encoded := table.encode()
	file, stored := File{Size: table.FileSize}, File{Size: int64(len(encoded)), ChunkSize: 100, Checksums: []uint64{xxhash.Sum64(encoded)}}
	decoded, err := DecodeUnitTable(file, stored, encoded)
	require.NoError(t, err)
	require.Equal(t, table, decoded)

	_, err = DecodeUnitTable(File{Size: file.Size + 1}, stored, encoded)
	require.ErrorIs(t, err, ErrDamaged)
	encoded[0]++
	_, err = DecodeUnitTable(file, stored, encoded)
	require.ErrorIs(t, err, ErrDamaged)
	stored.Checksums[0] = xxhash.Sum64(encoded)
	_, err = DecodeUnitTable(file, stored, encoded)
	require.ErrorIs(t, err, ErrUnknownUnitTable)
	require.NotErrorIs(t, err, ErrDamaged)
}

func FuzzDecodeUnitTable(f *testing.F) {
	table, _ := newTestUnitTable()
	f.Add(table.encode(), uint32(table.FileSize))
	f.Fuzz(func(t *testing.T, content []byte, fileSize uint32) {
		if decoded, err := decodeUnitTable(content, int64(fileSize)); err == nil {
			require.True(t, bytes.Equal(content, decoded.encode()))
		}
	})
}
