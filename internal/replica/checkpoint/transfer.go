package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	transferConcurrency = 64
	// checkpointsPerBatch are copied together. One after the other, their round trips could take longer than the cluster needs to write them.
	checkpointsPerBatch = 16
)

// minWriteTimeout limits the first attempt to write an empty object.
const minWriteTimeout = time.Second

// Transfer copies the checkpoints of a running cluster to the target of a move. One task calls its methods.
//
// The target gets a manifest only after all its chunks were read back there, and lists a checkpoint only after that.
// Every request is harmless if it takes effect after members have begun to use the target. They delete the surplus chunks.
type Transfer struct {
	source, target *Repository
	window         *retry.TransferWindow
	onCopied       func(byteCount int)
	// isIntact has the result for each checkpoint whose manifest was found. A damaged one is not read again.
	isIntact map[uint64]bool
	// listedID is the newest checkpoint that the source has listed. Only later ones can be in progress.
	listedID uint64
	// unverifiedKeys were in the target at the start, and may lack a manifest.
	unverifiedKeys map[string]bool

	mutex sync.Mutex
	// checksums has the XXH64 of each chunk that was read from the target.
	checksums map[string]uint64
}

// StartTransfer finds what an earlier transfer has left in target, and reads no chunk. onCopied is called concurrently, for each chunk.
//
// Until the source is sealed, an operator may have begun to delete target, so only listed chunks count.
// Once isSealed, writes are waiting, and the time does not depend on the size of the data if target lists a checkpoint.
func StartTransfer(ctx context.Context, source, target *Repository, isSealed bool, window *retry.TransferWindow, onCopied func(byteCount int)) (*Transfer, error) {
	t := &Transfer{source: source, target: target, window: window, onCopied: onCopied, isIntact: map[uint64]bool{}, unverifiedKeys: map[string]bool{}, checksums: map[string]uint64{}}
	sourceIDs, err := source.ListVerified(ctx)
	if err != nil {
		return nil, err
	}
	t.listedID = getNewestID(sourceIDs)
	var inTarget listedIDs
	if isSealed {
		if inTarget, err = target.listAllIDs(ctx); err != nil {
			return nil, err
		}
	}
	for _, id := range inTarget.retained {
		t.isIntact[id] = true
	}
	copiedIDs, afterKey := inTarget.verified, ""
	if len(copiedIDs) > 0 {
		afterKey = formatDataPrefix(copiedIDs[0] + 1)
	}
	if err := target.store.Scan(ctx, dataPrefix, afterKey, func(object objectstore.ObjectInfo) bool {
		if id, _ := parseOwnerID(object.Key, dataPrefix); object.Key == formatManifestKey(id) {
			copiedIDs = append(copiedIDs, id)
		}
		t.unverifiedKeys[object.Key] = true
		return true
	}); err != nil {
		return nil, err
	}
	for _, id := range copiedIDs {
		if err := t.loadCopiedManifest(ctx, id, isSealed); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// getNewestID returns 0 if ids, which are in descending order, is empty.
func getNewestID(ids []uint64) uint64 {
	if len(ids) == 0 {
		return 0
	}
	return ids[0]
}

// loadCopiedManifest records the chunks of checkpoint id, which an earlier transfer has read back. If it is incomplete, it is copied again.
func (t *Transfer) loadCopiedManifest(ctx context.Context, id uint64, isSealed bool) error {
	manifest, err := t.target.readFirstManifest(ctx, id, formatManifestKey(id))
	if errors.Is(err, ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	isComplete := true
	for _, file := range manifest.Files {
		for index, checksum := range file.Checksums {
			if key := file.formatChunkKey(index); isSealed || t.unverifiedKeys[key] {
				t.recordChecksum(key, checksum)
			} else {
				isComplete = false
			}
		}
	}
	if isComplete {
		t.isIntact[id] = true
	}
	return nil
}

// listedIDs are the checkpoints that a bucket lists, newest first.
type listedIDs struct{ verified, retained []uint64 }

// listAllIDs omits no checkpoint that becomes retained meanwhile, because its new key precedes the deletion of the old one.
func (r *Repository) listAllIDs(ctx context.Context) (ids listedIDs, err error) {
	if ids.verified, err = r.ListVerified(ctx); err == nil {
		ids.retained, err = r.ListRetained(ctx)
	}
	return ids, err
}

// listOwnerIDs returns the checkpoints above afterID that have any object, with one request for each.
func (r *Repository) listOwnerIDs(ctx context.Context, afterID uint64) (ids []uint64, err error) {
	for {
		objects, err := r.store.ListAfter(ctx, dataPrefix, formatDataPrefix(afterID)+"~", 1)
		if err != nil || len(objects) == 0 {
			return ids, err
		}
		id, isValid := parseOwnerID(objects[0].Key, dataPrefix)
		if !isValid || id <= afterID {
			return ids, nil
		}
		ids, afterID = append(ids, id), id
	}
}

// CopyCheckpoints copies each checkpoint that has a manifest, since the log may verify one that is not listed yet.
// Its time depends only on what the source has gained since the previous call. isRestorable is false
// if the source listed verified checkpoints, and all of them were damaged or dropped.
func (t *Transfer) CopyCheckpoints(ctx context.Context) (isRestorable bool, err error) {
	var inSource, inTarget listedIDs
	var laterIDs []uint64
	group, groupContext := scheduler.NewGroup(ctx, t.source.store.Scheduler)
	group.Go(func() (err error) { inSource, err = t.source.listAllIDs(groupContext); return err })
	group.Go(func() (err error) { inTarget, err = t.target.listAllIDs(groupContext); return err })
	group.Go(func() (err error) { laterIDs, err = t.source.listOwnerIDs(groupContext, t.listedID); return err })
	if err := group.Wait(); err != nil {
		return false, err
	}
	var newIDs []uint64
	for _, id := range slices.Concat(inSource.verified, inSource.retained, laterIDs) {
		if _, isKnown := t.isIntact[id]; !isKnown && !slices.Contains(newIDs, id) {
			newIDs = append(newIDs, id)
		}
	}
	for ids := range slices.Chunk(newIDs, checkpointsPerBatch) {
		if err := t.copyBatch(ctx, ids); err != nil {
			return false, fmt.Errorf("copy checkpoints %v: %w", ids, err)
		}
	}
	t.listedID = max(t.listedID, getNewestID(inSource.verified))
	isRestorable = len(inSource.verified) == 0 || slices.ContainsFunc(inSource.verified, func(id uint64) bool { return t.isIntact[id] })
	if err := t.updateListing(ctx, FormatRetainedKey, inTarget.retained, inSource.retained, inSource.verified); err != nil {
		return false, err
	}
	return isRestorable, t.updateListing(ctx, FormatVerifiedKey, inTarget.verified, inSource.verified, nil)
}

// FindDeletedKey returns the key of a chunk or a manifest that counts as copied and that the target lacks, or "".
func (t *Transfer) FindDeletedKey(ctx context.Context) (string, error) {
	unlisted := maps.Clone(t.checksums)
	for id, isIntact := range t.isIntact {
		if isIntact {
			unlisted[formatManifestKey(id)] = 0
		}
	}
	if err := t.target.store.Scan(ctx, dataPrefix, "", func(object objectstore.ObjectInfo) bool {
		delete(unlisted, object.Key)
		return true
	}); err != nil {
		return "", err
	}
	// A faulty listing can omit keys.
	for _, key := range slices.Sorted(maps.Keys(unlisted)) {
		if err := t.target.store.DoRead(ctx, key, func(ctx context.Context) error {
			_, err := t.target.store.Store.GetPrefix(ctx, key, 1)
			return err
		}); errors.Is(err, objectstore.ErrNotFound) {
			return key, nil
		} else if err != nil {
			return "", err
		}
	}
	return "", nil
}

// getWriter returns the target's store with a timeout for byteCount. After the seal, each lost response pauses the cluster for a part of it.
func (t *Transfer) getWriter(byteCount int) retry.Store {
	store := t.target.store
	store.Timeout = minWriteTimeout + (store.Timeout-minWriteTimeout)*time.Duration(min(byteCount, DefaultChunkSize))/DefaultChunkSize
	return store
}

// updateListing makes the target list sourceIDs. It unlists only checkpoints that the source is
// known to have dropped, which excludes keptIDs, because members may already use the target.
func (t *Transfer) updateListing(ctx context.Context, formatKey func(uint64) string, targetIDs, sourceIDs, keptIDs []uint64) error {
	if err := scheduler.ForEach(ctx, t.target.store.Scheduler, len(sourceIDs), checkpointsPerBatch, func(ctx context.Context, index int) error {
		id := sourceIDs[index]
		if !t.isIntact[id] || slices.Contains(targetIDs, id) {
			return nil
		}
		object, err := t.target.store.ReadObject(ctx, formatManifestKey(id))
		if err != nil {
			return err
		}
		return t.getWriter(len(object)).Put(ctx, formatKey(id), object)
	}); err != nil {
		return err
	}
	var droppedKeys []string
	for _, id := range targetIDs {
		if id <= t.listedID && !slices.Contains(sourceIDs, id) && !slices.Contains(keptIDs, id) {
			droppedKeys = append(droppedKeys, formatKey(id))
		}
	}
	return t.getWriter(0).Delete(ctx, droppedKeys...)
}

// checkpointCopy is one checkpoint of a batch. Its manifest is the zero value if the upload has not finished, or the checkpoint was dropped.
type checkpointCopy struct {
	manifest Manifest
	// damage is set once a chunk is missing or damaged in the source.
	damage atomic.Pointer[error]
}

// chunkCopy is a chunk that the target lacks, and the checkpoints that need it.
type chunkCopy struct {
	file   File
	index  int
	owners []*checkpointCopy
}

// copyBatch sets isIntact for each of ids that has a manifest.
func (t *Transfer) copyBatch(ctx context.Context, ids []uint64) error {
	tasks, copies := t.source.store.Scheduler, make([]checkpointCopy, len(ids))
	if err := scheduler.ForEach(ctx, tasks, len(ids), len(ids), func(ctx context.Context, index int) error {
		manifest, err := t.source.ReadRetainedManifest(ctx, ids[index])
		if err == nil {
			copies[index].manifest = manifest
		} else if errors.Is(err, ErrDamaged) {
			return nil
		}
		return err
	}); err != nil {
		return err
	}
	chunks := t.listMissingChunks(copies)
	if err := scheduler.ForEach(ctx, tasks, len(chunks), transferConcurrency, func(ctx context.Context, index int) error {
		return t.copySharedChunk(ctx, chunks[index])
	}); err != nil {
		return err
	}
	putManifest := func(ctx context.Context, key string, body []byte) (bool, error) {
		return false, t.getWriter(len(body)).Put(ctx, key, body)
	}
	if err := scheduler.ForEach(ctx, tasks, len(ids), len(ids), func(ctx context.Context, index int) error {
		if copies[index].manifest.ID == 0 || copies[index].damage.Load() != nil {
			return nil
		}
		return t.target.writeManifest(ctx, putManifest, formatManifestKey(ids[index]), copies[index].manifest)
	}); err != nil {
		return err
	}
	for index, id := range ids {
		damage := copies[index].damage.Load()
		if damage != nil {
			t.source.store.Logger.Info("skipping a checkpoint that was dropped meanwhile, or is damaged", "checkpoint_id", id, "reason", *damage)
		}
		if copies[index].manifest.ID != 0 {
			t.isIntact[id] = damage == nil
		}
	}
	return nil
}

// listMissingChunks lists each chunk once, in the order of copies.
func (t *Transfer) listMissingChunks(copies []checkpointCopy) (chunks []*chunkCopy) {
	type chunkID struct {
		key      string
		checksum uint64
	}
	chunksByID := map[chunkID]*chunkCopy{}
	for copyIndex := range copies {
		for _, file := range copies[copyIndex].manifest.Files {
			for index, expected := range file.Checksums {
				id := chunkID{file.formatChunkKey(index), expected}
				if actual, isCopied := t.checksums[id.key]; isCopied && actual == expected {
					continue
				}
				if chunksByID[id] == nil {
					chunksByID[id] = &chunkCopy{file: file, index: index}
					chunks = append(chunks, chunksByID[id])
				}
				chunksByID[id].owners = append(chunksByID[id].owners, &copies[copyIndex])
			}
		}
	}
	return chunks
}

// copySharedChunk skips a chunk that only damaged checkpoints need.
func (t *Transfer) copySharedChunk(ctx context.Context, chunk *chunkCopy) error {
	if !slices.ContainsFunc(chunk.owners, func(owner *checkpointCopy) bool { return owner.damage.Load() == nil }) {
		return nil
	}
	_, length := chunk.file.getChunkBounds(chunk.index)
	err := t.window.RunTransfer(ctx, length, func() error { return t.copyChunk(ctx, chunk.file, chunk.index) })
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	for _, owner := range chunk.owners {
		owner.damage.Store(&err)
	}
	return nil
}

// copyChunk returns ErrDamaged only for the source's chunk.
func (t *Transfer) copyChunk(ctx context.Context, file File, index int) error {
	key := file.formatChunkKey(index)
	readBack := func() error {
		return t.target.readChunk(ctx, file, index, func([]byte) error { t.recordChecksum(key, file.Checksums[index]); return nil })
	}
	if t.unverifiedKeys[key] && readBack() == nil {
		return nil
	}
	if err := t.source.readChunk(ctx, file, index, func(chunk []byte) error {
		defer t.onCopied(len(chunk))
		return t.getWriter(len(chunk)).Put(ctx, key, chunk)
	}); err != nil {
		return err
	}
	err := readBack()
	if errors.Is(err, ErrDamaged) {
		return fmt.Errorf("the target does not return %s as it was written", key)
	}
	return err
}

func (t *Transfer) recordChecksum(key string, checksum uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checksums[key] = checksum
}

// CopyPendingChunks copies the chunks of unfinished uploads, so that little remains if one finishes just before the seal.
// It omits their progress, so an upload that the move interrupts starts over.
func (t *Transfer) CopyPendingChunks(ctx context.Context) error {
	var objects []objectstore.ObjectInfo
	if err := t.source.store.Scan(ctx, dataPrefix, formatDataPrefix(t.listedID+1), func(object objectstore.ObjectInfo) bool {
		if _, isCopied := t.checksums[object.Key]; !isCopied && !strings.HasSuffix(object.Key, ".json") {
			objects = append(objects, object)
		}
		return true
	}); err != nil {
		return err
	}
	return scheduler.ForEach(ctx, t.source.store.Scheduler, len(objects), transferConcurrency, func(ctx context.Context, index int) error {
		return t.window.RunTransfer(ctx, objects[index].Size, func() error { return t.copyPendingChunk(ctx, objects[index].Key) })
	})
}

func (t *Transfer) copyPendingChunk(ctx context.Context, key string) error {
	chunk, err := t.source.store.ReadObject(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil // The upload was cancelled.
	} else if err != nil {
		return err
	}
	if _, err := t.getWriter(len(chunk)).CreateIfVacant(ctx, key, chunk); err != nil {
		return err
	}
	t.onCopied(len(chunk))
	if chunk, err = t.target.store.ReadObject(ctx, key); err == nil {
		t.recordChecksum(key, xxhash.Sum64(chunk))
	}
	return err
}
