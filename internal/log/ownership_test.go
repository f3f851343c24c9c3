package log

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newProcessCopy returns a process as a memory snapshot restores it: equal to every
// other copy, clock included, except for the operating system's random numbers.
func newProcessCopy(randomSeed uint64) *protocol {
	const memberID, incarnation = 1, 100
	p := newProtocol(Config{ClusterID: testClusterID, SegmentSize: 1024, MemberID: memberID, Logger: slog.New(slog.DiscardHandler)}, rand.NewPCG(randomSeed, 0), &intake{}, incarnation)
	p.pinAndObserveEmptyLog()
	return p
}

// claimFirstPosition proposes records beside a waiting read, and returns the claim.
func claimFirstPosition(t *testing.T, p *protocol, records ...string) claimRequest {
	for _, record := range records {
		_, _, err := p.intake.addRecord([]byte(record), PriorityBulk, 0)
		require.NoError(t, err)
	}
	epoch, _ := p.intake.addReader()
	p.propose(1, epoch)
	p.claim(p.getSlot(1))
	return p.effects.claims[0]
}

func fetchClaim(t *testing.T, p *protocol, claim claimRequest) logformat.Entry {
	entry, err := logformat.DecodeEntry(*claim.object, testClusterID, 1)
	require.NoError(t, err)
	p.handleFetchResult(fetchResult{fetchRequest: fetchRequest{Fetch: integrity.Fetch{Position: 1}}, body: *claim.object, entry: entry})
	p.passConfirmations()
	return *p.slots[1].entry
}

func TestRestoredProcessDoesNotOwnTheOriginalsBatches(t *testing.T) {
	for name, records := range map[string][]string{"equal write": {"record"}, "token": nil} {
		t.Run(name, func(t *testing.T) {
			original, restored := newProcessCopy(1), newProcessCopy(2)
			claim := claimFirstPosition(t, original, records...)
			claimFirstPosition(t, restored, records...)

			assert.False(t, fetchClaim(t, restored, claim).Batches[0].IsOwn)
			assert.Empty(t, restored.barriers.proofs, "the entry may be older than the read")
			assert.True(t, fetchClaim(t, original, claim).Batches[0].IsOwn)
			assert.NotEmpty(t, original.barriers.proofs)
		})
	}
}

func TestRestoredProcessTakesNewIncarnation(t *testing.T) {
	for _, hasCutBatch := range []bool{false, true} {
		original, restored := newProcessCopy(1), newProcessCopy(2)
		incarnation, claim := original.incarnation, claimFirstPosition(t, original, "first")
		if hasCutBatch {
			claimFirstPosition(t, restored, "second")
		}
		restored.getSlot(1)
		fetchClaim(t, restored, claim)
		fetchClaim(t, original, claim)
		assert.NotEqual(t, incarnation, restored.incarnation)
		assert.Equal(t, incarnation, original.incarnation)
	}
}

func TestFingerprintDistinguishesCopiesOfProcess(t *testing.T) {
	original, restored := newProcessCopy(1), newProcessCopy(2)
	for _, p := range []*protocol{original, restored} {
		p.cutBatch(&openBatch{sequence: 1, records: [][]byte{[]byte("record")}}, 1)
		p.cutBatch(p.createToken(), 1)
		p.claim(p.getSlot(1))
		require.Len(t, p.slots[1].candidates, 1)
	}
	prefix := (*original.effects.claims[0].object)[:maxFingerprintBytes]
	for _, p := range []*protocol{original, restored} {
		p.handleFetchResult(fetchResult{fetchRequest: fetchRequest{Fetch: integrity.Fetch{Position: 1}, isPrefixOnly: true}, body: prefix})
		p.passConfirmations()
	}
	assert.NotNil(t, original.slots[1].entry)
	assert.Nil(t, restored.slots[1].entry)
}

// The pause is a snapshot: the process's clock hardly advances, and its pins are gone.
func TestRestoredProcessChecksItsPins(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		restored := c.members[0]
		restored.writeEntries(ctx, 3)
		restored.writeLatencies = nil
		restored.process.Pause()
		restored.process.SetClockRate(0.01)
		c.sleep(ctx, time.Minute)
		c.retireSegments(2)
		c.removeEntries(1, 3)
		restored.process.SetClockRate(1)
		restored.process.Resume()
		restored.startRead()
		restored.startWrite()
		c.sleep(ctx, 5*time.Second)
	})
	assert.ErrorIs(t, c.members[0].runErr, ErrTruncated)
	assert.Empty(t, c.members[0].readLatencies)
	assert.Empty(t, c.members[0].writeLatencies)
}

// The segment is not retired yet, but the collector may delete it as soon as it is.
func TestRestoredProcessPinsItsSegmentsAgain(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 1)
		restored := c.members[0]
		restored.writeEntries(ctx, 3)
		restored.process.Pause()
		restored.process.SetClockRate(0.01)
		c.sleep(ctx, time.Minute)
		clear(restored.pinnedSegments)
		restored.process.SetClockRate(1)
		restored.process.Resume()
		restored.startRead()
		restored.startWrite()
		c.sleep(ctx, 5*time.Second)
		assert.Equal(t, map[uint64]bool{0: true, 1: true}, restored.pinnedSegments)
	})
	requireAllCompleted(t, c.members)
}
