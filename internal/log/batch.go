package log

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"github.com/nilvane/tailrace/internal/base/codec"
)

const (
	// maxRecordBytes is the size limit of one record.
	maxRecordBytes = 8 << 20
	// targetBatchBytes is the uncompressed size beyond which a batch takes no further record.
	targetBatchBytes = 2 << 20
)

// The constructors fail only on invalid options. The entry has its own checksum.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*maxRecordBytes))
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

// payloadEncoder reuses its buffers, so that it allocates only the payload.
type payloadEncoder struct {
	list       codec.Writer
	compressed []byte
}

// nonceFrameHeader starts a skippable zstd frame of 8 bytes, which decoders ignore.
const nonceFrameHeader = "\x50\x2a\x4d\x18\x08\x00\x00\x00"

// encodePayload is the inverse of DecodeRecords. nonce distinguishes payloads with equal records.
func (e *payloadEncoder) encodePayload(records [][]byte, nonce uint64) []byte {
	if len(records) == 0 {
		return nil
	}
	e.list = e.list[:0]
	codec.WriteList(&e.list, records, (*codec.Writer).WriteBytes)
	e.compressed = compressor.EncodeAll(e.list, e.compressed[:0])
	e.compressed = binary.LittleEndian.AppendUint64(append(e.compressed, nonceFrameHeader...), nonce)
	return bytes.Clone(e.compressed)
}

func writeBatchID(w *codec.Writer, id BatchID) {
	w.WriteUint(id.Incarnation)
	w.WriteUint(id.Sequence)
}

func readBatchID(r *codec.Reader) BatchID {
	return BatchID{Incarnation: r.ReadUint(), Sequence: r.ReadUint()}
}

func readBatchIDs(r *codec.Reader) []BatchID {
	return codec.ReadList(r, func() BatchID { return readBatchID(r) })
}

func writeBatch(w *codec.Writer, batch Batch) {
	writeBatchID(w, batch.ID)
	w.WriteInt(batch.ExpiresAt)
	w.WriteBytes(batch.Payload)
}

func readBatches(r *codec.Reader) []Batch {
	return codec.ReadList(r, func() Batch { return Batch{ID: readBatchID(r), ExpiresAt: r.ReadInt(), Payload: r.ReadBytes()} })
}

// estimateEncodedBytes returns an upper bound of the size of the encoded batches.
func estimateEncodedBytes(batches []Batch) int {
	byteCount := binary.MaxVarintLen64
	for _, batch := range batches {
		byteCount += 4*binary.MaxVarintLen64 + len(batch.Payload)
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
