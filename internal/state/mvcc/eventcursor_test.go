package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"pgregory.net/rapid"
)

// readSplitEvents reads query one event at a time.
func readSplitEvents(t require.TestingT, store *Store, query EventQuery) (lines []string) {
	for query.SplitBytes = 1; query.FromRevision <= query.ToRevision; {
		result, err := store.ReadEvents(query)
		require.NoError(t, err)
		require.LessOrEqual(t, len(result.Events), 1)
		for _, event := range result.Events {
			lines = append(lines, formatEvent(event.Type, event.Kv, event.PrevKv))
		}
		query.FromRevision, query.After = result.NextRevision, result.Cursor
	}
	return lines
}

func TestCursorSurvivesDeletionSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, err := Open(Options{Directory: "store", FS: vfs.NewMem(), Deterministic: true})
		require.NoError(t, err)
		defer store.Close()
		commit := func(fill func(*Batch) error) {
			batch, err := store.NewBatch()
			require.NoError(t, err)
			defer batch.Close()
			require.NoError(t, fill(batch))
			batch.EndTransaction()
			_, err = batch.Commit()
			require.NoError(t, err)
		}
		drawKey := func() []byte { return fmt.Appendf(nil, "%02d", rapid.IntRange(0, 30).Draw(t, "key")) }
		commit(func(batch *Batch) (err error) {
			for index := 0; index < 30 && err == nil; index++ {
				_, err = batch.Put(fmt.Appendf(nil, "%02d", index), []byte("old"), 0, false)
			}
			return err
		})
		commit(func(batch *Batch) (err error) {
			for count := rapid.IntRange(1, 8).Draw(t, "count"); count > 0 && err == nil; count-- {
				switch rapid.IntRange(0, 2).Draw(t, "operation") {
				case 0:
					_, err = batch.Put(drawKey(), []byte("new"), 0, false)
				case 1:
					_, err = batch.DeleteRange(drawKey(), nil, false, nil)
				default:
					_, err = batch.DeleteRangeDeferred(drawKey(), drawKey(), 1)
				}
			}
			return err
		})
		query := EventQuery{Key: drawKey(), End: []byte{0}, FromRevision: 3, ToRevision: 3, WithPrevious: true}
		whole, err := store.ReadEvents(query)
		require.NoError(t, err)
		query.SplitBytes = 1
		for index, expected := range whole.Events {
			result, err := store.ReadEvents(query)
			require.NoError(t, err)
			require.Len(t, result.Events, 1)
			actual := result.Events[0]
			require.Equal(t, formatEvent(expected.Type, expected.Kv, expected.PrevKv), formatEvent(actual.Type, actual.Kv, actual.PrevKv))
			require.Equal(t, index == len(whole.Events)-1, result.Cursor == nil)
			if query.After = result.Cursor; rapid.Bool().Draw(t, "advances") {
				commit(func(batch *Batch) error {
					return batch.AdvanceDeletions(rapid.IntRange(1, 6).Draw(t, "keyCount"), func(*mvccpb.KeyValue) error { return nil })
				})
			}
		}
	})
}
