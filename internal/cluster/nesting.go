package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// ErrNestedPrefix reports a prefix whose objects another cluster would take for its own.
var ErrNestedPrefix = errors.New("store prefix is inside a directory of another cluster (choose another prefix)")

// clusterDirectories are the directories in which members list and delete objects.
var clusterDirectories = []string{"checkpoints", "log", "members", "pins", "proofs", "reports", "retired", "routes", "selftest", "stops", "survivors"}

// checkNotNested returns ErrNestedPrefix if store is below one of the clusterDirectories of a cluster that it can read.
func checkNotNested(ctx context.Context, store objectstore.Backend) error {
	for parent, name := store.OpenParent(); parent != nil; parent, name = parent.OpenParent() {
		if !slices.Contains(clusterDirectories, name) {
			continue
		}
		for _, key := range []string{ReservationKey, IdentityKey} {
			switch _, err := retry.GetBounded(ctx, parent, key); {
			case err == nil:
				return fmt.Errorf("%w: found %s/%s", ErrNestedPrefix, parent.Location(), key)
			case !errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, objectstore.ErrAccessDenied):
				return err
			}
		}
	}
	return nil
}
