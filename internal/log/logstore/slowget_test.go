package logstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
)

// slowGetStore answers its first GET of testKey as if that had 500 KB and arrived at 10 KB/s.
type slowGetStore struct {
	objectstore.Store
	simulation *simscheduler.Simulation
	hasSlowed  bool
}

func (s *slowGetStore) Get(ctx context.Context, key string) ([]byte, error) {
	if report := objectstore.GetProgressFunc(ctx); key == testKey && !s.hasSlowed {
		s.hasSlowed = true
		for receivedBytes := int64(1000); receivedBytes < 500_000; receivedBytes += 1000 {
			if report != nil {
				report(receivedBytes, 500_000)
			}
			if err := s.simulation.Sleep(ctx, 100*time.Millisecond); err != nil {
				return nil, err
			}
		}
	}
	return s.Store.Get(ctx, key)
}

func TestReadEntryReplacesASlowConnection(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		f.objects.Set(testKey, encodeEntry(testPosition, testClusterID))
		f.bucket.Store = &slowGetStore{Store: f.bucket.Store, simulation: f.simulation}
		startTime := f.simulation.Now()
		object, err := f.ReadEntry(ctx, testPosition)
		assert.NoError(t, err)
		assert.Equal(t, KindEntry, object.Kind)
		assert.Less(t, f.simulation.Now()-startTime, 10*time.Second, "simulated time")
	})
}

// slowLinkStore answers each GET of testKey as if that had slowLinkEntryBytes, and all shared a link of 20 KB/s.
type slowLinkStore struct {
	objectstore.Store
	simulation   *simscheduler.Simulation
	runningCount int64
	sentBytes    int64
}

const slowLinkEntryBytes = 500_000

func (s *slowLinkStore) Get(ctx context.Context, key string) ([]byte, error) {
	s.runningCount++
	defer func() { s.runningCount-- }()
	for receivedBytes := int64(0); key == testKey && receivedBytes < slowLinkEntryBytes; {
		if err := s.simulation.Sleep(ctx, 100*time.Millisecond); err != nil {
			return nil, err
		}
		receivedBytes, s.sentBytes = receivedBytes+2000/s.runningCount, s.sentBytes+2000/s.runningCount
		objectstore.GetProgressFunc(ctx)(receivedBytes, slowLinkEntryBytes)
	}
	return s.Store.Get(ctx, key)
}

func TestReadEntryKeepsItsConnectionOnASlowLink(t *testing.T) {
	runFixture(t, func(ctx context.Context, f fixture) {
		f.objects.Set(testKey, encodeEntry(testPosition, testClusterID))
		link := &slowLinkStore{Store: f.bucket.Store, simulation: f.simulation}
		f.bucket.Store = link
		object, err := f.ReadEntry(ctx, testPosition)
		assert.NoError(t, err)
		assert.Equal(t, KindEntry, object.Kind)
		assert.Less(t, link.sentBytes, int64(slowLinkEntryBytes*11/10))
	})
}
