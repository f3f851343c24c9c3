package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestUnlinkedMemberDoesNotClaimAcknowledgedPosition(t *testing.T) {
	c := newTestCluster(t, 1)
	c.bucket.DrawLatency = func() time.Duration { return 20 * time.Millisecond }
	c.run(func(ctx context.Context) {
		first, second := c.startUnlinkedPair(ctx)
		c.bucket.IgnoresCreateOnly = true
		for range 5 {
			first.writeEntries(ctx, 1)
			second.writeEntries(ctx, 1)
			c.sleep(ctx, 300*time.Millisecond)
		}
	})
	requireAllCompleted(t, c.members)
	require.GreaterOrEqual(t, c.acknowledgedPosition, uint64(10))
}

func TestPartitionedGroupDoesNotClaimAcknowledgedPosition(t *testing.T) {
	c := newTestCluster(t, 1)
	c.bucket.DrawLatency = func() time.Duration { return 20 * time.Millisecond }
	claimCount := 0
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 4)
		for _, link := range [][2]uint64{{1, 3}, {1, 4}, {2, 3}, {2, 4}} {
			c.network.CutLink(link[0], link[1])
			c.network.CutLink(link[1], link[0])
		}
		for _, member := range c.members[2:] {
			member.store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
				if operation == simstore.OperationCreate && key == logformat.FormatKey(1) {
					claimCount++
				}
				return nil
			}
		}
		c.sleep(ctx, 2500*time.Millisecond)
		c.members[0].writeEntries(ctx, 1)
		c.members[2].writeEntries(ctx, 1)
	})
	requireAllCompleted(t, c.members)
	require.Zero(t, claimCount)
}

// The old members have not read the record of the new one, and do not hear it.
func TestEntryOfUnknownMemberIsNotClaimed(t *testing.T) {
	for name, oldCount := range map[string]int{"lone member": 1, "group": 3} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.bucket.DrawLatency = func() time.Duration { return 3 * time.Millisecond }
			var claimedKeys []string
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, 1+oldCount)
				c.cutPeerLinks(1)
				newMember, oldMembers := c.members[0], c.members[1:]
				var peers []Peer
				for _, member := range oldMembers {
					peers = append(peers, Peer{ID: member.config.MemberID, Zone: member.config.Zone})
				}
				for _, member := range oldMembers {
					member.SetPeers(peers)
				}
				c.sleep(ctx, 5500*time.Millisecond)
				newMember.writeEntries(ctx, 1)
				acknowledgedKey := logformat.FormatKey(c.acknowledgedPosition)
				for _, member := range oldMembers {
					member.store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
						if operation == simstore.OperationCreate && key == acknowledgedKey {
							claimedKeys = append(claimedKeys, key)
						}
						return nil
					}
				}
				oldMembers[0].writeEntries(ctx, 1)
			})
			requireAllCompleted(t, c.members)
			require.Empty(t, claimedKeys)
		})
	}
}

func TestConcurrentClaimsOnOverwritingStoreHaveOneWinner(t *testing.T) {
	c := newTestCluster(t, 1)
	c.bucket.DrawLatency = func() time.Duration { return 20 * time.Millisecond }
	c.run(func(ctx context.Context) {
		first, second := c.startUnlinkedPair(ctx)
		c.bucket.IgnoresCreateOnly, c.isBucketDamaged = true, true
		first.startWrite()
		second.startWrite()
		c.sleep(ctx, time.Second)
		acknowledgedCount := uint64(len(first.writeLatencies) + len(second.writeLatencies))
		assert.LessOrEqual(knownbug.ExpectFailure(t, "1.9"), acknowledgedCount, c.acknowledgedPosition)
	})
}

// A replica that lacks the last entry looks like the deletion of that entry.
func TestFailoverToLaggingReplicaReusesNoPosition(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		first, second := c.startUnlinkedPair(ctx)
		second.process.Pause()
		c.sleep(ctx, 100*time.Millisecond)
		first.writeEntries(ctx, 1)
		c.removeEntries(1, 1)
		second.process.Resume()
		second.startWrite()
		c.sleep(ctx, time.Second)
		assert.Empty(knownbug.ExpectFailure(t, "1.9 and 1.28"), second.writeLatencies)
	})
}

// The store loses its newest objects in a power loss, and the members lose their disks with it.
func TestStoreThatDoesNotSyncLosesNoAcknowledgedWrite(t *testing.T) {
	c := newTestCluster(t, 1)
	c.storeLog(10)
	c.removeEntries(6, 10)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		c.members[0].startRead()
		c.sleep(ctx, 10*time.Second)
	})
	assert.NotContains(knownbug.ExpectFailure(t, "1.24"), fmt.Sprint(c.members[0].runErr), "was acknowledged before it")
}

func TestPollInFlightDoesNotReplaceReadBeforeClaim(t *testing.T) {
	c := newTestCluster(t, 1)
	c.bucket.DrawLatency = func() time.Duration { return 10 * time.Millisecond }
	claimCount := 0
	c.run(func(ctx context.Context) {
		first, second := c.startUnlinkedPair(ctx)
		second.store.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation == simstore.OperationCreate && key == logformat.FormatKey(1) {
				claimCount++
			}
			return &simstore.Outcome{ResponseDelay: 700 * time.Millisecond}
		}
		c.sleep(ctx, 5*time.Second)
		first.writeEntries(ctx, 1)
		second.writeEntries(ctx, 1)
	})
	require.Zero(t, claimCount)
}
