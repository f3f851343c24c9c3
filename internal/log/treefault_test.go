package log

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// killMembers kills the first count members for which isSelected is true.
func killMembers(count int, isSelected func(Status) bool) func(*faultyCluster) {
	return func(c *faultyCluster) {
		killedCount := 0
		for _, member := range c.members {
			if killedCount < count && isSelected(member.Status()) {
				member.process.Kill()
				member.isKilled, killedCount = true, killedCount+1
			}
		}
		require.Equal(c.t, count, killedCount)
	}
}

func isInCore(status Status) bool { return !status.IsFollower }

func (c *faultyCluster) listCoreMembers() (core []*testMember) {
	for _, member := range c.members {
		if isInCore(member.Status()) {
			core = append(core, member)
		}
	}
	return core
}

type treeFault struct {
	name   string
	inject func(*faultyCluster)
	// coreCount members are in a core at the end, unless it is zero.
	coreCount int
	// maxWriteMilliseconds bounds the slowest write.
	maxWriteMilliseconds float64
}

// listTreeFaults needs at least 24 members and a FanOut that leaves some two levels below the core.
func listTreeFaults() []treeFault {
	cut := func(isCut func(senderID, receiverID uint64) bool) func(*faultyCluster) {
		return func(c *faultyCluster) { c.cutLinks(isCut) }
	}
	return []treeFault{
		{"none", func(*faultyCluster) {}, 7, 150},
		{"core-member-dies", killMembers(1, isInCore), 7, 300},
		{"inner-follower-dies", killMembers(1, func(s Status) bool { return s.IsFollower && s.FollowerCount > 0 }), 7, 300},
		{"whole-core-dies", killMembers(7, isInCore), 7, 1500},
		{"zone-dies", func(c *faultyCluster) {
			for _, member := range c.members {
				if member.isKilled = member.config.Zone == "0"; member.isKilled {
					member.process.Kill()
				}
			}
		}, 7, 400},
		{"zone-cut-off", cut(func(senderID, receiverID uint64) bool { return (senderID%3 == 1) != (receiverID%3 == 1) }), 14, 2000},
		{"two-zones-cut-apart", cut(func(senderID, receiverID uint64) bool { return senderID%3+receiverID%3 == 3 }), 7, 500},
		{"two-zones-cut-apart-and-deaths", func(c *faultyCluster) {
			c.cutLinks(func(senderID, receiverID uint64) bool { return senderID%3+receiverID%3 == 3 })
			c.simulation.AfterFunc(time.Second, func() { killMembers(2, isInCore)(c) })
		}, 7, 500},
		{"follower-cut-off", cut(func(senderID, receiverID uint64) bool { return senderID == 20 || receiverID == 20 }), 8, 2000},
		{"core-member-unheard", cut(func(senderID, _ uint64) bool { return senderID == 1 }), 8, 2000},
		{"follower-unheard", cut(func(senderID, _ uint64) bool { return senderID == 20 }), 8, 2000},
		{"core-member-late", func(c *faultyCluster) {
			c.drawDelay = func(senderID, receiverID uint64) time.Duration {
				if senderID == 1 || receiverID == 1 {
					return 15 * time.Millisecond
				}
				return 0
			}
		}, 7, 300},
		{"core-loses-store", func(c *faultyCluster) {
			for _, member := range c.listCoreMembers() {
				member.store.Outage = simstore.OutageRefuse
			}
		}, 7, 1500},
		{"store-outage", func(c *faultyCluster) {
			c.bucket.Outage = simstore.OutageDropRequests
			c.simulation.AfterFunc(2*time.Second, func() { c.bucket.Outage = simstore.OutageNone })
		}, 7, 3500},
		{"errors-for-all", func(c *faultyCluster) { c.bucket.Faults.ErrorBeforeCommit = 0.7 }, 0, 1500},
		{"lost-messages", func(c *faultyCluster) { c.network.Faults.Loss = 0.02 }, 7, 1500},
	}
}

