package watch

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

func TestIdleWatchersShareOneScanAfterRestart(t *testing.T) {
	const watcherCount, changeCount = 500, 20
	f := newFixtureWithStore(t, Options{}, mvcc.Options{Directory: "store", FS: vfs.NewMem(), Deterministic: true})
	for index := range watcherCount {
		f.apply(write{fmt.Sprintf("idle/%03d/key", index), "value"})
	}
	startRevision := f.store.Revision() + 1
	for index := range changeCount {
		f.apply(write{fmt.Sprint("busy/", index), "value"})
	}
	f.restartHub()
	c := f.connect(Connection{})
	for index := range watcherCount {
		request := &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "idle/%03d/key", index), StartRevision: startRevision}
		if index%2 == 0 {
			request.RangeEnd = fmt.Appendf(nil, "idle/%03d0", index)
		}
		require.True(t, c.create(request).Created)
	}
	c.requestProgress()
	require.Equal(t, f.store.Revision(), c.receive().Header.Revision)
	require.Less(t, f.hub.GetStatistics().HistoryReadCount, int64(changeCount))
}

// stalledDownload has no value of a blob file until isLocal is closed.
type stalledDownload struct {
	isLocal, isWaiting chan struct{}
	waitOnce           sync.Once
}

func (*stalledDownload) IsComplete() bool                           { return false }
func (*stalledDownload) StartFetch(mvcc.Extent, mvcc.FetchPriority) {}
func (*stalledDownload) ForgetFile(string)                          {}

func (d *stalledDownload) IsLocal(mvcc.Extent) bool {
	select {
	case <-d.isLocal:
		return true
	default:
		return false
	}
}

func (d *stalledDownload) Fetch(_ mvcc.Extent, priority mvcc.FetchPriority) error {
	if priority == mvcc.FetchForClient {
		d.waitOnce.Do(func() { close(d.isWaiting) })
		<-d.isLocal
	}
	return nil
}

func TestWatcherThatWaitsForRemoteValueDelaysNoOther(t *testing.T) {
	download := &stalledDownload{isLocal: make(chan struct{}), isWaiting: make(chan struct{})}
	f := newFixtureWithStore(t, Options{MaxHistoryReads: 1}, mvcc.Options{Directory: "store", FS: vfs.NewMem(), Partial: download})
	value := strings.Repeat("v", 5000)
	remoteRevision := f.apply(write{"remote", value})
	require.NoError(t, f.store.Flush())
	localRevision := f.apply(write{"local", value})
	f.restartHub()
	waiting, other := f.connect(Connection{}), f.connect(Connection{})
	finishDownload := sync.OnceFunc(func() { close(download.isLocal) })
	defer finishDownload()

	waiting.create(&pb.WatchCreateRequest{Key: []byte("remote"), StartRevision: remoteRevision})
	<-download.isWaiting
	other.create(&pb.WatchCreateRequest{Key: []byte("local"), StartRevision: localRevision})
	require.Equal(t, []int64{localRevision}, other.receiveRevisions(1))
	finishDownload()
	require.Equal(t, value, string(waiting.receive().Events[0].Kv.Value))
}
