package restore

import (
	"context"
	"time"
)

// A partial database rewrites no blob file, so it keeps all that the log deletes, and no alarm can refuse a committed entry.
// Apply therefore waits for the download before it takes the space that the download needs.
const (
	// A replay leaves an eighth of the disk, but at most maxReplayReserveBytes, which is where a member refuses puts.
	// A member that serves leaves half as much, so that those refusals come first.
	replayReserveDivisor  = 8
	maxReplayReserveBytes = 256 << 20
	spacePollInterval     = 250 * time.Millisecond
	// reclaimTimeout is how long the replay waits for more space after the last gain.
	reclaimTimeout = 3 * time.Second
)

// measureSpace returns the free bytes that the download does not need. Without a figure, both results are 0.
func (d *Database) measureSpace() (spareBytes, reserveBytes int64) {
	usage, err := d.config.Directory.FS().GetDiskUsage(d.config.Directory.Path())
	if err != nil || usage.TotalBytes == 0 {
		return 0, 0
	}
	return int64(usage.AvailBytes) - d.download.GetProgress().UnallocatedBytes, min(int64(usage.TotalBytes)/replayReserveDivisor, maxReplayReserveBytes)
}

// WaitForSpace precedes each call of Apply. It returns only the error of ctx.
func (d *Database) WaitForSpace(ctx context.Context, hasCaughtUp bool) error {
	if d.download == nil || hasCaughtUp && d.download.IsComplete() || d.config.State.Deterministic {
		return nil
	}
	spareBytes, reserveBytes := d.measureSpace()
	if hasCaughtUp {
		reserveBytes /= 2
	}
	// A further reclaim follows only after the replay has taken more space.
	if spareBytes >= reserveBytes || d.hasReclaimed && spareBytes > d.reclaimedSpareBytes-reserveBytes/4 {
		return nil
	}
	if !d.download.IsComplete() {
		d.config.Logger.Warn("the disk is almost full, so the log waits for the end of the download", "spare_bytes", spareBytes)
		d.download.RequireFullSpeed()
	}
	for hasEnded := false; !hasEnded && ctx.Err() == nil; {
		hasEnded = d.download.WaitForEnd(spacePollInterval)
	}
	if d.download.IsComplete() && ctx.Err() == nil {
		d.reclaimSpace(ctx)
	}
	return ctx.Err()
}

// reclaimSpace gives Pebble the time for the rewrites that it has postponed.
func (d *Database) reclaimSpace(ctx context.Context) {
	if err := d.machine.Store().ReclaimSpace(ctx); err != nil {
		return // Apply reports a failure of the store.
	}
	mostBytes, reserveBytes := d.measureSpace()
	for gainedAt := d.config.Scheduler.Now(); mostBytes < 2*reserveBytes && d.config.Scheduler.Now()-gainedAt < reclaimTimeout; {
		if d.config.Scheduler.Sleep(ctx, spacePollInterval) != nil {
			return
		}
		if spareBytes, _ := d.measureSpace(); spareBytes > mostBytes {
			mostBytes, gainedAt = spareBytes, d.config.Scheduler.Now()
		}
	}
	d.hasReclaimed, d.reclaimedSpareBytes = true, mostBytes
}
