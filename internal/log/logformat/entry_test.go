package logformat

import (
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const testClusterID = 7

var (
	sampleRecords = [][]byte{[]byte("first"), nil, []byte("third")}
	sampleEntry   = Entry{Position: 5, Timestamp: 1000, ClaimantID: 3, Batches: []Batch{
		{ID: BatchID{Incarnation: 9, Sequence: 300}, ExpiresAt: 31000, Payload: new(PayloadEncoder).EncodePayload(sampleRecords, 1)},
		{ID: BatchID{Incarnation: 8, Sequence: 1}, ExpiresAt: 31000},
	}}
	sampleLinkedEntry = Entry{Position: 5, Timestamp: 1000, ClaimantID: 3, Batches: sampleEntry.Batches[1:], Predecessor: Predecessor{Position: 3, Checksum: 0xfedcba98}}
)

func TestVersion1EntryDecodes(t *testing.T) {
	object, err := hex.DecodeString("54524c47010705d00f030209ac02b0e4031728b52ffd000071000003056669727374000574686972640801b0e40300b4f4f9d0")
	require.NoError(t, err)
	entry, err := DecodeEntry(object, testClusterID, 5)
	require.NoError(t, err)
	require.Equal(t, ListBatchIDs(sampleEntry.Batches), ListBatchIDs(entry.Batches))
	require.Equal(t, object, EncodeEntry(entry, testClusterID))
	records, err := entry.Batches[0].DecodeRecords()
	require.NoError(t, err)
	require.Equal(t, sampleRecords, records)
}

func TestVersion2EntryDecodes(t *testing.T) {
	object, err := hex.DecodeString("54524c47020705d00f03010801b0e403000398f5f2f60f22648413")
	require.NoError(t, err)
	require.Equal(t, hex.EncodeToString(object), hex.EncodeToString(EncodeEntry(sampleLinkedEntry, testClusterID)))
	entry, err := DecodeEntry(object, testClusterID, 5)
	require.NoError(t, err)
	require.Equal(t, sampleLinkedEntry.Predecessor, entry.Predecessor)
	require.Equal(t, ReadChecksum(object), entry.Checksum)
	require.EqualValues(t, 3, entry.GetProvenPosition())

	entry.Predecessor.Position = entry.Position
	_, err = DecodeEntry(EncodeEntry(entry, testClusterID), testClusterID, 5)
	require.ErrorContains(t, err, "not a valid predecessor")
}

func TestVersion1EntryProvesOnlyPositionsBelowTheClaimWindow(t *testing.T) {
	require.Zero(t, Entry{Position: 64}.GetProvenPosition())
	require.EqualValues(t, 36, Entry{Position: 100}.GetProvenPosition())
}

func TestEntryOfAnotherClusterIsEmptyAndProvesNothing(t *testing.T) {
	object := EncodeEntry(Entry{Position: 500, Timestamp: 1000, Batches: sampleEntry.Batches, Predecessor: Predecessor{Position: 499}}, testClusterID+1)
	entry, err := DecodeEntry(object, testClusterID, 500)
	require.NoError(t, err)
	require.True(t, entry.IsStray())
	require.Empty(t, entry.Batches)
	require.Zero(t, entry.Timestamp)
	require.Zero(t, entry.GetProvenPosition())
}

func TestDecodeEntryRefusesWrongObjects(t *testing.T) {
	object := EncodeEntry(sampleEntry, testClusterID)
	_, err := DecodeEntry(EncodeEntry(Entry{Position: 1}, testClusterID), testClusterID+1, 1)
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
		object := EncodeEntry(entry, testClusterID)
		f.Add(object[:len(object)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		// A valid checksum lets the input reach the field decoders.
		object := binary.BigEndian.AppendUint32(slices.Clone(content), crc32.Checksum(content, castagnoliTable))
		entry, err := DecodeEntry(object, testClusterID, 5)
		if err != nil {
			return
		}
		again, err := DecodeEntry(EncodeEntry(entry, testClusterID), testClusterID, 5)
		require.NoError(t, err)
		again.Checksum = entry.Checksum // The input may have overlong varints.
		require.Equal(t, entry, again)
		for _, batch := range entry.Batches {
			if records, err := batch.DecodeRecords(); err == nil {
				recordsAgain, err := Batch{Payload: new(PayloadEncoder).EncodePayload(records, 1)}.DecodeRecords()
				require.NoError(t, err)
				require.Equal(t, records, recordsAgain)
			}
		}
	})
}
