package member

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// A member that is short reads the others' records at an interval that
	// doubles between these, because one member may stay short for days.
	minRecordInterval = 250 * time.Millisecond
	maxRecordInterval = 5 * time.Second
	// absenceTimeout exceeds the time between the records of a member whose log grows.
	absenceTimeout = 35 * time.Second
	// compactionInterval is also the least age of the history that the alarm
	// discards, so that watchers which keep up are not canceled.
	compactionInterval = time.Second
	minReclaimInterval = 2 * time.Second
	// repeatedReclaimDelay exceeds the age from which a blob file may be rewritten.
	repeatedReclaimDelay = 11 * time.Second
	idleEntryInterval    = 2 * time.Second
	emptyEntryTimeout    = 7 * time.Second
)

// startDiskAlarm takes this member's part in the cluster's response to full
// disks, until stop is called. All of it uses commands that any client with the
// root role could send, so it works at every feature version.
func (m *member) startDiskAlarm(ctx context.Context, g *generation) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	m.updateLeaseLimit(g)
	var tasks sync.WaitGroup
	tasks.Go(func() { g.runIdleEntries(ctx) })
	tasks.Go(func() { m.runSpaceQueries(ctx) })
	tasks.Go(func() { m.runAlarmUpdates(ctx, g) })
	tasks.Go(func() { m.runSpaceMonitor(ctx, g) })
	tasks.Go(func() { m.runAlarmCompactions(ctx, g) })
	tasks.Go(func() { m.runReclaims(ctx, g) })
	return func() {
		cancel()
		tasks.Wait()
	}
}

func sleep(ctx context.Context, duration time.Duration) (isRunning bool) {
	return scheduler.System{}.Sleep(ctx, duration) == nil
}

func (g *generation) proposeAsRoot(ctx context.Context, proposal command.Command) error {
	proposal.Identity = auth.Identity{User: auth.RootName}
	result, err := g.Replica.Propose(ctx, proposal)
	return cmp.Or(err, result.Err)
}

func (g *generation) commitEmptyEntry(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, emptyEntryTimeout)
	defer cancel()
	_, err := g.Replica.Propose(ctx, command.Command{LeaseExpire: &command.LeaseExpire{}})
	return err
}

// runSpaceQueries is a task of its own, because runAlarmUpdates waits for the store.
func (m *member) runSpaceQueries(ctx context.Context) {
	space := &m.peers.space
	for sleep(ctx, diskSampleInterval) {
		isShort := m.disk.isShort.Load()
		space.servesWithSpace.Store(!isShort && !m.registry.IsStandby())
		space.updateQueries(isShort, m.peers.sendToAll)
	}
	space.servesWithSpace.Store(false)
	space.updateQueries(false, nil)
}

// runAlarmUpdates keeps the alarm active exactly while every serving member is short.
func (m *member) runAlarmUpdates(ctx context.Context, g *generation) {
	// pastPosition was applied at least absenceTimeout ago.
	var pastPosition uint64
	recentPosition, sampledAt := g.State().Position(), time.Now()
	var recordInterval time.Duration
	var readAt time.Time
	var peers peerSpaceTracker
	commitEmptyEntry := func() error { return g.commitEmptyEntry(ctx) }
	for sleep(ctx, diskSampleInterval) {
		if m.registry.IsStandby() {
			continue // Its space is of no use to clients yet.
		}
		if time.Since(sampledAt) >= absenceTimeout {
			pastPosition, recentPosition, sampledAt = recentPosition, g.State().Position(), time.Now()
		}
		// runDiskMonitor stores isDiskAssessed after isShort. No space comes back before a download ends, and puts must not take what that needs.
		isAssessed := g.isDiskAssessed.Load() || g.State().Store().IsPartial()
		needsAlarm := m.disk.isShort.Load()
		if !needsAlarm {
			recordInterval, peers = 0, peerSpaceTracker{}
		} else {
			if time.Since(readAt) < recordInterval || m.registry.Refresh(ctx) != nil {
				continue
			}
			readAt, recordInterval = time.Now(), min(max(recordInterval*5/4, minRecordInterval), maxRecordInterval)
			needsAlarm = !peers.mayHaveSpace(m.registry.GetRecords(), m.id, m.store.EstimateTime(), pastPosition, commitEmptyEntry)
			// An answer only prevents the alarm. A peer with space lifts it itself.
			needsAlarm = needsAlarm && (g.State().HasDiskAlarm() || !m.peers.space.mayHavePeerWithSpace())
		}
		if needsAlarm == g.State().HasDiskAlarm() || needsAlarm && !isAssessed {
			continue
		}
		request := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: state.DiskAlarmMemberID, Alarm: pb.AlarmType_NOSPACE}
		if needsAlarm {
			request.Action = pb.AlarmRequest_ACTIVATE
		}
		switch err := g.proposeAsRoot(ctx, command.Command{Alarm: request}); {
		case err != nil:
			m.logger.Warn("cannot update the disk alarm", "action", request.Action, "error", err)
			sleep(ctx, minRecordInterval)
		case needsAlarm:
			m.logger.Error("every serving member is short of disk space: puts and lease grants are refused until one has space again",
				"auto_compaction", g.State().Settings().AutoCompaction)
		default:
			m.logger.Info("a serving member has disk space again: the alarm is lifted")
		}
	}
}

