package main

import (
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sourceFS lets a data directory be opened on a read-only mount, such as that of a volume snapshot.
type sourceFS struct{ vfs.FS }

// Lock falls back to a shared lock, which still excludes a member that has a writable mount.
func (fs sourceFS) Lock(name string) (io.Closer, error) {
	if lock, err := fs.FS.Lock(name); !errors.Is(err, syscall.EROFS) {
		return lock, err
	}
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// RemoveAll leaves a member's temporary files on such a mount.
func (fs sourceFS) RemoveAll(name string) error {
	if err := fs.FS.RemoveAll(name); !errors.Is(err, syscall.EROFS) {
		return err
	}
	return nil
}
