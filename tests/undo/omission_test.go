package undo_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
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

func TestHistoryReplaysIfTheMemberHasLostTheStore(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	revision := f.putKey("key", "value")
	f.CutFromStore(devstore.FailureTimeout, f.Members[0])
	changes := f.listChanges("key", f.formatEndpointsFlag())
	require.Len(t, changes, 1)
	assert.Equal(t, revision, changes[0].Revision)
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
