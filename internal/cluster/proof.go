package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// proofPrefix holds the short-lived objects with which peers prove that they use the same live prefix.
	proofPrefix = "proofs/"
	// abandonedProofAge is far above the lifetime that a running owner gives its object.
	abandonedProofAge = time.Hour
	proofPageSize     = 1000
)

// FormatProofKey returns the key of the challenge with the given random ID.
func FormatProofKey(challengeID uint64) string {
	return fmt.Sprintf("%s%016x", proofPrefix, challengeID)
}

// DeleteAbandonedProofs deletes up to one page of the challenges whose owners did not live to delete them.
func DeleteAbandonedProofs(ctx context.Context, store retry.Store) error {
	objects, err := store.List(ctx, proofPrefix, proofPageSize)
	if err != nil {
		return err
	}
	var keys []string
	for _, object := range objects {
		if store.Clock.EstimateTime().Sub(object.LastModified) > abandonedProofAge {
			keys = append(keys, object.Key)
		}
	}
	return store.DeleteGarbage(ctx, keys, nil)
}
