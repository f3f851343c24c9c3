package log

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simnetwork"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// A missing cluster.json would stop the members. An unreadable one does not, so only the wait for a proof prevents an acknowledgement.
func TestNoWriteIsAcknowledgedWithoutLaterIdentityCheck(t *testing.T) {
	t.Parallel()
	for seed := range uint64(120) {
		c := newTestCluster(t, seed)
		c.confirmsAtOrigin = seed%7 < 4
		c.bucket.SplitLatency = true
		c.tuning = Tuning{LargeEntryBytes: int(seed % 2), CoreSize: 3 + int(seed/2%2)*4}
		c.bucket.Faults = simstore.Faults{LostRequest: 0.02, LostResponse: 0.05}
		c.network.Faults = simnetwork.Faults{Loss: 0.1 * float64(seed%3), Duplication: 0.05, Delay: 0.05, MaxDelay: 300 * time.Millisecond}
		var lastEarlierIDs []uint64
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 5)
			c.cutPeerLinks(int(seed % 5 / 3))
			c.runLoad(ctx, c.drawDuration(time.Second, 2*time.Second), 100, 20)
			for _, member := range c.members {
				lastEarlierIDs = append(lastEarlierIDs, member.lastWriteID)
				member.store.Intercept = failIdentityReads
			}
			c.runLoad(ctx, 400*time.Millisecond, 100, 20)
			c.network.RestoreLinks()
			c.runLoad(ctx, 600*time.Millisecond, 20, 20)
			for _, member := range c.members {
				member.RequireCoverage(member.position)
			}
			c.sleep(ctx, time.Second)
		})
		require.Positive(t, c.acknowledgedPosition, "seed %d", seed)
		for index, member := range c.members {
			require.NoError(t, member.runErr)
			for id := lastEarlierIDs[index] + 1; id <= member.lastWriteID; id++ {
				_, isPending := member.writeStartedAt[id]
				require.True(t, isPending, "seed %d: member %d acknowledged write %d", seed, index, id)
			}
			for _, batch := range member.heldBatches {
				records, _ := batch.DecodeRecords()
				if binary.BigEndian.Uint64(records[len(records)-1]) > lastEarlierIDs[index] {
					for _, observer := range c.members {
						require.Less(t, observer.coverage.Position, batch.position, "seed %d: a Lock call may return", seed)
					}
				}
			}
		}
	}
}

func failIdentityReads(_ simstore.Operation, key string) *simstore.Outcome {
	if key != cluster.IdentityKey {
		return nil
	}
	return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrInternal}
}

// The limits are simulated times. A winner that waits for its own check takes 56 and 89 ms.
func TestSharedIdentityChecksAddLittleLatency(t *testing.T) {
	t.Parallel()
	result := measurePeerFault(t, listPeerFaults()[0], "before", 1, 8*time.Second)
	require.Less(t, result.writeP50, 47.0)
	require.Less(t, result.writeP99, 80.0)
}

func TestMemberWithoutStoreRequestsLostIdentityProof(t *testing.T) {
	c := &faultyCluster{testCluster: newTestCluster(t, 1)}
	c.adjustConfig = func(config *Config) { config.Transport = faultyTransport{c, *config} }
	var isProof, isRequested bool
	c.onSend = func(data []byte) {
		isProof, isRequested = data[1] == kindIdentityProof, isRequested || data[1] == kindIdentityRequest
	}
	c.drawDelay = func(_, _ uint64) time.Duration {
		if isProof && !isRequested {
			return time.Hour
		}
		return 0
	}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.sleep(ctx, 2*time.Second)
		c.members[0].store.Outage = simstore.OutageRefuse
		c.members[0].writeEntries(ctx, 1)
	})
	require.True(t, isRequested)
}

func TestEntryOfUnlinkedMemberIsCoveredOnRequest(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		reader, writer := c.startUnlinkedPair(ctx)
		writer.writeEntries(ctx, 1)
		c.sleep(ctx, 2*idlePollInterval)
		require.Less(t, reader.coverage.Position, reader.position)
		reader.RequireCoverage(reader.position)
		c.sleep(ctx, 100*time.Millisecond)
		require.Equal(t, reader.position, reader.coverage.Position)
	})
}

// After a move, the writes continue in another prefix. The writer's entries stand for its seal and those writes.
func TestMemberThatReturnsToDeletedPrefixReleasesNoRead(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(t, seed)
		c.run(func(ctx context.Context) {
			late, writer := c.startUnlinkedPair(ctx)
			late.process.Pause()
			writer.writeEntries(ctx, 2)
			writer.process.Kill()
			c.sleep(ctx, integrity.TailTimeout+time.Second)
			deletePrefix := func() {
				for _, key := range c.bucket.ListKeys("") {
					c.bucket.Remove(key)
				}
			}
			if seed%2 == 0 {
				deletePrefix()
			} else {
				// The deletion follows any check at the start of the scan. It precedes the listing, or only the reads of the listed entries.
				c.simulation.AfterFunc(300*time.Millisecond, deletePrefix)
				late.store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
					if key == cluster.IdentityKey || operation == simstore.OperationList && seed%4 == 1 {
						return nil
					}
					return &simstore.Outcome{CommitDelay: 400 * time.Millisecond}
				}
			}
			late.process.Resume()
			late.startRead()
			c.sleep(ctx, 10*time.Second)
		})
		var contradiction *objectstore.ContradictionError
		require.ErrorAs(t, c.members[0].runErr, &contradiction, "seed %d", seed)
		require.Equal(t, cluster.IdentityKey, contradiction.Key)
	}
}
