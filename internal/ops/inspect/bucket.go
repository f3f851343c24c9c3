// Package inspect describes a cluster from its bucket alone. It writes nothing
// and holds no pin, so its results are for people and never decide anything.
package inspect

import (
	"context"
	"sort"

	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

// Bucket is the prefix of one cluster.
type Bucket struct {
	*replay.Source
	// WindowReadCount, unless it is 0, replaces the number of entries that Verify reads in the recovery window.
	WindowReadCount uint64
}

// getListedStart returns the position from which listLog lists. Members replay nothing
// below their oldest checkpoint, where a recovery window may keep millions of entries, unless none is usable.
func getListedStart(descriptions []checkpoint.Description) uint64 {
	if findRestorePoints(descriptions).newest.ID == 0 {
		return 1
	}
	return descriptions[0].Position + 1
}

// listLog returns the objects from getListedStart on whose segments are not retired, in
// order. A retired segment may hold tombstones and late PUTs, which are not entries.
func (b *Bucket) listLog(ctx context.Context, descriptions []checkpoint.Description) ([]logstore.ObjectInfo, error) {
	firstPosition, err := b.FindFirstPosition(ctx)
	if err != nil {
		return nil, err
	}
	var objects []logstore.ObjectInfo
	err = b.ScanLog(ctx, max(firstPosition, getListedStart(descriptions)), func(object logstore.ObjectInfo) bool {
		objects = append(objects, object)
		return true
	})
	// More may have been retired during the listing. The retired segments are a prefix of the log.
	first := sort.Search(len(objects), func(index int) bool {
		isRetired := false
		if err == nil {
			isRetired, err = b.IsRetired(ctx, objects[index].Position)
		}
		return !isRetired
	})
	return objects[first:], err
}
