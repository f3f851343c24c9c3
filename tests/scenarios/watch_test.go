package scenarios_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var progressRequest = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}

// openRawWatch bypasses clientv3, which hides watch IDs and buffers responses without limit.
func openRawWatch(ctx context.Context, t *testing.T, client *clientv3.Client, request *pb.WatchCreateRequest) pb.Watch_WatchClient {
	return openWatchStream(ctx, t, client.ActiveConnection(), request)
}

func openWatchStream(ctx context.Context, t *testing.T, conn *grpc.ClientConn, request *pb.WatchCreateRequest) pb.Watch_WatchClient {
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	response := receiveResponse(t, stream)
	require.True(t, response.Created && !response.Canceled, "response: %v", response)
	return stream
}

func receiveResponse(t *testing.T, stream pb.Watch_WatchClient) *pb.WatchResponse {
	response, err := stream.Recv()
	require.NoError(t, err)
	return response
}

// Compacting at the revision of a delete removed that event from later watches.
func TestCompactionKeepsDeleteAtItsRevision(t *testing.T) {
	ctx := startTest(t)
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1}).Members[0]
	client := member.NewClient()
	deleteRevision := putKey(ctx, t, client, "k", "1") + 1
	_, err := client.Delete(ctx, "k")
	require.NoError(t, err)
	putKey(ctx, t, client, "k", "2")
	_, err = client.Compact(ctx, deleteRevision, clientv3.WithCompactPhysical())
	require.NoError(t, err)

	checkWatches := func(client *clientv3.Client) {
		events := receiveEvents(t, client.Watch(ctx, "k", clientv3.WithRev(deleteRevision)), 2)
		require.Equal(t, []mvccpb.Event_EventType{mvccpb.Event_DELETE, mvccpb.Event_PUT}, []mvccpb.Event_EventType{events[0].Type, events[1].Type})
		response := receiveResponse(t, openRawWatch(ctx, t, client, &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: deleteRevision - 1}))
		require.True(t, response.Canceled)
		require.Equal(t, deleteRevision, response.CompactRevision)
	}
	checkWatches(client)
	member.Stop() // After a restart the events come from storage instead of memory.
	member.Restart()
	checkWatches(member.NewClient())
}

// A progress response overtook queued events, which kube-apiserver's cache then lost permanently.
func TestProgressNeverOvertakesEvents(t *testing.T) {
	const writerCount, writesPerWriter = 20, 40
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{})
	stream := openRawWatch(ctx, t, cluster.Members[0].NewClient(), &pb.WatchCreateRequest{Key: []byte("k")})
	client := cluster.NewClient()
	var writers errgroup.Group
	for range writerCount {
		writers.Go(func() (err error) {
			for index := 0; index < writesPerWriter && err == nil; index++ {
				_, err = client.Put(ctx, "k", strings.Repeat("v", 20_000))
			}
			return err
		})
	}

	const finalRevision = 1 + writerCount*writesPerWriter
	for eventRevision, progressRevision := int64(1), int64(0); progressRevision < finalRevision; {
		response := receiveResponse(t, stream)
		for _, event := range response.Events {
			eventRevision++
			require.Equal(t, eventRevision, event.Kv.ModRevision)
		}
		if response.WatchId == -1 {
			progressRevision = response.Header.Revision
			require.Equal(t, eventRevision, progressRevision)
			continue
		}
		require.NoError(t, stream.Send(progressRequest))
		time.Sleep(10 * time.Millisecond) // The reader is slower than the writers.
	}
	require.NoError(t, writers.Wait())
}

// Progress on an idle watch was absent or had revision 0, so lists failed with "Too large resource version".
func TestProgressOnIdleWatchHasStoreRevision(t *testing.T) {
	ctx := startTest(t)
	client := testcluster.Start(t, testcluster.Options{MemberCount: 1}).NewClient()
	oldRevision := putKey(ctx, t, client, "other", "1")
	putKey(ctx, t, client, "other", "2")
	stream := openRawWatch(ctx, t, client, &pb.WatchCreateRequest{Key: []byte("idle"), StartRevision: oldRevision})
	revision := putKey(ctx, t, client, "other", "3")
	require.NoError(t, stream.Send(progressRequest))
	response := receiveResponse(t, stream)
	require.EqualValues(t, -1, response.WatchId)
	require.Equal(t, revision, response.Header.Revision)
}

// Watches on a partitioned member stayed open and delivered nothing.
func TestIsolatedMemberEndsWatchThatRequiresLeader(t *testing.T) {
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2, ProxyPeerLinks: true})
	isolated := cluster.Members[0]
	client := isolated.NewClient()
	request := &pb.WatchCreateRequest{Key: []byte("k")}
	// A stream on the connection of clientv3 claims to be one that resumes.
	conn, err := grpc.NewClient(isolated.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	strict, plain := openRawWatch(clientv3.WithRequireLeader(ctx), t, client, request), openWatchStream(ctx, t, conn, request)
	resuming := client.Watch(ctx, "k", clientv3.WithCreatedNotify())
	require.True(t, (<-resuming).Created)

	cluster.CutFromPeers(isolated)
	cluster.CutFromStore(devstore.FailureTimeout, isolated)
	_, err = strict.Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
	time.Sleep(4 * time.Second) // The member tries to move the streams of clientv3 meanwhile.

	revision := putKey(ctx, t, cluster.Members[1].NewClient(), "k", "v")
	cluster.HealStore()
	require.Equal(t, revision, receiveResponse(t, plain).Events[0].Kv.ModRevision)
	require.Equal(t, revision, (<-resuming).Events[0].Kv.ModRevision)
}
