package datadir

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

func saveAppliedEntries(t testing.TB, fs vfs.FS, first, last uint64) {
	applied, err := loadAppliedEntries(fs, appliedName, 1)
	require.NoError(t, err)
	for position := first; position <= last; position++ {
		applied.Add(logformat.Entry{Position: position, Checksum: uint32(position * 3)})
	}
	require.NoError(t, applied.Close())
}

func TestAppliedEntriesKeepNewestChecksumsAcrossWraparound(t *testing.T) {
	const lastPosition = 2*AppliedSlotCount + 10
	fs := vfs.NewMem()
	saveAppliedEntries(t, fs, 5, lastPosition)
	saveAppliedEntries(t, fs, 5, 20) // A replay from an old checkpoint.
	applied, err := loadAppliedEntries(fs, appliedName, 1)
	require.NoError(t, err)
	assert.EqualValues(t, lastPosition, applied.GetLastPosition())
	for position := uint64(1); position <= lastPosition+1; position++ {
		checksum, isKnown := applied.GetChecksum(position)
		if isKnown != (position > lastPosition-AppliedSlotCount && position <= lastPosition) || isKnown && checksum != uint32(position*3) {
			require.FailNow(t, "wrong slot", "position %d has checksum %d (known: %t)", position, checksum, isKnown)
		}
	}
	foreign, err := loadAppliedEntries(fs, appliedName, 2)
	require.NoError(t, err)
	assert.Zero(t, foreign.GetLastPosition())
}

// A false checksum would stop a healthy member.
func FuzzDamagedAppliedEntriesCreateNoEvidence(f *testing.F) {
	f.Add(uint8(20), []byte{1}, uint8(200))
	f.Add(uint8(42), []byte{0xff, 0xff}, uint8(47))
	f.Fuzz(func(t *testing.T, offset uint8, damage []byte, length uint8) {
		fs := vfs.NewMem()
		saveAppliedEntries(t, fs, 1, 15)
		file, err := fs.Open(appliedName)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		copy(content[offset:], damage)
		file, err = fs.Create(appliedName, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content[:length])
		require.NoError(t, err)

		applied, err := loadAppliedEntries(fs, appliedName, 1)
		require.NoError(t, err)
		assert.LessOrEqual(t, applied.GetLastPosition(), uint64(15))
		for position := range uint64(20) {
			assert.False(t, applied.IsReplacedBy(logformat.Entry{Position: position, Checksum: uint32(position * 3)}))
		}
	})
}
