package checkpoint

import (
	"context"
	"math"

	"github.com/nilvane/tailrace/internal/state/catalog"
)

// SeedID is the checkpoint from which a restored or imported cluster starts.
const SeedID = 1

// UploadSeed uploads and reads back a snapshot at full speed, and lists it as
// verified. The prefix must have no members yet. It uses only the Scheduler,
// Repository, Logger, FS, Directory, WriteSnapshot, GetRevisionAndDate and ValidateFile of config.
func UploadSeed(ctx context.Context, config Config) (Manifest, error) {
	config.Policy = config.applyDefaults()
	transfer := &upload{
		config: &config, limiter: &rateLimiter{scheduler: config.Scheduler, bytesPerSecond: math.MaxInt64}, progress: newProgressRecord(),
		writeObject: config.Repository.putObject, // A failed attempt may have left objects.
	}
	manifest, err := transfer.run(ctx, catalog.Checkpoint{ID: SeedID})
	if err != nil {
		return Manifest{}, err
	}
	return manifest, config.Repository.writeManifest(ctx, transfer.writeObject, FormatVerifiedKey(SeedID), manifest)
}
