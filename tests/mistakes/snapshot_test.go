package mistakes_test

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// encodeSuccessor returns the entry, in format version 1, that the writer of
// previous would have stored next for proposal.
func encodeSuccessor(t *testing.T, previous logformat.Entry, clusterID uint64, proposal command.Command) []byte {
	var records codec.Writer
	codec.WriteList(&records, [][]byte{command.Encode(proposal)}, (*codec.Writer).WriteBytes)
	batch := previous.Batches[0]
	require.NotEmpty(t, batch.Payload)
	object := codec.Writer("TRLG\x01")
	object.WriteUint(clusterID)
	object.WriteUint(previous.Position + 1)
	object.WriteInt(previous.Timestamp)
	object.WriteUint(previous.ClaimantID)
	object.WriteCount(1)
	object.WriteUint(batch.ID.Incarnation)
	object.WriteUint(batch.ID.Sequence + 1)
	object.WriteInt(batch.ExpiresAt)
	object.WriteBytes(zstd.EncodeTo(nil, records))
	return binary.BigEndian.AppendUint32(object, crc32.Checksum(object, crc32.MakeTable(crc32.Castagnoli)))
}

// A paused process stands for the snapshot, and the test stores the entry that the original wrote after it.
func TestProcessFromMemorySnapshotAppliesTheStoredBatch(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, Faults: testcluster.NewReferenceFaults(t)})
	ctx, store, restored := t.Context(), c.Store.Open(t, devcluster.StoreURL), c.Members[0]
	client := restored.NewClient()
	testassert.RequireOK(client.Put(ctx, "before", "value"))(t)
	restored.Pause()

	clusterID := testassert.RequireOK(cluster.Load(ctx, store))(t).ClusterID
	objects := testassert.RequireOK(store.List(ctx, logformat.KeyPrefix, 0))(t)
	tailKey := objects[len(objects)-1].Key
	tail, _ := logformat.ParseKey(tailKey)
	previous := testassert.RequireOK(logformat.DecodeEntry(testassert.RequireOK(store.Get(ctx, tailKey))(t), clusterID, tail))(t)
	successor := encodeSuccessor(t, previous, clusterID, command.Command{Put: &pb.PutRequest{Key: []byte("original")}})
	testassert.WaitUntil(t, "the original's entry is stored", func() bool { return store.Put(ctx, logformat.FormatKey(tail+1), successor) == nil })

	putResult := make(chan error, 1)
	go func() {
		_, err := client.Put(ctx, "restored", "value")
		putResult <- err
	}()
	time.Sleep(200 * time.Millisecond) // The request reaches the socket, so that it takes the same batch ID.
	restored.Resume()
	isAcknowledged := <-putResult == nil
	testassert.RequireOK(client.Put(ctx, "after", "value"))(t)

	c.AddMember().WaitReady()
	for _, member := range c.Members {
		for key, isExpected := range map[string]bool{"original": true, "restored": isAcknowledged, "after": true} {
			count := testassert.RequireOK(member.NewClient().Get(ctx, key))(t).Count
			assert.Equal(t, isExpected, count == 1, "%s on %s", key, member.Name)
		}
	}
}
