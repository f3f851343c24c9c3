// Package checkpoint copies a member's database to the bucket and back, and
// deletes what the replicated catalog no longer references.
package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	dataPrefix     = "checkpoints/data/"
	verifiedPrefix = "checkpoints/verified/"
	retainedPrefix = "checkpoints/retained/"
	requestTimeout = 5 * time.Second
	// maxChecksumFailures allows for a chunk that was damaged only in transit.
	maxChecksumFailures = 3
)

// ErrDamaged reports that an object of a checkpoint is missing or has the wrong
// content. It is also the result for a checkpoint that was dropped meanwhile.
var ErrDamaged = errors.New("checkpoint is damaged")

func formatDataPrefix(id uint64) string  { return fmt.Sprintf("%s%020d/", dataPrefix, id) }
func formatManifestKey(id uint64) string { return formatDataPrefix(id) + "manifest.json" }

// FormatVerifiedKey returns the key that lists checkpoint id for restores.
func FormatVerifiedKey(id uint64) string { return fmt.Sprintf("%s%020d", verifiedPrefix, id) }

// FormatRetainedKey returns the key that lists checkpoint id for readers of the recovery window.
func FormatRetainedKey(id uint64) string { return fmt.Sprintf("%s%020d", retainedPrefix, id) }

func (f File) formatChunkKey(index int) string {
	return fmt.Sprintf("%s%s%s.%d", formatDataPrefix(f.OwnerID), f.KeyTag, f.Name, index)
}

// parseOwnerID returns the checkpoint ID that follows prefix in key.
func parseOwnerID(key, prefix string) (uint64, bool) {
	text, _, _ := strings.Cut(strings.TrimPrefix(key, prefix), "/")
	id, err := strconv.ParseUint(text, 10, 64)
	return id, err == nil
}

// Repository is the checkpoint part of a bucket. Its requests are retried until
// their context ends.
type Repository struct {
	store     retry.Store
	clusterID uint64
	buffers   sync.Pool
	window    windowCache
	// downloads and uploads limit the chunks in flight.
	downloads, uploads *retry.Window
}

// NewRepository returns the repository of cluster clusterID.
func NewRepository(scheduler scheduler.Scheduler, store objectstore.Store, clock objectstore.Clock, clusterID uint64, logger *slog.Logger) *Repository {
	return &Repository{
		store:     retry.Store{Scheduler: scheduler, Store: store, Clock: clock, Logger: logger, Timeout: requestTimeout},
		clusterID: clusterID,
		buffers:   sync.Pool{New: func() any { return new([]byte) }},
		downloads: retry.NewWindow(scheduler),
		uploads:   retry.NewWindow(scheduler),
	}
}

// ListVerified returns the IDs of the verified checkpoints, newest first.
func (r *Repository) ListVerified(ctx context.Context) ([]uint64, error) {
	return r.listIDs(ctx, verifiedPrefix)
}

// ListRetained returns the IDs of the retained checkpoints, newest first.
func (r *Repository) ListRetained(ctx context.Context) ([]uint64, error) {
	return r.listIDs(ctx, retainedPrefix)
}

func (r *Repository) listIDs(ctx context.Context, prefix string) ([]uint64, error) {
	objects, err := r.store.List(ctx, prefix, 0)
	var ids []uint64
	for _, object := range slices.Backward(objects) {
		if id, isValid := parseOwnerID(object.Key, prefix); isValid {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// ReadManifest returns the first intact copy of the manifest of checkpoint id. Without
// one, it returns retry.ErrUnreadable if that is the result for any copy, and otherwise ErrDamaged.
func (r *Repository) ReadManifest(ctx context.Context, id uint64) (Manifest, error) {
	return r.readFirstManifest(ctx, id, formatManifestKey(id), FormatVerifiedKey(id))
}

// ReadRetainedManifest is ReadManifest for a checkpoint that may be retained.
func (r *Repository) ReadRetainedManifest(ctx context.Context, id uint64) (Manifest, error) {
	return r.readFirstManifest(ctx, id, formatManifestKey(id), FormatRetainedKey(id), FormatVerifiedKey(id))
}

func (r *Repository) readFirstManifest(ctx context.Context, id uint64, keys ...string) (Manifest, error) {
	damage := ErrDamaged
	var unreadableErr error
	for _, key := range keys {
		switch manifest, err := r.readManifestCopy(ctx, key, id); {
		case err == nil || ctx.Err() != nil:
			return manifest, err
		case errors.Is(err, retry.ErrUnreadable):
			unreadableErr = err // The copy may be intact.
		default:
			damage = fmt.Errorf("%w: %s: %w", damage, key, err)
		}
	}
	return Manifest{}, cmp.Or(unreadableErr, damage)
}

func (r *Repository) readManifestCopy(ctx context.Context, key string, id uint64) (Manifest, error) {
	object, err := r.store.ReadObject(ctx, key)
	if err != nil {
		return Manifest{}, err
	}
	manifest, err := decodeManifest(object)
	if err == nil && (manifest.ClusterID != r.clusterID || manifest.ID != id) {
		err = fmt.Errorf("manifest describes checkpoint %d of cluster %x", manifest.ID, manifest.ClusterID)
	}
	return manifest, err
}

// objectWriter is Repository.putObject or Repository.createObject. Unless it returns
// isBodyReusable, a request that was cancelled or refused may still read body.
type objectWriter func(ctx context.Context, key string, body []byte) (isBodyReusable bool, err error)

func (r *Repository) putObject(ctx context.Context, key string, body []byte) (bool, error) {
	return false, r.store.Put(ctx, key, body)
}

// writeManifest stores manifest at key and reads it back.
func (r *Repository) writeManifest(ctx context.Context, writeObject objectWriter, key string, manifest Manifest) error {
	object, err := encodeManifest(manifest)
	if err != nil {
		return err
	}
	if _, err := writeObject(ctx, key, object); err != nil {
		return err
	}
	if _, err = r.readFirstManifest(ctx, manifest.ID, key); err != nil && ctx.Err() == nil {
		return fmt.Errorf("read back: %w", err)
	}
	return err
}

// readChunk checks a chunk's checksum and passes its bytes to consume, if set,
// which must not keep them.
func (r *Repository) readChunk(ctx context.Context, file File, index int, consume func(chunk []byte) error) error {
	key := file.formatChunkKey(index)
	_, length := file.getChunkBounds(index)
	buffer := r.buffers.Get().(*[]byte)
	defer r.buffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(length))[:length]

	chunk, isFirstAttempt, mismatchCount := *buffer, true, 0
	retryRead := r.store.DoRead
	if consume == nil {
		retryRead = extendPacedTimeout(ctx, r.store, length).Do // An upload has no fallback.
	}
	err := retryRead(retry.WithWindow(ctx, r.downloads, length), key, func(ctx context.Context) (err error) {
		if isFirstAttempt {
			isFirstAttempt = false
			err = readPacedRanges(ctx, r.store.Store, key, chunk)
		} else {
			// A ranged read cannot tell a truncated object from a broken connection.
			chunk, err = r.store.Store.Get(ctx, key)
		}
		if err == nil && xxhash.Sum64(chunk) != file.Checksums[index] {
			if mismatchCount++; mismatchCount < maxChecksumFailures {
				return errors.New("response does not match the chunk's checksum")
			}
		}
		return err
	})
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return fmt.Errorf("%w: %s is missing", ErrDamaged, key)
	case err != nil:
		return err
	case mismatchCount == maxChecksumFailures:
		return fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, key)
	case consume == nil:
		return nil
	}
	return consume(chunk)
}
