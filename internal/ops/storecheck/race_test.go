package storecheck

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/pricing"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// flawedStore misbehaves for one key only, so that the self-test would pass it.
type flawedStore struct {
	objectstore.Store
	flaw string
}

const flawedKeySuffix = "0037" // A race of five, with 10 rounds.

func (s flawedStore) Create(ctx context.Context, key string, body []byte) error {
	if s.flaw == "overwrite" && strings.HasSuffix(key, flawedKeySuffix) {
		return s.Put(ctx, key, body)
	}
	return s.Store.Create(ctx, key, body)
}

func (s flawedStore) Get(ctx context.Context, key string) ([]byte, error) {
	if s.flaw == "cached 404" && strings.HasSuffix(key, flawedKeySuffix) {
		return nil, objectstore.ErrNotFound
	}
	return s.Store.Get(ctx, key)
}

func (s flawedStore) List(ctx context.Context, prefix string, limit int) ([]objectstore.ObjectInfo, error) {
	objects, err := s.Store.List(ctx, prefix, limit)
	if s.flaw == "unordered list" {
		objects[0], objects[1] = objects[1], objects[0]
	}
	return objects, err
}

func TestRacesFindRareFlaws(t *testing.T) {
	for flaw, expected := range map[string]error{
		"none": nil, "overwrite": selftest.ErrCreateOnlyViolated, "cached 404": selftest.ErrStaleRead, "unordered list": selftest.ErrStaleRead,
	} {
		server := teststore.Start(t, teststore.Devstore)
		err := new(Report).measureStore(t.Context(), flawedStore{server.Open(t, devcluster.StoreURL), flaw}, Options{RoundCount: 10, Logger: slog.New(slog.DiscardHandler)})
		require.ErrorIs(t, err, expected, flaw)
		require.Zero(t, server.Devstore.GetStats().StoredObjects, flaw)
	}
}

func TestEstimateRacesOnlyWhereItPays(t *testing.T) {
	estimates := estimateWrites([]Race{
		{RacerCount: 1, winnerLatencies: []time.Duration{50 * time.Millisecond, 80 * time.Millisecond}},
		{RacerCount: 5, winnerLatencies: []time.Duration{50 * time.Millisecond}},
	}, pricing.Prices{})
	require.Equal(t, 1, estimates[0].RacerCount)
	require.Equal(t, 5, estimates[3].RacerCount)
	// Five racers at 940 PUT/s open a position every 5.3 ms.
	require.InDelta(t, 50+5+2.66, estimates[3].Write.P50, 0.2)
}

func TestEstimateUsesOneRacerWhereMembersDo(t *testing.T) {
	single := Race{RacerCount: 1, winnerLatencies: []time.Duration{80 * time.Millisecond}}
	for name, race := range map[string]Race{
		"409":       {ConflictCount: 4},
		"429":       {ThrottledCount: 4},
		"lock wait": {ExistsCount: 4, Winner: Latency{50, 50}, Loser: Latency{2000, 2000}},
	} {
		race.RacerCount, race.winnerLatencies = 5, []time.Duration{50 * time.Millisecond}
		for _, estimate := range estimateWrites([]Race{single, race}, pricing.Prices{}) {
			require.Equal(t, 1, estimate.RacerCount, name)
		}
	}
}
