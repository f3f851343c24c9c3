package member

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	diskSampleInterval = 100 * time.Millisecond
	// databaseSampleInterval is longer, because the database's size takes Pebble's mutex.
	databaseSampleInterval = 5 * time.Second
	// baseReserveBytes holds the flush of all memtables.
	baseReserveBytes = 512 << 20
	// maxMinFreeDiskPercent leaves room for the largest reserve.
	maxMinFreeDiskPercent = 50

	// The ballast file is deleted after the disk has filled. Pebble must write a
	// manifest before it deletes the output of the flush or compaction that failed.
	ballastName     = "ballast"
	minBallastBytes = 4 << 20
)

var (
	errDiskShort = errors.New("the file system of --data-dir has too little free space")
	// errDiskCritical is Unavailable, because another member may have space.
	errDiskCritical    = status.Error(codes.Unavailable, "tailrace: this member's disk is almost full, so it accepts no puts or lease grants")
	errNoResponseSpace = status.Error(codes.Unavailable,
		"tailrace: this member's disk is almost full, so it cannot store the response for a request ID; omit prev_kv and ranges from the write")
)

// diskState is the latest assessment of this member's disk. Apply never reads it.
type diskState struct {
	isShort, isCritical atomic.Bool
	unallocatedBytes    atomic.Int64
}

// getDiskReserve returns the free space below which a disk is short. It allows
// for compactions, which write their output before they delete their input.
func getDiskReserve(diskBytes, databaseBytes int64) int64 {
	return min(diskBytes/4, baseReserveBytes+databaseBytes/8)
}

// getAvailableBytes returns the free space above --min-free-disk-percent. It may be negative.
func (c *Config) getAvailableBytes(usage vfs.DiskUsage) int64 {
	return int64(usage.AvailBytes) - int64(usage.TotalBytes)/100*int64(c.MinFreeDiskPercent)
}

// runDiskMonitor assesses the disk until ctx ends.
func (m *member) runDiskMonitor(ctx context.Context) error {
	ticker := time.NewTicker(diskSampleInterval)
	defer ticker.Stop()
	m.registry.SetDiskShort(m.disk.isShort.Load())
	// unallocatedBytes is what the rest of a download will take. It outlasts a generation, as the partial database does.
	var databaseBytes, unallocatedBytes int64
	var sampledAt time.Time
	for ; ctx.Err() == nil; <-ticker.C {
		g := m.current.Load()
		if g != nil && time.Since(sampledAt) >= databaseSampleInterval {
			databaseBytes, sampledAt = g.State().Store().DiskBytes(), time.Now()
		}
		hasReleasedReplaced := g != nil && g.HasReleasedReplacedState()
		usage, err := vfs.Default.GetDiskUsage(m.config.DataDirectory)
		if err != nil || usage.TotalBytes == 0 {
			continue // The database reports a directory that fails.
		}
		if g != nil {
			unallocatedBytes = g.GetDownloadProgress().UnallocatedBytes
		}
		availableBytes, reserveBytes := m.config.getAvailableBytes(usage)-unallocatedBytes, getDiskReserve(int64(usage.TotalBytes), databaseBytes)
		// A shortage ends only well above the reserve, also after a restart, so that it does not flap.
		wasShort := m.disk.isShort.Load()
		isShort := availableBytes < reserveBytes || (wasShort || g != nil && g.State().HasDiskAlarm()) && availableBytes < reserveBytes*5/4
		m.disk.isCritical.Store(availableBytes < reserveBytes/2)
		m.disk.isShort.Store(isShort)
		m.disk.unallocatedBytes.Store(unallocatedBytes)
		if hasReleasedReplaced {
			g.isDiskAssessed.Store(true)
		}
		if isShort == wasShort {
			continue
		}
		m.registry.SetDiskShort(isShort)
		if isShort {
			m.logger.Warn("the disk is short of space", "data_dir", m.config.DataDirectory, "available_bytes", availableBytes, "download_bytes", unallocatedBytes, "reserve_bytes", reserveBytes)
			if advice := datadir.DescribeKeptDatabases(vfs.Default, m.config.DataDirectory); advice != "" {
				m.logger.Warn("an earlier database takes up disk space", "advice", advice)
			}
			m.createBallast(databaseBytes)
		} else {
			m.logger.Info("the disk has enough space again", "available_bytes", availableBytes)
			m.releaseBallast()
		}
	}
	return ctx.Err()
}

// reportNeededDiskSpace logs the size at which the disk would not be short, unless it has that size.
func (m *member) reportNeededDiskSpace() {
	usage, err := vfs.Default.GetDiskUsage(m.config.DataDirectory)
	if err != nil || !m.disk.isShort.Load() {
		return
	}
	usedBytes := int64(usage.TotalBytes-usage.AvailBytes) + m.disk.unallocatedBytes.Load()
	m.logger.Error("the file system of --data-dir is too small; enlarge it, or move the directory",
		"size_mib", usage.TotalBytes>>20, "needed_size_mib", (usedBytes+getDiskReserve(math.MaxInt64, usedBytes)*5/4)*100/int64(100-m.config.MinFreeDiskPercent)>>20)
}

// createBallast does nothing unless the disk is short. It also follows each
// open, because the replay may fill the disk again.
func (m *member) createBallast(databaseBytes int64) {
	usage, err := vfs.Default.GetDiskUsage(m.config.DataDirectory)
	if err != nil || !m.disk.isShort.Load() {
		return
	}
	byteCount := min(minBallastBytes+databaseBytes/1024, int64(usage.AvailBytes))
	file, err := vfs.Default.Create(filepath.Join(m.config.DataDirectory, ballastName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, byteCount), file.Close())
	}
	if err != nil {
		m.logger.Warn("cannot reserve space for opening the database on a full disk", "error", err)
	}
}

func (m *member) releaseBallast() {
	if err := os.Remove(filepath.Join(m.config.DataDirectory, ballastName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		m.logger.Warn("cannot delete the ballast file", "error", err)
	}
}

// checkDisk fails the readiness of a member that is short of space alone. Under
// the alarm all are short, and must keep serving reads, deletes and renewals.
func (m *member) checkDisk() error {
	if g := m.current.Load(); g != nil && m.disk.isShort.Load() && !g.State().HasDiskAlarm() {
		return errDiskShort
	}
	return nil
}

// checkGrowth refuses what would fill the disks or the memory of all members, where apply would not.
// That includes a fast writer before the alarm is in the log.
func (g *generation) checkGrowth(proposal *command.Command) error {
	if g.disk.isCritical.Load() && !g.State().HasDiskAlarm() {
		switch {
		case state.IsGrowth(proposal):
			return errDiskCritical
		case state.MayStoreLargeResponse(proposal):
			return errNoResponseSpace
		}
	}
	return g.checkLeaseLimit(proposal.LeaseGrant)
}

// Propose implements api.Backend.
func (g *generation) Propose(ctx context.Context, proposal command.Command) (state.Result, error) {
	pending, index, err := g.StartProposal(proposal)
	if err != nil {
		return state.Result{}, err
	}
	results, err := pending.Wait(ctx)
	if err != nil {
		return state.Result{}, err
	}
	return results[index], nil
}

// StartProposal implements api.Backend.
func (g *generation) StartProposal(proposal command.Command) (pending replica.Pending, index int, err error) {
	if err := g.checkGrowth(&proposal); err != nil {
		if proposal.RequestID == "" {
			return nil, 0, err
		}
		return &refusedProposal{g, proposal, err}, 0, nil
	}
	return g.Replica.StartProposal(proposal)
}
