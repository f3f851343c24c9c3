package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// This file gives log stores to a cluster. A marker with its ID and URL does not suffice for that: the cluster
// may have had the same URL before a move, and the log store then has that time's entries and seals.

// errLeftoverLog reports a log store that the cluster has left, or that an abandoned move has filled.
var errLeftoverLog = fmt.Errorf("%w: it is left from an abandoned move of this cluster, or from before a move "+
	"(unless `tailrace status` of the present --store names it, you can delete all of it, %s first)", ErrPrefixNotEmpty, IdentityKey)

// logStoreMarking is one command's claim to log stores.
type logStoreMarking struct {
	// marker has no BucketID.
	marker LogMarker
	// isAdoptable decides on a log store whose marker, stored, has the ClusterID and StoreURL of marker.
	isAdoptable func(ctx context.Context, logStore objectstore.Backend, stored LogMarker) (bool, error)
}

// newLayoutMarking adopts only the markers of the same attempt. A new cluster has a new clusterID, and each reservation for a move a new moveID.
func newLayoutMarking(store objectstore.Backend, clusterID, moveID uint64) logStoreMarking {
	return logStoreMarking{
		marker: LogMarker{ClusterID: clusterID, StoreURL: store.Location().String(), MoveID: moveID},
		isAdoptable: func(_ context.Context, _ objectstore.Backend, stored LogMarker) (bool, error) {
			return stored.MoveID == moveID, nil
		},
	}
}

// CreateLogLayout marks logStores, which must be empty, as those of the new cluster clusterID in store. A repeated call returns the same layout.
// Without logStores, it returns the zero value.
func CreateLogLayout(ctx context.Context, store objectstore.Backend, logStores []objectstore.Backend, clusterID uint64) (LogLayout, error) {
	return CreateMoveLogLayout(ctx, store, logStores, clusterID, 0)
}

// CreateMoveLogLayout is CreateLogLayout for the target of the move moveID.
func CreateMoveLogLayout(ctx context.Context, store objectstore.Backend, logStores []objectstore.Backend, clusterID, moveID uint64) (LogLayout, error) {
	if len(logStores) == 0 {
		return LogLayout{}, nil
	}
	if err := checkLogLocations(store, logStores); err != nil {
		return LogLayout{}, err
	}
	buckets, err := newLayoutMarking(store, clusterID, moveID).markLogStores(ctx, logStores)
	if err != nil {
		return LogLayout{}, err
	}
	// A seeded cluster starts in segment 1.
	return LogLayout{
		StoreURL: store.Location().String(), HeadURL: buckets[0].URL, TailURL: buckets[1].URL,
		InitialChain: Chain{Head: buckets[0], Tail: buckets[1]}, LastInitialSegment: 1,
	}, nil
}

// CheckMoveLogStores returns nil if CreateMoveLogLayout would accept logStores. moveID is 0 if store is not reserved yet.
func CheckMoveLogStores(ctx context.Context, store objectstore.Backend, logStores []objectstore.Backend, clusterID, moveID uint64) error {
	for moveID == 0 {
		moveID = rand.Uint64() // The reservation will have an ID that no marker has.
	}
	_, err := newLayoutMarking(store, clusterID, moveID).findBuckets(ctx, logStores)
	return err
}

