//go:build clients

package faults

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestCollectorFindsPinsOnRealStores(t *testing.T) {
	const size = 4
	for _, kind := range []teststore.Kind{teststore.MinIO, teststore.SeaweedFS, teststore.Versity} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			store, logger := teststore.Start(t, kind).Open(t, devcluster.StoreURL), slog.New(slog.DiscardHandler)
			require.NoError(t, selftest.Run(t.Context(), store))
			require.NoError(t, store.Put(t.Context(), cluster.IdentityKey, []byte(`{"cluster_id":"7"}`)))
			bucket := retry.Store{Scheduler: scheduler.System{}, Store: store, Clock: store, Logger: logger, Timeout: 5 * time.Second}
			logStore := logstore.New(bucket, cluster.Identity{ClusterID: 7, SegmentSize: size})
			pins := retention.NewPins(retention.PinsConfig{Scheduler: scheduler.System{}, Store: store, Clock: store, Logger: logger, LogStore: logStore})
			for _, segment := range []uint64{0, 2, 4} {
				_, err := pins.Acquire(t.Context(), segment)
				require.NoError(t, err)
			}
			collector := retention.NewCollector(retention.CollectorConfig{
				Scheduler: scheduler.System{}, Store: store, Clock: store, Logger: logger, LogStore: logStore, GetOwnPinKey: pins.GetLastKey,
			})
			for segment := range uint64(4) {
				require.NoError(t, collector.Collect(t.Context(), (segment+1)*size))
				_, err := store.Get(t.Context(), logformat.FormatKey(segment*size+1))
				if segment%2 == 0 {
					assert.NoError(t, err, "pinned segment %d has no tombstone", segment)
				} else {
					assert.ErrorIs(t, err, objectstore.ErrNotFound, "segment %d", segment)
				}
			}
		})
	}
}
