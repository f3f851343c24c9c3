package logformat

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// MaxRecordBytes is the size limit of one record.
const MaxRecordBytes = 8 << 20

// The constructors fail only on invalid options. The entry has its own checksum.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*MaxRecordBytes))
)

// BatchID identifies a batch for deduplication. Copies of a process that was restored
// from a memory snapshot can give one ID to different batches: see ownership.go.
type BatchID struct {
	// Incarnation is random for each Log.
	Incarnation uint64
	// Sequence counts the batches with a payload, and is random in a barrier token.
	Sequence uint64
}

// Batch is an immutable list of records from one member. The same batch can
// occur at several positions; the consumer applies the first occurrence only.
type Batch struct {
	ID BatchID
	// ExpiresAt is the log time after which the consumer skips the batch.
	ExpiresAt int64
	// Payload is empty in a batch that serves only as a barrier token.
	Payload []byte
	// IsOwn is set in a Delivery if this Log cut the batch. It is not stored.
	IsOwn bool
}

// DecodeRecords decompresses the payload and splits it into records.
func (b Batch) DecodeRecords() ([][]byte, error) {
	if len(b.Payload) == 0 {
		return nil, nil
	}
	list, err := decompressor.DecodeAll(b.Payload, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress batch payload: %w", err)
	}
	reader := codec.NewReader(list)
	records := codec.ReadList(reader, reader.ReadBytes)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("split batch payload into records: %w", err)
	}
	return records, nil
}

// GetDecodedBytes returns the size of the payload after decompression, without
// decompressing it. A payload can be ten thousand times smaller than its records.
func (b Batch) GetDecodedBytes() int64 {
	// The encoder omits the size from the header of a frame below this size.
	const minDeclaredBytes = 256
	var header zstd.Header
	if header.Decode(b.Payload) != nil {
		return int64(len(b.Payload))
	}
	return int64(min(max(header.FrameContentSize, minDeclaredBytes), 2*MaxRecordBytes))
}

// PayloadEncoder reuses its buffers, so that it allocates only the payload.
type PayloadEncoder struct {
	list       codec.Writer
	compressed []byte
}

// nonceFrameHeader starts a skippable zstd frame of 8 bytes, which decoders ignore.
const nonceFrameHeader = "\x50\x2a\x4d\x18\x08\x00\x00\x00"

// EncodePayload is the inverse of DecodeRecords. nonce distinguishes payloads with equal records.
func (e *PayloadEncoder) EncodePayload(records [][]byte, nonce uint64) []byte {
	if len(records) == 0 {
		return nil
	}
	e.list = e.list[:0]
	codec.WriteList(&e.list, records, (*codec.Writer).WriteBytes)
	e.compressed = compressor.EncodeAll(e.list, e.compressed[:0])
	e.compressed = binary.LittleEndian.AppendUint64(append(e.compressed, nonceFrameHeader...), nonce)
	return bytes.Clone(e.compressed)
}

// WriteBatchID writes one element of the list that ReadBatchIDs reads.
func WriteBatchID(w *codec.Writer, id BatchID) {
	w.WriteUint(id.Incarnation)
	w.WriteUint(id.Sequence)
}

func readBatchID(r *codec.Reader) BatchID {
	return BatchID{Incarnation: r.ReadUint(), Sequence: r.ReadUint()}
}

// ReadBatchIDs reads a list of IDs.
func ReadBatchIDs(r *codec.Reader) []BatchID {
	return codec.ReadList(r, func() BatchID { return readBatchID(r) })
}

// WriteBatch writes one element of the list that ReadBatches reads.
func WriteBatch(w *codec.Writer, batch Batch) {
	WriteBatchID(w, batch.ID)
	w.WriteInt(batch.ExpiresAt)
	w.WriteBytes(batch.Payload)
}

// ReadBatches reads a list of batches, whose payloads alias the input of r.
func ReadBatches(r *codec.Reader) []Batch {
	return codec.ReadList(r, func() Batch { return Batch{ID: readBatchID(r), ExpiresAt: r.ReadInt(), Payload: r.ReadBytes()} })
}

// EstimateEncodedBytes returns an upper bound of the size of the encoded batches.
func EstimateEncodedBytes(batches []Batch) int {
	byteCount := binary.MaxVarintLen64
	for _, batch := range batches {
		byteCount += 4*binary.MaxVarintLen64 + len(batch.Payload)
	}
	return byteCount
}

// ListBatchIDs returns the IDs of batches, in order.
func ListBatchIDs(batches []Batch) []BatchID {
	ids := make([]BatchID, len(batches))
	for index, batch := range batches {
		ids[index] = batch.ID
	}
	return ids
}
