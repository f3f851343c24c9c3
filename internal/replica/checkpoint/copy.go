package checkpoint

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// A restored database has the files of the newest checkpoint, with which the next one must share no
// object. The store copies them, and the MD5 that it reports for each copy must be that of the local chunk.
//
// A copy is not create-only, and one that has timed out may still take effect. So no upload follows
// a failed copy to the same key: the checkpoint fails, and the member copies nothing more.

const (
	// minCopiedChunks are worth the test of the store.
	minCopiedChunks = 16
	// Only a file takes a buffer.
	copyFileConcurrency, copyChunkConcurrency = 8, 8
	targetCopyTime                            = 20 * time.Second
)

var errCopyFailed = errors.New("server-side copy failed")

// selectCopySources returns, by name, the files of checkpoint u.copySourceID that seem to be among
// the snapshot's and are not stored. It returns none unless the store passes a test.
func (u *upload) selectCopySources(ctx context.Context, checkpointID uint64, sizes map[string]int64) (map[string]File, error) {
	if u.copySourceID == 0 {
		return nil, nil
	}
	manifest, err := u.config.Repository.ReadManifest(ctx, u.copySourceID)
	if errors.Is(err, ErrDamaged) || errors.Is(err, retry.ErrUnreadable) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	sources := Manifest{Files: slices.DeleteFunc(manifest.Files, func(file File) bool {
		known, isKnown := u.localFiles[file.Name]
		isSame := file.Size == sizes[file.Name] && file.ChunkSize == u.config.ChunkSize && (!isKnown || slices.Equal(known.Checksums, file.Checksums))
		return !file.IsImmutable() || file.Size == 0 || !isSame || slices.Equal(u.storedFiles[file.Name].Checksums, file.Checksums)
	})}
	if sources.GetSize() < minCopiedChunks*u.config.ChunkSize {
		return nil, nil
	}
	if err := u.config.Repository.testCopy(ctx, sources.Files[0], formatDataPrefix(checkpointID)+"copy-test"); err != nil {
		if ctx.Err() == nil {
			u.config.Logger.Info("uploading the files that the store cannot copy", "bytes", sources.GetSize(), "reason", err)
		}
		return nil, ctx.Err()
	}
	rate := max(sources.GetSize()/int64(targetCopyTime/time.Second)/localReadFactor, nominalUploadRate)
	u.copyLimiter = &rateLimiter{scheduler: u.config.Scheduler, bytesPerSecond: localReadFactor * float64(min(rate, u.config.UploadRate))}
	return indexFiles(sources.Files), nil
}

// testCopy copies the first chunk of source to targetKey, which no manifest references.
func (r *Repository) testCopy(ctx context.Context, source File, targetKey string) error {
	return r.readChunk(ctx, source, 0, func(chunk []byte) error {
		return r.copyChunk(ctx, source.formatChunkKey(0), targetKey, md5.Sum(chunk))
	})
}

func (r *Repository) copyChunk(ctx context.Context, sourceKey, targetKey string, expectedDigest [md5.Size]byte) error {
	digest, err := r.store.Copy(ctx, sourceKey, targetKey, expectedDigest[:])
	if err == nil && !bytes.Equal(digest, expectedDigest[:]) {
		err = fmt.Errorf("the store reports the MD5 %x, expected %x", digest, expectedDigest)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", errCopyFailed, sourceKey, err)
	}
	return nil
}

// copyFile is storeFile for a file that probably has the content of source.
func (u *upload) copyFile(ctx context.Context, path string, source File, checkpointID uint64) (File, error) {
	input, file, err := u.openFile(path)
	if err != nil {
		return File{}, err
	}
	file.OwnerID = checkpointID
	var digests [][md5.Size]byte
	err = u.readChunks(input, &file, func(_ int, chunk []byte) error {
		digests = append(digests, md5.Sum(chunk))
		if u.isOverdue {
			return ctx.Err()
		}
		return u.copyLimiter.waitFor(ctx, int64(len(chunk)))
	})
	if err := errors.Join(err, input.Close()); err != nil {
		return File{}, err
	}
	if !slices.Equal(file.Checksums, source.Checksums) {
		return u.storeFile(ctx, path, checkpointID)
	}
	err = scheduler.ForEach(ctx, u.config.Scheduler, len(digests), copyChunkConcurrency, func(ctx context.Context, index int) error {
		return u.config.Repository.copyChunk(ctx, source.formatChunkKey(index), file.formatChunkKey(index), digests[index])
	})
	if err != nil {
		return File{}, err
	}
	u.copiedBytes.Add(file.Size)
	u.progress.addChunk(file, len(digests)-1)
	return file, nil
}
