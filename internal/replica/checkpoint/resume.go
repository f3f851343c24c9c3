package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// A restarted author continues its pending checkpoint with a new snapshot, and
// reuses the files in the checkpoint's progress record as it does its parent's.
//
// Chunks and the manifest are written create-only. So a late PUT of an earlier
// process replaces nothing, and every version of the record stays true. Release
// 0.1.0 overwrites objects, but writes no record, so its uploads are not continued.

// maximumResumedSizeFactor limits a continued checkpoint's objects, relative to
// the snapshot. Those of compacted files are deleted only once it has finished.
const maximumResumedSizeFactor = 2

func formatProgressKey(id uint64) string { return formatDataPrefix(id) + "progress.json" }

// progressRecord lists the immutable files of a pending checkpoint, each cut to the
// chunks that were uploaded and read back. It is stored as a Manifest without a position.
type progressRecord struct {
	mutex      sync.Mutex
	files      map[string]File
	hasChanges bool
}

// loadProgressRecord returns nil if checkpoint id has no intact record.
func (r *Repository) loadProgressRecord(ctx context.Context, id uint64) *progressRecord {
	manifest, err := r.readManifestCopy(ctx, formatProgressKey(id), id)
	if err != nil {
		return nil
	}
	return &progressRecord{files: indexFiles(manifest.Files)}
}

func newProgressRecord() *progressRecord { return &progressRecord{files: map[string]File{}} }

// addChunk records file through chunk index, which must have its last checksum.
func (p *progressRecord) addChunk(file File, index int) {
	if !isImmutable(file.Name) {
		return
	}
	offset, length := file.getChunkBounds(index)
	file.Size = offset + length
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files[file.Name], p.hasChanges = file, true
}

func (p *progressRecord) listFiles() (files []File) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, file := range p.files {
		files = append(files, file)
	}
	slices.SortFunc(files, func(a, b File) int { return cmp.Compare(a.Name, b.Name) })
	return files
}

// saveChanges stores the record of checkpoint id if a chunk was added since the last call.
func (p *progressRecord) saveChanges(ctx context.Context, repository *Repository, id uint64) error {
	p.mutex.Lock()
	hasChanges := p.hasChanges
	p.hasChanges = false
	p.mutex.Unlock()
	if !hasChanges {
		return nil
	}
	object, err := encodeManifest(Manifest{ClusterID: repository.clusterID, ID: id, Files: p.listFiles()})
	if err != nil {
		return err
	}
	return repository.store.Put(ctx, formatProgressKey(id), object)
}

// createObject stores body at key, and fails if key has other content.
func (r *Repository) createObject(ctx context.Context, key string, body []byte) (isBodyReusable bool, err error) {
	isOccupied, attemptCount := false, 0
	err = extendPacedTimeout(ctx, r.store, int64(len(body))).DoUnlessTooLarge(retry.WithWindow(ctx, r.uploads, int64(len(body))), key, func(ctx context.Context) error {
		attemptCount++
		err := r.store.Store.Create(ctx, key, body)
		if isOccupied = errors.Is(err, objectstore.ErrExists); isOccupied {
			return nil
		}
		return err
	})
	if err != nil || !isOccupied {
		return err == nil && attemptCount == 1, err
	}
	existing, err := r.store.ReadObject(retry.WithWindow(ctx, r.downloads, int64(len(body))), key)
	if err == nil && !slices.Equal(existing, body) {
		err = fmt.Errorf("%s has other content from before a restart", key)
	}
	return false, err
}

// isChunkStored reports whether an interrupted upload of file got past chunk index.
func (u *upload) isChunkStored(file File, index int) bool {
	stored := u.storedFiles[file.Name]
	isPartial := stored.OwnerID == file.OwnerID && stored.ChunkSize == file.ChunkSize && stored.Size < file.Size
	return isPartial && index < len(stored.Checksums) && stored.Checksums[index] == file.Checksums[index]
}

// checkResumedSize fails if too many of the objects of checkpoint id belong to
// files that the database no longer has. sizes are those of the snapshot's files.
func checkResumedSize(id uint64, objects []objectstore.ObjectInfo, sizes map[string]int64) error {
	var storedBytes, snapshotBytes int64
	for _, object := range objects {
		if strings.HasPrefix(object.Key, formatDataPrefix(id)) {
			storedBytes += object.Size
		}
	}
	for _, size := range sizes {
		snapshotBytes += size
	}
	if storedBytes > maximumResumedSizeFactor*snapshotBytes {
		return fmt.Errorf("interrupted uploads stored %d bytes for a snapshot of %d bytes", storedBytes, snapshotBytes)
	}
	return nil
}
