package operations_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/migrate"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/backup"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// goldenBackup is in format version 1, which every release must restore. It
// has the users of enableAuth, a request ID, and "app/key" on a lease.
const goldenBackup = "testdata/version1.backup"

func getAllKeys(t *testing.T, etcd *clientv3.Client) *clientv3.GetResponse {
	return testassert.RequireOK(etcd.Get(t.Context(), "\x00", clientv3.WithFromKey()))(t)
}

// restoreCluster restores path into a new store and starts members on it.
func restoreCluster(t *testing.T, path string, options testcluster.Options, flags ...string) *testcluster.Cluster {
	options.InitializedStore = teststore.Start(t, teststore.Devstore)
	requireSuccess(t, options.InitializedStore, append([]string{"restore", testassert.RequireOK(filepath.Abs(path))(t)}, flags...)...)
	return testcluster.Start(t, options)
}

func TestRestoreKeepsContentsAndRaisesRevision(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	source := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	readSettings(t, source, "--auto-compaction=false")
	old := enableAuth(t, source.NewClient())
	lease := testassert.RequireOK(old.Grant(ctx, 600))(t).ID
	for batch := range 10 {
		var puts []clientv3.Op
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("app/\x00\xff%d", batch*70+index), strings.Repeat(uuid.NewString(), index)))
		}
		testassert.RequireOK(old.Txn(ctx).Then(puts...).Commit())(t)
	}
	testassert.RequireOK(old.Delete(ctx, "app/\x00\xff5", clientv3.WithPrefix()))(t)
	testassert.RequireOK(old.Put(ctx, "leased", "", clientv3.WithLease(lease)))(t)
	requestIDs := []string{"permanent", uuid.Must(uuid.NewV7()).String()}
	for _, id := range requestIDs {
		testassert.RequireOK(old.Put(client.WithRequestID(ctx, id), "once", ""))(t)
	}
	token := testassert.RequireOK(old.Authenticate(ctx, "root", rootPassword))(t).Token
	expected := getAllKeys(t, old)
	path := saveBackup(t, old)
	issuedRevision := testassert.RequireOK(old.Put(ctx, "after the backup", ""))(t).Header.Revision

	restored := restoreCluster(t, path, testcluster.Options{MemberCount: 2}, "--quota", "1GB")
	root := testcluster.NewClient(t, clientv3.Config{Endpoints: restored.Endpoints(), Username: "root", Password: rootPassword})
	for _, id := range requestIDs {
		_, err := root.Put(client.WithRequestID(ctx, id), "once", "")
		assert.Regexp(t, "request was processed|an earlier attempt may have taken effect", err)
	}
	actual := getAllKeys(t, root)
	require.Empty(t, cmp.Diff(expected.Kvs, actual.Kvs, protocmp.Transform()))
	assert.Greater(t, actual.Header.Revision, issuedRevision)
	assert.Less(t, actual.Header.Revision, int64(1e14), "clients with 14 significant digits must hold the revision")
	for _, keyValue := range expected.Kvs[:200] { // Single reads pass through the caches.
		assert.Equal(t, keyValue.Value, testassert.RequireOK(root.Get(ctx, string(keyValue.Key)))(t).Kvs[0].Value)
	}
	assert.Equal(t, expected.Count, testassert.RequireOK(root.Get(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithLimit(1)))(t).Count)
	_, err := root.Get(ctx, "leased", clientv3.WithRev(issuedRevision))
	assert.ErrorIs(t, err, rpctypes.ErrCompacted)
	assert.Equal(t, actual.Header.Revision, (<-root.Watch(ctx, "leased", clientv3.WithRev(issuedRevision+1))).CompactRevision)
	settings := readSettings(t, restored, "--user", "root:"+rootPassword)
	assert.False(t, settings.AutoCompaction)
	assert.EqualValues(t, 1e9, settings.QuotaBytes)

	app := testcluster.NewClient(t, clientv3.Config{Endpoints: restored.Endpoints(), Username: "app", Password: "app-password"})
	_, err = app.Get(ctx, "leased")
	assert.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
	_, err = io.ReadAll(testassert.RequireOK(app.Snapshot(ctx))(t))
	assert.ErrorContains(t, err, "permission denied")
	_, err = testcluster.NewClient(t, clientv3.Config{Endpoints: restored.Endpoints(), Token: token}).Get(ctx, "leased")
	assert.ErrorContains(t, err, "invalid auth token")

	events := root.Watch(ctx, "leased", clientv3.WithRev(actual.Header.Revision), clientv3.WithPrevKV())
	testassert.RequireOK(root.Revoke(ctx, lease))(t)
	deletion := (<-events).Events[0]
	assert.Equal(t, actual.Header.Revision+1, deletion.Kv.ModRevision)
	assert.EqualValues(t, lease, deletion.PrevKv.Lease)
	testassert.RequireOK(root.Put(client.WithRequestID(ctx, uuid.Must(uuid.NewV7()).String()), "new", ""))(t)

	second := restoreCluster(t, path, testcluster.Options{MemberCount: 1})
	secondRoot := testcluster.NewClient(t, clientv3.Config{Endpoints: second.Endpoints(), Username: "root", Password: rootPassword})
	assert.Greater(t, getAllKeys(t, secondRoot).Header.Revision, deletion.Kv.ModRevision)
}

