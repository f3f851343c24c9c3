package integrity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

func createBatch(sequence, nonce uint64) (logformat.Batch, IdentityCheck) {
	id := logformat.BatchID{Incarnation: 1, Sequence: sequence}
	payload := new(logformat.PayloadEncoder).EncodePayload([][]byte{[]byte("write")}, nonce)
	return logformat.Batch{ID: id, Payload: payload}, IdentityCheck{Batches: []logformat.BatchReference{{ID: id, Nonce: nonce}}}
}

func TestResponseWaitsForProofOfEachBatch(t *testing.T) {
	c, isAccepted := newServingChecker(t), false
	first, firstProof := createBatch(1, 7)
	second, secondProof := createBatch(2, 8)
	_, proofOfProcessCopy := createBatch(2, 9)
	batches := []logformat.Batch{first, second, {}}
	require.True(t, c.HoldResponse(1, batches, c.now, func() { isAccepted = true }))
	require.True(t, c.HandleIdentityProof(firstProof))
	require.False(t, c.HandleIdentityProof(firstProof))
	c.HandleIdentityProof(proofOfProcessCopy)
	require.False(t, isAccepted)
	c.HandleIdentityProof(secondProof)
	require.True(t, isAccepted)
	require.False(t, c.HoldResponse(2, batches, c.now, nil), "the proofs precede the response")
	require.True(t, c.HoldResponse(2, []logformat.Batch{{ID: first.ID, Payload: []byte("no nonce")}}, c.now, nil))
}

func TestProofDoesNotReplaceRetirementCheck(t *testing.T) {
	c, isAccepted := newStartingChecker(t), false
	batch, proof := createBatch(1, 7)
	require.True(t, c.HoldResponse(1, []logformat.Batch{batch}, c.now, func() { isAccepted = true }))
	c.HandleIdentityProof(proof)
	require.False(t, isAccepted)
	require.True(t, c.HoldResponse(1, []logformat.Batch{batch}, c.now, nil))
}

func TestOnlyUnprovenBatchesAreChecked(t *testing.T) {
	c := newServingChecker(t)
	batch, check := createBatch(1, 7)
	c.RequestIdentityChecks([]logformat.Batch{batch, {}}, 2)
	require.Equal(t, []IdentityCheck{check, check}, c.TakeRequests().IdentityChecks)
	c.HandleIdentityProof(check)
	c.RequestIdentityChecks([]logformat.Batch{batch, {}}, 2)
	require.Empty(t, c.TakeRequests().IdentityChecks)
}
