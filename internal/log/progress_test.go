package log

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
	"github.com/stretchr/testify/require"
)

// failWrites gives outcome to every PUT of m. A nil outcome ends the fault.
func (m *testMember) failWrites(outcome *simstore.Outcome) {
	m.store.Intercept = func(operation simstore.Operation, _ string) *simstore.Outcome {
		if operation == simstore.OperationCreate {
			return outcome
		}
		return nil
	}
}

func (m *testMember) getWriteStall() time.Duration { return m.Status().GetWriteStall(m.process.Now()) }

var refusedWrite = &simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}

func TestWriteStallLastsExactlyAsLongAsPutsFail(t *testing.T) {
	for expectedCause, outcome := range map[string]*simstore.Outcome{
		simstore.ErrConnectionReset.Error(): refusedWrite,
		"no response":                       {DropRequest: true, DropResponse: true},
	} {
		var output bytes.Buffer
		c := newTestCluster(t, 1)
		c.adjustConfig = func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(&output, nil)) }
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 3)
			c.runLoad(ctx, time.Second, 20, 20)
			c.sleep(ctx, 5*time.Second)
			for _, member := range c.members {
				require.Zero(t, member.getWriteStall())
				member.failWrites(outcome)
			}
			c.members[0].startWrite()
			// The write expires meanwhile, which must not end the stall.
			c.runLoad(ctx, 2*RetryPeriod, 0, 20)
			for _, member := range c.members {
				require.Greater(t, member.getWriteStall(), 2*RetryPeriod-time.Second)
				require.True(t, member.Status().IsPutFailing)
				require.Greater(t, member.process.Now()-member.Status().WriteCommittedAt, 2*RetryPeriod)
				member.failWrites(nil)
			}
			c.sleep(ctx, 2*time.Second)
			for _, member := range c.members {
				require.Zero(t, member.getWriteStall())
			}
		})
		require.Contains(t, output.String(), expectedCause)
		require.Contains(t, output.String(), "log writes again")
	}
}

func TestShortWriteStallIsNotLogged(t *testing.T) {
	for _, outcome := range []*simstore.Outcome{refusedWrite, {DropRequest: true, DropResponse: true}} {
		var output bytes.Buffer
		c := newTestCluster(t, 1)
		c.adjustConfig = func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(&output, nil)) }
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 3)
			c.runLoad(ctx, time.Second, 200, 20)
			for _, member := range c.members {
				member.failWrites(outcome)
			}
			c.runLoad(ctx, 500*time.Millisecond, 200, 20)
			for _, member := range c.members {
				member.failWrites(nil)
			}
			c.runLoad(ctx, 2*putRetryInterval, 200, 20)
		})
		require.NotContains(t, output.String(), "log writes")
	}
}

func TestMemberThatWritesThroughPeersIsNotStalled(t *testing.T) {
	c := newTestCluster(t, 2)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.sleep(ctx, time.Second)
		c.members[0].failWrites(refusedWrite)
		for range 100 {
			c.runLoad(ctx, 100*time.Millisecond, 20, 20)
			require.Less(t, c.members[0].getWriteStall(), time.Second)
		}
		c.sleep(ctx, 5*time.Second)
		require.Zero(t, c.members[0].getWriteStall())
		require.True(t, c.members[0].Status().IsPutFailing)
		c.members[0].failWrites(nil)
		c.runLoad(ctx, putRetryInterval, 20, 20)
		c.sleep(ctx, time.Second)
		require.False(t, c.members[0].Status().IsPutFailing)
	})
	requireAllCompleted(t, c.members)
}

func TestForeignEntriesDoNotHideAWriteStall(t *testing.T) {
	c := newTestCluster(t, 3)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 2)
		c.cutPeerLinks(1)
		c.sleep(ctx, time.Second)
		c.members[0].failWrites(refusedWrite)
		c.members[0].startWrite()
		for range 15 {
			c.members[1].writeEntries(ctx, 5)
			c.sleep(ctx, time.Second)
		}
		require.Greater(t, c.members[0].getWriteStall(), 15*time.Second)
		c.members[0].failWrites(nil)
		c.sleep(ctx, 5*time.Second)
		require.Zero(t, c.members[0].getWriteStall())
	})
}

func TestStatusNamesAPositionThatWasVacant(t *testing.T) {
	c := newTestCluster(t, 5)
	storedAt := map[uint64]time.Duration{}
	c.bucket.OnMutation = func(mutation simstore.Mutation) {
		if position, ok := logformat.ParseKey(mutation.Key); ok {
			storedAt[position] = c.members[0].process.Now()
		}
	}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.sleep(ctx, time.Second)
		for range 50 {
			c.runLoad(ctx, 100*time.Millisecond, 50, 50)
			status := c.members[0].Status()
			require.Greater(t, status.VacantAt, c.members[0].process.Now()-idlePollInterval)
			if at, isStored := storedAt[status.VacantPosition]; isStored {
				require.GreaterOrEqual(t, at, status.VacantAt)
			}
		}
	})
}

func TestIdleMemberNoticesRefusedWrites(t *testing.T) {
	c := newTestCluster(t, 4)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.members[0].failWrites(refusedWrite)
		c.sleep(ctx, 2*integrity.SelfTestInterval)
		require.Greater(t, c.members[0].getWriteStall(), 10*time.Second)
	})
}

func TestWriteStallLastsUntilTheOldestOwnBatchCommits(t *testing.T) {
	p := newProtocol(Config{SegmentSize: 1024}, rand.NewPCG(1, 1), &intake{}, 1)
	cutBatch := func(sequence uint64) *pooledBatch {
		p.writes.trackWrites(true)
		batch := &pooledBatch{Batch: logformat.Batch{ID: logformat.BatchID{Incarnation: p.incarnation, Sequence: sequence}, Payload: []byte{1}}, createdAt: p.now, isOwn: true}
		p.pool.add(batch)
		return batch
	}
	commitBatch := func(batch *pooledBatch) {
		batch.isDecided = true
		p.observeCommit(&slot{entry: &logformat.Entry{Batches: []logformat.Batch{batch.Batch}}})
	}
	// The group wins a position each second without this member's batches, the first of which expire.
	var batches []*pooledBatch
	for p.now < 2*RetryPeriod {
		batches = append(batches, cutBatch(uint64(len(batches)+1)))
		p.now += time.Second
		p.observeCommit(&slot{isOpen: true, entry: &logformat.Entry{}})
		require.Equal(t, p.now, p.writes.committedAt)
		require.Zero(t, p.writes.waitingSince)
	}
	commitBatch(batches[len(batches)-1])
	require.Greater(t, p.now-p.writes.waitingSince, RetryPeriod-2*time.Second)
	for _, batch := range batches {
		commitBatch(batch)
	}
	require.Equal(t, distantFuture, p.writes.waitingSince)
}
