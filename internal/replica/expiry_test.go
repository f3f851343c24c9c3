package replica

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// expiryFixture delivers entries to a replica that does not run, so no timer ends a wait.
type expiryFixture struct {
	*simscheduler.Simulation
	t       *testing.T
	ctx     context.Context
	replica *Replica
}

func runExpiryTest(t *testing.T, name string, test func(f expiryFixture)) {
	t.Run(name, func(t *testing.T) {
		simulation := simscheduler.New(1)
		defer simulation.Close()
		require.NoError(t, simulation.Run(func(ctx context.Context) {
			process, bucket, logger := simulation.NewProcess("member"), simstore.NewBucket(simulation), slog.New(slog.DiscardHandler)
			bucket.Set(cluster.IdentityKey, []byte(`{"cluster_id":"1"}`))
			store := bucket.NewClient(process)
			opened := testassert.RequireOK(Open(ctx, Config{
				Scheduler: process, Store: store, Clock: store, FS: vfs.NewMem(), Directory: "data", Logger: logger, Deterministic: true,
				Identity: cluster.Identity{ClusterID: 1, SegmentSize: 8, InitialSettings: command.DefaultSettings()}, MemberID: 1,
				Registry: registry.New(registry.Config{Scheduler: process, Store: store, Clock: store, Logger: logger, ClusterID: 1, Member: registry.Member{ID: 1}}),
			}))(t)
			f := expiryFixture{simulation, t, ctx, opened}
			f.applyEntry(0)
			f.sleepFor(time.Second)
			test(f)
			require.NoError(t, opened.Close())
		}))
	})
}

func (f expiryFixture) sleepFor(duration time.Duration) {
	require.NoError(f.t, f.Sleep(f.ctx, duration))
}

func (f expiryFixture) getDate(lead time.Duration) int64 {
	return time.Unix(1_800_000_000, 0).Add(f.Now() + lead).UnixMilli()
}

func (f expiryFixture) applyEntry(lead time.Duration, batches ...state.Batch) {
	entry := state.Entry{Position: f.replica.machine.Position() + 1, Timestamp: f.getDate(lead), Batches: batches}
	require.NoError(f.t, f.replica.applyEntries([]logformat.Entry{{Position: entry.Position, Timestamp: entry.Timestamp}}, []state.Entry{entry}))
}

// correctDate applies an entry whose date is ahead by lead, and those with the right date after which log time resumes.
func (f expiryFixture) correctDate(lead time.Duration) {
	f.applyEntry(lead)
	for f.replica.machine.IsLogTimeStalled(f.getDate(0)) {
		f.applyEntry(0)
		f.sleepFor(time.Second)
	}
}

func (f expiryFixture) startPut() (Pending, state.Batch) {
	put := command.Command{Put: &pb.PutRequest{Key: []byte("key")}}
	pending, _, err := f.replica.StartProposal(put)
	require.NoError(f.t, err)
	return pending, state.Batch{
		Incarnation: 1, Sequence: pending.(*waitGroup).key, ExpiresAt: f.replica.machine.GetLogTime(f.getDate(30 * time.Second)),
		Commands: []command.Command{put}, NeedsResults: true,
	}
}

func (f expiryFixture) mayProposeAgain(pending Pending) bool {
	_, err := pending.Wait(f.ctx)
	assert.ErrorIs(f.t, err, rpctypes.ErrGRPCTimeout)
	return errors.Is(err, ErrBatchExpired)
}

func TestExpiredBatchIsProposedAgainOnlyAfterRepeatedJump(t *testing.T) {
	runExpiryTest(t, "repeated jump", func(f expiryFixture) {
		f.correctDate(time.Hour)
		pending, batch := f.startPut()
		f.applyEntry(time.Hour)
		f.applyEntry(0, batch)
		assert.True(f.t, f.mayProposeAgain(pending))
	})
	// This is also what a member sees after a suspension that has stopped its clocks.
	runExpiryTest(t, "first jump", func(f expiryFixture) {
		pending, batch := f.startPut()
		f.applyEntry(time.Hour, batch)
		assert.False(f.t, f.mayProposeAgain(pending))
	})
	runExpiryTest(t, "suspension after a correction", func(f expiryFixture) {
		f.correctDate(time.Hour)
		pending, batch := f.startPut()
		f.applyEntry(time.Minute, batch)
		assert.False(f.t, f.mayProposeAgain(pending))
	})
	runExpiryTest(t, "repeated jump after a larger one", func(f expiryFixture) {
		f.correctDate(time.Hour)
		f.sleepFor(leadingDateLifetime)
		f.correctDate(5 * time.Minute)
		pending, batch := f.startPut()
		f.applyEntry(5*time.Minute, batch)
		assert.True(f.t, f.mayProposeAgain(pending))
	})
}

func TestExpiredCopyOfAppliedBatchIsNotProposedAgain(t *testing.T) {
	runExpiryTest(t, "restored memory snapshot", func(f expiryFixture) {
		pending, batch := f.startPut()
		original := batch
		original.NeedsResults = false
		f.applyEntry(0, original)
		for lead := time.Second; lead < time.Minute; lead += time.Second {
			f.applyEntry(lead)
		}
		f.applyEntry(time.Minute, batch)
		assert.EqualValues(f.t, 2, f.replica.machine.Revision())
		assert.False(f.t, f.mayProposeAgain(pending))
	})
	// The log has seen the second occurrence first, and has forgotten the batch during the pause.
	runExpiryTest(t, "pause", func(f expiryFixture) {
		f.correctDate(time.Hour)
		pending, batch := f.startPut()
		f.sleepFor(log.RetryPeriod)
		first := batch
		first.NeedsResults = false
		f.applyEntry(0, first)
		f.applyEntry(time.Hour, batch)
		assert.EqualValues(f.t, 2, f.replica.machine.Revision())
		assert.False(f.t, f.mayProposeAgain(pending))
	})
}
