package logstore

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// truncatingStore ends its next listings after lengths objects, without an error.
type truncatingStore struct {
	objectstore.Store
	lengths []int
}

func (s *truncatingStore) ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]objectstore.ObjectInfo, error) {
	objects, err := s.Store.ListAfter(ctx, prefix, afterKey, limit)
	if len(s.lengths) > 0 {
		objects, s.lengths = objects[:min(len(objects), s.lengths[0])], s.lengths[1:]
	}
	return objects, err
}

func (f fixture) storeEntries(first, last uint64) (positions []uint64) {
	for position := first; position <= last; position++ {
		f.objects.Set(logformat.FormatKey(position), encodeEntry(position, testClusterID))
		positions = append(positions, position)
	}
	return positions
}

func (f fixture) collectPositions(ctx context.Context, first, last uint64) (positions []uint64, err error) {
	err = f.ScanPositions(ctx, first, last, func(object ObjectInfo) bool {
		positions = append(positions, object.Position)
		return true
	})
	return positions, err
}

func TestScanVisitsExactlyItsRange(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		stored := append(f.storeEntries(3, 9), f.storeEntries(12, 2*PageSize+50)...)
		f.objects.Set(logformat.FormatKey(4), nil)
		for _, foreignKey := range []string{testKey + ".copy", logformat.KeyPrefix + "README"} {
			f.objects.Set(foreignKey, []byte("foreign"))
		}
		bounds := []uint64{0, 1, 3, 5, 6, 10, 12, PageSize + 11, 3 * PageSize, MaxPosition}
		for _, first := range bounds {
			for _, last := range bounds {
				positions, err := f.collectPositions(ctx, first, last)
				require.NoError(t, err)
				expected := slices.DeleteFunc(slices.Clone(stored), func(position uint64) bool { return position < first || position > last })
				require.True(t, slices.Equal(expected, positions), "first %d, last %d", first, last)
			}
		}
	})
}

func TestScanContinuesTruncatedListings(t *testing.T) {
	for _, lengths := range [][]int{{0}, {3}, {0, 2, 0, 1}} {
		runFixture(t, func(ctx context.Context, f fixture) {
			expected := append(f.storeEntries(1, 10), f.storeEntries(12, 20)...)
			f.bucket.Store = &truncatingStore{f.client, lengths}
			positions, err := f.collectPositions(ctx, 1, MaxPosition)
			require.NoError(t, err)
			assert.Equal(t, expected, positions, "lengths %v", lengths)
		})
	}
}

func TestScanFailsIfListingsKeepOmittingAnObject(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		f.storeEntries(1, testPosition)
		f.bucket.Store = &truncatingStore{f.client, make([]int, maxListingCount)}
		_, err := f.collectPositions(ctx, 1, MaxPosition)
		require.ErrorIs(t, err, retry.ErrUnreadable)
		assert.ErrorContains(t, err, testKey)
	})
}

func TestScansEndOnGrowingLog(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		ctx, cancel := f.simulation.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		f.simulation.Go(func() {
			for position := uint64(1); f.simulation.Sleep(ctx, 10*time.Millisecond) == nil; position++ {
				f.storeEntries(position, position)
			}
		})
		require.NoError(t, getError(f.ListTail(ctx, 0)))
		assert.Equal(t, simstore.RequestCounts{simstore.OperationList: 1, simstore.OperationGet: 1}, f.client.RequestCounts)
		require.NoError(t, getError(f.collectPositions(ctx, 1, MaxPosition)))
		assert.Equal(t, 1+2, f.client.RequestCounts[simstore.OperationList])
	})
}

func TestEmptyListingDoesNotHideGapInTail(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		expected := append(f.storeEntries(3, 10), f.storeEntries(12, 20)...)
		f.objects.Set(logformat.FormatKey(21), nil)
		f.bucket.Store = &truncatingStore{f.client, []int{0, 0}}
		positions, err := f.ListTail(ctx, 2)
		require.NoError(t, err)
		assert.Equal(t, expected, positions)
	})
}
