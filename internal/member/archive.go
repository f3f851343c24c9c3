package member

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/ops/archive"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

const (
	// minReplayMemoryMiB leaves room for a second database, which no part of the budget covers.
	minReplayMemoryMiB = 1024
	// maxArchiveApplyLag is the lag at which an operator's reads of the bucket pause.
	maxArchiveApplyLag = 50 * time.Millisecond
)

func (m *member) newArchive(g *generation) *archive.Archive {
	return archive.New(archive.Config{
		Store: m.store, OpenLogBucket: m.logBuckets.OpenBucket, Machine: g.State(), Directory: filepath.Join(m.config.DataDirectory, datadir.InspectionName),
		CheckReplay:      func(byteCount int64) error { return m.checkReplayResources(g, byteCount) },
		IsStoreReachable: g.IsStoreReachable,
		IsBusy:           func() bool { return time.Duration(g.lag.applyLag.Load()) > maxArchiveApplyLag },
		IsAnswering: func(ctx context.Context, other registry.Member) bool {
			return other.ID == m.id || len(other.PeerURLs) > 0 && g.transport.IsAnswering(ctx, peer.Member{ID: other.ID, URL: other.PeerURLs[0]})
		},
	})
}

// checkReplayResources keeps a replay well away from the free space at which the member's disk counts as short.
func (m *member) checkReplayResources(g *generation, byteCount int64) error {
	const remedy = "ask another member, or replay on your own machine with --store"
	if totalMiB := m.memory.TotalBytes >> 20; totalMiB < minReplayMemoryMiB {
		return fmt.Errorf("a replay needs a member with %d MiB of memory, and this one has %d (%s)", minReplayMemoryMiB, totalMiB, remedy)
	}
	usage, err := vfs.Default.GetDiskUsage(m.config.DataDirectory)
	if err != nil {
		return err
	}
	neededBytes := byteCount + getDiskReserve(int64(usage.TotalBytes), g.diskBytes.get(g.State().Store().DiskBytes))*3/2
	if availableBytes := max(m.config.getAvailableBytes(usage), 0); availableBytes < neededBytes {
		return fmt.Errorf("the replay needs %d MiB of free space in the member's --data-dir, which has %d (%s)", neededBytes>>20, availableBytes>>20, remedy)
	}
	return nil
}
