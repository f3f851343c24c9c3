package replay_test

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// emptyListingStore answers the next remainingCount listings of the log with an empty page.
type emptyListingStore struct {
	objectstore.Store
	remainingCount atomic.Int64
}

func (s *emptyListingStore) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	if prefix == logformat.KeyPrefix && s.remainingCount.Add(-1) >= 0 {
		return nil, nil
	}
	return s.Store.ListAfter(ctx, prefix, afterKey, limit)
}

func (f *fixture) verifyBucket() inspect.Verification {
	return testassert.RequireOK((&inspect.Bucket{Source: f.Source}).Verify(f.t.Context(), f.t.TempDir()))(f.t)
}

func (f *fixture) requireGap(expectedPosition uint64, point replay.Point) {
	f.t.Helper()
	_, err := f.replayTo(point)
	var gap *replay.GapError
	require.ErrorAs(f.t, err, &gap)
	require.Equal(f.t, expectedPosition, gap.Position)
}

func TestEmptyListingIsNotTheEndOfTheLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(21)
	store := &emptyListingStore{Store: f.bucket}
	f.setStore(store)
	store.remainingCount.Store(2)
	f.requireRevision(22, replay.Point{})
	store.remainingCount.Store(2)
	assert.EqualValues(t, 22, f.verifyBucket().Revision)
	store.remainingCount.Store(1000)
	_, err := f.replayTo(replay.Point{})
	assert.ErrorContains(t, err, "omit "+logformat.FormatKey(21))
}

func TestStopReportProvesMissingEntries(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(3)
	report := audit.StopReport{FormatVersion: 1, ClusterID: f.Identity.ClusterID, Position: 9, FaultKey: logformat.FormatKey(4)}
	require.NoError(t, f.bucket.Put(t.Context(), "stops/0000000000000001", testassert.RequireOK(json.Marshal(report))(t)))
	f.requireGap(4, replay.Point{})
	f.requireGap(4, replay.Point{Time: f.now})
	f.requireRevision(3, replay.Point{Revision: 3})
}

func TestHoleBelowManyEntriesWithoutPredecessorIsAGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.omitsPredecessors = true
	f.appendPuts(30)
	require.NoError(t, f.bucket.Delete(t.Context(), logformat.FormatKey(6)))
	f.requireGap(6, replay.Point{})
	assert.False(t, f.verifyBucket().IsWhole)
}

func TestVerifyRefusesEmptyNewestEntry(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(3)
	require.True(t, f.verifyBucket().IsWhole)
	require.NoError(t, f.bucket.Put(t.Context(), logformat.FormatKey(3), nil))
	assert.False(t, f.verifyBucket().IsWhole)
}

func TestReplicaWithoutUnprovenEntryIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(3)
	pipelined := f.encodeEntryAfter(5, 3)
	f.appendPuts(1)
	require.NoError(t, f.bucket.Put(t.Context(), logformat.FormatKey(5), pipelined))
	ctx := t.Context()
	missing := testassert.RequireOK(f.bucket.Get(ctx, logformat.FormatKey(4)))(t)
	require.NoError(t, f.bucket.Delete(ctx, logformat.FormatKey(4)))
	replayed := testassert.RequireOK(f.Open(ctx, t.TempDir(), replay.Point{}))(t)
	defer replayed.Close()
	var gap *replay.GapError
	require.ErrorAs(t, replayed.AdvancePastHoles(ctx, replay.Point{}), &gap)
	assert.EqualValues(t, 4, gap.Position)

	// The hole is filled, and no entry of this cluster follows the next one.
	require.NoError(t, f.bucket.Put(ctx, logformat.FormatKey(4), missing))
	require.NoError(t, f.bucket.Put(ctx, logformat.FormatKey(9), []byte("foreign")))
	for range 2 {
		require.NoError(t, replayed.AdvancePastHoles(ctx, replay.Point{}))
		assert.EqualValues(t, 5, replayed.Position())
	}
}

// unlistedStore answers every listing with an empty page.
type unlistedStore struct{ objectstore.Store }

func (unlistedStore) List(context.Context, string, int) ([]objectstore.ObjectInfo, error) {
	return nil, nil
}

func (unlistedStore) ListAfter(context.Context, string, string, int) ([]objectstore.ObjectInfo, error) {
	return nil, nil
}

func TestEmptyListingsOfTruncatedLogAreNotItsEnd(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, command.DefaultSettings())
	f.appendPuts(segmentSize)
	f.uploadCheckpoint()
	f.retireFirstSegment()
	for position := range replay.ListPositions(1, segmentSize-1) {
		require.NoError(t, f.bucket.Delete(ctx, logformat.FormatKey(position)))
	}
	replayed := testassert.RequireOK(f.Open(ctx, t.TempDir(), replay.Point{}))(t)
	defer replayed.Close()
	f.appendPuts(3)
	*f.Source = *testassert.RequireOK(replay.OpenSource(ctx, unlistedStore{f.bucket}, f.bucket, mirror.Options{}, logger))(t)
	assert.ErrorContains(t, replayed.Advance(ctx, replay.Point{}, nil), "omit "+logformat.FormatKey(segmentSize+3))
	_, err := f.replayTo(replay.Point{})
	assert.Error(t, err, "restore")
	verification, err := (&inspect.Bucket{Source: f.Source}).Verify(ctx, t.TempDir())
	assert.False(t, err == nil && verification.IsWhole, "verify")
}

// entryReadCounter counts the GETs of entries.
type entryReadCounter struct {
	objectstore.Store
	readCount atomic.Int64
}

func (s *entryReadCounter) Get(ctx context.Context, key string) ([]byte, error) {
	if _, isEntry := logformat.ParseKey(key); isEntry {
		s.readCount.Add(1)
	}
	return s.Store.Get(ctx, key)
}

func TestWitnessSearchEndsAtTruncatedPosition(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(segmentSize - 1)
	positions := []uint64{1, 2, 3, 4, 5, 6, 7}
	require.NoError(t, f.bucket.Delete(t.Context(), logformat.FormatKey(6), logformat.FormatKey(7)))
	witness := testassert.RequireOK(f.FindWitness(t.Context(), nil, nil, positions))(t)
	assert.Equal(t, logformat.FormatName(5), witness.Key, "a missing entry that is not retired ends no search")

	require.NoError(t, f.bucket.Put(t.Context(), logstore.FormatRetirementKey(0), nil))
	store := &entryReadCounter{Store: f.bucket}
	f.setStore(store)
	testassert.RequireOK(f.FindWitness(t.Context(), nil, nil, positions))(t)
	assert.EqualValues(t, 1, store.readCount.Load())
}
