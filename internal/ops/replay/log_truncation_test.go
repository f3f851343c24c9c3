package replay_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/state/command"
)

func TestLogListingContinuesAboveTruncation(t *testing.T) {
	t.Parallel()
	const retiredCount = 20 // It exceeds what the reader requests before its first visit.
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(retiredCount*segmentSize + 1)
	var entries []inspect.Entry
	require.NoError(t, (&inspect.Bucket{Source: f.Source}).ListEntries(t.Context(), inspect.LogQuery{Count: 1000}, func(entry inspect.Entry) error {
		if entries = append(entries, entry); len(entries) == 1 {
			for segment := range retiredCount {
				require.NoError(t, f.bucket.Put(t.Context(), fmt.Sprintf("retired/%020d", segment), nil))
			}
		}
		return nil
	}))
	gapIndex := len(entries) - 3
	require.EqualValues(t, gapIndex+1, entries[gapIndex].Position)
	require.Contains(t, entries[gapIndex].Error, "through position 159")
	require.EqualValues(t, 160, entries[gapIndex+1].Position)
	require.EqualValues(t, 161, entries[gapIndex+2].Position)
}
