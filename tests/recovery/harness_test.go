// Package recovery tests checkpoints, truncation and restores on real processes.
package recovery

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	segmentSize  = 32
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	keyPrefix    = "data/"
	// restoredMessage is what a member logs after a download.
	restoredMessage = "restored a checkpoint"
)

// fixture is a cluster that takes checkpoints and truncates its log all the
// time, with a record of the writes that it acknowledged.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	bucket objectstore.Store

	mutex          sync.Mutex
	nextKeyIndex   int
	expectedValues map[string]write
}

type write struct {
	value    string
	revision int64
}

func startFixture(t *testing.T, memberCount int, faults *devstore.Faults, serveFlags ...string) *fixture {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{
		MemberCount: memberCount, SegmentSize: segmentSize, Faults: faults,
		ServeFlags: append([]string{"--checkpoint-interval", "500ms", "--log-retention", "1s"}, serveFlags...),
	})
	return &fixture{Cluster: cluster, t: t, bucket: cluster.Store.Open(t, devcluster.StoreURL), expectedValues: map[string]write{}}
}

// startWriters writes new keys through each of members until stop is called.
func (f *fixture) startWriters(members ...*testcluster.Member) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	for _, member := range members {
		client := member.NewClient()
		for range 2 {
			writers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					f.putNewKey(ctx, client)
				}
			})
		}
	}
	stop = func() {
		cancel()
		writers.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

// putNewKey sets no deadline, so a write can span a pause of its member.
func (f *fixture) putNewKey(ctx context.Context, client *clientv3.Client) {
	f.mutex.Lock()
	f.nextKeyIndex++
	key, value := fmt.Sprintf("%s%08d", keyPrefix, f.nextKeyIndex), rand.Text()
	f.mutex.Unlock()
	if response, err := client.Put(ctx, key, value); err == nil {
		f.mutex.Lock()
		f.expectedValues[key] = write{value, response.Header.Revision}
		f.mutex.Unlock()
	}
}

func (f *fixture) countWrites() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.expectedValues)
}

func (f *fixture) waitForWrites(count int) {
	f.t.Helper()
	expectedCount := f.countWrites() + count
	testassert.WaitUntil(f.t, "more writes are acknowledged", func() bool { return f.countWrites() >= expectedCount })
}

// requireWrites checks that the first answer of each member holds every write
// acknowledged before the read. Errors before that answer are allowed.
func (f *fixture) requireWrites(members ...*testcluster.Member) {
	f.t.Helper()
	for _, member := range members {
		f.mutex.Lock()
		expectedValues := maps.Clone(f.expectedValues)
		f.mutex.Unlock()
		require.NotEmpty(f.t, expectedValues)
		client, actualValues := member.NewClient(), map[string]write{}
		testassert.WaitUntil(f.t, member.Name+" answers", func() bool {
			ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
			defer cancel()
			response, err := client.Get(ctx, keyPrefix, clientv3.WithPrefix())
			if err == nil {
				for _, keyValue := range response.Kvs {
					actualValues[string(keyValue.Key)] = write{string(keyValue.Value), keyValue.ModRevision}
				}
			}
			return err == nil
		})
		for key, expected := range expectedValues {
			require.Equal(f.t, expected, actualValues[key], "key %s on %s", key, member.Name)
		}
	}
}

func (f *fixture) listObjects(prefix string) (objects []objectstore.ObjectInfo) {
	f.t.Helper()
	require.NoError(f.t, retry.DoBounded(f.t.Context(), func(ctx context.Context) (err error) {
		objects, err = f.bucket.List(ctx, prefix, 0)
		return err
	}))
	return objects
}

// getTail returns the highest occupied position, or 0.
func (f *fixture) getTail() (position uint64) {
	if objects := f.listObjects(logformat.KeyPrefix); len(objects) > 0 {
		position, _ = logformat.ParseKey(objects[len(objects)-1].Key)
	}
	return position
}

// waitForTruncation waits until the present tail and the extraCount positions
// above it are retired. Writers must be running.
func (f *fixture) waitForTruncation(extraCount uint64) {
	f.t.Helper()
	segment := (f.getTail() + extraCount) / segmentSize
	testassert.WaitUntil(f.t, "the log is truncated", func() bool { return uint64(len(f.listObjects("retired/"))) > segment })
}

// writeUntilTruncated writes through members until the present log is gone.
func (f *fixture) writeUntilTruncated(members ...*testcluster.Member) {
	f.t.Helper()
	stop := f.startWriters(members...)
	defer stop()
	f.waitForTruncation(segmentSize)
}

// corruptObject flips one bit of the object, and returns a function that repairs it.
func (f *fixture) corruptObject(key string) (repair func()) {
	f.t.Helper()
	original, err := f.bucket.Get(f.t.Context(), key)
	require.NoError(f.t, err)
	corrupted := bytes.Clone(original)
	corrupted[len(corrupted)/2] ^= 1
	require.NoError(f.t, f.bucket.Put(f.t.Context(), key, corrupted))
	return func() { require.NoError(f.t, f.bucket.Put(f.t.Context(), key, original)) }
}
