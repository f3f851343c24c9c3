// Package inspect describes a cluster from its bucket alone. It writes nothing
// and holds no pin, so its results are for people and never decide anything.
package inspect

import (
	"context"
	"log/slog"
	"sort"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

// requestTimeout allows for listing a log of 100 pages in one attempt.
const requestTimeout = 30 * time.Second

// Bucket is the prefix of one cluster.
type Bucket struct {
	store      retry.Store
	identity   cluster.Identity
	repository *checkpoint.Repository
}

// Open reads the cluster's identity.
func Open(ctx context.Context, store objectstore.Store, logger *slog.Logger) (*Bucket, error) {
	identity, err := cluster.Load(ctx, store)
	if err != nil {
		return nil, err
	}
	return &Bucket{
		identity: identity, repository: checkpoint.NewRepository(scheduler.System{}, store, identity.ClusterID, logger),
		store: retry.Store{Scheduler: scheduler.System{}, Store: store, Logger: logger, Timeout: requestTimeout},
	}, nil
}

type logObject struct {
	objectstore.ObjectInfo
	position uint64
}

// listLog returns the objects of the segments that are not retired, in order.
// A retired segment may hold tombstones and late PUTs, which are not entries.
func (b *Bucket) listLog(ctx context.Context) ([]logObject, error) {
	retiredCount, err := retention.CountRetired(ctx, b.store)
	if err != nil {
		return nil, err
	}
	var listed []objectstore.ObjectInfo
	err = b.store.Do(ctx, log.KeyPrefix, func(ctx context.Context) (err error) {
		listed, err = b.store.Store.ListAfter(ctx, log.KeyPrefix, log.FormatKey(max(retiredCount*b.identity.SegmentSize, 1)-1), 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	var objects []logObject
	for _, object := range listed {
		if position, isEntry := log.ParseKey(object.Key); isEntry {
			objects = append(objects, logObject{object, position})
		}
	}
	// More may have been retired during the listing. The retired segments are a prefix of the log.
	first := sort.Search(len(objects), func(index int) bool {
		isRetired := false
		if err == nil {
			isRetired, err = b.isRetired(ctx, objects[index].position)
		}
		return !isRetired
	})
	return objects[first:], err
}

func (b *Bucket) isRetired(ctx context.Context, position uint64) (bool, error) {
	return retention.IsRetired(ctx, b.store, position/b.identity.SegmentSize)
}
