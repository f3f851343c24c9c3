package compatibility_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var generatedName = flag.String("generate", "", "write the fixture testdata/`NAME`, which must not exist")

const (
	// longTTL never ends in a test, because leases age only while a member runs.
	longTTL = 1_000_000
	// shortTTL is the least that causes ticks of the lease clock.
	shortTTL = 11
	// deferredDeletionKeys makes a deferred deletion last about a second for 50 keys.
	deferredDeletionKeys = 3
)

// generator writes one fixture.
type generator struct {
	fixture
	t       *testing.T
	cluster *testcluster.Cluster
	reader  bucketReader
	root    *clientv3.Client
}

// TestGenerateFixture sends every kind of command twice: once into the
// checkpoints and the data directory, and once into the log above them. Each of
// the three also ends with an unfinished deletion.
func TestGenerateFixture(t *testing.T) {
	if *generatedName == "" {
		t.Skip("needs -generate NAME")
	}
	g := &generator{t: t, fixture: fixture{directory: filepath.Join("testdata", *generatedName), Passwords: map[string]string{}}}
	require.NoError(t, os.Mkdir(g.directory, 0o750))
	settings := command.DefaultSettings()
	settings.HistoryRetention, settings.DeferredDeletionKeys = time.Hour, deferredDeletionKeys
	settings.PrefixQuotas = settings.PrefixQuotas.Update(map[string]int64{"checkpointed/": 1 << 30, "logged/": 1 << 30})
	settings.UserRates = settings.UserRates.Update(map[string]int64{"logged": 1000})
	g.cluster = testcluster.Start(t, testcluster.Options{MemberCount: 1, SegmentSize: 16, Settings: settings})
	g.reader = newBucketReader(t, g.cluster.Store)
	anonymous := g.cluster.NewClient()
	testassert.RequireOK(anonymous.UserAdd(t.Context(), "root", rootPassword))(t)
	testassert.RequireOK(anonymous.UserGrantRole(t.Context(), "root", "root"))(t)
	g.enableAuth()

	leaseID := g.sendCommands("checkpointed", g.reader.openState(t.TempDir()))
	g.deleteNewKeys("checkpointed/unfinished/", 500, leaseID)
	g.restartMember("--checkpoint-interval", "500ms", "--log-retention", "1s")
	g.truncateLog(leaseID)
	g.interruptUpload()
	g.writeDataDirectory()

	// Under another name, the member leaves the interrupted upload alone for 30 s.
	g.restartMember("--name", "successor")
	g.deleteNewKeys("logged/unfinished/", 100, g.sendCommands("logged", g.reader.openNewestCheckpoint()))
	g.Contents, g.History = readContents(t, g.root), readHistory(t, g.root)
	g.writeFile(backupName, testassert.RequireOK(io.ReadAll(testassert.RequireOK(g.root.Snapshot(t.Context()))(t)))(t))
	g.cluster.Members[0].Kill() // Its pins stay in the bucket.

	g.recordFinalState()
	objects := fstest.MapFS{}
	for _, object := range testassert.RequireOK(g.reader.store.List(t.Context(), "", 0))(t) {
		objects[object.Key] = &fstest.MapFile{Data: testassert.RequireOK(g.reader.store.Get(t.Context(), object.Key))(t), Mode: 0o644}
	}
	g.writeArchive(bucketName, objects)
	g.writeFile(expectedName, append(testassert.RequireOK(json.MarshalIndent(g.fixture, "", " "))(t), '\n'))
}

func (g *generator) enableAuth() {
	testassert.RequireOK(g.cluster.NewClient().AuthEnable(g.t.Context()))(g.t)
	g.root = newUserClient(g.t, g.cluster, "root", rootPassword)
}

func (g *generator) restartMember(serveFlags ...string) {
	member := g.cluster.Members[0]
	member.ServeFlags = serveFlags
	member.Restart()
	g.root = newUserClient(g.t, g.cluster, "root", rootPassword)
}

// sendCommands derives its names from prefix, and returns a lease that remains.
// It replays the log on follower.
func (g *generator) sendCommands(prefix string, follower *state.Machine) clientv3.LeaseID {
	g.sendKeyCommands(prefix)
	g.sendAuthCommands(prefix)
	for _, action := range []pb.AlarmRequest_AlarmAction{pb.AlarmRequest_ACTIVATE, pb.AlarmRequest_DEACTIVATE} {
		alarm := &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}
		testassert.RequireOK(pb.NewMaintenanceClient(g.root.ActiveConnection()).Alarm(g.t.Context(), alarm))(g.t)
	}
	updateSettings(g.t, g.root, &adminpb.Settings{QuotaBytes: new(int64(len(prefix)) << 30)})
	leaseID := g.sendLeaseCommands(prefix)
	g.withdrawLockCall(prefix+"/lock", leaseID)
	g.reader.waitForDeletions(follower)
	g.deleteNewKeys(prefix+"/finished/", 20, leaseID)
	require.True(g.t, g.reader.waitForDeletions(follower)[command.KindDeletionStep], "the deletion of %s/finished/ was not deferred", prefix)
	return leaseID
}

