package recovery

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestWipedMemberRejoinsUnderLoad(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.startWriters(f.Members...)
	f.waitForTruncation(segmentSize)
	member := f.Members[0]
	member.Wipe()
	member.Restart()
	f.requireWrites(f.Members...)
	assert.Contains(t, member.ReadLog(), restoredMessage)
	assert.Len(t, f.listObjects("members/"), 3, "a wiped member replaces its own record")
}

func TestWipeOfAllMembersUnderLoadLosesNoWrite(t *testing.T) {
	f := startFixture(t, 7, testcluster.NewReferenceFaults(t))
	f.startWriters(f.Members...)
	for range 2 {
		f.waitForTruncation(0)
		for _, member := range f.Members {
			member.Pause() // No member outlives another.
		}
		for _, member := range f.Members {
			member.Wipe()
		}
		for _, member := range f.Members {
			member.Start()
		}
		f.WaitReady()
		f.requireWrites(f.Members...)
	}
}

func TestRestartKeepsLocalState(t *testing.T) {
	f := startFixture(t, 1, nil)
	member := f.Members[0]
	f.writeUntilTruncated(member)
	member.Stop()
	assert.Empty(t, f.listObjects("pins/"), "a clean stop releases every pin")
	member.Restart()
	f.requireWrites(member)
	assert.NotContains(t, member.ReadLog(), restoredMessage)
}

func TestRequestIDsLeasesAndHistorySurviveRestore(t *testing.T) {
	f := startFixture(t, 1, nil)
	member, ctx := f.Members[0], t.Context()
	client := member.NewClient()
	lease, err := client.Grant(ctx, int64(time.Hour.Seconds()))
	require.NoError(t, err)
	_, err = client.Put(ctx, "leased", "value", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	requestIDs := []string{uuid.Must(uuid.NewV7()).String(), "not-a-uuid"}
	putWithID := func(requestID string) int64 {
		response, err := client.Put(metadata.AppendToOutgoingContext(ctx, "tailrace-request-id", requestID), "versioned", requestID)
		require.NoError(t, err)
		return response.Header.Revision
	}
	revisions := []int64{putWithID(requestIDs[0]), putWithID(requestIDs[1])}

	f.writeUntilTruncated(member)
	member.Wipe()
	member.Restart()
	require.Contains(t, member.ReadLog(), restoredMessage)
	client = member.NewClient()

	assert.Equal(t, revisions, []int64{putWithID(requestIDs[0]), putWithID(requestIDs[1])})
	current, err := client.Get(ctx, "versioned")
	require.NoError(t, err)
	assert.EqualValues(t, 2, current.Kvs[0].Version, "the retries have no effect")

	past, err := client.Get(ctx, "versioned", clientv3.WithRev(revisions[0]))
	require.NoError(t, err)
	assert.Equal(t, requestIDs[0], string(past.Kvs[0].Value))
	watched := <-client.Watch(ctx, "versioned", clientv3.WithRev(revisions[0]))
	require.NoError(t, watched.Err())
	assert.Equal(t, revisions[0], watched.Events[0].Kv.ModRevision)

	remaining, err := client.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys())
	require.NoError(t, err)
	assert.Positive(t, remaining.TTL)
	assert.Equal(t, [][]byte{[]byte("leased")}, remaining.Keys)
}
