package log

import (
	"context"
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEntryOfLatePutIsNotApplied(t *testing.T) {
	const segmentSize, lastPosition, lagTime = 8, 7, 12 * time.Second
	// The member keeps seeing the tail, which is in the next segment.
	delayFetches := func(c *testCluster, member *testMember) {
		arrivalTime := c.simulation.Now() + lagTime + 2*time.Second
		member.store.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			if key != logformat.FormatKey(lastPosition) {
				return nil
			}
			return &simstore.Outcome{CommitDelay: max(arrivalTime-c.simulation.Now(), 0)}
		}
	}
	for _, cause := range []string{"pause", "slow catch-up", "replay at start"} {
		t.Run(cause, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.bucket.DrawLatency = func() time.Duration { return 10 * time.Millisecond }
			c.adjustConfig = func(config *Config) { config.SegmentSize = segmentSize }
			var lagging, writer *testMember
			c.run(func(ctx context.Context) {
				lagging, writer = c.startUnlinkedPair(ctx)
				writer.writeEntries(ctx, lastPosition-1)
				c.sleep(ctx, 2*time.Second)
				switch cause {
				case "pause":
					lagging.process.Pause()
				case "slow catch-up":
					delayFetches(c, lagging)
				}
				writer.writeEntries(ctx, 3)
				if cause == "replay at start" {
					c.startMembers(ctx, 1)
					c.cutPeerLinks(3)
					lagging = c.members[2]
					delayFetches(c, lagging)
				}
				c.sleep(ctx, lagTime)
				c.retireSegments(1)
				c.removeEntries(1, lastPosition)
				lateEntry := logformat.Entry{Position: lastPosition, ClaimantID: 9}
				require.NoError(t, c.bucket.NewClient(c.simulation).Create(ctx, logformat.FormatKey(lastPosition), logformat.EncodeEntry(lateEntry, testClusterID)))
				lagging.store.Intercept = nil
				lagging.process.Resume()
				c.sleep(ctx, 10*time.Second)
			})
			require.EqualValues(t, lastPosition-1, lagging.position)
			require.ErrorIs(t, lagging.runErr, ErrTruncated)
		})
	}
}

func TestLinkedMemberChecksIdentityForUnknownBatch(t *testing.T) {
	for _, isLinked := range []bool{false, true} {
		p := newProtocol(Config{SegmentSize: 1024, MemberID: 1}, newTestCluster(t, 1).simulation, &intake{}, 1)
		p.now = time.Minute
		p.pinAndObserveEmptyLog()
		p.setPeers([]Peer{{ID: 2}})
		if isLinked {
			p.receive(2, heartbeat{canClaim: true, heardIDs: []uint64{1}})
		}
		p.step()
		s := p.getSlot(1)
		entry := logformat.Entry{Position: 1, ClaimantID: 3, Batches: []logformat.Batch{{ID: logformat.BatchID{Incarnation: 2, Sequence: 1}, Payload: []byte("write")}}}
		p.handleFetchResult(fetchResult{fetchRequest: fetchRequest{Fetch: integrity.Fetch{Position: 1}}, body: logformat.EncodeEntry(entry, testClusterID), entry: entry})
		require.Equal(t, isLinked, s.entry == nil)
		if isLinked {
			require.Equal(t, p.now, p.checker.TakeRequests().Confirmations[0].IdentitySince)
		}
	}
}

func TestEntryThatWasReadWithoutLinksIsRelayedAfterIdentityCheck(t *testing.T) {
	p := newProtocol(Config{SegmentSize: 1024, MemberID: 1}, newTestCluster(t, 1).simulation, &intake{}, 1)
	p.now = time.Minute
	p.pinAndObserveEmptyLog()
	p.setPeers([]Peer{{ID: 2}})
	p.step()
	p.getSlot(1)
	entry := logformat.Entry{Position: 1, ClaimantID: 2, Batches: []logformat.Batch{{ID: logformat.BatchID{Incarnation: 2, Sequence: 1}, Payload: []byte("write")}}}
	p.handleFetchResult(fetchResult{fetchRequest: fetchRequest{Fetch: integrity.Fetch{Position: 1}}, body: logformat.EncodeEntry(entry, testClusterID), entry: entry})
	p.step()
	p.receive(2, heartbeat{canClaim: true, heardIDs: []uint64{1}})
	p.effects.unicasts = nil
	p.relay.handleEntryRequest(&peerState{Peer: Peer{ID: 2}}, entryRequest{positions: []uint64{1}})
	p.tree.sendBacklog(&peerState{Peer: Peer{ID: 2}}, 0)
	assert.Empty(t, p.effects.unicasts, "no confirmation has passed")
	require.Equal(t, []integrity.Confirmation{{IdentitySince: p.now}}, p.step().checks.Confirmations)
	p.checker.HandleConfirmation(integrity.Confirmation{IdentitySince: p.now - 1}, false)
	p.relay.handleEntryRequest(&peerState{Peer: Peer{ID: 2}}, entryRequest{positions: []uint64{1}})
	assert.Empty(t, p.effects.unicasts, "the check is older than the read")
	p.checker.HandleConfirmation(integrity.Confirmation{IdentitySince: p.now}, false)
	p.relay.handleEntryRequest(&peerState{Peer: Peer{ID: 2}}, entryRequest{positions: []uint64{1}})
	assert.Len(t, p.effects.unicasts, 1)
}

func TestRaceThatDelayedProposalOpenedNeedsRetirementCheck(t *testing.T) {
	p := newProcessCopy(1)
	p.now += integrity.TailTimeout + 1
	s := p.getSlot(1)
	p.markOpen(s)
	p.acceptResponse(s, nil, integrity.NoWrites, func(*slot) {})
	require.True(t, s.isConfirming)
}

// pinAndObserveEmptyLog lets responses for the first segment count without a confirmation.
func (p *protocol) pinAndObserveEmptyLog() {
	c := p.checker
	c.UpdatePins()
	c.HandlePinResult(0, true, 0)
	c.CheckTail(false)
	p.handleScanResult(integrity.ScanResult{ScanRequest: *c.TakeRequests().Scan})
	c.CheckTail(false)
	c.ObserveRaceEnd(1, p.now, 0)
}

// passConfirmations answers the confirmations that p has requested.
func (p *protocol) passConfirmations() {
	for _, confirmation := range p.checker.TakeRequests().Confirmations {
		p.checker.HandleConfirmation(confirmation, false)
	}
}

// expireTail advances the time until the tail is unverified.
func (p *protocol) expireTail() {
	p.now += integrity.TailTimeout + 1
	p.checker.BeginStep(0)
}
