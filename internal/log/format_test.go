package log

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	sampleRecords = [][]byte{[]byte("first"), nil, []byte("third")}
	sampleEntry   = Entry{Position: 5, Timestamp: 1000, ClaimantID: 3, Batches: []Batch{
		{ID: BatchID{Incarnation: 9, Sequence: 300}, ExpiresAt: 31000, Payload: new(payloadEncoder).encodePayload(sampleRecords, 1)},
		{ID: BatchID{Incarnation: 8, Sequence: 1}, ExpiresAt: 31000},
	}}
	sampleLinkedEntry = Entry{Position: 5, Timestamp: 1000, ClaimantID: 3, Batches: sampleEntry.Batches[1:], Predecessor: Predecessor{Position: 3, Checksum: 0xfedcba98}}
	sampleMessages    = []message{
		describeEntry(sampleLinkedEntry),
		candidate(describeEntry(sampleLinkedEntry)),
		checkRequest{position: 5, isConflict: true},
		heartbeat{committed: 4, canClaim: true, slowdownPercent: 125, idealRacerCount: 5, heardIDs: []uint64{1, 2}},
		proposal{target: 5, batches: sampleEntry.Batches},
		candidate{position: 5, timestamp: 1000, claimantID: 3, checksum: 77, batchIDs: listBatchIDs(sampleEntry.Batches)},
		probeOffer{sentAt: 7_000_000_000, roundTrip: 1_200_000, getP5: 22_000_000},
		offerReply{offerSentAt: 7_000_000_000, donatedPercent: 94},
		proofRequest{requestID: 1 << 63},
		proofResponse{requestID: 1 << 63, position: 4},
		linkReport{unheardIDs: []uint64{1}, unreachableIDs: []uint64{1, 2}, lateIDs: []uint64{3}, followerCount: 4, writeRate: 5, isLeaving: true},
		followerReport{sentAt: 1, isAttached: true, committed: 2, memberCount: 3, donatedPercent: 4, writeRate: 5},
		parentReport{reportSentAt: 1, committed: 2, state: parentHealthy, isInCore: true, view: groupView{[]uint64{3, 4}, 5, 6, 7}},
		submission{batches: sampleEntry.Batches},
		opening{position: 1, cutDelay: 2},
		update{sampleEntry.Batches, []announcement{
			{position: 3, batchIDs: []BatchID{{1, 2}}},
			{position: 4, batchIDs: []BatchID{{3, 4}}, predecessor: Predecessor{Position: 2, Checksum: 5}},
		}},
		forwardRequest{receiverID: 2, data: encodeMessage(checkRequest{position: 5})},
		forwarded{originID: 1, data: encodeMessage(checkRequest{position: 5})},
		batchRequest{position: 5, batchIDs: listBatchIDs(sampleEntry.Batches)},
		batchResponse{position: 5, batches: sampleEntry.Batches},
		roundTripReport{mean: 50_000_000},
		entryRequest{positions: []uint64{5, 7}},
		entryResponse{position: 5, object: encodeEntry(sampleEntry, testClusterID)},
		claimNotice{position: 5, batchIDs: listBatchIDs(sampleEntry.Batches)},
		announcement{position: 5, timestamp: 1000, claimantID: 3, checksum: 77, batchIDs: listBatchIDs(sampleEntry.Batches)},
	}
)

func TestVersion1EntryDecodes(t *testing.T) {
	object, err := hex.DecodeString("54524c47010705d00f030209ac02b0e4031728b52ffd000071000003056669727374000574686972640801b0e40300b4f4f9d0")
	require.NoError(t, err)
	entry, err := DecodeEntry(object, testClusterID, 5)
	require.NoError(t, err)
	require.Equal(t, listBatchIDs(sampleEntry.Batches), listBatchIDs(entry.Batches))
	require.Equal(t, object, encodeEntry(entry, testClusterID))
	records, err := entry.Batches[0].DecodeRecords()
	require.NoError(t, err)
	require.Equal(t, sampleRecords, records)
}

