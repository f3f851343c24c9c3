package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	headerSize = len(magic) + 1
	// maxRecordBytes fits a summary with 50 million leases.
	maxRecordBytes = 1 << 30
	// maxWindowBytes is above the window that Write uses.
	maxWindowBytes = 64 << 20
)

// errNotBackup reports a file in another format.
var errNotBackup = errors.New("file is not a Tailrace backup (`tailrace import` reads etcd's snapshots)")

// File is a backup. It implements state.Contents.
type File struct {
	input   *io.SectionReader
	summary state.Summary
}

// HasMagic reports whether input begins as a backup does.
func HasMagic(input io.ReaderAt) bool {
	prefix := make([]byte, len(magic))
	_, err := input.ReadAt(prefix, 0)
	return err == nil && string(prefix) == magic
}

// VerifyChecksum checks the trailer that backups and etcd's snapshots share.
func VerifyChecksum(input *io.SectionReader) error {
	bodySize := input.Size() - sha256.Size
	if bodySize <= 0 || bodySize%blockSize != 0 {
		return fmt.Errorf("file has %d bytes, expected a multiple of %d and a SHA-256: it is truncated, or `etcdctl snapshot save` did not write it", input.Size(), blockSize)
	}
	checksum, expected := sha256.New(), make([]byte, sha256.Size)
	_, bodyErr := io.CopyBuffer(checksum, io.NewSectionReader(input, 0, bodySize), make([]byte, writeBytes))
	_, trailerErr := input.ReadAt(expected, bodySize)
	if err := cmp.Or(bodyErr, trailerErr); err != nil {
		return err
	}
	if actual := checksum.Sum(nil); !bytes.Equal(actual, expected) {
		return fmt.Errorf("file is damaged: it has SHA-256 %x, expected %x", actual, expected)
	}
	return nil
}

// Open verifies the checksum of the whole input and reads the summary.
func Open(input *io.SectionReader) (*File, error) {
	if !HasMagic(input) {
		return nil, errNotBackup
	}
	if err := VerifyChecksum(input); err != nil {
		return nil, err
	}
	var version [1]byte
	if _, err := input.ReadAt(version[:], int64(len(magic))); err != nil {
		return nil, err
	}
	if version[0] != formatVersion && version[0] != futureRequestsFormatVersion {
		return nil, fmt.Errorf("backup has format version %d, and this release reads only versions %d and %d", version[0], formatVersion, futureRequestsFormatVersion)
	}
	f := &File{input: input}
	if err := f.scanRecords(recordSummary, func(r *codec.Reader) error {
		f.summary = state.DecodeSummary(r)
		return r.Finish()
	}); err != nil {
		return nil, err
	}
	if f.summary.Auth == nil {
		return nil, errors.New("backup has no summary record")
	}
	if expected := selectFormatVersion(f.summary); version[0] != expected {
		return nil, fmt.Errorf("backup has format version %d, but the summary of version %d", version[0], expected)
	}
	future, err := readFutureFrame(input)
	if err != nil {
		return nil, fmt.Errorf("read the backup's frame of request IDs: %w", err)
	}
	f.summary.FutureRequests = cmp.Or(f.summary.FutureRequests, future)
	return f, nil
}

// GetSummary implements state.Contents.
func (f *File) GetSummary() state.Summary { return f.summary }

// ScanRequestIDs implements state.Contents.
func (f *File) ScanRequestIDs(visit func(id, record []byte) error) error {
	return f.scanRecords(recordRequestID, func(r *codec.Reader) error {
		id, record := r.ReadBytes(), r.ReadBytes()
		if err := r.Finish(); err != nil {
			return fmt.Errorf("decode a request ID of the backup: %w", err)
		}
		return visit(id, record)
	})
}

// ScanKeys implements state.Contents.
func (f *File) ScanKeys(visit func(*mvccpb.KeyValue) error) error {
	return f.scanRecords(recordKey, func(r *codec.Reader) error {
		keyValue := &mvccpb.KeyValue{
			Key: r.ReadBytes(), CreateRevision: r.ReadInt(), ModRevision: r.ReadInt(), Version: r.ReadInt(), Lease: r.ReadInt(), Value: r.ReadBytes(),
		}
		if err := r.Finish(); err != nil {
			return fmt.Errorf("decode a key of the backup: %w", err)
		}
		return visit(keyValue)
	})
}

// scanRecords visits the records of one type.
func (f *File) scanRecords(selectedType byte, visit func(*codec.Reader) error) error {
	compressed := io.NewSectionReader(f.input, int64(headerSize), f.input.Size())
	decompressor, err := zstd.NewReader(bufio.NewReaderSize(compressed, writeBytes), zstd.WithDecoderMaxWindow(maxWindowBytes))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	records := bufio.NewReaderSize(decompressor, writeBytes)
	for previousType := recordSummary; ; {
		record, err := readRecord(records)
		switch {
		case err != nil:
			return fmt.Errorf("read a record of the backup: %w", err)
		case record[0] < previousType || record[0] > recordEnd:
			return fmt.Errorf("backup has a record of type %d after one of type %d", record[0], previousType)
		case record[0] > selectedType:
			return nil
		case record[0] == selectedType:
			if err := visit(codec.NewReader(record[1:])); err != nil {
				return err
			}
		}
		previousType = record[0]
	}
}

func readRecord(records *bufio.Reader) ([]byte, error) {
	length, err := binary.ReadUvarint(records)
	if err != nil {
		return nil, err
	}
	if length < 1 || length > maxRecordBytes {
		return nil, fmt.Errorf("length %d is outside 1 to %d", length, maxRecordBytes)
	}
	// The buffer grows with the bytes that arrive, and not with the stated length.
	record := bytes.NewBuffer(make([]byte, 0, min(length, writeBytes)+bytes.MinRead))
	_, err = io.CopyN(record, records, int64(length))
	return record.Bytes(), err
}
