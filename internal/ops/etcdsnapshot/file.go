package etcdsnapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/nilvane/tailrace/internal/state/backup"
)

const (
	// A bbolt file begins with a page header and this number, in the byte order of its host.
	boltMagic       = 0xED0CDAED
	boltMagicOffset = 16
	// etcd appends a SHA-256 to the database, whose size is a multiple of sectorSize.
	sectorSize = 512
	// lockTimeout is short because a running etcd never releases its lock on the file.
	lockTimeout = 100 * time.Millisecond
)

// readDatabase checks the file and opens it for read, which gets a transaction. It returns the open database.
func readDatabase(path string, skipsHashCheck bool, read func(*bbolt.Tx) error) (database *bbolt.DB, err error) {
	if err := verifyFile(path, skipsHashCheck); err != nil {
		return nil, err
	}
	// bbolt trusts the mapped file, which may be truncated or damaged if no checksum has covered it.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("file is a damaged or truncated etcd database: %v", failure)
		}
		if err != nil && database != nil {
			database, err = nil, errors.Join(err, database.Close())
		}
	}()
	database, err = bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: lockTimeout})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, errors.New("file is in use by a running etcd (stop it, or import from it with --endpoints)")
	} else if err != nil {
		return nil, fmt.Errorf("file is a damaged etcd database: %w", err)
	}
	return database, database.View(read)
}

func verifyFile(path string, skipsHashCheck bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	magic := make([]byte, 4)
	_, _ = file.ReadAt(magic, boltMagicOffset) // A short file or a directory fails the comparison.
	switch {
	case backup.HasMagic(file):
		return errors.New("file is a Tailrace backup (`tailrace restore` reads those)")
	case !bytes.Equal(magic, binary.NativeEndian.AppendUint32(nil, boltMagic)):
		return errors.New("file is not an etcd snapshot: expected a file from `etcdctl snapshot save`, " +
			"or a member's member/snap/db with --skip-hash-check; unpack a compressed file or an archive first")
	case skipsHashCheck:
		return nil
	case info.Size()%sectorSize == 0:
		return errors.New("file has no checksum: it is a truncated snapshot, or a member's db file, which needs --skip-hash-check")
	}
	return backup.VerifyChecksum(io.NewSectionReader(file, 0, info.Size()))
}