func TestVersion2EntryDecodes(t *testing.T) {
	object, err := hex.DecodeString("54524c47020705d00f03010801b0e403000398f5f2f60f22648413")
	require.NoError(t, err)
	require.Equal(t, hex.EncodeToString(object), hex.EncodeToString(encodeEntry(sampleLinkedEntry, testClusterID)))
	entry, err := DecodeEntry(object, testClusterID, 5)
	require.NoError(t, err)
	require.Equal(t, sampleLinkedEntry.Predecessor, entry.Predecessor)
	require.Equal(t, ReadChecksum(object), entry.Checksum)
	require.EqualValues(t, 3, entry.GetProvenPosition())

	entry.Predecessor.Position = entry.Position
	_, err = DecodeEntry(encodeEntry(entry, testClusterID), testClusterID, 5)
	require.ErrorContains(t, err, "not a valid predecessor")
}

func TestVersion1EntryProvesOnlyPositionsBelowTheClaimWindow(t *testing.T) {
	require.Zero(t, Entry{Position: 64}.GetProvenPosition())
	require.EqualValues(t, 36, Entry{Position: 100}.GetProvenPosition())
}

func TestEntryOfAnotherClusterIsEmptyAndProvesNothing(t *testing.T) {
	object := encodeEntry(Entry{Position: 500, Timestamp: 1000, Batches: sampleEntry.Batches, Predecessor: Predecessor{Position: 499}}, testClusterID+1)
	entry, err := DecodeEntry(object, testClusterID, 500)
	require.NoError(t, err)
	require.True(t, entry.IsStray())
	require.Empty(t, entry.Batches)
	require.Zero(t, entry.Timestamp)
	require.Zero(t, entry.GetProvenPosition())
}

func TestDecodeEntryRefusesWrongObjects(t *testing.T) {
	object := encodeEntry(sampleEntry, testClusterID)
	_, err := DecodeEntry(encodeEntry(Entry{Position: 1}, testClusterID), testClusterID+1, 1)
	require.ErrorContains(t, err, "cluster ID")
	_, err = DecodeEntry(object, testClusterID, 6)
	require.ErrorContains(t, err, "position 5, expected 6")
	for index := range object {
		damaged := slices.Clone(object)
		damaged[index] ^= 2
		_, err = DecodeEntry(damaged, testClusterID, 5)
		require.Error(t, err, "byte %d", index)
		if index == len(entryMagic) {
			require.ErrorContains(t, err, "format version 3")
		}
		_, err = DecodeEntry(object[:index], testClusterID, 5)
		require.Error(t, err, "length %d", index)
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, expected := range sampleMessages {
		actual, err := decodeMessage(encodeMessage(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestKeysRoundTripAndSort(t *testing.T) {
	position, ok := ParseKey(FormatKey(10))
	require.True(t, ok)
	require.EqualValues(t, 10, position)
	require.Less(t, FormatKey(9), FormatKey(10))
	_, ok = ParseKey("log/10")
	require.False(t, ok)
}

func FuzzDecodeEntry(f *testing.F) {
	for _, entry := range []Entry{sampleEntry, sampleLinkedEntry} {
		object := encodeEntry(entry, testClusterID)
		f.Add(object[:len(object)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		// A valid checksum lets the input reach the field decoders.
		object := binary.BigEndian.AppendUint32(slices.Clone(content), crc32.Checksum(content, castagnoliTable))
		entry, err := DecodeEntry(object, testClusterID, 5)
		if err != nil {
			return
		}
		again, err := DecodeEntry(encodeEntry(entry, testClusterID), testClusterID, 5)
		require.NoError(t, err)
		again.Checksum = entry.Checksum // The input may have overlong varints.
		require.Equal(t, entry, again)
		for _, batch := range entry.Batches {
			if records, err := batch.DecodeRecords(); err == nil {
				recordsAgain, err := Batch{Payload: new(payloadEncoder).encodePayload(records, 1)}.DecodeRecords()
				require.NoError(t, err)
				require.Equal(t, records, recordsAgain)
			}
		}
	})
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