// BenchmarkTreeFaults reports the 20 s that follow a fault among 35 members. Run it with -benchtime 1x.
func BenchmarkTreeFaults(b *testing.B) {
	for _, fault := range listTreeFaults() {
		for name, tuning := range map[string]Tuning{"tree": {FanOut: 3}, "mesh": {CoreSize: fullMesh}} {
			b.Run(name+"/"+fault.name, func(b *testing.B) {
				reportScale(b, scaleScenario{memberCount: 35, tuning: tuning, writeRate: 1000, duration: 20 * time.Second, inject: fault.inject})
			})
		}
	}
}

func TestTreeFaultsKeepBudgetAndLatency(t *testing.T) {
	t.Parallel()
	const faultFactor = 1.5
	for _, fault := range listTreeFaults() {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			figures := measureScale(t, scaleScenario{memberCount: 24, tuning: Tuning{FanOut: 2}, writeRate: 300, duration: 6 * time.Second, inject: fault.inject}, 28)
			require.LessOrEqual(t, figures["PUT/s"], faultFactor*DefaultPutBudget)
			assert.LessOrEqual(t, figures["GET/s"], faultFactor*4*DefaultPutBudget)
			require.Less(t, figures["write-p100-ms"], fault.maxWriteMilliseconds)
			if fault.coreCount > 0 {
				require.EqualValues(t, fault.coreCount, figures["core-members"])
			}
		})
	}
}

// At this rate the trees are narrow, and proposals are relayed within zones.
func TestFaultsOfNarrowTreesKeepLatency(t *testing.T) {
	for _, fault := range listTreeFaults() {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			scenario := scaleScenario{memberCount: 24, writeRate: 500, paddingBytes: 6000, warmUp: 3 * time.Second, duration: 4 * time.Second, inject: fault.inject}
			require.Less(t, measureScale(t, scenario, 28)["write-p100-ms"], fault.maxWriteMilliseconds)
		})
	}
}

const testParentID = 2

// newFollower returns the protocol of member 9, which follows testParentID.
func newFollower(t *testing.T) *protocol {
	p := newProtocol(Config{MemberID: 9, SegmentSize: 1024, Tuning: Tuning{CoreSize: 1}, Logger: slog.New(slog.DiscardHandler)}, rand.NewPCG(1, 1), &intake{}, 1)
	p.pinAndObserveEmptyLog()
	p.setPeers([]Peer{{ID: testParentID}})
	p.receive(testParentID, linkReport{})
	p.receive(testParentID, heartbeat{canClaim: true, heardIDs: []uint64{9}})
	p.step()
	require.NotNil(t, p.tree.upstream.parent)
	return p
}

func TestFollowerSubmitsAlthoughOpeningsComeEarly(t *testing.T) {
	p := newFollower(t)
	p.receive(testParentID, opening{position: 1, cutDelay: 20 * time.Millisecond})
	_, _, err := p.intake.addRecord([]byte("record"), PriorityBulk, p.now)
	require.NoError(t, err)
	hasSubmission := func() bool {
		return slices.ContainsFunc(p.step().unicasts, func(u unicast) bool { _, isSubmission := u.message.(submission); return isSubmission })
	}
	require.False(t, hasSubmission())
	p.now += 10 * time.Millisecond
	p.receive(testParentID, opening{position: 2, cutDelay: 20 * time.Millisecond})
	require.True(t, hasSubmission())
}

// The token could be that of a copy of this process, whose fingerprint the claim would then have.
func TestBatchFromAnUpdateIsNeverClaimed(t *testing.T) {
	p := newFollower(t)
	token := logformat.Batch{ID: logformat.BatchID{Incarnation: p.incarnation, Sequence: 77}}
	p.receive(testParentID, opening{position: 1})
	p.receive(testParentID, update{batches: []logformat.Batch{token}})
	p.receive(testParentID, submission{batches: []logformat.Batch{token}})
	p.joinCore()
	p.propose(2, 0)
	for _, position := range []uint64{1, 2} {
		p.claim(p.getSlot(position))
	}
	for _, claim := range p.effects.claims {
		require.Empty(t, claim.entry.Batches)
	}
}

