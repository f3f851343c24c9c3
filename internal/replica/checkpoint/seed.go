package checkpoint

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// SeedID is the checkpoint from which a restored or imported cluster starts.
const SeedID = 1

// IsSeedManifestKey reports whether key is that of a copy of the seed's manifest, which is the same in all clusters.
func IsSeedManifestKey(key string) bool {
	return key == formatManifestKey(SeedID) || key == FormatVerifiedKey(SeedID)
}

// seedConcurrency is high because no member shares the link with the upload.
const seedConcurrency = 16

// SeedUpload writes the first checkpoint of a prefix that has no members yet, at full speed.
// The database may still change: each Stage uploads only the files that are new since the last.
type SeedUpload struct {
	transfer upload
	manifest Manifest
	// stagedFiles holds, by name, the immutable files and unit tables that are in the bucket.
	stagedFiles map[string]File
}

// NewSeedUpload uses only the Scheduler, Repository, Logger, FS, Directory, WriteSnapshot, GetRevisionAndDate, ValidateFile and FindIndexOffset of config.
func NewSeedUpload(config Config) *SeedUpload {
	config.Policy = config.applyDefaults()
	return &SeedUpload{stagedFiles: map[string]File{}, transfer: upload{
		config: &config, limiter: &rateLimiter{scheduler: config.Scheduler, bytesPerSecond: math.MaxInt64}, progress: newProgressRecord(),
		writeObject: config.Repository.createObject, // A late PUT must not replace an object of the prefix's next cluster.
	}}
}

// SetKeyTag sets File.KeyTag of all files. It must precede the first Stage.
func (s *SeedUpload) SetKeyTag(keyTag string) { s.transfer.keyTag = keyTag }

// Stage takes a snapshot, and uploads and reads back its immutable files. The others wait for
// Publish: their names repeat from one snapshot to the next, and no object is overwritten.
func (s *SeedUpload) Stage(ctx context.Context) (err error) {
	config := s.transfer.config
	if err := config.FS.RemoveAll(config.Directory); err != nil {
		return err
	}
	s.manifest = Manifest{ClusterID: config.Repository.clusterID, ID: SeedID}
	if s.manifest.Position, s.manifest.Hash, err = config.WriteSnapshot(config.Directory); err != nil {
		return fmt.Errorf("write snapshot: %w", err)
	}
	if config.GetRevisionAndDate != nil {
		s.manifest.MaxRevision, s.manifest.MaxDate = config.GetRevisionAndDate()
	}
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		s.manifest.Files = append(s.manifest.Files, File{Name: name})
	}
	if err := s.storeFiles(ctx, true); err != nil {
		return err
	}
	previousFiles := s.stagedFiles
	s.stagedFiles = indexFiles(s.manifest.Files)
	maps.DeleteFunc(s.stagedFiles, func(name string, _ File) bool { return !isImmutable(name) && !IsUnitTable(name) })
	return s.deleteObsoleteFiles(ctx, previousFiles)
}

// storeFiles completes the manifest's files of one kind.
func (s *SeedUpload) storeFiles(ctx context.Context, areImmutable bool) error {
	config, files := s.transfer.config, s.manifest.Files
	unitTables := make([]File, len(files))
	err := scheduler.ForEach(ctx, config.Scheduler, len(files), seedConcurrency, func(ctx context.Context, index int) (err error) {
		name := files[index].Name
		if IsUnitTable(name) || isImmutable(name) != areImmutable {
			return nil
		}
		if staged, isStaged := s.stagedFiles[name]; isStaged {
			files[index], unitTables[index] = staged, s.stagedFiles[staged.FormatUnitTableName()]
			return nil
		}
		path := config.FS.PathJoin(config.Directory, name)
		if files[index], err = s.transfer.storeFile(ctx, path, SeedID); err == nil {
			unitTables[index], err = s.transfer.storeUnitTable(ctx, path, files[index], SeedID)
		}
		return err
	})
	s.manifest.Files = mergeUnitTables(files, unitTables)
	return err
}

// deleteObsoleteFiles deletes those of previousFiles that the database has compacted away.
func (s *SeedUpload) deleteObsoleteFiles(ctx context.Context, previousFiles map[string]File) error {
	var keys []string
	for name, file := range previousFiles {
		if _, isStaged := s.stagedFiles[name]; !isStaged {
			for index := range file.countChunks() {
				keys = append(keys, file.formatChunkKey(index))
			}
		}
	}
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(keys)
	return s.transfer.config.Repository.store.Delete(ctx, keys...)
}

// Publish completes the snapshot of the last Stage, and lists it as verified. It may be called once.
func (s *SeedUpload) Publish(ctx context.Context) (Manifest, error) {
	if err := s.storeFiles(ctx, false); err != nil {
		return Manifest{}, err
	}
	config, keys := s.transfer.config, []string{formatManifestKey(SeedID), FormatVerifiedKey(SeedID)}
	return s.manifest, scheduler.ForEach(ctx, config.Scheduler, len(keys), len(keys), func(ctx context.Context, index int) error {
		return config.Repository.writeManifest(ctx, s.transfer.writeObject, keys[index], s.manifest)
	})
}
