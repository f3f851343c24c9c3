// Package backup is the format of the file that `etcdctl snapshot save` gets
// from Tailrace:
//
//	magic, format version (1 byte)
//	an optional skippable zstd frame (futureframe.go)
//	zstd stream of records, each a uvarint length, a type byte and a body:
//	    one summary, the request IDs, the keys in ascending order, one end record
//	zeros up to a multiple of 512 bytes
//	SHA-256 of all the above
//
// etcd's client demands the last two.
package backup

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"io"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	magic         = "TAILRACE BACKUP\n"
	formatVersion = 1
	// futureRequestsFormatVersion is that of a backup whose summary has FutureRequests.
	futureRequestsFormatVersion = 2
	blockSize                   = 512
	// writeBytes is the usual size of one write to the output.
	writeBytes = 256 << 10
	// windowBytes keeps the memory of Write within the 4 MiB that a member reserves for a Snapshot call.
	windowBytes = 512 << 10
)

// The record types, in the order in which they occur.
const (
	recordSummary byte = iota + 1
	recordRequestID
	recordKey
	recordEnd
)

func selectFormatVersion(summary state.Summary) byte {
	if summary.FutureRequests != nil {
		return futureRequestsFormatVersion
	}
	return formatVersion
}

// Write streams contents to output in bounded memory.
func Write(output io.Writer, contents state.Contents) error {
	return writeWithHeader(output, append([]byte(magic), selectFormatVersion(contents.GetSummary())), contents)
}

func writeWithHeader(output io.Writer, header []byte, contents state.Contents) error {
	buffered, checksum := bufio.NewWriterSize(output, writeBytes), sha256.New()
	body := &countingWriter{output: io.MultiWriter(buffered, checksum)}
	if _, err := body.Write(header); err != nil {
		return err
	}
	// One goroutine leaves the other cores to clients.
	compressor, err := zstd.NewWriter(body,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(windowBytes))
	if err != nil {
		return err
	}
	if err := cmp.Or(WriteRecords(compressor, contents), compressor.Close()); err != nil {
		return err
	}
	if _, err := body.Write(make([]byte, (blockSize-body.byteCount%blockSize)%blockSize)); err != nil {
		return err
	}
	if _, err := buffered.Write(checksum.Sum(nil)); err != nil {
		return err
	}
	return buffered.Flush()
}

// WriteRecords writes the uncompressed records. Equal contents give equal bytes.
func WriteRecords(output io.Writer, contents state.Contents) error {
	var record codec.Writer
	var length []byte
	writeRecord := func(recordType byte, encode func(*codec.Writer)) error {
		record = append(record[:0], recordType)
		encode(&record)
		length = binary.AppendUvarint(length[:0], uint64(len(record)))
		if _, err := output.Write(length); err != nil {
			return err
		}
		_, err := output.Write(record)
		return err
	}
	summary := contents.GetSummary()
	if err := writeRecord(recordSummary, summary.Encode); err != nil {
		return err
	}
	if err := contents.ScanRequestIDs(func(id, value []byte) error {
		return writeRecord(recordRequestID, func(w *codec.Writer) {
			w.WriteBytes(id)
			w.WriteBytes(value)
		})
	}); err != nil {
		return err
	}
	if err := contents.ScanKeys(func(keyValue *mvccpb.KeyValue) error {
		return writeRecord(recordKey, func(w *codec.Writer) {
			w.WriteBytes(keyValue.Key)
			for _, field := range [...]int64{keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version, keyValue.Lease} {
				w.WriteInt(field)
			}
			w.WriteBytes(keyValue.Value)
		})
	}); err != nil {
		return err
	}
	return writeRecord(recordEnd, func(*codec.Writer) {})
}

type countingWriter struct {
	output    io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.byteCount += int64(count)
	return count, err
}
