package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// KeyQuery selects keys in one or two states.
type KeyQuery struct {
	Keys  keyrange.Range
	Point Point
	// BaseRevision, unless 0, selects an earlier state too, which follows that of Point.
	BaseRevision int64
	// Visit receives a nil keyValue at the start of each state, and then its keys in order.
	Visit func(revision int64, keyValue *mvccpb.KeyValue) error
}

// ScanKeys replays in a directory below directory. It replays twice only if BaseRevision was already compacted at Point.
func (s *Source) ScanKeys(ctx context.Context, directory string, query KeyQuery) error {
	replayed, err := s.Open(ctx, directory, query.Point)
	if replayed == nil {
		return err
	}
	if err == nil && query.BaseRevision > replayed.Revision() {
		err = fmt.Errorf("the base revision %d follows revision %d", query.BaseRevision, replayed.Revision())
	}
	if err == nil {
		err = replayed.scanKeys(ctx, query, replayed.Revision())
	}
	if err == nil && query.BaseRevision != 0 && query.BaseRevision >= replayed.Store().CompactedRevision() {
		err, query.BaseRevision = replayed.scanKeys(ctx, query, query.BaseRevision), 0
	}
	if err := errors.Join(err, replayed.Close()); err != nil || query.BaseRevision == 0 {
		return err
	}
	return s.ScanKeys(ctx, directory, KeyQuery{Keys: query.Keys, Point: Point{Revision: query.BaseRevision}, Visit: query.Visit})
}

func (s *State) scanKeys(ctx context.Context, query KeyQuery, revision int64) error {
	view, err := s.Store().NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	if err := query.Visit(revision, nil); err != nil {
		return err
	}
	scanErr := view.Scan(mvcc.Query{Key: query.Keys.Key, End: query.Keys.End, Revision: revision}, func(keyValue *mvccpb.KeyValue) bool {
		err = cmp.Or(ctx.Err(), query.Visit(revision, keyValue))
		return err == nil
	})
	return cmp.Or(err, scanErr)
}
