package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestCompactionIsReportedAfterEventsAndOnlyOnRequest(t *testing.T) {
	f := newFixture(t, Options{})
	reporting, plain := f.connect(Connection{ReportsCompaction: true}), f.connect(Connection{})
	reporting.create(&pb.WatchCreateRequest{Key: []byte("key")})
	plain.create(&pb.WatchCreateRequest{Key: []byte("later")})
	reporting.requestProgress()
	reporting.receive()
	for index := range 2 {
		eventRevision, revision := f.apply(write{"key", "1"}), f.apply(write{"other", "1"})
		f.compact(revision)
		f.hub.ReportCompaction(time.Now().Add(time.Duration(index) * time.Hour))
		require.Equal(t, []int64{eventRevision}, reporting.receiveRevisions(1))
		requireEqualMessage(t, &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: revision}, WatchId: invalidWatchID, CompactRevision: revision}, reporting.receive())
	}
	f.apply(write{"later", "1"})
	require.Len(t, plain.receive().Events, 1)
}
