package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

const (
	// Each file alternates one PUT and one GET, and so moves about ratePerFile bytes a second.
	minUploadConcurrency, maxUploadConcurrency, ratePerFile = 8, 64, 8 << 20
	// A file holds its chunk, and either the body of the PUT or that of the GET.
	buffersPerFile = 2
	// localReadFactor is how much faster than uploads local checksums may run.
	localReadFactor = 8
	// scrubPeriod is the mean number of checkpoints of a lineage between two
	// reads of a reused file. It bounds how long damage stays unnoticed.
	scrubPeriod = 64
)

// ErrLocalDamage reports that a file of the member's own database is corrupt.
var ErrLocalDamage = errors.New("local database file is damaged")

// upload copies one snapshot directory to the bucket.
type upload struct {
	config *Config
	// limiter paces local reads, uplink the PUTs and downlink the GETs.
	limiter          *rateLimiter
	uplink, downlink *linkPacer
	// localFiles holds, by name, files of the open database whose checksums are known.
	localFiles map[string]File
	// storedFiles holds, by name, the files of the parent and of progress whose objects all exist.
	storedFiles map[string]File
	// copySources holds, by name, the files to copy from checkpoint copySourceID, which may be 0. copyLimiter paces their local reads.
	copySourceID uint64
	copySources  map[string]File
	copyLimiter  *rateLimiter
	progress     *progressRecord
	writeObject  objectWriter
	// keyTag is the File.KeyTag of each uploaded file.
	keyTag string
	// mutableChecksums holds, by name, the chunk checksums of the mutable files just after WriteSnapshot opened them.
	mutableChecksums map[string][]uint64
	isOverdue        bool

	processedBytes, uploadedBytes, copiedBytes atomic.Int64
}

func indexFiles(files []File) map[string]File {
	filesByName := make(map[string]File, len(files))
	for _, file := range files {
		filesByName[file.Name] = file
	}
	return filesByName
}

// isImmutable reports whether an open database never changes or reuses name.
func isImmutable(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")
}

// run snapshots the database, uploads it and reads back all that it uploaded.
func (u *upload) run(ctx context.Context, pending catalog.Checkpoint) (Manifest, error) {
	fs, directory := u.config.FS, u.config.Directory
	objects, err := u.loadStoredFiles(ctx, pending.ParentID)
	if err != nil {
		return Manifest{}, err
	}
	manifest := Manifest{ClusterID: u.config.Repository.clusterID, ID: pending.ID}
	if manifest.Position, manifest.Hash, err = u.config.WriteSnapshot(directory); err != nil {
		return Manifest{}, fmt.Errorf("write snapshot: %w", err)
	}
	if u.config.GetEntryChecksum != nil {
		manifest.EntryChecksum = u.config.GetEntryChecksum(manifest.Position)
	}
	if u.config.GetRevisionAndDate != nil {
		manifest.MaxRevision, manifest.MaxDate = u.config.GetRevisionAndDate()
		clock := u.config.Repository.store.Clock
		if hostTime := clock.EstimateTime().Add(-clock.GetDateLead()); hostTime.Sub(time.UnixMilli(manifest.MaxDate)) > objectstore.MaxClockStep {
			manifest.HostDate = hostTime.UnixMilli()
		}
	}
	names, err := fs.List(directory)
	if err != nil {
		return Manifest{}, err
	}
	slices.Sort(names)
	if err := u.readMutableChecksums(names); err != nil {
		return Manifest{}, err
	}
	sizes, err := u.readSizes(names)
	if err != nil {
		return Manifest{}, err
	}
	if err := checkResumedSize(pending.ID, objects, sizes); err != nil {
		return Manifest{}, err
	}
	if u.copySources, err = u.selectCopySources(ctx, pending.ID, sizes); err != nil {
		return Manifest{}, err
	}
	if manifest.Files, err = u.storeFiles(ctx, names, pending.ID, u.setTargetRate(sizes)); err != nil {
		return Manifest{}, err
	}
	return manifest, u.config.Repository.writeManifest(ctx, u.writeObject, formatManifestKey(pending.ID), manifest)
}

