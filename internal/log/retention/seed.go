package retention

import (
	"context"

	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// RetireFirstSegment prepares a prefix without members for a cluster that
// starts from a checkpoint. A member that cannot restore that checkpoint then
// waits, instead of starting an empty state at position 1.
func RetireFirstSegment(ctx context.Context, store retry.Store) error {
	return store.Put(ctx, logstore.FormatRetirementKey(0), nil)
}
