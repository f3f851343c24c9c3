// Package backfill lets a member use a checkpoint before it has the values in its blob files.
// CreateDatabase downloads everything else. A Download then fetches the blocks that readers
// need, and fills the remaining holes in the background. See journal/lazy-restore.md.
package backfill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/localfs"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// completeSuffix is added to the name of a unit table once its blob file is whole and synced.
	completeSuffix = ".complete"
	// minDeferredChunks take one round trip, which is less than a partial database needs to open.
	minDeferredChunks = 32
	// unitTableConcurrency keeps seven members within clusterRequestRate at 50 ms for each request.
	unitTableConcurrency = clusterRequestRate / 7 / 20
)

// CreateDatabase fills the vacant config.Directory with a synced database, which may be renamed. It leaves
// holes in the blob files that have a unit table, unless they are small. Errors and byteCount are as in Repository.Download.
func CreateDatabase(ctx context.Context, config Config, manifest checkpoint.Manifest, byteCount *atomic.Int64) error {
	whole, deferred := splitFiles(manifest)
	if len(deferred) == 0 {
		return config.Repository.Download(ctx, whole, config.FS, config.Directory, byteCount)
	}
	encoded, err := manifest.Encode()
	if err := errors.Join(err, config.FS.MkdirAll(config.Directory, 0o700)); err != nil {
		return err
	}
	if err := config.writeFile(mvcc.PartialMarkerName, encoded); err != nil {
		return err
	}
	group, groupContext := scheduler.NewGroup(ctx, config.Scheduler)
	group.Go(func() error {
		return config.Repository.Download(groupContext, whole, config.FS, config.Directory, byteCount)
	})
	group.Go(func() error {
		return scheduler.ForEach(groupContext, config.Scheduler, len(deferred), unitTableConcurrency, func(ctx context.Context, index int) error {
			return config.createDeferredFile(ctx, manifest, deferred[index], byteCount)
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return localfs.SyncDirectory(config.FS, config.Directory)
}

// splitFiles returns manifest without its unit tables and without the deferred files, which get holes.
func splitFiles(manifest checkpoint.Manifest) (whole checkpoint.Manifest, deferred []checkpoint.File) {
	var chunkCount float64
	whole = checkpoint.Manifest{ID: manifest.ID}
	for _, file := range manifest.Files {
		if _, hasTable := manifest.FindUnitTable(file); hasTable {
			deferred, chunkCount = append(deferred, file), chunkCount+float64(file.Size)/float64(file.ChunkSize)
		} else if !checkpoint.IsUnitTable(file.Name) {
			whole.Files = append(whole.Files, file)
		}
	}
	if chunkCount < minDeferredChunks {
		whole.Files, deferred = append(whole.Files, deferred...), nil
	}
	return whole, deferred
}

// createDeferredFile stores the unit table of file, and creates file empty.
func (c Config) createDeferredFile(ctx context.Context, manifest checkpoint.Manifest, file checkpoint.File, byteCount *atomic.Int64) error {
	stored, _ := manifest.FindUnitTable(file)
	var content []byte
	for index := range stored.Checksums {
		if err := c.Repository.ReadChunk(ctx, stored, index, func(chunk []byte) error {
			content = append(content, chunk...)
			return nil
		}); err != nil {
			return err
		}
	}
	byteCount.Add(stored.Size)
	switch _, err := checkpoint.DecodeUnitTable(file, stored, content); {
	case errors.Is(err, checkpoint.ErrUnknownUnitTable):
		err := c.Repository.Download(ctx, checkpoint.Manifest{ID: manifest.ID, Files: []checkpoint.File{file}}, c.FS, c.Directory, byteCount)
		return errors.Join(err, c.writeFile(stored.Name+completeSuffix, nil))
	case err != nil:
		return err
	}
	return errors.Join(c.writeFile(stored.Name, content), c.writeFile(file.Name, nil))
}

// readMarker returns the manifest from which the partial database comes, or os.ErrNotExist if the database is whole.
func (c Config) readMarker() (checkpoint.Manifest, error) {
	encoded, err := c.readFile(mvcc.PartialMarkerName)
	if err != nil {
		return checkpoint.Manifest{}, err
	}
	return checkpoint.DecodeManifest(encoded)
}

// loadPartialFile returns nil if file needs no download.
func (c Config) loadPartialFile(manifest checkpoint.Manifest, file checkpoint.File, sortedNames []string, totalUnallocatedBytes *atomic.Int64) (*partialFile, error) {
	stored, hasTable := manifest.FindUnitTable(file)
	_, isComplete := slices.BinarySearch(sortedNames, stored.Name+completeSuffix)
	// The database has removed a missing file, or else reports it.
	if _, exists := slices.BinarySearch(sortedNames, file.Name); !hasTable || isComplete || !exists {
		return nil, nil
	}
	content, err := c.readFile(stored.Name)
	if err != nil {
		return nil, err
	}
	table, err := checkpoint.DecodeUnitTable(file, stored, content)
	if err != nil {
		return nil, fmt.Errorf("local copy of a unit table: %s", err.Error()) // The checkpoint is not damaged.
	}
	return newPartialFile(c.FS, c.getPath(file.Name), file, table, totalUnallocatedBytes)
}

// markComplete makes the whole file durable, so that a restart does not verify it again.
func (c Config) markComplete(file *partialFile) error {
	if err := file.access(vfs.File.Sync); err != nil {
		return err
	}
	if file.isForgotten.Load() {
		return nil // It may have holes, and a crash may undo its removal.
	}
	tablePath := c.getPath(file.stored.FormatUnitTableName())
	return c.FS.Rename(tablePath, tablePath+completeSuffix)
}

// removeMarker makes the database a whole one. Each of its blob files must be complete or forgotten.
func (c Config) removeMarker() error {
	if err := c.FS.Remove(c.getPath(mvcc.PartialMarkerName)); err != nil {
		return err
	}
	if err := localfs.SyncDirectory(c.FS, c.Directory); err != nil {
		return err
	}
	c.removeUnitTables()
	return nil
}

// removeUnitTables ignores errors, because a table that remains in a whole database only takes space.
func (c Config) removeUnitTables() {
	names, _ := c.FS.List(c.Directory)
	for _, name := range names {
		if checkpoint.IsUnitTable(strings.TrimSuffix(name, completeSuffix)) {
			_ = c.FS.Remove(c.getPath(name))
		}
	}
}

func (c Config) getPath(name string) string { return c.FS.PathJoin(c.Directory, name) }

func (c Config) writeFile(name string, content []byte) error {
	file, err := c.FS.Create(c.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if len(content) > 0 {
		_, err = file.Write(content)
		err = errors.Join(err, file.Sync())
	}
	return errors.Join(err, file.Close())
}

func (c Config) readFile(name string) ([]byte, error) {
	file, err := c.FS.Open(c.getPath(name))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}
