package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// unreadableStore fails failureCount GETs of key without a delay, as a mirror does for a lost chain.
type unreadableStore struct {
	objectstore.Store
	key          string
	failureCount *int
}

func (s unreadableStore) Get(ctx context.Context, key string) ([]byte, error) {
	if key == s.key && *s.failureCount > 0 {
		*s.failureCount--
		return nil, retry.ErrUnreadable
	}
	return s.Store.Get(ctx, key)
}

func TestScanPausesAfterUnreadableEntry(t *testing.T) {
	const position, initialFailureCount = 100, 5
	c, failureCount := newTestCluster(t, 1), initialFailureCount
	c.wrapStore = func(_ Config, store objectstore.Store) objectstore.Store {
		return unreadableStore{store, logformat.FormatKey(position), &failureCount}
	}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.sleep(ctx, time.Second)
		startTime := c.simulation.Now()
		_, _, err := c.members[0].readUnlessCommitted(ctx, position)
		require.NoError(t, err)
		require.GreaterOrEqual(t, c.simulation.Now()-startTime, initialFailureCount*100*time.Millisecond)
	})
}
