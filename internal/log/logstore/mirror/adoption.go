package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// A recursive deletion removes the marker first, and then every key that it lists later, also those of a new chain.
// So a bucket without a marker gets one only after its contents have stopped changing, and if they are this cluster's.

const (
	// The contents must be unchanged for minRecoveryTime if the bucket is empty, and otherwise for leftoverTimeout.
	leftoverTimeout = 15 * time.Second
	// sampleLength is the number of keys that are compared. Members also compare the copies often in a new chain.
	sampleLength = 20_000
	// refusalDelay postpones the next listing of a bucket that could not be adopted.
	refusalDelay = 30 * time.Second
)

var errNoLeftover = errors.New("is no leftover of this cluster (empty the prefix, or replace it with `tailrace log-stores`)")

// contentSample has the first keys of a bucket without a marker. The listings from unchangedSince through listedAt had the same ones.
type contentSample struct {
	isValid                  bool
	keys                     []string
	unchangedSince, listedAt time.Duration
}

func (c contentSample) isSettled() bool {
	age := c.listedAt - c.unchangedSince
	return age >= leftoverTimeout || age >= minRecoveryTime && len(c.keys) == 0
}

// adoptBuckets reports whether each bucket of layout has a marker of this cluster, and creates those that are due.
// samples keeps its state between calls.
func (s *Store) adoptBuckets(layout cluster.LogLayout, last *chain, samples map[*bucket]contentSample) bool {
	areMarked := true
	for _, url := range layout.ListURLs() {
		b := s.getBucket(url)
		if sample, wasListed := samples[b]; !b.getMarker().isMissing || b.isUnreachable() {
			delete(samples, b)
		} else if !wasListed || s.tasks.Now()-sample.listedAt >= minRecoveryTime {
			ctx, cancel := s.tasks.WithTimeout(s.ctx, 3*requestTimeout)
			err := b.updateSample(ctx, &sample)
			// A new marker in the survivor would continue a log whose end is lost.
			if sample.isSettled() && !slices.Contains(last.listActiveURLs(), url) {
				err = b.createMarker(ctx, sample.keys, layout, last)
			}
			if errors.Is(err, errNoLeftover) {
				sample.listedAt += refusalDelay
			}
			samples[b] = sample
			if cancel(); err != nil && s.ctx.Err() == nil {
				s.logger.Warn("cannot continue the log in a log store without a marker", "log_store", url, "error", err)
			}
		}
		areMarked = areMarked && b.getMarker().id != 0
	}
	return areMarked
}

func (b *bucket) updateSample(ctx context.Context, sample *contentSample) error {
	var keys []string
	err := b.sendRequest(ctx, nil, func(ctx context.Context, store objectstore.Store) error {
		objects, err := store.List(ctx, "", sampleLength)
		for _, object := range objects {
			// A console creates empty objects as directories.
			if object.Size != 0 || object.Key != "" && !strings.HasSuffix(object.Key, "/") {
				keys = append(keys, object.Key)
			}
		}
		return err
	})
	now := b.store.tasks.Now()
	if err != nil || !sample.isValid || !slices.Equal(keys, sample.keys) {
		*sample = contentSample{isValid: err == nil, keys: keys, unchangedSince: now}
	}
	sample.listedAt = now
	return err
}

// createMarker takes the keys of a settled sample. It does nothing if layout or last has a successor.
func (b *bucket) createMarker(ctx context.Context, keys []string, layout cluster.LogLayout, last *chain) error {
	s := b.store
	if err := s.readLayout(ctx); err != nil || s.getLayout() != layout {
		return err
	}
	if err := s.readLastRoute(ctx); err != nil || last.isClosed() {
		return err
	}
	marker := cluster.LogMarker{ClusterID: s.config.Identity.ClusterID, StoreURL: s.config.Identity.Log.StoreURL, BucketID: max(s.tasks.Uint64(), 1)}
	err := b.sendRequest(ctx, nil, func(ctx context.Context, store objectstore.Store) error {
		if err := s.checkLeftovers(ctx, store, keys); err != nil {
			return err
		}
		return store.Create(ctx, cluster.IdentityKey, marker.Encode())
	})
	if !isAnswer(err) {
		return err
	}
	return b.readMarker(ctx)
}

// checkLeftovers returns nil if keys are those of this cluster's log, and no entry lies in a segment that a new chain could have.
func (s *Store) checkLeftovers(ctx context.Context, store objectstore.Store, keys []string) error {
	newError := func(key string) error {
		return fmt.Errorf("%s %w", key, errNoLeftover)
	}
	var entryKeys []string
	for _, key := range keys {
		if _, isEntry := logformat.ParseKey(key); isEntry {
			entryKeys = append(entryKeys, key)
		} else if !isProbeKey(key) && !objectstore.IsSelfTestKey(key) {
			return newError(key)
		}
	}
	if len(entryKeys) == 0 {
		return nil
	}
	for _, key := range []string{entryKeys[0], entryKeys[len(entryKeys)-1]} {
		if header, err := store.GetPrefix(ctx, key, logformat.MaxEntryHeaderBytes); errors.Is(err, objectstore.ErrNotFound) {
			return fmt.Errorf("%s was deleted since the listing", key)
		} else if err != nil {
			return err
		} else if logformat.IsForeign(header, s.config.Identity.ClusterID) {
			return newError(key)
		}
	}
	_, lastSegment := s.getLastRoute()
	later, err := store.ListAfter(ctx, logformat.KeyPrefix, logformat.FormatKey((lastSegment+1)*s.config.Identity.SegmentSize-1), 1)
	if len(later) > 0 {
		return newError(later[0].Key)
	}
	return err
}
