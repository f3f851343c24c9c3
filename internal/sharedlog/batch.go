package sharedlog

import (
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/s2"
)

const (
	// MaxRecordBytes is the size limit of one record.
	MaxRecordBytes = 8 << 20
	// targetBatchBytes is the uncompressed size beyond which a batch takes no further record.
	targetBatchBytes = 2 << 20

	codecS2 = 1
)

// BatchID identifies a batch in the whole life of a cluster.
type BatchID struct {
	// Incarnation is random for each Log.
	Incarnation uint64
	Sequence    uint64
}

// Batch is an immutable list of records from one member. The same batch can
// occur at several positions; the consumer applies the first occurrence only.
type Batch struct {
	ID BatchID
	// ExpiresAt is the log time after which the consumer skips the batch.
	ExpiresAt int64
	// Payload is empty in a batch that serves only as a barrier token.
	Payload []byte
}

// DecodeRecords decompresses the payload and splits it into records.
func (b Batch) DecodeRecords() ([][]byte, error) {
	if len(b.Payload) == 0 {
		return nil, nil
	}
	codec, compressed := b.Payload[0], b.Payload[1:]
	if codec != codecS2 {
		return nil, fmt.Errorf("batch payload has unknown codec %d", codec)
	}
	if length, err := s2.DecodedLen(compressed); err == nil && length > 2*MaxRecordBytes {
		return nil, fmt.Errorf("batch payload expands to %d bytes, above the limit of %d", length, 2*MaxRecordBytes)
	}
	framed, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, fmt.Errorf("decompress batch payload: %w", err)
	}
	var records [][]byte
	reader := fieldReader{data: framed}
	for len(reader.data) > 0 {
		records = append(records, readLengthPrefixed(&reader))
	}
	if err := reader.finish(); err != nil {
		return nil, fmt.Errorf("split batch payload into records: %w", err)
	}
	return records, nil
}

// compressPayload turns length-prefixed records into a batch payload.
func compressPayload(framed []byte) []byte {
	if len(framed) == 0 {
		return nil
	}
	payload := make([]byte, 1+s2.MaxEncodedLen(len(framed)))
	payload[0] = codecS2
	return payload[:1+len(s2.Encode(payload[1:], framed))]
}

func appendBatchID(buffer []byte, id BatchID) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, id.Incarnation), id.Sequence)
}

func readBatchID(r *fieldReader) BatchID {
	return BatchID{Incarnation: r.readFixed64(), Sequence: r.readUvarint()}
}

func appendBatch(buffer []byte, batch Batch) []byte {
	buffer = binary.AppendUvarint(appendBatchID(buffer, batch.ID), uint64(batch.ExpiresAt))
	return appendLengthPrefixed(buffer, batch.Payload)
}

func readBatch(r *fieldReader) Batch {
	return Batch{ID: readBatchID(r), ExpiresAt: int64(r.readUvarint()), Payload: readLengthPrefixed(r)}
}

// estimateEncodedBytes returns an upper bound of the size of the encoded batches.
func estimateEncodedBytes(batches []Batch) int {
	const maxBatchHeaderBytes = 8 + 3*binary.MaxVarintLen64
	byteCount := binary.MaxVarintLen64
	for _, batch := range batches {
		byteCount += maxBatchHeaderBytes + len(batch.Payload)
	}
	return byteCount
}

func listBatchIDs(batches []Batch) []BatchID {
	ids := make([]BatchID, len(batches))
	for index, batch := range batches {
		ids[index] = batch.ID
	}
	return ids
}
