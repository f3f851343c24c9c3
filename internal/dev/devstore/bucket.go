package devstore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/localfs"

	"github.com/google/btree"
)

const (
	// shardCount directories keep each below the file system's entry limit.
	shardCount          = 32
	keyLockCount        = 4096
	objectFilePrefix    = "o-"
	temporaryFilePrefix = "t-"
	maxFileNameLength   = 255
)

type object struct {
	key        string
	size       int64
	modifiedAt int64 // Unix nanoseconds.
}

// bucket stores one file per object. A key's lock is held from the rename or
// unlink until the directory is synced and the index is updated, so no
// response reveals a change that a power loss could undo.
type bucket struct {
	directory     string
	isDurable     bool
	keyLocks      [keyLockCount]sync.RWMutex
	recentChanges recentChanges

	indexMutex sync.RWMutex
	index      *btree.BTreeG[object]
	byteCount  int64
}

// openBucket creates or loads the bucket in directory.
func openBucket(directory string, isDurable bool) (*bucket, error) {
	b := &bucket{directory: directory, isDurable: isDurable, index: btree.NewG(64, func(a, b object) bool { return a.key < b.key })}
	for shard := range uint32(shardCount) {
		if err := b.loadShard(b.getShardDirectory(shard)); err != nil {
			return nil, err
		}
	}
	return b, errors.Join(b.syncDirectory(directory), b.syncDirectory(filepath.Dir(directory)))
}

func (b *bucket) loadShard(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	files, err := os.ReadDir(directory)
	if err != nil || len(files) == 0 {
		return err
	}
	for _, file := range files {
		path := filepath.Join(directory, file.Name())
		if strings.HasPrefix(file.Name(), temporaryFilePrefix) {
			if err := os.Remove(path); err != nil {
				return err
			}
			continue
		}
		key, err := url.PathUnescape(strings.TrimPrefix(file.Name(), objectFilePrefix))
		if err != nil || b.getPath(key) != path {
			return fmt.Errorf("%s is not an object file", path)
		}
		info, err := file.Info()
		if err != nil {
			return err
		}
		b.insert(object{key, info.Size(), info.ModTime().UnixNano()})
	}
	// A killed server may have renamed a file without syncing the directory.
	return b.syncDirectory(directory)
}

func hashKey(key string) uint32 { return crc32.ChecksumIEEE([]byte(key)) }

func formatFileName(key string) string { return objectFilePrefix + url.PathEscape(key) }

func (b *bucket) getShardDirectory(hash uint32) string {
	return filepath.Join(b.directory, fmt.Sprintf("%02x", hash%shardCount))
}

func (b *bucket) getPath(key string) string {
	return filepath.Join(b.getShardDirectory(hashKey(key)), formatFileName(key))
}

func (b *bucket) getKeyLock(key string) *sync.RWMutex { return &b.keyLocks[hashKey(key)%keyLockCount] }

func (b *bucket) syncDirectory(path string) error {
	if !b.isDurable {
		return nil
	}
	return localfs.SyncDirectory(vfs.Default, path)
}

func (b *bucket) insert(entry object) {
	b.indexMutex.Lock()
	defer b.indexMutex.Unlock()
	previous, _ := b.index.ReplaceOrInsert(entry)
	b.byteCount += entry.size - previous.size
}

func (b *bucket) hasKey(key string) bool {
	b.indexMutex.RLock()
	defer b.indexMutex.RUnlock()
	return b.index.Has(object{key: key})
}

func (b *bucket) findObject(key string) (found object, exists bool) {
	b.indexMutex.RLock()
	defer b.indexMutex.RUnlock()
	return b.index.Get(object{key: key})
}

func (b *bucket) getUsage() (objectCount, byteCount int64) {
	b.indexMutex.RLock()
	defer b.indexMutex.RUnlock()
	return int64(b.index.Len()), b.byteCount
}

// upload is a complete body in a temporary file, not yet visible.
type upload struct {
	path string
	key  string
	size int64
}

func (u upload) discard() { _ = os.Remove(u.path) } // The next start removes a leftover.

var copyBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

func (b *bucket) stageUpload(key string, body io.Reader) (upload, error) {
	file, err := os.CreateTemp(b.getShardDirectory(hashKey(key)), temporaryFilePrefix)
	if err != nil {
		return upload{}, err
	}
	buffer := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buffer)
	staged := upload{path: file.Name(), key: key}
	// The wrapper hides File.ReadFrom, which would allocate its own buffer.
	staged.size, err = io.CopyBuffer(struct{ io.Writer }{file}, body, buffer[:])
	if err == nil && b.isDurable {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		staged.discard()
	}
	return staged, err
}

// commitUpload consumes staged.
func (b *bucket) commitUpload(staged upload, precondition precondition, dateOffset time.Duration) error {
	lock := b.getKeyLock(staged.key)
	lock.Lock()
	defer lock.Unlock()
	if err := b.admitChange(staged.key, precondition); err != nil {
		staged.discard()
		return err
	}
	if err := os.Rename(staged.path, b.getPath(staged.key)); err != nil {
		staged.discard()
		return err
	}
	err := b.syncDirectory(filepath.Dir(staged.path))
	b.insert(object{staged.key, staged.size, time.Now().Add(dateOffset).UnixNano()})
	return err
}

func (b *bucket) openObject(key string) (*os.File, object, error) {
	if !b.hasKey(key) {
		return nil, object{}, errNoSuchKey
	}
	lock := b.getKeyLock(key)
	lock.RLock()
	defer lock.RUnlock()
	file, err := os.Open(b.getPath(key))
	current, exists := b.findObject(key)
	if errors.Is(err, os.ErrNotExist) && !exists {
		return nil, object{}, errNoSuchKey
	}
	return file, current, err
}

func (b *bucket) deleteObject(key string, precondition precondition) error {
	lock := b.getKeyLock(key)
	lock.Lock()
	defer lock.Unlock()
	if err := b.admitChange(key, precondition); err != nil || !b.hasKey(key) {
		return err
	}
	path := b.getPath(key)
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	err := b.syncDirectory(filepath.Dir(path))
	b.indexMutex.Lock()
	defer b.indexMutex.Unlock()
	previous, _ := b.index.Delete(object{key: key})
	b.byteCount -= previous.size
	return err
}

// listObjects returns up to limit objects under prefix with keys from firstKey.
func (b *bucket) listObjects(prefix, firstKey string, limit int) (objects []object, isTruncated bool) {
	b.indexMutex.RLock()
	defer b.indexMutex.RUnlock()
	b.index.AscendGreaterOrEqual(object{key: max(prefix, firstKey)}, func(entry object) bool {
		if !strings.HasPrefix(entry.key, prefix) {
			return false
		}
		if isTruncated = len(objects) == limit; !isTruncated {
			objects = append(objects, entry)
		}
		return !isTruncated
	})
	return objects, isTruncated
}