// ReplaceLogStores has the members of a cluster with a separate log continue it in logStores. Each is empty, or one of the cluster's.
// identity is the present one of store, and chains are those of its log, in ascending order.
func ReplaceLogStores(ctx context.Context, store objectstore.Backend, identity Identity, chains []Chain, logStores []objectstore.Backend, policy OverwritePolicy) error {
	if !identity.Log.IsSeparate() {
		return errors.New("the cluster keeps its log in --store (run `tailrace move` with --log-store to give it log stores)")
	}
	if err := errors.Join(identity.Log.CheckStoreURL(store.Location()), checkLogLocations(store, logStores), checkUnmoved(ctx, store, identity.ClusterID)); err != nil {
		return err
	}
	for _, logStore := range logStores {
		// A failed log store may have no marker for CheckOutsideCluster to find.
		for _, url := range identity.Log.ListURLs() {
			if newURL := logStore.Location().String(); newURL != url && IsURLWithin(newURL, url) {
				return NewInsideError(logStore.Location(), url)
			}
		}
	}
	marking := logStoreMarking{marker: LogMarker{ClusterID: identity.ClusterID, StoreURL: identity.Log.StoreURL, MoveID: identity.Origin.MoveID}}
	marking.isAdoptable = func(ctx context.Context, logStore objectstore.Backend, stored LogMarker) (bool, error) {
		bucket := LogBucket{logStore.Location().String(), stored.BucketID}
		if slices.ContainsFunc(chains, func(chain Chain) bool { return chain.Head == bucket || chain.Tail == bucket }) {
			return true, nil
		}
		if stored.MoveID != 0 || slices.Contains(identity.Log.ListURLs(), bucket.URL) {
			return stored.MoveID == 0 || stored.MoveID == identity.Origin.MoveID, nil
		}
		return hasOnlyMarker(ctx, logStore)
	}
	buckets, err := marking.markLogStores(ctx, logStores)
	if err != nil {
		return err
	}
	if buckets[0].ID == buckets[1].ID {
		return newSharedBucketError(logStores[0].Location(), logStores[1].Location())
	}
	return updateIdentity(ctx, store, identity.GetIncarnation(), policy, func(identity *Identity) {
		if layout := &identity.Log; layout.HeadURL != buckets[0].URL || layout.TailURL != buckets[1].URL {
			layout.HeadURL, layout.TailURL, layout.Generation = buckets[0].URL, buckets[1].URL, layout.Generation+1
		}
	})
}

func hasOnlyMarker(ctx context.Context, logStore objectstore.Store) (bool, error) {
	key, err := findForeignKey(ctx, logStore, IdentityKey)
	return key == "", err
}

// markLogStores writes no marker unless all logStores are usable.
func (m logStoreMarking) markLogStores(ctx context.Context, logStores []objectstore.Backend) (buckets [MaxLogStoreCount]LogBucket, err error) {
	if buckets, err = m.findBuckets(ctx, logStores); err != nil {
		return buckets, err
	}
	for index, logStore := range logStores {
		if buckets[index].ID != 0 {
			continue
		}
		marker := m.marker
		marker.BucketID = max(rand.Uint64(), 1)
		// The occupant may be that of a concurrent call.
		if err = retry.CreateBounded(ctx, logStore, IdentityKey, marker.Encode()); err == nil || errors.Is(err, objectstore.ErrExists) {
			if buckets[index].ID, err = m.readBucketID(ctx, logStore); err == nil && buckets[index].ID == 0 {
				err = ErrPrefixNotEmpty
			}
		}
		if err != nil {
			return buckets, fmt.Errorf("log store %s: %w", logStore.Location(), err)
		}
	}
	return buckets, nil
}

// findBuckets fails unless each of logStores is adoptable or empty. An empty one has ID 0.
func (m logStoreMarking) findBuckets(ctx context.Context, logStores []objectstore.Backend) (buckets [MaxLogStoreCount]LogBucket, err error) {
	for index, logStore := range logStores {
		// The marker is read second, because a concurrent call may create it at any time.
		vacancyErr := CheckVacant(ctx, logStore)
		buckets[index].URL = logStore.Location().String()
		if buckets[index].ID, err = m.readBucketID(ctx, logStore); err == nil && buckets[index].ID == 0 {
			if err = vacancyErr; err == nil {
				err = CheckOutsideCluster(ctx, logStore, m.marker.ClusterID)
			}
		}
		if err != nil {
			return buckets, fmt.Errorf("log store %s: %w", logStore.Location(), err)
		}
	}
	return buckets, nil
}

// readBucketID returns 0 unless logStore has a marker with the cluster's ID and URL, and errLeftoverLog if that is not adoptable.
func (m logStoreMarking) readBucketID(ctx context.Context, logStore objectstore.Backend) (uint64, error) {
	body, err := retry.GetBounded(ctx, logStore, IdentityKey)
	if errors.Is(err, objectstore.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var stored LogMarker
	if err := json.Unmarshal(body, &stored); err != nil || stored.ClusterID != m.marker.ClusterID || stored.StoreURL != m.marker.StoreURL {
		return 0, err
	}
	isAdoptable, err := m.isAdoptable(ctx, logStore, stored)
	if err == nil && !isAdoptable {
		err = errLeftoverLog
	}
	return stored.BucketID, err
}