// deleteNewKeys puts and deletes keyCount keys, and then recreates the last one,
// which a deferred deletion has not reached yet. Every tenth key has leaseID.
func (g *generator) deleteNewKeys(prefix string, keyCount int, leaseID clientv3.LeaseID) {
	t, ctx := g.t, g.t.Context()
	keys := putKeys(t, g.root, prefix, keyCount, leaseID)
	testassert.RequireOK(g.root.Delete(ctx, prefix, clientv3.WithPrefix()))(t)
	testassert.RequireOK(g.root.Put(ctx, keys[keyCount-1], "recreated", clientv3.WithLease(leaseID)))(t)
}

func (g *generator) sendKeyCommands(prefix string) {
	t, ctx, key := g.t, g.t.Context(), prefix+"/key"
	for _, operation := range []clientv3.Op{
		clientv3.OpPut(key, "first"),
		clientv3.OpPut(key, "second"),
		clientv3.OpPut(key, strings.Repeat("large ", 400), clientv3.WithPrevKV()),
		clientv3.OpPut(prefix+"/\x00\xff", "\xff\x00"),
		clientv3.OpPut(prefix+"/deleted/1", "value"),
		clientv3.OpPut(prefix+"/deleted/2", "value"),
		clientv3.OpDelete(prefix+"/deleted/", clientv3.WithPrefix()),
		clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(key), "=", 3)}, []clientv3.Op{
			clientv3.OpGet(key),
			clientv3.OpPut(prefix+"/deleted/1", "recreated"),
			clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "=", "other")}, nil, []clientv3.Op{clientv3.OpPut(prefix+"/nested", "value")}),
		}, []clientv3.Op{clientv3.OpDelete(key)}),
	} {
		testassert.RequireOK(g.root.Do(ctx, operation))(t)
	}
	// Each call compacts a little further, and leaves most of the first call's history.
	testassert.RequireOK(g.root.Compact(ctx, int64(3+len(g.Passwords))))(t)
	for _, sent := range []request{
		{ID: prefix + "-request", Key: prefix + "/permanent-id"},
		{ID: uuid.Must(uuid.NewV7()).String(), Key: prefix + "/uuid", IsUUIDv7: true},
	} {
		sent.Revision = testassert.RequireOK(g.root.Put(client.WithRequestID(ctx, sent.ID), sent.Key, ""))(t).Header.Revision
		g.Requests = append(g.Requests, sent)
	}
}

