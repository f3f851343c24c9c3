package recovery

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func isTombstone(object objectstore.ObjectInfo) bool { return object.Size == 0 }

func TestMemberPausedAcrossTruncationRestores(t *testing.T) {
	faults := testcluster.NewReferenceFaults(t)
	faults.UnknownRate, faults.UnknownOutcomes, faults.MaxLateDelay = 0.05, []devstore.UnknownOutcome{devstore.LateCommit}, 4*time.Second
	f := startFixture(t, 3, faults)
	paused := f.Members[0]
	f.startWriters(f.Members...)
	f.waitForWrites(50)

	paused.Pause()
	// The log is deleted, and so writable again, above the segments that the member pinned.
	var lastPinnedSegment uint64
	pins := f.listObjects("pins/")
	_, err := fmt.Sscanf(pins[len(pins)-1].Key, "pins/%d/", &lastPinnedSegment)
	require.NoError(t, err)
	testassert.WaitUntil(f.t, "the log above the pins is deleted", func() bool { return uint64(len(f.listObjects("retired/"))) > lastPinnedSegment+2 })
	testassert.WaitUntil(f.t, "the pinned segments have tombstones", func() bool { return slices.ContainsFunc(f.listObjects(logformat.KeyPrefix), isTombstone) })

	// Without peers, only the store can tell the member what it has missed.
	for _, member := range f.Members[1:] {
		member.Pause()
	}
	paused.Resume()
	f.requireWrites(paused)
	f.waitForWrites(20)
	for _, member := range f.Members[1:] {
		member.Resume()
	}
	f.requireWrites(f.Members...)
	assert.Contains(t, paused.ReadLog(), restoredMessage)
	testassert.WaitUntil(f.t, "the start of the log is swept", func() bool {
		position, _ := logformat.ParseKey(f.listObjects(logformat.KeyPrefix)[0].Key)
		return position/segmentSize > lastPinnedSegment
	})
}

func TestBucketSizeLevelsOffUnderOverwrites(t *testing.T) {
	const keyCount, valueSize, roundCount = 16, 32 << 10, 60
	f := startFixture(t, 2, nil)
	client := f.NewClient()
	for range roundCount {
		var revision int64
		for index := range keyCount {
			value := make([]byte, valueSize)
			_, _ = rand.Read(value) // It never fails.
			response, err := client.Put(t.Context(), fmt.Sprint(index), string(value))
			require.NoError(t, err)
			revision = response.Header.Revision
		}
		_, err := client.Compact(t.Context(), revision, clientv3.WithCompactPhysical())
		require.NoError(t, err)
	}
	f.startWriters(f.Members...)
	// The log alone held all the written bytes, and each checkpoint may have too.
	testassert.WaitUntil(f.t, "the bucket is far smaller than the bytes written", func() bool {
		return f.Store.Devstore.GetStats().StoredBytes < keyCount*valueSize*roundCount/2
	})
	testassert.WaitUntil(f.t, "only two checkpoints remain", func() bool { return len(f.listObjects("checkpoints/verified/")) == 2 })
}
