package watch

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

func TestDroppedEventsAreReadFromHistory(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.connect(Connection{})
	c.create(&pb.WatchCreateRequest{Key: []byte("key")})
	publishPuts := func(valueSizes ...int) {
		f.hub.Publish(f.commitBatch(func(batch *mvcc.Batch) {
			batch.LimitEvents(1000)
			for _, size := range valueSizes {
				_, err := batch.Put([]byte("key"), make([]byte, size), 0, false)
				require.NoError(t, err)
				batch.EndTransaction()
			}
		}))
	}
	publishPuts(1, 2000)
	require.Equal(t, []int64{2, 3}, c.receiveRevisions(2), "nothing follows the gap")
	publishPuts(2000, 1, 1)
	require.Equal(t, []int64{4, 5, 6}, c.receiveRevisions(3))
}
