package compatibility_test

import (
	"flag"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

var (
	mixedSeed       = flag.Uint64("mixed-seed", 1, "seed of TestReleasesAgreeOnRandomRequests")
	mixedRoundCount = flag.Int("mixed-rounds", 8, "number of rounds of requests in TestReleasesAgreeOnRandomRequests")
)

// drawMixedRound returns random commands over the keys "a" to "h", with values that exceed the
// size of a stored response together, and enough keys between them for a deferred deletion.
func drawMixedRound(g *commandtest.Generator) (commands []command.Command) {
	const txnCount = 70
	prefix, lease := 'a'+g.IntN(8), g.Int64N(3)
	commands = append(commands, command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: lease, TTL: 600}})
	for outer := range txnCount {
		var puts []any
		for inner := range command.MaxTxnOperations {
			puts = append(puts, commandtest.NewPut(fmt.Sprintf("%c/%d/%d", prefix, outer, inner), "", lease))
		}
		commands = append(commands, command.Command{Txn: commandtest.NewTxn(puts...)})
	}
	for range 200 {
		c := g.DrawCommand()
		if c.Put != nil && !c.Put.IgnoreValue && g.IntN(4) == 0 {
			c.Put.Value = make([]byte, g.IntN(1400<<10))
		}
		commands = append(commands, c)
	}
	return commands
}

// replayHashes applies the whole log with this build, and returns the state hash at each position.
func (r bucketReader) replayHashes(lastPosition uint64) (hashes []uint64) {
	machine := r.openState(r.t.TempDir())
	for hashes = []uint64{0}; machine.Position() < lastPosition; hashes = append(hashes, machine.Hash()) {
		position := machine.Position() + 1
		object := testassert.RequireOK(r.store.Get(r.t.Context(), logformat.FormatKey(position)))(r.t)
		stored := testassert.RequireOK(logformat.DecodeEntry(object, r.identity.ClusterID, position))(r.t)
		testassert.RequireOK(machine.Apply([]state.Entry{testassert.RequireOK(replica.DecodeEntry(stored))(r.t)}))(r.t)
	}
	return hashes
}

func TestReleasesAgreeOnRandomRequests(t *testing.T) {
	t.Parallel()
	ctx, g := t.Context(), commandtest.NewGenerator(*mixedSeed)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, UsePreviousRelease: true})
	upgraded := c.AddStoppedMember()
	upgraded.Executable = testtool.BuildTailrace(t)
	upgraded.Restart()
	clients := []*clientv3.Client{c.Members[0].NewClient(), upgraded.NewClient()}
	for range *mixedRoundCount {
		var requests errgroup.Group
		requests.SetLimit(16)
		g.LogTime = time.Now().UnixMilli()
		for _, drawn := range drawMixedRound(g) {
			first := g.IntN(2)
			requests.Go(func() error {
				// Many requests are refused. Only the agreement of the members matters.
				_, _ = sendCommand(ctx, clients[first].ActiveConnection(), drawn)
				if drawn.RequestID != "" {
					_, _ = sendCommand(ctx, clients[1-first].ActiveConnection(), drawn)
				}
				return nil
			})
		}
		require.NoError(t, requests.Wait())
		g.Revision = testassert.RequireOK(clients[0].Put(ctx, "round", ""))(t).Header.Revision
		testassert.RequireOK(clients[1].Get(ctx, "round"))(t)
		expected := testassert.RequireOK(clients[0].HashKV(ctx, c.Members[0].Endpoint(), g.Revision))(t)
		require.Equal(t, expected.Hash, testassert.RequireOK(clients[1].HashKV(ctx, upgraded.Endpoint(), g.Revision))(t).Hash)
	}
	requireEqualHashes(t, c, uint64(*mixedRoundCount))
}

// requireEqualHashes stops both members, and compares their hashes, above minPosition, with those of a replay.
func requireEqualHashes(t *testing.T, c *testcluster.Cluster, minPosition uint64) {
	for _, member := range c.Members {
		member.Stop()
		require.NotContains(t, member.ReadLog(), "state hash")
	}
	reader := newBucketReader(t, c.Store)
	store := retry.Store{Scheduler: scheduler.System{}, Store: reader.store, Clock: reader.store, Logger: slog.New(slog.DiscardHandler), Timeout: time.Minute}
	records := testassert.RequireOK(registry.ReadRecords(t.Context(), store))(t)
	require.Len(t, records, 2)
	hashes := reader.replayHashes(max(records[0].AppliedPosition, records[1].AppliedPosition))
	for _, record := range records {
		require.Greater(t, record.AppliedPosition, minPosition)
		require.Equal(t, hashes[record.AppliedPosition], record.Hash, "%s at position %d", record.Name, record.AppliedPosition)
	}
	t.Logf("positions %d and %d", records[0].AppliedPosition, records[1].AppliedPosition)
}
