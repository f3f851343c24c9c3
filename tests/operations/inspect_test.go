package operations_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func readStatus(t *testing.T, store *teststore.Server) (status inspect.Status) {
	require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, store, "status", "-w", "json")), &status))
	return status
}

func TestStatusFollowsMembersUntilAllAreDown(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ServeFlags: []string{"--checkpoint-interval", "500ms", "--log-retention", "2s"}})
	etcd := c.Members[0].NewClient()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for range 20 {
			_, err := etcd.Put(t.Context(), "key", "")
			require.NoError(collect, err)
		}
		status := readStatus(t, c.Store)
		assert.Equal(collect, map[string]int{"zone-a": 1, "zone-b": 1, "zone-c": 1}, status.ServingByZone)
		assert.NotEmpty(collect, status.Checkpoints)
		assert.Positive(collect, status.Requests.PutsPerSecond)
		assert.InDelta(collect, 12.96*status.Requests.PutsPerSecond+1.0368*status.Requests.GetsPerSecond, status.Requests.DollarsPerMonth, 0.01)
		assert.Positive(collect, status.Transfer.BytesPerSecond)
		assert.InEpsilon(collect, 0.02*2_592_000*status.Transfer.BytesPerSecond/(1<<30), status.DollarsPerMonth-status.Requests.DollarsPerMonth-status.Recovery.DollarsPerMonth, 0.01)
	}, testTimeout, pollInterval)

	c.Members[2].Stop()
	var response *clientv3.PutResponse
	for range 10 {
		response = testassert.RequireOK(etcd.Put(t.Context(), "key", ""))(t)
	}
	c.Members[1].Stop()
	c.Members[0].Stop()
	status := readStatus(t, c.Store)
	assert.Equal(t, fmt.Sprintf("%x", response.Header.ClusterId), status.ClusterID)
	assert.Empty(t, status.ServingByZone)
	assert.Zero(t, status.Requests)
	objects := testassert.RequireOK(c.Store.Open(t, devcluster.StoreURL).List(t.Context(), logformat.KeyPrefix, 0))(t)
	assert.Equal(t, objects[len(objects)-1].Key, logformat.FormatKey(status.Log.Tail))
	require.Len(t, status.Members, 3)
	assert.GreaterOrEqual(t, status.Members[2].Lag, uint64(10))
	assert.Less(t, status.Members[0].Lag, status.Members[2].Lag)
	assert.Equal(t, response.Header.Revision, status.Members[0].Revision)
	assert.Positive(t, status.Members[0].WinRate+status.Members[1].WinRate+status.Members[2].WinRate)
	assert.Regexp(t, `member-2 +zone-c +stopped`, requireSuccess(t, c.Store, "status"))
}

func TestLogQuotesKeysAndReportsDamage(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	etcd, key := c.NewClient(), "line\n\x1b[31m\xff"
	testassert.RequireOK(etcd.Put(t.Context(), key, "value"))(t)
	testassert.RequireOK(etcd.Txn(t.Context()).If(clientv3.Compare(clientv3.Version("a"), ">", 3)).
		Then(clientv3.OpDelete("a", clientv3.WithPrefix())).Else(clientv3.OpGet("b")).Commit())(t)
	c.Members[0].Stop()

	output := requireSuccess(t, c.Store, "log")
	assert.Contains(t, output, `Put "line\n\x1b[31m\xff" (5 bytes)`)
	assert.Contains(t, output, `Txn if [VERSION("a") GREATER 3] then [DeleteRange "a".."b"] else [Range "b"]`)
	assert.Contains(t, requireSuccess(t, c.Store, "log", "--show-values"), `\xff" "value"`)
	assert.Contains(t, requireFailure(t, c.Store, "log", "--from", "9999"), "outside the retained log")

	require.NoError(t, c.Store.Open(t, devcluster.StoreURL).Put(t.Context(), logformat.FormatKey(1), []byte("damaged")))
	var entry inspect.Entry
	require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, c.Store, "log", "--from", "1", "--count", "1", "-w", "json")), &entry))
	assert.Equal(t, inspect.Entry{Position: 1, Bytes: 7, Batches: []inspect.Batch{}, Error: "object is not a log entry"}, entry)
}

func TestNoSecretReachesLogsMetricsOrCommands(t *testing.T) {
	t.Parallel()
	const value, wrongPassword = "secret-value-93ab", "wrong-password-55d0"
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--log-level", "debug"}})
	member, ctx := c.Members[0], t.Context()
	root := enableAuth(t, c.NewClient())
	testassert.RequireOK(root.Txn(ctx).If(clientv3.Compare(clientv3.Value("key"), "=", value)).Else(clientv3.OpPut("key", value)).Commit())(t)
	token := testassert.RequireOK(root.Authenticate(ctx, "root", rootPassword))(t).Token
	testassert.RequireOK(testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), Token: token}).Get(ctx, "key"))(t)
	_, err := pb.NewAuthClient(root.ActiveConnection()).Authenticate(ctx, &pb.AuthenticateRequest{Name: "root", Password: wrongPassword})
	require.Error(t, err)

	store := c.Store.Open(t, devcluster.StoreURL)
	identity := testassert.RequireOK(cluster.Load(ctx, store))(t)
	secrets := []string{value, rootPassword, wrongPassword, token, "$2a$", devcluster.SecretKey, strings.Split(identity.PeerCA.PrivateKey, "\n")[1]}
	decodedLog := requireSuccess(t, c.Store, "log", "--count", "1000")
	assert.Regexp(t, `(?m)^ +Auth Enable address=127.0.0.1:\d+$`, decodedLog, "the token key must not follow")
	assert.Contains(t, decodedLog, `Auth UserAdd name="root"`)
	for name, output := range map[string]string{
		"metrics": fetchMetrics(t, member.Endpoint()), "member log": member.ReadLog(), "decoded log": decodedLog,
		"status":   requireSuccess(t, c.Store, "status", "-w", "json"),
		"settings": requireFailure(t, c.Store, "settings", "--endpoints", member.Address, "--user", "root:"+wrongPassword),
	} {
		require.NotEmpty(t, output, name)
		for _, secret := range secrets {
			assert.NotContains(t, output, secret, name)
		}
	}
}
