package undo_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/ops/history"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRestoreToRevisionHasAuthChangesUpToTheNext(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), newFixture(t, testcluster.Options{MemberCount: 1})
	revision := f.putKey("secret", "value")
	testassert.RequireOK(f.client.UserAdd(ctx, "root", "root"))(t)
	testassert.RequireOK(f.client.UserGrantRole(ctx, "root", "root"))(t)
	testassert.RequireOK(f.client.AuthEnable(ctx))(t)
	checkRestore := func(prefix string) {
		output := f.requireOutput("restore", "--from", devcluster.StoreURL, "--revision", fmt.Sprint(revision), "--store", "s3://tailrace/"+prefix)
		assert.Regexp(t, `1 keys, 0 leases, 1 users .*authentication enabled: true`, output)
	}
	checkRestore("newest")
	root := testcluster.NewClient(t, clientv3.Config{Endpoints: f.Endpoints(), Username: "root", Password: "root"})
	testassert.RequireOK(root.Delete(ctx, "secret"))(t)
	testassert.RequireOK(root.UserAdd(ctx, "later", "later"))(t)
	checkRestore("earlier")
}

// silentStream receives nothing, like the watch of a member that has lost the store.
type silentStream struct{ grpc.ClientStream }

func (s silentStream) RecvMsg(any) error {
	<-s.Context().Done()
	return s.Context().Err()
}

func TestHistoryReplaysIfTheWatchStalls(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	revision := f.putKey("key", "value")
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: f.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, conn, method, options...)
			return silentStream{stream}, err
		})}})
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout/2)
	defer cancel()
	var revisions []int64
	require.NoError(t, history.List(ctx, f.openSource(), client, t.TempDir(), history.Query{
		Filter: replay.Filter{Keys: keyrange.Range{Key: []byte("key")}, Since: time.Now().Add(-time.Hour)},
		Visit: func(change history.Change) error {
			revisions = append(revisions, change.Revision)
			return nil
		},
	}))
	assert.Equal(t, []int64{revision}, revisions)
}

func TestHistoryByUserReportsThatEntriesAreTruncated(t *testing.T) {
	f := startFixture(t, 1, 0)
	f.putKey("key", "value")
	f.writeUntil("the first segment is retired", func() bool { return f.countObjects("retired/") > 0 })
	// The replay can also fail, because the cluster keeps truncating its log.
	output, _ := testcluster.NewCommand(t, commandTimeout, "history", "key", "--by-user", "alice", f.formatEndpointsFlag(),
		"--store", devcluster.StoreURL, "--s3-endpoint", f.Store.Endpoint).CombinedOutput()
	assert.Contains(t, string(output), "omitting the changes before the recovery window")
}
