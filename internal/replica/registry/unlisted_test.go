package registry

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// MinIO omits an object with damaged metadata from listings, and fails its GETs.
func TestUnlistedRecordsOfLiveMembersStayUnreadable(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		first, second, third := f.startMember(ctx, "first"), f.startMember(ctx, "second"), f.startMember(ctx, "third")
		require.NoError(t, f.Sleep(ctx, 10*time.Minute))
		require.NoError(t, first.store.Put(ctx, "cluster.json", nil))
		keys := []string{FormatKey(second.config.Member.ID), FormatKey(third.config.Member.ID)}
		require.NoError(t, first.store.Delete(ctx, keys...))
		for _, store := range []objectstore.Store{first.config.Store, second.config.Store, third.config.Store} {
			store.(*simstore.Client).Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
				if key != keys[0] && key != keys[1] {
					return nil
				}
				return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrInternal}
			}
		}
		for range 3 {
			require.NoError(t, first.Refresh(ctx))
			assert.ElementsMatch(t, keys, first.GetUnreadableKeys())
			require.NoError(t, f.Sleep(ctx, livenessTimeout))
		}

		first.config.Store.(*simstore.Client).Intercept = nil
		require.NoError(t, first.Refresh(ctx))
		assert.Empty(t, first.GetUnreadableKeys())
	})
}
