package storehttp_test

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

// credentialSource issues the numbers from 1.
type credentialSource struct {
	lifetime, delay time.Duration
	isFailing       atomic.Bool
	loadCount       atomic.Int64
}

func (s *credentialSource) openCache(t *testing.T) *storehttp.CredentialCache[int64] {
	cache, err := storehttp.NewCredentialCache(t.Context(), slog.New(slog.DiscardHandler), func(context.Context) (int64, time.Time, error) {
		number := s.loadCount.Add(1)
		if time.Sleep(s.delay); s.isFailing.Load() {
			return 0, time.Time{}, errors.New("source is down")
		}
		return number, time.Now().Add(s.lifetime), nil
	})
	require.NoError(t, err)
	t.Cleanup(func() { time.Sleep(s.delay) })
	return cache
}

// pollCache calls Get ten times a second for duration, requires that none waits, and returns the last result.
func pollCache(t *testing.T, cache *storehttp.CredentialCache[int64], duration time.Duration, isRejected bool) (credential int64) {
	for range duration / (100 * time.Millisecond) {
		startTime := time.Now()
		var err error
		credential, err = cache.Get(t.Context())
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime))
		if isRejected {
			cache.NoteRejection()
		}
		time.Sleep(100 * time.Millisecond)
	}
	return credential
}

func TestSlowSourceDelaysNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &credentialSource{lifetime: 2 * time.Minute, delay: 40 * time.Second}
		assert.EqualValues(t, 6, pollCache(t, source.openCache(t), 9*time.Minute, false))
	})
}

func TestRejectionsReloadAtBoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &credentialSource{lifetime: time.Hour}
		cache := source.openCache(t)
		require.EqualValues(t, 1, pollCache(t, cache, time.Minute, false))
		cache.NoteRejection()
		synctest.Wait()
		require.EqualValues(t, 2, pollCache(t, cache, time.Minute, false))
		assert.InDelta(t, 2+17, pollCache(t, cache, time.Minute, true), 2)
	})
}

func TestFailingSourceKeepsLastCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &credentialSource{lifetime: time.Minute, delay: 5 * time.Second}
		cache := source.openCache(t)
		source.isFailing.Store(true)
		require.EqualValues(t, 1, pollCache(t, cache, 3*time.Minute, false))
		source.isFailing.Store(false)
		assert.Greater(t, pollCache(t, cache, 10*time.Second, false), int64(1))
	})
}

func TestCredentialThatArrivesExpiredIsUsedUntilRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &credentialSource{lifetime: -time.Hour, delay: time.Second}
		assert.EqualValues(t, 1, pollCache(t, source.openCache(t), time.Minute, false))
	})
}

func TestIdleCacheWaitsForRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := (&credentialSource{lifetime: time.Minute, delay: time.Second}).openCache(t)
		time.Sleep(time.Hour)
		credential, err := cache.Get(t.Context())
		require.NoError(t, err)
		assert.EqualValues(t, 2, credential)
	})
}
