package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// The markers of a new cluster precede its identity. Meanwhile its prefix has an attempt record, which tells them from the
// markers of a deleted cluster, or of one with the same URL on another server. A later attempt continues under the same ID.

// formatAttemptKey returns a key with which the prefix still counts as empty, also for earlier releases.
func formatAttemptKey(clusterID uint64) string {
	return objectstore.FormatSelfTestKey(fmt.Sprintf("init-%016x", clusterID))
}

// InitializeWithLogStores is Initialize for a cluster whose log is in logStores, unless that is empty.
// It sets identity.Log, and replaces identity.ClusterID if an unfinished attempt has marked a log store.
func InitializeWithLogStores(ctx context.Context, store objectstore.Backend, logStores []objectstore.Backend, identity *Identity) (err error) {
	if len(logStores) == 0 {
		return Initialize(ctx, store, *identity)
	}
	if err := CheckVacant(ctx, store); err != nil { // Otherwise the markers would remain.
		return err
	}
	if clusterID, err := findUnfinishedAttempt(ctx, store, logStores); err != nil {
		return err
	} else if clusterID != 0 {
		identity.ClusterID = clusterID
	}
	if _, err := newLayoutMarking(store, identity.ClusterID, 0).findBuckets(ctx, logStores); err != nil { // Otherwise the record would remain.
		return err
	}
	attemptKey := formatAttemptKey(identity.ClusterID)
	if err := retry.CreateBounded(ctx, store, attemptKey, []byte(attemptKey)); err != nil && !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	if identity.Log, err = CreateLogLayout(ctx, store, logStores, identity.ClusterID); err != nil {
		return err
	}
	if err = Initialize(ctx, store, *identity); err == nil || errors.Is(err, ErrAlreadyInitialized) {
		_ = retry.DeleteBounded(ctx, store, attemptKey) // A record beside an identity has no effect.
	}
	return err
}

// findUnfinishedAttempt returns the cluster ID of an attempt in store that has marked one of logStores, or 0.
// They must hold nothing else, because the record of a finished attempt may have outlived the cluster's other objects.
func findUnfinishedAttempt(ctx context.Context, store objectstore.Store, logStores []objectstore.Backend) (clusterID uint64, _ error) {
	for _, logStore := range logStores {
		var marker LogMarker
		if isUnused, err := hasOnlyMarker(ctx, logStore); err != nil {
			return 0, fmt.Errorf("log store %s: %w", logStore.Location(), err)
		} else if !isUnused {
			return 0, nil
		}
		if body, err := retry.GetBounded(ctx, logStore, IdentityKey); err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return 0, fmt.Errorf("log store %s: %w", logStore.Location(), err)
		} else if json.Unmarshal(body, &marker) != nil {
			continue
		}
		if _, err := retry.GetBounded(ctx, store, formatAttemptKey(marker.ClusterID)); err == nil {
			clusterID = marker.ClusterID
		} else if !errors.Is(err, objectstore.ErrNotFound) {
			return 0, err
		}
	}
	return clusterID, nil
}