func TestNewCoreMemberLeavesOpenPositionsToTheirRacers(t *testing.T) {
	p := newFollower(t)
	p.receive(testParentID, opening{position: 1})
	p.joinCore()
	require.Empty(t, p.step().claims)
}

func TestMemberStaysInTheCoreWithoutADirectLink(t *testing.T) {
	p := newProtocol(Config{MemberID: 9, SegmentSize: 1024, Tuning: Tuning{CoreSize: 1}}, rand.NewPCG(1, 1), &intake{}, 1)
	p.setPeers([]Peer{{ID: 2}})
	p.receive(2, linkReport{unheardIDs: []uint64{9}})
	p.receive(2, heartbeat{canClaim: true, heardIDs: []uint64{9}})
	p.step()
	require.False(t, p.tree.isFollower())
}

func TestOverloadedCoreKeepsItsMembersWhileEntriesCommit(t *testing.T) {
	p := newProtocol(Config{MemberID: 1, SegmentSize: 1024}, rand.NewPCG(1, 1), &intake{}, 1)
	p.group.self.couldClaimAt, p.now = 0, 2*claimGracePeriod
	require.Empty(t, p.tree.describeGroup().coreIDs)
	p.writes.committedAt = p.now
	require.Equal(t, []uint64{1}, p.tree.describeGroup().coreIDs)
}

func TestFullParentSendsFollowersElsewhere(t *testing.T) {
	p := newProtocol(Config{MemberID: 1, SegmentSize: 1024, Tuning: Tuning{FanOut: 1}}, rand.NewPCG(1, 1), &intake{}, 1)
	p.setPeers([]Peer{{ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}})
	p.group.self.canClaim = true
	attach := func(followerID uint64) parentState {
		p.effects.unicasts = nil
		p.receive(followerID, followerReport{isAttached: true})
		return p.effects.unicasts[0].message.(parentReport).state
	}
	for range 2 {
		require.Equal(t, []parentState{parentHealthy, parentHealthy, parentHealthy, parentDegraded}, []parentState{attach(2), attach(3), attach(4), attach(5)})
	}
}

func TestLargeUpdateIsSplitWithAnnouncementsLast(t *testing.T) {
	large, announcements := logformat.Batch{Payload: make([]byte, targetEntryBytes)}, []announcement{{position: 1}}
	parts := splitUpdate(update{[]logformat.Batch{large, {}, large, {}}, announcements})
	require.Len(t, parts, 3)
	for index, expectedCount := range []int{1, 2, 1} {
		require.Len(t, parts[index].batches, expectedCount)
		require.Equal(t, index == 2, len(parts[index].announcements) == 1)
	}
}

// Its parent's view omits a core member that briefly cannot claim, whose entry would halve the new member's claims for foreignClaimantTimeout.
func TestNewCoreMemberAwaitsHeartbeatsBeforeAClaimantIsForeign(t *testing.T) {
	const unheardID = 3
	p := newFollower(t)
	p.setPeers([]Peer{{ID: testParentID}, {ID: unheardID}})
	p.joinCore()
	require.False(t, p.isForeign(unheardID))
	p.now += racerTimeout
	require.True(t, p.isForeign(unheardID))
}

// Each further core member exchanges messages with all others, which a cluster that is short of processors cannot afford.
func TestStoreStallSendsNoFollowerIntoTheCore(t *testing.T) {
	t.Parallel()
	c := &faultyCluster{testCluster: newTestCluster(t, 1)}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 35)
		c.sleep(ctx, 2*rejoinDelay)
		c.runLoad(ctx, 2*time.Second, 2, 2)
		c.bucket.Outage = simstore.OutageDropRequests
		c.runLoad(ctx, 5*time.Second, 2, 2)
		require.Equal(t, 7, len(c.listCoreMembers()))
	})
}
