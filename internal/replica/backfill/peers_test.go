package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

func FuzzDecodePeerMessage(f *testing.F) {
	file := &partialFile{stored: checkpoint.File{Name: "000001.blob", Size: 4 << 20}, table: checkpoint.UnitTable{UnitSize: 4096}}
	download := &Download{files: map[string]*partialFile{file.stored.Name: file}}
	for _, key := range []rangeKey{{file, 0, 4}, {file, -4, 0}, {file, 8, 4}, {file, 0, 2 << 20}, {file, 4 << 20, 4<<20 + 4}} {
		f.Add(encodePeerMessage(key, nil))
		f.Add(encodePeerMessage(key, []byte("four")))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, isValid := download.decodePeerMessage(1, data); isValid {
			require.True(t, 0 <= message.start && message.start < message.end && message.end <= file.stored.Size)
			require.LessOrEqual(t, message.getSize(), int64(1<<20))
			require.Contains(t, []int64{0, message.getSize()}, int64(len(message.content)))
		}
	})
}