// hasPeerWithSpace ignores a peer below pastPosition, because the record of a
// member that has crashed stays live for longer than a disk takes to fill.
func hasPeerWithSpace(records []registry.Record, ownID uint64, now time.Time, pastPosition uint64) bool {
	return slices.ContainsFunc(records, func(record registry.Record) bool {
		return record.ID != ownID && record.IsReady && !record.IsStandby() && record.IsLive(now) && record.AppliedPosition >= pastPosition && !record.IsDiskShort
	})
}

// runAlarmCompactions discards history under the alarm, whatever the retention. During a download, that would free nothing.
func (m *member) runAlarmCompactions(ctx context.Context, g *generation) {
	hasAlarm := func() bool {
		return g.isDiskAssessed.Load() && g.State().HasDiskAlarm() && m.disk.isShort.Load() && g.Replica.IsStoreReachable()
	}
	var timer alarmTimer
	for revision := int64(0); timer.sampleFor(ctx, compactionInterval, hasAlarm); revision = g.State().Revision() {
		if !timer.isConfirmed(m.registry.GetRecords(), m.id) || !g.State().Settings().AutoCompaction || revision <= max(g.State().Store().CompactedRevision(), 0) {
			continue
		}
		switch err := g.proposeAsRoot(ctx, command.Command{Compact: &pb.CompactionRequest{Revision: revision}}); {
		case err == nil:
			m.logger.Warn("compacted the history to free disk space", "revision", revision)
		case !errors.Is(err, mvcc.ErrCompacted): // Another member was first.
			m.logger.Warn("cannot compact the history", "revision", revision, "error", err)
		}
	}
}

// runIdleEntries advances the time of an idle log while space is short, because history
// and stored responses age only with it, and the shortage refuses the writes that would.
func (g *generation) runIdleEntries(ctx context.Context) {
	for position := g.State().Position(); sleep(ctx, idleEntryInterval); position = g.State().Position() {
		if g.State().IsWaitingForLogTime() && g.GetCommittedPosition() <= position {
			_ = g.commitEmptyEntry(ctx) // The next iteration retries.
		}
	}
}

// runReclaims frees the space of compacted history and evicted responses on a short disk. Pebble
// would otherwise wait for more writes, which the alarm refuses.
func (m *member) runReclaims(ctx context.Context, g *generation) {
	machine := g.State()
	store, reclaimedRevision := machine.Store(), int64(-1)
	var peakChunkCount int64
	// repeatAt is zero unless a second pass is due, for the blob files that were too young for the first.
	var repeatAt time.Time
	for delay := minReclaimInterval; sleep(ctx, delay); {
		revision, chunkCount := store.GetCollectedRevision(), machine.CountResponseChunks()
		peakChunkCount = max(peakChunkCount, chunkCount)
		isReclaimed := revision <= reclaimedRevision && chunkCount == peakChunkCount
		if !m.disk.isShort.Load() || store.IsPartial() || isReclaimed && (repeatAt.IsZero() || time.Now().Before(repeatAt)) {
			delay = diskSampleInterval
			continue
		}
		// The snapshot of the last entry retains the rows that the collector has removed since.
		commitErr := g.commitEmptyEntry(ctx)
		startedAt := time.Now()
		if err := store.ReclaimSpace(ctx); err == nil && commitErr == nil {
			if reclaimedRevision, peakChunkCount, repeatAt = revision, chunkCount, (time.Time{}); !isReclaimed {
				repeatAt = time.Now().Add(repeatedReclaimDelay)
			}
		} else if err != nil && ctx.Err() == nil {
			m.logger.Warn("cannot reclaim disk space", "error", err)
		}
		delay = max(minReclaimInterval, 4*time.Since(startedAt)) // It rewrites the whole index.
	}
}