func TestRestoredClusterReplacesItsFirstCheckpoint(t *testing.T) {
	t.Parallel()
	c := restoreCluster(t, goldenBackup, testcluster.Options{MemberCount: 2, ServeFlags: []string{"--checkpoint-interval", "500ms", "--log-retention", "1s"}}, "--segment-size", "8")
	root := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: rootPassword})
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := root.Put(t.Context(), "counter", "")
		require.NoError(collect, err)
		status := readStatus(t, c.Store)
		assert.Greater(collect, status.Checkpoints[0].ID, uint64(1))
		assert.Greater(collect, status.Log.FirstPosition, uint64(16))
	}, testTimeout, pollInterval)
	expected := getAllKeys(t, root)
	require.Equal(t, "value", string(expected.Kvs[0].Value))
	for _, member := range c.Members {
		member.Wipe()
	}
	for _, member := range c.Members {
		member.Restart()
	}
	assert.Empty(t, cmp.Diff(expected.Kvs, getAllKeys(t, root).Kvs, protocmp.Transform()))
}

// shortLease is a backup whose leases have the least TTL.
type shortLease struct{ *backup.File }

func (s shortLease) GetSummary() state.Summary {
	summary := s.File.GetSummary()
	for id := range summary.LeaseTTLs {
		summary.LeaseTTLs[id] = command.MinLeaseTTL
	}
	return summary
}

func openGoldenBackup(t *testing.T) *backup.File {
	content := bytes.NewReader(testassert.RequireOK(os.ReadFile(goldenBackup))(t))
	return testassert.RequireOK(backup.Open(io.NewSectionReader(content, 0, content.Size())))(t)
}

func TestRestoredLeaseExpires(t *testing.T) {
	t.Parallel()
	var content bytes.Buffer
	require.NoError(t, backup.Write(&content, shortLease{openGoldenBackup(t)}))
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o600))
	c := restoreCluster(t, path, testcluster.Options{MemberCount: 1, HasShortLeasePeriods: true})
	root := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: rootPassword})
	require.Eventually(t, func() bool {
		response, err := root.Get(t.Context(), "app/key")
		return err == nil && response.Count == 0
	}, testTimeout, pollInterval)
	assert.Empty(t, testassert.RequireOK(root.Leases(t.Context()))(t).Leases)
}

func TestRestoredClusterNeverStartsEmpty(t *testing.T) {
	t.Parallel()
	c := restoreCluster(t, goldenBackup, testcluster.Options{MemberCount: 1})
	member, store := c.Members[0], c.Store.Open(t, devcluster.StoreURL)
	member.Wipe()
	for _, object := range testassert.RequireOK(store.List(t.Context(), "checkpoints/", 0))(t) {
		require.NoError(t, store.Delete(t.Context(), object.Key))
	}
	member.Start()
	require.Eventually(t, func() bool { return strings.Contains(member.ReadLog(), "no usable checkpoint") }, testTimeout, pollInterval)
	assert.False(t, member.IsReady())
}

func TestRestoreRefusesBadInputWithoutWriting(t *testing.T) {
	t.Parallel()
	store, content := teststore.Start(t, teststore.Devstore), testassert.RequireOK(os.ReadFile(goldenBackup))(t)
	flipped := slices.Clone(content)
	flipped[100] ^= 1
	path := filepath.Join(t.TempDir(), "backup")
	for expected, input := range map[string][]byte{"is damaged": flipped, "is truncated": content[:len(content)-1], "not a Tailrace backup": nil} {
		require.NoError(t, os.WriteFile(path, input, 0o600))
		assert.Contains(t, requireFailure(t, store, "restore", path), expected)
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
	assert.Contains(t, requireFailure(t, store, "import", path, "--no-later-writes"), "`tailrace restore` reads those")
	assert.Contains(t, requireFailure(t, store, "import"), "either a snapshot file or --endpoints")
	requireSuccess(t, store, "init")
	assert.Contains(t, requireFailure(t, store, "restore", path), "already initialised")
}

// interruptedStore ends the context instead of sending a create-only PUT once none remain. The reservation does not count.
type interruptedStore struct {
	objectstore.Backend
	remainingPuts atomic.Int64
	cancel        context.CancelFunc
}

func (s *interruptedStore) Create(ctx context.Context, key string, body []byte) error {
	if key != cluster.ReservationKey && s.remainingPuts.Add(-1) < 0 {
		s.cancel()
		return context.Canceled
	}
	return s.Backend.Create(ctx, key, body)
}

func TestInterruptedLoadLeavesPrefixThatServeRefuses(t *testing.T) {
	t.Parallel()
	server, source := teststore.Start(t, teststore.Devstore), openGoldenBackup(t)
	for putCount := int64(0); ; putCount++ {
		storeURL := fmt.Sprintf("s3://%s/attempt-%d", devcluster.Bucket, putCount)
		ctx, cancel := context.WithCancel(t.Context())
		store := &interruptedStore{Backend: server.Open(t, storeURL), cancel: cancel}
		store.remainingPuts.Store(putCount)
		require.NoError(t, cluster.CheckVacant(ctx, store))
		_, err := migrate.Load(ctx, migrate.Options{
			Store: store, Identity: testassert.RequireOK(cluster.NewIdentity(8))(t), Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		}, source)
		cancel()
		if err == nil {
			require.Greater(t, putCount, int64(4))
			testassert.RequireOK(cluster.Load(t.Context(), store))(t)
			return
		}
		require.ErrorIs(t, err, context.Canceled)
		assert.Contains(t, requireFailure(t, server, "serve", "--store", storeURL, "--data-dir", "data", "--listen-client-urls", "http://127.0.0.1:0"), "has not finished")
		assert.Contains(t, requireFailure(t, server, "init", "--store", storeURL), "has not finished")
	}
}
