// Package localfs makes directory entries durable.
package localfs

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the creations and removals in directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	handle, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// CreateMarker durably creates an empty file, which needs no free data block.
func CreateMarker(fs vfs.FS, path string) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), SyncDirectory(fs, fs.PathDir(path)))
}