// storeFiles returns the files of the manifest. Copies run beside the uploads, because they need no link.
func (u *upload) storeFiles(ctx context.Context, names []string, checkpointID uint64, rate int64) ([]File, error) {
	fs := u.config.FS
	files, unitTables := make([]File, len(names)), make([]File, len(names))
	group, ctx := scheduler.NewGroup(ctx, u.config.Scheduler)
	startWorkers := func(areCopied bool, concurrency int) {
		group.Go(func() error {
			return scheduler.ForEach(ctx, u.config.Scheduler, len(names), concurrency, func(ctx context.Context, index int) (err error) {
				path := fs.PathJoin(u.config.Directory, names[index])
				switch source, isCopied := u.copySources[names[index]]; {
				case isCopied != areCopied:
					return nil
				case isCopied:
					files[index], err = u.copyFile(ctx, path, source, checkpointID)
				default:
					files[index], err = u.storeFile(ctx, path, checkpointID)
				}
				if err != nil {
					return err
				}
				if expected, isMutable := u.mutableChecksums[names[index]]; isMutable && !slices.Equal(expected, files[index].Checksums) {
					return fmt.Errorf("%s has changed on the disk since the snapshot", path)
				}
				if unitTables[index], err = u.storeUnitTable(ctx, path, files[index], checkpointID); err != nil {
					return err
				}
				return fs.Remove(path) // The hard link would keep a compacted file on the disk.
			})
		})
	}
	bufferBytes := u.config.BufferBytes
	if len(u.copySources) > 0 {
		startWorkers(true, copyFileConcurrency)
		bufferBytes -= copyFileConcurrency * u.config.ChunkSize
	}
	startWorkers(false, int(max(min(rate/ratePerFile, bufferBytes/(buffersPerFile*u.config.ChunkSize), maxUploadConcurrency), minUploadConcurrency)))
	err := group.Wait()
	return mergeUnitTables(files, unitTables), err
}

// readSizes returns, by name, the sizes of the snapshot's files.
func (u *upload) readSizes(names []string) (map[string]int64, error) {
	sizes := make(map[string]int64, len(names))
	for _, name := range names {
		info, err := u.config.FS.Stat(u.config.FS.PathJoin(u.config.Directory, name))
		if err != nil {
			return nil, err
		}
		sizes[name] = info.Size()
	}
	return sizes, nil
}

// setTargetRate selects the rate by the sizes of the files that seem to need an upload.
func (u *upload) setTargetRate(sizes map[string]int64) int64 {
	var missingBytes int64
	for name, size := range sizes {
		if u.storedFiles[name].Size != size && u.copySources[name].Size != size {
			missingBytes += size
		}
	}
	rate := u.config.computeUploadRate(u.config.Log.GetCatalog(), missingBytes)
	u.limiter.bytesPerSecond = float64(rate)
	u.uplink.beginUpload(rate, u.config.computeMinUploadRate(missingBytes))
	u.downlink.beginUpload(rate, u.config.computeMinUploadRate(missingBytes))
	return rate
}

// readMutableChecksums covers the files that validateFile cannot check, and that are uploaded last.
func (u *upload) readMutableChecksums(names []string) error {
	u.mutableChecksums = map[string][]uint64{}
	for _, name := range names {
		if isImmutable(name) {
			continue
		}
		input, file, err := u.openFile(u.config.FS.PathJoin(u.config.Directory, name))
		if err != nil {
			return err
		}
		if err := errors.Join(u.readChunks(input, &file, func(int, []byte) error { return nil }), input.Close()); err != nil {
			return err
		}
		u.mutableChecksums[name] = file.Checksums
	}
	return nil
}

// loadStoredFiles sets storedFiles. It returns the objects of at least the parent
// and all later checkpoints, unless there is no file to reuse.
func (u *upload) loadStoredFiles(ctx context.Context, parentID uint64) ([]objectstore.ObjectInfo, error) {
	files := u.progress.listFiles()
	if parentID != 0 {
		parent, err := u.config.Repository.ReadManifest(ctx, parentID)
		if err == nil {
			files = append(parent.Files, files...)
		} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, retry.ErrUnreadable) {
			return nil, err
		}
	}
	if len(files) == 0 {
		return nil, nil
	}
	// A recovery window holds many times as many objects. Reconcile checks the older ones in rotation.
	afterKey := ""
	if len(u.config.Log.GetCatalog().Retained) > 0 {
		afterKey = formatDataPrefix(parentID)
	}
	listing, err := u.config.Repository.listData(ctx, afterKey, 0)
	if err != nil {
		return nil, err
	}
	u.storedFiles = indexFiles(slices.DeleteFunc(files, func(file File) bool { return listing.checkFiles(file) != nil }))
	return listing.objects, nil
}

// openFile also returns the file's description, without its owner and checksums.
func (u *upload) openFile(path string) (vfs.File, File, error) {
	input, err := u.config.FS.Open(path)
	if err != nil {
		return nil, File{}, err
	}
	info, err := input.Stat()
	if err != nil {
		return nil, File{}, errors.Join(err, input.Close())
	}
	return input, File{Name: u.config.FS.PathBase(path), Size: info.Size(), ChunkSize: u.config.ChunkSize, KeyTag: u.keyTag}, nil
}

