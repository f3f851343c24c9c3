package mvcc

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// roundTripCounter stands for a download of all blob files, whose started fetches all end in one round trip.
type roundTripCounter struct {
	unfinishedDownload
	mutex          sync.Mutex
	started, local []Extent
	roundTripCount int
	// refusal, unless nil, is the result of Fetch.
	refusal error
}

func (c *roundTripCounter) IsLocal(extent Extent) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, local := range c.local {
		if local.Name == extent.Name && local.Start <= extent.Start && extent.End <= local.End {
			return true
		}
	}
	return !bytes.HasSuffix([]byte(extent.Name), []byte(blobSuffix))
}

func (c *roundTripCounter) StartFetch(extent Extent, priority FetchPriority) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if priority != FetchInBackground {
		c.started = append(c.started, extent)
	}
}

func (c *roundTripCounter) Fetch(extent Extent, _ FetchPriority) error {
	if c.refusal != nil {
		return c.refusal
	}
	if !c.IsLocal(extent) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.local, c.started, c.roundTripCount = append(append(c.local, extent), c.started...), nil, c.roundTripCount+1
	}
	return nil
}

func formatLongKey(index int) []byte { return fmt.Appendf(nil, "%02000d", index) }

// openPartialStore returns a store with keyCount long keys in several files. The count tree includes savedKeyCount of them.
func openPartialStore(t *testing.T, keyCount, savedKeyCount int) (*Store, *roundTripCounter) {
	const keysPerFile = 100
	disk, download, testLimits := vfs.NewMem(), new(roundTripCounter), deterministicLimits
	testLimits.maxUnsavedEvents, testLimits.pacingBytes = savedKeyCount, 1<<30
	store, err := openWithLimits(Options{Directory: "store", FS: disk, Deterministic: true}, &testLimits)
	require.NoError(t, err)
	for first := 0; first < keyCount; first += keysPerFile {
		commitBatch(t, store, func(batch *Batch) {
			for index := first; index < first+keysPerFile; index++ {
				_, err := batch.Put(formatLongKey(index), bytes.Repeat(formatTestKey(index), 500), 0, false)
				require.NoError(t, err)
				batch.EndTransaction()
			}
		})
		require.NoError(t, store.Flush())
	}
	require.NoError(t, store.Close())
	names, err := disk.List("store")
	require.NoError(t, err)
	for _, name := range names { // A download provides the index of each blob file.
		if file, err := openBlobFile(disk, "store/"+name); err == nil {
			download.local = append(download.local, Extent{name, int64(file.index.boundaries[file.index.getBlockCount()]), 1 << 40})
			require.NoError(t, file.file.Close())
		}
	}
	store, err = openWithLimits(Options{Directory: "store", FS: disk, Deterministic: true, Partial: download}, &testLimits)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store, download
}

func TestOpenFetchesLongEventsTogether(t *testing.T) {
	_, download := openPartialStore(t, 500, 501)
	require.Equal(t, 1, download.roundTripCount)
}

func TestScanOfOldEventsDoublesItsFetches(t *testing.T) {
	store, download := openPartialStore(t, 500, 500)
	download.roundTripCount = 0
	eventCount := 0
	require.NoError(t, scanLog(openTestView(t, store).source, 1, store.Revision(), func(*logEntry) (bool, error) {
		eventCount++
		return true, nil
	}))
	require.Equal(t, 500, eventCount)
	require.Positive(t, download.roundTripCount)
	require.LessOrEqual(t, download.roundTripCount, 5)
}

func TestPrefetchedVersionsTakeOneRoundTrip(t *testing.T) {
	store, download := openPartialStore(t, 200, 200)
	view := openTestView(t, store)
	var keyValues []*mvccpb.KeyValue
	require.NoError(t, view.Scan(Query{Key: []byte{0}, End: []byte{0}, KeysOnly: true}, func(keyValue *mvccpb.KeyValue) bool {
		keyValues = append(keyValues, keyValue)
		return true
	}))
	download.roundTripCount = 0
	view.PrefetchVersions(keyValues)
	for _, keyValue := range keyValues {
		_, err := view.Get(keyValue.Key, false)
		require.NoError(t, err)
	}
	require.Equal(t, 1, download.roundTripCount)
}

func TestCompactionReadsOnlyListedEvents(t *testing.T) {
	store, download := openPartialStore(t, 500, 500)
	var list FetchList
	openTestView(t, store).AddEventsAfter(&list, 250)
	require.NoError(t, list.FetchValues(FetchForProposal))
	require.Positive(t, list.Len())
	download.roundTripCount = 0
	batch, err := store.NewBatch()
	require.NoError(t, err)
	require.NoError(t, batch.Compact(250))
	roundTripCount := download.roundTripCount // In a deterministic store, Commit also runs the collector.
	_, err = batch.Commit()
	require.NoError(t, err)
	require.Zero(t, roundTripCount)
}

// lookupCounter counts the iterators that a view opens.
type lookupCounter struct {
	rowSource
	iteratorCount int
}

func (c *lookupCounter) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	c.iteratorCount++
	return c.rowSource.NewIter(options)
}

func TestRemoteValueOfCachedHeadNeedsNoLookup(t *testing.T) {
	store, download := openPartialStore(t, 100, 100)
	view := openTestView(t, store)
	lookups := &lookupCounter{rowSource: view.source}
	view.source, download.roundTripCount, download.refusal = lookups, 0, ErrFetchBudgetExceeded
	_, err := view.Get(formatLongKey(50), false)
	require.ErrorIs(t, err, ErrFetchBudgetExceeded)
	download.refusal = nil
	found, err := view.Get(formatLongKey(50), false)
	require.NoError(t, err)
	require.Equal(t, bytes.Repeat(formatTestKey(50), 500), found.Value)
	require.Equal(t, 1, download.roundTripCount)
	require.Zero(t, lookups.iteratorCount)
	require.NoError(t, store.Err())
}

func TestValueWrittenSinceOpenIsListedWithoutLookup(t *testing.T) {
	store, _ := openPartialStore(t, 100, 100)
	commitBatch(t, store, func(batch *Batch) {
		_, err := batch.Put(formatLongKey(1), bytes.Repeat([]byte("n"), 5000), 0, false)
		require.NoError(t, err)
	})
	view := openTestView(t, store)
	lookups := &lookupCounter{rowSource: view.source}
	view.source = lookups
	for index, remoteCount := range map[int]int{1: 0, 50: 1} {
		var list FetchList
		view.AddValues(&list, Query{Key: formatLongKey(index)}, func(int64) bool { return true })
		require.Equal(t, remoteCount, list.Len(), "key %d", index)
	}
	require.Zero(t, lookups.iteratorCount)
}
