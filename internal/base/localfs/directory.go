package localfs

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectory is MkdirAll without os.ErrExist, by which os.MkdirAll reports a failed stat of an existing
// directory. That would hide a cause such as ENOMEM. If path is no directory, its first use fails.
func CreateDirectory(fs vfs.FS, path string, mode os.FileMode) error {
	if err := fs.MkdirAll(path, mode); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}
