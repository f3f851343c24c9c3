package etcd_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/ops/etcdsnapshot"
	"github.com/nilvane/tailrace/internal/ops/migrate"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// connectAs returns a client whose password is the user's name.
func connectAs(t *testing.T, user, endpoint string) *clientv3.Client {
	return testcluster.NewClient(t, clientv3.Config{Endpoints: []string{endpoint}, Username: user, Password: user})
}

// loadCluster runs `import` or `restore` into a new store and returns the endpoint of a member on it.
func loadCluster(t *testing.T, arguments ...string) string {
	store := teststore.Start(t, teststore.Devstore)
	command := testcluster.NewCommand(t, 2*requestTimeout, append(arguments, "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint)...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Empty(t, testassert.RequireOK(os.ReadDir(command.Dir))(t), "temporary files remain")
	return testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: store}).Endpoints()[0]
}

// fillEtcd leaves overwritten, deleted, recreated and leased keys, several pages
// of values, a compacted deletion as the last change, and authentication.
func fillEtcd(t *testing.T, client *clientv3.Client) {
	ctx := t.Context()
	for index := range 3 {
		lease := testassert.RequireOK(client.Grant(ctx, int64(1000+index)))(t).ID
		for key := range index {
			testassert.RequireOK(client.Put(ctx, fmt.Sprintf("leased/%d/%d", index, key), "", clientv3.WithLease(lease)))(t)
		}
	}
	for round := range 20 {
		var puts []clientv3.Op
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("app/\x00%03d", (round*60+index)%1000), strings.Repeat(fmt.Sprint(round, index), 30*index)))
		}
		testassert.RequireOK(client.Txn(ctx).Then(puts...).Commit())(t)
		testassert.RequireOK(client.Delete(ctx, fmt.Sprintf("app/\x00%02d", round), clientv3.WithPrefix()))(t)
	}
	deletion := testassert.RequireOK(client.Delete(ctx, "app/\x00999"))(t)
	testassert.RequireOK(client.Compact(ctx, deletion.Header.Revision, clientv3.WithCompactPhysical()))(t)
	for _, name := range []string{"root", "app"} {
		testassert.RequireOK(client.UserAdd(ctx, name, name))(t)
		testassert.RequireOK(client.RoleAdd(ctx, name))(t)
		testassert.RequireOK(client.UserGrantRole(ctx, name, name))(t)
	}
	testassert.RequireOK(client.UserAddWithOptions(ctx, "certificate", "", &clientv3.UserAddOptions{NoPassword: true}))(t)
	testassert.RequireOK(client.RoleGrantPermission(ctx, "app", "app/", "app0", clientv3.PermissionType(clientv3.PermRead)))(t)
	testassert.RequireOK(client.RoleGrantPermission(ctx, "app", "a", "", clientv3.PermissionType(clientv3.PermWrite)))(t)
	testassert.RequireOK(client.AuthEnable(ctx))(t)
}

// describeContents returns what a migration keeps, as the API shows it, and the revision.
func describeContents(t *testing.T, endpoint string) (contents map[string]any, revision int64) {
	ctx, root := t.Context(), connectAs(t, "root", endpoint)
	keys := testassert.RequireOK(root.Get(ctx, "\x00", clientv3.WithFromKey()))(t)
	contents = map[string]any{"keys": keys.Kvs, "auth revision": testassert.RequireOK(root.AuthStatus(ctx))(t).AuthRevision}
	for _, lease := range testassert.RequireOK(root.Leases(ctx))(t).Leases {
		details := testassert.RequireOK(root.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys()))(t)
		contents[fmt.Sprint("lease ", lease.ID)] = []any{details.GrantedTTL, len(details.Keys)}
	}
	for _, user := range testassert.RequireOK(root.UserList(ctx))(t).Users {
		contents["user "+user] = testassert.RequireOK(root.UserGet(ctx, user))(t).Roles
	}
	contents["role app"] = testassert.RequireOK(root.RoleGet(ctx, "app"))(t).Perm
	app := connectAs(t, "app", endpoint)
	contents["readable count"] = testassert.RequireOK(app.Get(ctx, "app/", clientv3.WithPrefix(), clientv3.WithLimit(1)))(t).Count
	_, err := app.Put(ctx, "app/key", "")
	require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
	return contents, keys.Header.Revision
}

func TestImportAndBackupKeepWhatEtcdHeld(t *testing.T) {
	source := startEtcd(t)
	fillEtcd(t, connectAs(t, "", source))
	expected, sourceRevision := describeContents(t, source)
	requireContents := func(endpoint string) int64 {
		actual, revision := describeContents(t, endpoint)
		require.Empty(t, cmp.Diff(expected, actual, protocmp.Transform()))
		return revision
	}
	binary := buildEtcdctl(t)
	saveSnapshot := func(endpoint string) string {
		path := filepath.Join(t.TempDir(), "snapshot")
		etcdctl{t: t, binary: binary, endpoints: []string{endpoint}}.requireSuccess("--user root:root snapshot save " + path)
		return path
	}

	imported := loadCluster(t, "import", "--endpoints", source, "--user", "root:root")
	assert.Equal(t, sourceRevision+1, requireContents(imported))
	snapshot := saveSnapshot(source)
	assert.Equal(t, sourceRevision+1, requireContents(loadCluster(t, "import", snapshot, "--no-later-writes")))
	assert.Greater(t, requireContents(loadCluster(t, "import", snapshot, "--ignore-later-writes")), sourceRevision+1e9)
	assert.Greater(t, requireContents(loadCluster(t, "restore", saveSnapshot(imported))), sourceRevision+1e9)

	// A watcher that had seen all of etcd's changes resumes without a gap.
	root := connectAs(t, "root", imported)
	revision := testassert.RequireOK(root.Put(t.Context(), "new", ""))(t).Header.Revision
	response := <-root.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(sourceRevision+1))
	require.Len(t, response.Events, 1)
	assert.Equal(t, revision, response.Events[0].Kv.ModRevision)
}

func TestImportNoticesChangesInEtcd(t *testing.T) {
	ctx := t.Context()
	etcd := migrate.Etcd{Client: connectAs(t, "", startEtcd(t)), Logger: slog.New(slog.DiscardHandler)}
	revision := testassert.RequireOK(etcd.Client.Put(ctx, "key", "first"))(t).Header.Revision
	path := filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, etcd.SaveSnapshot(ctx, path))
	snapshot := testassert.RequireOK(etcdsnapshot.Open(path, etcdsnapshot.Options{}))(t)
	defer snapshot.Close()
	require.NoError(t, etcd.CheckRevision(ctx, revision))

	for _, key := range []string{"key", "later key"} {
		laterRevision := testassert.RequireOK(etcd.Client.Put(ctx, key, "second"))(t).Header.Revision
		assert.ErrorContains(t, etcd.CompareKeys(ctx, snapshot, laterRevision), "differs from its source")
	}
	assert.ErrorIs(t, etcd.CheckRevision(ctx, revision), migrate.ErrSourceChanged)
	assert.NoError(t, etcd.CompareKeys(ctx, snapshot, revision))
}
