package cluster

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// Probe is an object with a random key. It shows whether two clients reach the same objects, which their
// URLs do not: a bucket can have several names and protocols, and one URL can name buckets on several servers.
type Probe struct {
	store objectstore.Backend
	key   string
}

// RunWithProbe calls check while store has a probe.
func RunWithProbe(ctx context.Context, store objectstore.Backend, check func(Probe) error) error {
	probe := Probe{store, objectstore.FormatSelfTestKey(rand.Text())}
	defer retry.DeleteBounded(ctx, store, probe.key) //nolint:errcheck // A prefix with a leftover probe still counts as empty.
	if err := retry.CreateBounded(ctx, store, probe.key, []byte(probe.key)); err != nil && !errors.Is(err, objectstore.ErrExists) {
		return fmt.Errorf("%s: %w", store.Location(), err)
	}
	return check(probe)
}

// IsWithin reports whether the probe's prefix is that of outer, or lies inside it.
func (p Probe) IsWithin(ctx context.Context, outer objectstore.Store) (bool, error) {
	for path := p.store.Location().Prefix; ; _, path, _ = strings.Cut(path, "/") {
		if _, err := retry.GetBounded(ctx, outer, path+p.key); !errors.Is(err, objectstore.ErrNotFound) {
			return err == nil, err
		}
		if path == "" {
			return false, nil
		}
	}
}

// IsURLWithin reports whether innerURL equals outerURL, or names a prefix inside it.
func IsURLWithin(innerURL, outerURL string) bool {
	return strings.HasPrefix(innerURL+"/", outerURL+"/")
}

// NewInsideError reports a prefix that a deletion of outerURL would include.
func NewInsideError(inner objectstore.Location, outerURL string) error {
	return fmt.Errorf("%s lies inside %s, and would be deleted with it (choose another prefix)", inner, outerURL)
}

// CheckOutsideCluster fails if a readable prefix above store has the identity or a log marker of the cluster clusterID.
func CheckOutsideCluster(ctx context.Context, store objectstore.Backend, clusterID uint64) error {
	for parent, _ := store.OpenParent(); parent != nil; parent, _ = parent.OpenParent() {
		var owner struct {
			ClusterID uint64 `json:"cluster_id,string"`
		}
		switch body, err := retry.GetBounded(ctx, parent, IdentityKey); {
		case err == nil && json.Unmarshal(body, &owner) == nil && owner.ClusterID == clusterID:
			return NewInsideError(store.Location(), parent.Location().String())
		case err != nil && !errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, objectstore.ErrAccessDenied):
			return fmt.Errorf("%s: %w", parent.Location(), err)
		}
	}
	return nil
}

// checkLogAliases is checkLogLocations for prefixes whose URLs hide that they share a bucket.
func checkLogAliases(ctx context.Context, store objectstore.Backend, logStores []objectstore.Backend) error {
	stores := slices.Concat([]objectstore.Backend{store}, logStores)
	for innerIndex, inner := range stores {
		if err := RunWithProbe(ctx, inner, func(probe Probe) error {
			for outerIndex, outer := range stores {
				if outerIndex == innerIndex {
					continue
				}
				if isWithin, err := probe.IsWithin(ctx, outer); err != nil {
					return fmt.Errorf("%s: %w", outer.Location(), err)
				} else if isWithin {
					return fmt.Errorf("%s overlaps %s, because both URLs name one bucket", inner.Location(), outer.Location())
				}
			}
			if innerIndex < MaxLogStoreCount {
				return nil
			}
			return checkOtherBucket(ctx, probe, logStores[0])
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkOtherBucket fails if the bucket of head has the probe. Credentials that are limited to the prefix of head cannot show that.
func checkOtherBucket(ctx context.Context, probe Probe, head objectstore.Backend) error {
	root := head
	for parent, _ := head.OpenParent(); parent != nil; parent, _ = parent.OpenParent() {
		root = parent
	}
	switch isWithin, err := probe.IsWithin(ctx, root); {
	case isWithin:
		return newSharedBucketError(head.Location(), probe.store.Location())
	case err != nil && !errors.Is(err, objectstore.ErrAccessDenied):
		return fmt.Errorf("%s: %w", root.Location(), err)
	}
	return nil
}

func newSharedBucketError(head, tail objectstore.Location) error {
	return fmt.Errorf("log stores %s and %s are in one bucket, so they would fail together", head, tail)
}

func checkLogLocations(store objectstore.Backend, logStores []objectstore.Backend) error {
	if len(logStores) == 0 || len(logStores) > MaxLogStoreCount {
		return fmt.Errorf("a log has 1 or %d log stores, not %d", MaxLogStoreCount, len(logStores))
	}
	own := store.Location().String()
	for _, logStore := range logStores {
		if other := logStore.Location().String(); IsURLWithin(own, other) || IsURLWithin(other, own) {
			return fmt.Errorf("log store %s overlaps the cluster's prefix %s", logStore.Location(), store.Location())
		}
	}
	if head, tail := logStores[0].Location(), logStores[len(logStores)-1].Location(); len(logStores) > 1 && head.Scheme == tail.Scheme && head.Bucket == tail.Bucket {
		return newSharedBucketError(head, tail)
	}
	return nil
}
