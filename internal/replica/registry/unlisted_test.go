package registry

import (
	"context"
	"slices"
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

var readFaults = map[string]simstore.Outcome{
	"denied":    {Err: objectstore.ErrAccessDenied},
	"throttled": {Err: objectstore.ErrThrottled},
	"timeout":   {DropResponse: true},
}

func TestNoReadFaultOfUnlistedRecordBlocksRefresh(t *testing.T) {
	for name, fault := range readFaults {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(ctx context.Context, f fixture) {
				first, second := f.startMember(ctx, "first"), f.startMember(ctx, "second")
				require.NoError(t, f.Sleep(ctx, 10*time.Minute))
				require.NoError(t, first.store.Put(ctx, "cluster.json", nil))
				recordKey := FormatKey(second.config.Member.ID)
				require.NoError(t, first.store.Delete(ctx, recordKey))
				fault.DropRequest = true
				for _, store := range []objectstore.Store{first.config.Store, second.config.Store} {
					store.(*simstore.Client).Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
						if key != recordKey {
							return nil
						}
						return &fault
					}
				}
				refreshCtx, cancel := first.config.Scheduler.WithTimeout(ctx, 20*time.Second)
				defer cancel()
				assert.NoError(t, first.Refresh(refreshCtx))
				assert.Equal(t, []string{recordKey}, first.GetUnreadableKeys())
			})
		})
	}
}

func TestSilentRecordsDisplaceNoUnlistedRecord(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		member := f.startMember(ctx, "first")
		for id := range uint64(maxSilentRecordCount) {
			require.NoError(t, member.store.Put(ctx, FormatKey(member.config.Member.ID+1+id), nil))
		}
		require.NoError(t, f.Sleep(ctx, 2*livenessTimeout))
		store := member.store
		store.Store = omittingStore{store.Store, FormatKey(member.config.Member.ID)}
		records, err := ReadRecordsIncluding(ctx, store, map[uint64]time.Time{member.config.Member.ID: {}})
		require.NoError(t, err)
		assert.Len(t, records, 1)
	})
}

// omittingStore omits omittedKey from the results of List.
type omittingStore struct {
	objectstore.Store
	omittedKey string
}

func (s omittingStore) List(ctx context.Context, prefix string, limit int) ([]objectstore.ObjectInfo, error) {
	objects, err := s.Store.List(ctx, prefix, limit)
	return slices.DeleteFunc(objects, func(object objectstore.ObjectInfo) bool { return object.Key == s.omittedKey }), err
}