func (g *generator) sendAuthCommands(name string) {
	t, ctx := g.t, g.t.Context()
	testassert.RequireOK(g.root.AuthDisable(ctx))(t)
	anonymous := g.cluster.NewClient()
	for _, added := range []string{name, "deleted"} {
		testassert.RequireOK(anonymous.UserAdd(ctx, added, "initial"))(t)
		testassert.RequireOK(anonymous.RoleAdd(ctx, added))(t)
		testassert.RequireOK(anonymous.UserGrantRole(ctx, name, added))(t)
		testassert.RequireOK(anonymous.RoleGrantPermission(ctx, name, added+"/", added+"0", clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	}
	g.Passwords[name] = name + "-password"
	testassert.RequireOK(anonymous.UserChangePassword(ctx, name, g.Passwords[name]))(t)
	testassert.RequireOK(anonymous.RoleRevokePermission(ctx, name, "deleted/", "deleted0"))(t)
	testassert.RequireOK(anonymous.UserRevokeRole(ctx, name, "deleted"))(t)
	testassert.RequireOK(anonymous.UserDelete(ctx, "deleted"))(t)
	testassert.RequireOK(anonymous.RoleDelete(ctx, "deleted"))(t)
	g.enableAuth()
}

func (g *generator) sendLeaseCommands(prefix string) clientv3.LeaseID {
	t, ctx := g.t, g.t.Context()
	grantLease := func(name string, ttl int64) clientv3.LeaseID {
		id := testassert.RequireOK(g.root.Grant(ctx, ttl))(t).ID
		testassert.RequireOK(g.root.Put(ctx, prefix+name, "value", clientv3.WithLease(id)))(t)
		return id
	}
	remainingID := grantLease("/leased", longTTL)
	testassert.RequireOK(g.root.KeepAliveOnce(ctx, remainingID))(t)
	testassert.RequireOK(g.root.Revoke(ctx, grantLease("/revoked", longTTL)))(t)
	grantLease("/expired", shortTTL)
	testassert.WaitUntil(t, "the lease expires", func() bool { return testassert.RequireOK(g.root.Get(ctx, prefix+"/expired"))(t).Count == 0 })
	return remainingID
}

// withdrawLockCall lets a Lock call time out. An earlier put of its key keeps the key, and so the record of the withdrawal.
func (g *generator) withdrawLockCall(name string, leaseID clientv3.LeaseID) {
	t := g.t
	testassert.RequireOK(g.root.Put(t.Context(), name+"/owner", ""))(t)
	testassert.RequireOK(g.root.Put(t.Context(), fmt.Sprintf("%s/%x", name, leaseID), "", clientv3.WithLease(leaseID)))(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := concurrencypb.NewLockClient(g.root.ActiveConnection()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte(name), Lease: int64(leaseID)})
	require.Error(t, err)
}

// truncateLog renews a lease, which adds no history, until the present log is deleted.
func (g *generator) truncateLog(id clientv3.LeaseID) {
	t, ctx, reader := g.t, g.t.Context(), g.reader
	listLog := func() []objectstore.ObjectInfo {
		// The pin of a killed process keeps the tombstones of its segment.
		isTombstone := func(object objectstore.ObjectInfo) bool { return object.Size == 0 }
		return slices.DeleteFunc(testassert.RequireOK(reader.store.List(ctx, logformat.KeyPrefix, 0))(t), isTombstone)
	}
	objects := listLog()
	testassert.WaitUntil(t, "the log is truncated", func() bool {
		testassert.RequireOK(g.root.KeepAliveOnce(ctx, id))(t)
		return listLog()[0].Key > objects[len(objects)-1].Key
	})
	testassert.WaitUntil(t, "two checkpoints remain", func() bool { return len(testassert.RequireOK(reader.ListVerified(ctx))(t)) == 2 })
}

// interruptUpload blocks the PUT of the next manifest, and stops the member once that upload has a progress record.
func (g *generator) interruptUpload() {
	proxy := newStoreProxy(g.t, g.cluster.Store)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, received *http.Request) {
		if received.Method == http.MethodPut && strings.HasSuffix(received.URL.Path, "/manifest.json") {
			_, _ = io.Copy(io.Discard, received.Body) // The server notices a cancellation only after the body.
			<-received.Context().Done()
			return
		}
		proxy.ServeHTTP(writer, received)
	}))
	g.t.Cleanup(server.Close)
	g.cluster.Members[0].Stop()
	g.restartMember("--checkpoint-interval", "500ms", "--s3-endpoint", server.URL)
	testassert.WaitUntil(g.t, "an upload records its progress", func() bool { return len(g.reader.listProgressKeys()) > 0 })
	g.cluster.Members[0].Stop()
}

func (g *generator) writeDataDirectory() {
	files := os.DirFS(g.cluster.Members[0].DataDirectory)
	g.writeArchive(dataDirectoryName, files)
	var saved struct{ Hashes map[uint64]uint64 }
	require.NoError(g.t, json.Unmarshal(testassert.RequireOK(fs.ReadFile(files, "state/checkpoint-hashes.json"))(g.t), &saved))
	require.Len(g.t, saved.Hashes, 2)
	machine := g.reader.openState(filepath.Join(g.extractDataDirectory(g.t), "state"))
	require.True(g.t, machine.Store().HasPendingDeletions(), "the data directory has no unfinished deletion")
}

func (g *generator) recordFinalState() {
	require.Len(g.t, testassert.RequireOK(g.reader.ListVerified(g.t.Context()))(g.t), 2)
	machine := g.reader.openNewestCheckpoint()
	require.True(g.t, machine.Store().HasPendingDeletions(), "the newest checkpoint has no unfinished deletion")
	kinds := g.reader.replayLog(machine)
	for kind := command.KindPut; kind <= command.KindDeletionStep; kind++ {
		require.True(g.t, kinds[kind], "the log above the newest checkpoint has no %v command", kind)
	}
	require.True(g.t, kinds[command.KindWithdrawal], "the log above the newest checkpoint has no withdrawal")
	require.True(g.t, machine.Store().HasPendingDeletions(), "the log does not end with an unfinished deletion")
	g.InterruptedCheckpointID = machine.Catalog().Pending.ID
	require.Equal(g.t, []string{fmt.Sprintf("checkpoints/data/%020d/progress.json", g.InterruptedCheckpointID)}, g.reader.listProgressKeys())
	g.Position, g.Hash, g.LogTime = machine.Position(), machine.Hash(), time.UnixMilli(machine.LogTime()).UTC()
}

func (g *generator) writeFile(name string, content []byte) {
	require.NoError(g.t, os.WriteFile(g.getPath(name), content, 0o600))
}

func (g *generator) writeArchive(name string, files fs.FS) {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	require.NoError(g.t, archive.AddFS(files))
	require.NoError(g.t, archive.Close())
	g.writeFile(name, content.Bytes())
}
