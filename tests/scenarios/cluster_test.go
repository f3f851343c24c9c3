package scenarios_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// Kubernetes enables progress requests only for certain values of Status.version.
func TestStatusReportsEtcdVersion(t *testing.T) {
	ctx := startTest(t)
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1}).Members[0]
	response, err := member.NewClient().Status(ctx, member.Endpoint())
	require.NoError(t, err)
	require.Regexp(t, `^3\.7\.\d+$`, response.Version)
}

// Reaching the quota blocks writes. Deletes must continue, since they free space.
func TestNoSpaceAlarmBlocksOnlyGrowth(t *testing.T) {
	ctx := startTest(t)
	client := testcluster.Start(t, testcluster.Options{MemberCount: 2}).NewClient()
	setAlarm := func(action pb.AlarmRequest_AlarmAction) {
		request := &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}
		_, err := pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(ctx, request)
		require.NoError(t, err)
	}
	putKey(ctx, t, client, "k", "v")
	setAlarm(pb.AlarmRequest_ACTIVATE)
	_, err := client.Put(ctx, "k", "v")
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	_, err = client.Grant(ctx, 60)
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	deleted, err := client.Delete(ctx, "k")
	require.NoError(t, err)
	require.EqualValues(t, 1, deleted.Deleted)
	setAlarm(pb.AlarmRequest_DEACTIVATE)
	putKey(ctx, t, client, "k", "v")
}

// Tokens became invalid when a member was replaced, and watches stopped.
func TestTokenIsValidOnEveryMemberAfterWipe(t *testing.T) {
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	client := cluster.Members[0].NewClient()
	_, err := client.UserAdd(ctx, "root", "password")
	require.NoError(t, err)
	_, err = client.UserGrantRole(ctx, "root", "root")
	require.NoError(t, err)
	_, err = client.AuthEnable(ctx)
	require.NoError(t, err)
	authentication, err := client.Authenticate(ctx, "root", "password")
	require.NoError(t, err)
	authenticated := metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, authentication.Token)

	cluster.Members[0].Wipe()
	cluster.Members[0].Restart()
	for _, member := range cluster.Members {
		client := member.NewClient()
		revision := putKey(authenticated, t, client, "k", "v")
		receiveEvents(t, client.Watch(authenticated, "k", clientv3.WithRev(revision)), 1)
		refusal := <-client.Watch(ctx, "k")
		require.ErrorContains(t, refusal.Err(), rpctypes.ErrUserEmpty.Error())
	}
}

// Patroni read an old leader key from a lagging member and demoted a healthy primary.
// It now rejects a response whose raft_term is lower than one that it has seen.
func TestLaggingMemberReportsLowerTermAndRecoveringMemberRefusesReads(t *testing.T) {
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2, ProxyPeerLinks: true})
	lagging := cluster.Members[0]
	laggingClient, currentClient := lagging.NewClient(), cluster.Members[1].NewClient()
	putKey(ctx, t, laggingClient, "leader", "old")
	cluster.CutFromPeers(lagging)
	cluster.CutFromStore(devstore.FailureReset, lagging)
	time.Sleep(2500 * time.Millisecond) // The term has a resolution of one second, as has the store's clock.
	putKey(ctx, t, currentClient, "leader", "new")

	stale := getKeys(ctx, t, laggingClient, "leader", clientv3.WithSerializable())
	current := getKeys(ctx, t, currentClient, "leader", clientv3.WithSerializable())
	require.Equal(t, "old", string(stale.Kvs[0].Value))
	require.Less(t, stale.Header.RaftTerm, current.Header.RaftTerm)

	lagging.Kill()
	lagging.Start()
	shortCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_, err := laggingClient.Get(shortCtx, "leader", clientv3.WithSerializable())
	require.Error(t, err)
	cluster.HealStore()
	require.Equal(t, "new", string(getKeys(ctx, t, laggingClient, "leader", clientv3.WithSerializable()).Kvs[0].Value))
}

// Patroni classifies gateway errors by code and text; older versions read only the field `error`.
func TestGatewayErrorFormat(t *testing.T) {
	ctx := startTest(t)
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1}).Members[0]
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, member.Endpoint()+"/v3/kv/put", strings.NewReader(`{"key":"aw==","lease":"1"}`))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusNotFound, response.StatusCode)
	const message = `"etcdserver: requested lease not found"`
	require.JSONEq(t, `{"code":5,"message":`+message+`,"error":`+message+`}`, string(body))
}
