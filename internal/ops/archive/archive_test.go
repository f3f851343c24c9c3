package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// fixedStore returns body for each key, at once.
type fixedStore struct {
	objectstore.Store
	body     []byte
	getCount atomic.Int64
}

func (s *fixedStore) Get(context.Context, string) ([]byte, error) {
	s.getCount.Add(1)
	return s.body, nil
}

// countReads returns the GETs that many readers get through in duration.
func countReads(t *testing.T, store *fixedStore, isBusy bool, duration time.Duration) int64 {
	synctest.Test(t, func(t *testing.T) {
		paced := newPacedStore(store, func() bool { return isBusy })
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() {
				for err := error(nil); err == nil; {
					_, err = paced.Get(ctx, "log/1")
				}
			})
		}
		readers.Wait()
	})
	return store.getCount.Load()
}

func TestReadsOfAllCallsShareOneRate(t *testing.T) {
	const duration = 10 * time.Second
	assert.InDelta(t, int64((duration+maxCredit)/requestInterval), countReads(t, new(fixedStore), false, duration), maxPendingRequests)
	large := &fixedStore{body: make([]byte, 256<<10)}
	assert.InDelta(t, int64((duration+maxCredit)/getByteCost("log/1", len(large.body))), countReads(t, large, false, duration), 2*maxPendingRequests)
	assert.Zero(t, countReads(t, new(fixedStore), true, duration))
}

func TestOneReplayRunsUntilTheDiskIsShort(t *testing.T) {
	errDiskShort := errors.New("disk is short")
	var isShort atomic.Bool
	directory := filepath.Join(t.TempDir(), "inspection")
	a := &Archive{config: Config{Directory: directory, CheckReplay: func(int64) error {
		if isShort.Load() {
			return errDiskShort
		}
		return nil
	}}}
	require.ErrorIs(t, a.runReplay(t.Context(), func(ctx context.Context) error {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), nil, 0o600))
		require.ErrorIs(t, a.runReplay(ctx, nil), errReplayRunning)
		isShort.Store(true)
		<-ctx.Done()
		return ctx.Err()
	}), errDiskShort)
	assert.NoDirExists(t, directory)
	assert.ErrorIs(t, a.runReplay(t.Context(), nil), errDiskShort)
}
