package mvcc

import (
	"context"
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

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

func validateBlobFile(fs vfs.FS, path string) error {
	blobs, err := openBlobFile(fs, path)
	if err != nil {
		return err
	}
	var decoded blobBlock
	for index := 0; index < blobs.index.getBlockCount() && err == nil; index++ {
		err = decoded.readBlock(blobs, index)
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
