package mvcc

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const validationReadBytes = 256 << 10

// ValidateFile checks every block checksum of one *.sst or *.blob file.
func ValidateFile(fs vfs.FS, path string) error {
	if strings.HasSuffix(path, blobSuffix) {
		return validateBlobFile(fs, path)
	}
	table, err := openTable(fs, path)
	if err != nil {
		return err
	}
	return errors.Join(table.ValidateBlockChecksums(), validateValueBlocks(table), table.Close())
}

// validateValueBlocks checks the blocks that ValidateBlockChecksums omits.
// Layout checks their index as it reads it.
func validateValueBlocks(table *sstable.Reader) error {
	layout, err := table.Layout()
	if err != nil {
		return err
	}
	for _, handle := range layout.ValueBlock {
		buffer, err := table.ReadValueBlockExternal(context.Background(), handle)
		if err != nil {
			return err
		}
		buffer.Release()
	}
	return nil
}

// FindBlobIndexOffset returns the end of the last block of values in a *.blob file. Its index and footer follow.
func FindBlobIndexOffset(fs vfs.FS, path string) (int64, error) {
	blobs, err := openBlobFile(fs, path)
	if err != nil {
		return 0, err
	}
	return int64(blobs.index.boundaries[blobs.index.getBlockCount()]), blobs.file.Close()
}

func validateBlobFile(fs vfs.FS, path string) error {
	blobs, err := openBlobFile(fs, path)
	if err != nil {
		return err
	}
	var buffer []byte
	for boundaries := blobs.index.boundaries; len(boundaries) > 1 && err == nil; {
		// One read covers the blocks up to validationReadBytes, and at least one.
		count, _ := slices.BinarySearch(boundaries, boundaries[0]+validationReadBytes)
		count = min(count, len(boundaries)-1)
		start, size := boundaries[0], int(boundaries[count]-boundaries[0])
		buffer = slices.Grow(buffer[:0], size)[:size]
		if readCount, readErr := blobs.ReadAt(buffer, int64(start)); readCount < size {
			err = readErr
		}
		for index := 0; index < count && err == nil; index++ {
			data := buffer[boundaries[index]-start : boundaries[index+1]-start]
			err = block.ValidateChecksum(block.ChecksumTypeCRC32c, data, block.Handle{Offset: boundaries[index], Length: uint64(len(data)) - block.TrailerLen})
		}
		boundaries = boundaries[count:]
	}
	return errors.Join(err, blobs.file.Close())
}

// openTable opens one *.sst file outside a database.
func openTable(fs vfs.FS, path string) (*sstable.Reader, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, getTableOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return table, nil
}

var getTableOptions = sync.OnceValue(func() sstable.ReaderOptions {
	options := &pebble.Options{Comparer: rowComparer}
	options.Levels[0].FilterPolicy = tableFilter
	options.EnsureDefaults()
	return options.MakeReaderOptions()
})
