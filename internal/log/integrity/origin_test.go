package integrity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const testHedgeDelay = 100 * time.Millisecond

func (c *testChecker) commitBatches(batches ...logformat.Batch) {
	entry := &logformat.Entry{Position: c.committed + 1, Batches: batches}
	c.ObserveEntry(entry)
	c.Commit(entry)
}

func (c *testChecker) takeOriginChecks() []IdentityCheck {
	c.ScheduleOriginCheck(testHedgeDelay)
	return c.TakeRequests().IdentityChecks
}

func TestProofOfOwnBatchCoversOnlyEarlierWrites(t *testing.T) {
	c := newServingChecker(t)
	foreign, _ := createBatch(9, 1)
	first, _ := createBatch(1, 2)
	second, proof := createBatch(2, 3)
	_, proofOfProcessCopy := createBatch(2, 4)
	third, _ := createBatch(3, 5)
	c.ObserveOwnBatch(first)
	c.commitBatches(foreign)
	c.ObserveOwnBatch(second)
	c.commitBatches(foreign)
	c.ObserveOwnBatch(third)
	c.HandleIdentityProof(proofOfProcessCopy)
	require.Zero(t, c.GetCoverage())
	c.HandleIdentityProof(proof)
	require.Equal(t, Coverage{Sequence: 2, Position: 1}, c.GetCoverage())
}

func TestPositionIsCoveredOnceAllBatchesUpToItAreProven(t *testing.T) {
	c := newServingChecker(t)
	first, firstProof := createBatch(1, 7)
	second, secondProof := createBatch(2, 8)
	c.commitBatches(logformat.Batch{})
	c.commitBatches(first)
	c.HandleIdentityProof(secondProof)
	c.commitBatches(second)
	require.EqualValues(t, 1, c.GetCoverage().Position)
	c.HandleIdentityProof(firstProof)
	require.EqualValues(t, 3, c.GetCoverage().Position)
	c.commitBatches(logformat.Batch{Payload: []byte("no nonce")})
	require.EqualValues(t, 3, c.GetCoverage().Position)
}

func TestEntryThatLeavesFullQueueStaysUncovered(t *testing.T) {
	c := newServingChecker(t)
	c.EnableOriginConfirmation()
	first, _ := createBatch(1, 7)
	later, laterProof := createBatch(2, 8)
	c.commitBatches(first)
	for range maxOriginQueueLength {
		c.commitBatches(later)
	}
	c.HandleIdentityProof(laterProof)
	require.Zero(t, c.GetCoverage().Position)
	require.Empty(t, c.takeOriginChecks(), "nothing waits for the coverage")
	c.RequireCoverage(1)
	c.HandleIdentityProof(c.takeOriginChecks()[0])
	require.Equal(t, c.committed, c.GetCoverage().Position)
}

func TestOriginRepeatsCheckOfItsCommittedBatch(t *testing.T) {
	c := newServingChecker(t)
	c.EnableOriginConfirmation()
	batch, _ := createBatch(1, 7)
	c.ObserveOwnBatch(batch)
	batch.IsOwn = true
	require.False(t, c.HoldResponse(1, []logformat.Batch{batch}, c.now, nil))
	c.commitBatches(batch)
	require.Empty(t, c.takeOriginChecks(), "the racers' proofs may still arrive")
	c.advanceTime(testHedgeDelay)
	require.Len(t, c.takeOriginChecks(), 1)
	c.advanceTime(testHedgeDelay - 1)
	require.Empty(t, c.takeOriginChecks())
	c.advanceTime(1)
	c.HandleIdentityProof(c.takeOriginChecks()[0])
	require.Equal(t, Coverage{Sequence: 1, Position: 1}, c.GetCoverage())
	c.advanceTime(time.Second)
	require.Empty(t, c.takeOriginChecks())
}

func TestCheckForPeerAlsoProvesLastEntries(t *testing.T) {
	c := newServingChecker(t)
	batch, proof := createBatch(1, 7)
	c.commitBatches(batch)
	requested := logformat.BatchReference{Nonce: 9}
	c.RequestReferenceCheck(requested)
	require.Equal(t, []IdentityCheck{{Batches: []logformat.BatchReference{requested, proof.Batches[0]}}}, c.TakeRequests().IdentityChecks)
}