func (u *upload) storeFile(ctx context.Context, path string, checkpointID uint64) (File, error) {
	input, file, err := u.openFile(path)
	if err != nil {
		return File{}, err
	}
	defer input.Close()
	file.OwnerID = checkpointID
	if isImmutable(file.Name) {
		if isReusable, err := u.isReusable(ctx, input, file); err != nil || isReusable {
			return u.storedFiles[file.Name], err
		}
	}
	if file.Size == 0 {
		return file, u.validateFile(path)
	}
	err = u.readChunks(input, &file, func(index int, chunk []byte) error {
		// By now the paced reads have put the file in the page cache, and no progress record has it complete.
		if index == file.countChunks()-1 {
			if err := u.validateFile(path); err != nil {
				return err
			}
		}
		if u.isChunkStored(file, index) {
			return u.paceLocalRead(ctx, chunk)
		}
		if err := u.uplink.runTransfer(ctx, int64(len(chunk)), func(ctx context.Context) error { return u.writeChunk(ctx, file.formatChunkKey(index), chunk) }); err != nil {
			return err
		}
		u.uploadedBytes.Add(int64(len(chunk)))
		if err := u.verifyChunk(ctx, file, index); err != nil {
			return err
		}
		u.progress.addChunk(file, index)
		return nil
	})
	return file, err
}

// validateFile keeps the chunk checksums from certifying bytes that the disk has damaged.
func (u *upload) validateFile(path string) error {
	if !isImmutable(path) {
		return nil
	}
	if err := u.config.ValidateFile(path); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrLocalDamage, u.config.FS.PathBase(path), err)
	}
	return nil
}

// writeChunk stores a copy of chunk, because a request may outlive the call.
func (u *upload) writeChunk(ctx context.Context, key string, chunk []byte) error {
	buffers := &u.config.Repository.buffers
	body := buffers.Get().(*[]byte)
	*body = append((*body)[:0], chunk...)
	isBodyReusable, err := u.writeObject(ctx, key, *body)
	if isBodyReusable {
		buffers.Put(body)
	}
	return err
}

// isReusable reports whether storedFiles has the same content under the same
// name. The name alone proves nothing: each database numbers its own files.
func (u *upload) isReusable(ctx context.Context, input vfs.File, file File) (bool, error) {
	stored, exists := u.storedFiles[file.Name]
	if !exists || stored.Size != file.Size || stored.ChunkSize != file.ChunkSize {
		return false, nil
	}
	if known := u.localFiles[file.Name]; known.Size == file.Size && known.ChunkSize == file.ChunkSize {
		file.Checksums = known.Checksums
	} else if err := u.readChunks(input, &file, func(_ int, chunk []byte) error {
		return u.paceLocalRead(ctx, chunk)
	}); err != nil {
		return false, err
	}
	if !slices.Equal(file.Checksums, stored.Checksums) {
		return false, nil
	}
	if u.config.Scheduler.Uint64()%scrubPeriod != 0 {
		return true, nil
	}
	err := u.scrubFile(ctx, stored)
	if errors.Is(err, ErrDamaged) {
		u.config.Logger.Warn("replacing a damaged checkpoint file", "error", err)
		return false, nil
	}
	return err == nil, err
}

func (u *upload) verifyChunk(ctx context.Context, file File, index int) error {
	_, length := file.getChunkBounds(index)
	return u.downlink.runTransfer(ctx, length, func(ctx context.Context) error { return u.config.Repository.readChunk(ctx, file, index, nil) })
}

func (u *upload) scrubFile(ctx context.Context, file File) error {
	for index := range file.countChunks() {
		_, length := file.getChunkBounds(index)
		if err := u.verifyChunk(ctx, file, index); err != nil {
			return err
		}
		u.processedBytes.Add(length)
	}
	return nil
}

// readChunks appends each chunk's checksum to file and then calls visit.
func (u *upload) readChunks(input vfs.File, file *File, visit func(index int, chunk []byte) error) error {
	buffer := make([]byte, min(file.ChunkSize, file.Size))
	for index := range file.countChunks() {
		offset, length := file.getChunkBounds(index)
		chunk := buffer[:length]
		if count, err := input.ReadAt(chunk, offset); count < len(chunk) {
			return fmt.Errorf("%w: read %s at offset %d: %w", ErrLocalDamage, file.Name, offset, err)
		}
		file.Checksums = append(file.Checksums, xxhash.Sum64(chunk))
		if err := visit(index, chunk); err != nil {
			return err
		}
		u.processedBytes.Add(length)
	}
	return nil
}
