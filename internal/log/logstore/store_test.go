package logstore

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	testClusterID   = 7
	testSegmentSize = 4
	testPosition    = 5
)

var testKey = logformat.FormatKey(testPosition)

type fixture struct {
	*Store
	simulation *simscheduler.Simulation
	objects    *simstore.Bucket
	client     *simstore.Client
}

func runFixture(t *testing.T, test func(ctx context.Context, f fixture)) {
	simulation := simscheduler.New(1)
	defer simulation.Close()
	objects := simstore.NewBucket(simulation)
	objects.Set(cluster.IdentityKey, []byte(`{"cluster_id":"7"}`))
	client := objects.NewClient(simulation)
	store := New(retry.Store{Scheduler: simulation, Store: client, Clock: client, Logger: slog.New(slog.DiscardHandler), Timeout: 2 * time.Second},
		cluster.Identity{ClusterID: testClusterID, SegmentSize: testSegmentSize})
	require.NoError(t, simulation.Run(func(ctx context.Context) { test(ctx, fixture{store, simulation, objects, client}) }))
}

func encodeEntry(position, clusterID uint64) []byte {
	return logformat.EncodeEntry(logformat.Entry{Position: position}, clusterID)
}

func (f fixture) failReads(failedKey string) {
	f.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
		if operation == simstore.OperationGet && key == failedKey {
			return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrInternal}
		}
		return nil
	}
}

func TestReadFetchAndAuditAgreeOnEachObject(t *testing.T) {
	intact := encodeEntry(testPosition, testClusterID)
	for name, test := range map[string]struct {
		body      []byte
		kind      Kind
		condition Condition
	}{
		"vacant":         {nil, KindVacant, EntryMissing},
		"tombstone":      {[]byte{}, KindTombstone, EntryDamaged},
		"truncated":      {intact[:len(intact)-1], KindUndecodable, EntryDamaged},
		"other position": {encodeEntry(testPosition+1, testClusterID), KindUndecodable, EntryDamaged},
		"other cluster":  {encodeEntry(testPosition, testClusterID+1), KindStray, EntryReplaced},
		"other entry":    {logformat.EncodeEntry(logformat.Entry{Position: testPosition, Timestamp: 1}, testClusterID), KindEntry, EntryReplaced},
		"intact":         {intact, KindEntry, EntryIntact},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(ctx context.Context, f fixture) {
				if test.body != nil {
					f.objects.Set(testKey, test.body)
				}
				for _, read := range []func(context.Context, uint64) (Object, error){f.ReadEntry, f.FetchEntry} {
					object, err := read(ctx, testPosition)
					require.NoError(t, err)
					assert.Equal(t, test.kind, object.Kind)
					assert.Equal(t, object.IsDecoded(), object.Cause == nil)
				}
				condition, _, err := f.AuditEntry(ctx, testPosition, logformat.ReadChecksum(intact))
				require.NoError(t, err)
				assert.Equal(t, test.condition, condition)

				f.objects.Set(FormatRetirementKey(testPosition/testSegmentSize), nil)
				condition, _, err = f.AuditEntry(ctx, testPosition, logformat.ReadChecksum(intact))
				require.NoError(t, err)
				assert.Equal(t, test.condition != EntryIntact, condition == EntryRetired)
			})
		})
	}
}

func TestDamageInTransitIsNoDamage(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		responses := append(slices.Repeat([][]byte{[]byte("damaged")}, MaxDecodeFailures-1), encodeEntry(testPosition, testClusterID))
		f.client.Intercept = func(simstore.Operation, string) *simstore.Outcome {
			f.objects.Set(testKey, responses[0])
			responses = responses[1:]
			return nil
		}
		object, err := f.ReadEntry(ctx, testPosition)
		require.NoError(t, err)
		assert.Equal(t, KindEntry, object.Kind)
	})
}

func TestUnreadableObjectHasNoKind(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		f.failReads(testKey)
		object, err := f.ReadEntry(ctx, testPosition)
		require.ErrorIs(t, err, retry.ErrUnreadable)
		assert.Zero(t, object)
		condition, _, err := f.AuditEntry(ctx, testPosition, 0)
		require.NoError(t, err)
		assert.Equal(t, EntryUnreadable, condition)

		_, err = f.FetchEntry(ctx, testPosition)
		require.ErrorIs(t, err, objectstore.ErrInternal)
		assert.Equal(t, []bool{true, false}, []bool{f.TakeFetchFailure(), f.TakeFetchFailure()})
	})
}
