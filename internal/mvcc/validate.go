package mvcc

import (
	"context"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ValidateFile checks every block checksum of one *.sst or *.blob file.
func ValidateFile(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if strings.HasSuffix(path, ".blob") {
		return errors.Join(validateBlobFile(readable), readable.Close())
	}
	options := (&Store{limits: &productionLimits}).buildPebbleOptions()
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// validateBlobFile decodes the index itself, because Pebble exports no way to
// enumerate the blocks. The index is a columnar block with a 4-byte custom
// header, whose second column holds the block boundaries.
func validateBlobFile(readable objstorage.Readable) error {
	const customHeaderSize, boundaryColumn = 4, 1
	ctx := context.Background()
	reader, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	var decoder colblk.BlockDecoder
	decoder.Init(index.BlockData(), customHeaderSize)
	boundaries := colblk.DecodeColumn(&decoder, boundaryColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for row := range decoder.Rows() {
		start, end := boundaries.At(row), boundaries.At(row+1)
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, block.Handle{Offset: start, Length: end - start - block.TrailerLen})
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
