package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"pgregory.net/rapid"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

type fixedContents struct {
	keys       []*mvccpb.KeyValue
	requestIDs [][]byte
	scanErr    error
}

func (c fixedContents) GetSummary() state.Summary {
	return state.Summary{Revision: 9, KeyCount: int64(len(c.keys)), Settings: command.DefaultSettings(), Auth: auth.NewState(), LeaseTTLs: map[int64]int64{-1: 5, 7: 60}}
}

func (c fixedContents) ScanRequestIDs(visit func(id, record []byte) error) (err error) {
	for _, id := range c.requestIDs {
		err = errors.Join(err, visit(id, id))
	}
	return err
}

func (c fixedContents) ScanKeys(visit func(*mvccpb.KeyValue) error) error {
	err := c.scanErr
	for _, keyValue := range c.keys {
		err = errors.Join(err, visit(keyValue))
	}
	return err
}

func openBytes(content []byte) (*File, error) {
	return Open(io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}

// buildFile returns a file with a valid checksum around any records.
func buildFile(version byte, records []byte) []byte {
	content := zstd.EncodeTo(append([]byte(magic), version), records)
	content = append(content, make([]byte, blockSize-len(content)%blockSize)...)
	checksum := sha256.Sum256(content)
	return append(content, checksum[:]...)
}

func encodeRecords(t require.TestingT, contents state.Contents) []byte {
	var records bytes.Buffer
	require.NoError(t, WriteRecords(&records, contents))
	return records.Bytes()
}

func TestBackupRoundTripsAndDetectsDamage(t *testing.T) {
	byteStrings := rapid.SliceOfN(rapid.Byte(), 1, 300)
	rapid.Check(t, func(t *rapid.T) {
		contents := fixedContents{requestIDs: rapid.SliceOf(byteStrings).Draw(t, "request IDs")}
		for _, key := range rapid.SliceOf(byteStrings).Draw(t, "keys") {
			contents.keys = append(contents.keys, &mvccpb.KeyValue{
				Key: key, Value: key[1:], CreateRevision: 2, ModRevision: 3, Version: 4, Lease: rapid.Int64().Draw(t, "lease"),
			})
		}
		var output bytes.Buffer
		require.NoError(t, Write(&output, contents))
		require.Equal(t, sha256.Size, output.Len()%blockSize)
		file, err := openBytes(output.Bytes())
		require.NoError(t, err)
		require.Equal(t, encodeRecords(t, contents), encodeRecords(t, file))

		damaged, index := slices.Clone(output.Bytes()), rapid.IntRange(0, output.Len()-1).Draw(t, "index")
		damaged[index]++
		for _, content := range [][]byte{damaged, output.Bytes()[:index]} {
			_, err = openBytes(content)
			require.Error(t, err)
		}
	})
}

func TestFailedScanWritesNoValidBackup(t *testing.T) {
	var output bytes.Buffer
	require.ErrorIs(t, Write(&output, fixedContents{scanErr: io.ErrClosedPipe}), io.ErrClosedPipe)
	_, err := openBytes(output.Bytes())
	require.Error(t, err)
}

func TestUnknownVersionAndMissingEndAreRefused(t *testing.T) {
	records := encodeRecords(t, fixedContents{keys: []*mvccpb.KeyValue{{Key: []byte("key")}}})
	_, err := openBytes(buildFile(formatVersion+1, records))
	require.ErrorContains(t, err, "format version 2")
	file, err := openBytes(buildFile(formatVersion, records[:len(records)-2]))
	require.NoError(t, err)
	require.Error(t, WriteRecords(io.Discard, file))
}

func FuzzRecords(f *testing.F) {
	f.Add(encodeRecords(f, fixedContents{keys: []*mvccpb.KeyValue{{Key: []byte("key")}}, requestIDs: [][]byte{{1}}}))
	f.Fuzz(func(t *testing.T, records []byte) {
		var canonical bytes.Buffer
		if file, err := openBytes(buildFile(formatVersion, records)); err != nil || WriteRecords(&canonical, file) != nil {
			return
		}
		file, err := openBytes(buildFile(formatVersion, canonical.Bytes()))
		require.NoError(t, err)
		require.Equal(t, canonical.Bytes(), encodeRecords(t, file))
	})
}
