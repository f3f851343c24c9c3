package log

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

var (
	sampleRecords = [][]byte{[]byte("first"), nil, []byte("third")}
	sampleEntry   = logformat.Entry{Position: 5, Timestamp: 1000, ClaimantID: 3, Batches: []logformat.Batch{
		{ID: logformat.BatchID{Incarnation: 9, Sequence: 300}, ExpiresAt: 31000, Payload: new(logformat.PayloadEncoder).EncodePayload(sampleRecords, 1)},
		{ID: logformat.BatchID{Incarnation: 8, Sequence: 1}, ExpiresAt: 31000},
	}}
	sampleLinkedEntry = logformat.Entry{Position: 5, Timestamp: 1000, ClaimantID: 3, Batches: sampleEntry.Batches[1:], Predecessor: logformat.Predecessor{Position: 3, Checksum: 0xfedcba98}}
	sampleMessages    = []message{
		describeEntry(sampleLinkedEntry),
		candidate(describeEntry(sampleLinkedEntry)),
		checkRequest{position: 5, isConflict: true},
		heartbeat{committed: 4, canClaim: true, slowdownPercent: 125, idealRacerCount: 5, heardIDs: []uint64{1, 2}},
		proposal{target: 5, batches: sampleEntry.Batches},
		candidate{position: 5, timestamp: 1000, claimantID: 3, checksum: 77, batchIDs: logformat.ListBatchIDs(sampleEntry.Batches)},
		probeOffer{sentAt: 7_000_000_000, roundTrip: 1_200_000, getP5: 22_000_000},
		offerReply{offerSentAt: 7_000_000_000, donatedPercent: 94},
		identityProof{Batches: []logformat.BatchReference{{ID: sampleEntry.Batches[0].ID, Nonce: 1 << 63}}},
		identityRequest{reference: logformat.BatchReference{ID: sampleEntry.Batches[0].ID, Nonce: 7}, hopCount: 2},
		replayReport{committed: 4, speed: 120, hasFallenBack: true, hasOwnLink: true},
		bodyLimitReport{rejectedBytes: 1 << 20},
		proofRequest{requestID: 1 << 63},
		proofResponse{requestID: 1 << 63, position: 4},
		linkReport{unheardIDs: []uint64{1}, unreachableIDs: []uint64{1, 2}, lateIDs: []uint64{3}, followerCount: 4, writeRate: 5, isLeaving: true},
		followerReport{sentAt: 1, isAttached: true, committed: 2, memberCount: 3, donatedPercent: 4, writeRate: 5},
		parentReport{reportSentAt: 1, committed: 2, state: parentHealthy, isInCore: true, view: groupView{[]uint64{3, 4}, 5, 6, 7}},
		submission{batches: sampleEntry.Batches},
		relayRequest{receiverIDs: []uint64{2, 3}, data: encodeMessage(proposal{target: 5})},
		queueReport{linkDelay: 1, memberDelay: 2, treeDelay: 3},
		backlogReport{linkDelay: 1, memberDelay: 2, treeDelay: 3},
		distanceQuery{sentAt: 1},
		distanceReport{querySentAt: 1, storeLatency: 2, isDistant: true},
		opening{position: 1, cutDelay: 2},
		update{sampleEntry.Batches, []announcement{
			{position: 3, batchIDs: []logformat.BatchID{{Incarnation: 1, Sequence: 2}}},
			{position: 4, batchIDs: []logformat.BatchID{{Incarnation: 3, Sequence: 4}}, predecessor: logformat.Predecessor{Position: 2, Checksum: 5}},
		}},
		forwardRequest{receiverID: 2, data: encodeMessage(checkRequest{position: 5})},
		forwarded{originID: 1, data: encodeMessage(checkRequest{position: 5})},
		batchRequest{position: 5, batchIDs: logformat.ListBatchIDs(sampleEntry.Batches)},
		batchResponse{position: 5, batches: sampleEntry.Batches},
		roundTripReport{mean: 50_000_000},
		entryRequest{positions: []uint64{5, 7}},
		entryResponse{position: 5, object: logformat.EncodeEntry(sampleEntry, testClusterID)},
		claimNotice{position: 5, batchIDs: logformat.ListBatchIDs(sampleEntry.Batches)},
		announcement{position: 5, timestamp: 1000, claimantID: 3, checksum: 77, batchIDs: logformat.ListBatchIDs(sampleEntry.Batches)},
	}
)

func TestMessagesRoundTrip(t *testing.T) {
	for _, expected := range sampleMessages {
		actual, err := decodeMessage(encodeMessage(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, m := range sampleMessages {
		f.Add(encodeMessage(m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeMessage(data); err == nil {
			again, err := decodeMessage(encodeMessage(decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}
