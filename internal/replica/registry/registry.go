package registry

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// With these intervals seven idle members send 0.35 PUT or LIST and 0.8 GET
	// a second, which costs $5.40 a month on S3.
	idleHeartbeatInterval = 30 * time.Second
	idleRefreshInterval   = 60 * time.Second
	// busyInterval replaces both during a restore, and once the member has
	// applied busyPositionCount entries, which cost far more than a record.
	busyInterval      = 5 * time.Second
	busyPositionCount = 100
	minimumInterval   = 250 * time.Millisecond
	livenessTimeout   = 3 * idleHeartbeatInterval
	// minimumRecordLifetime is how long the record of a silent member is kept.
	minimumRecordLifetime = time.Hour
	requestTimeout        = 2 * time.Second
)

// Config configures a Registry.
type Config struct {
	Scheduler scheduler.Scheduler
	Store     objectstore.Store
	Clock     objectstore.Clock
	Logger    *slog.Logger
	ClusterID uint64
	Member    Member
	// LogRetention is how long a silent member holds the log back.
	LogRetention time.Duration
	// GetStatistics, if set, supplies Record.Statistics for each heartbeat.
	GetStatistics func() map[string]float64
	// ListMissingLinks, if set, supplies Record.MissingLinks for each heartbeat.
	ListMissingLinks func() []uint64
	// OnChange, if set, receives the live members after each change. It must not block.
	OnChange func([]Member)
	// OnDuplicate, if set, reports that a process that started earlier is running
	// with the same member ID. It must not block.
	OnDuplicate func(other Member)
}

// Registry writes this member's record and caches those of all members. It
// outlives replica generations.
type Registry struct {
	config             Config
	store              retry.Store
	heartbeatRequested scheduler.Signal
	refreshRequested   scheduler.Signal

	space         atomic.Pointer[Space]
	isSpaceUrgent atomic.Bool

	mutex       sync.Mutex
	progress    Progress
	records     []Record
	liveMembers []Member
	// unreadableKeys and tailSeenAt are the results of GetUnreadableKeys and GetTailSeenAt.
	unreadableKeys []string
	tailSeenAt     time.Time
	// nextRefresh opens when the next refresh to start has finished. It is nil
	// unless one was requested.
	nextRefresh scheduler.Latch
	rotation    rotation

	advertisedMembers []Member
	heartbeats        heartbeatRun

	// misdatedWriteSeenAt is the result of observeMisdatedWrites, by member ID.
	misdatedWriteSeenAt map[uint64]time.Duration
	// earlierReleaseSeenAt is the result of observeEarlierReleases, by member ID.
	earlierReleaseSeenAt map[uint64]time.Duration
	// lastRecord is changed only by the heartbeat task, which reads it without mutex.
	lastRecord Record

	// foreignRecord belongs to the heartbeat task; see checkDuplicate.
	foreignRecord Record
	// cachedRecords, warnedIDs and nextRotationAt belong to the refresh task. cachedRecords is nil before the first refresh.
	cachedRecords  map[string]cachedRecord
	warnedIDs      map[uint64]bool
	nextRotationAt time.Duration
}

// New returns a registry that lists only this member until Run has read the bucket.
func New(config Config) *Registry {
	return &Registry{
		config:             config,
		store:              retry.Store{Scheduler: config.Scheduler, Store: config.Store, Clock: config.Clock, Logger: config.Logger, Timeout: requestTimeout},
		heartbeatRequested: config.Scheduler.NewSignal(),
		refreshRequested:   config.Scheduler.NewSignal(),
		liveMembers:        []Member{config.Member},
		advertisedMembers:  []Member{config.Member},
		warnedIDs:          map[uint64]bool{},
		lastRecord: Record{
			FormatVersion: formatVersion, ClusterID: config.ClusterID, Incarnation: max(config.Scheduler.Uint64(), 1), Member: config.Member,
		},
	}
}

// SetProgress sets what the next heartbeat reports. A change of anything but
// the positions and byte count is reported at once.
func (r *Registry) SetProgress(progress Progress) {
	r.mutex.Lock()
	previous := r.progress
	progress.IsDiskShort, progress.IsLagging = previous.IsDiskShort, previous.IsLagging
	progress.IsServingEarly = previous.IsServingEarly && (progress.IsReady || !previous.IsReady) && progress.RestoringCheckpointID != 0
	r.progress = progress
	r.mutex.Unlock()
	if progress.hasOtherPhase(previous) {
		r.heartbeatRequested.Notify()
	}
}

// SetTailSeenAt sets the store's time at which this member last knew the end of the log.
func (r *Registry) SetTailSeenAt(seenAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tailSeenAt = seenAt
}

// GetTailSeenAt returns the last argument of SetTailSeenAt, or the zero time.
func (r *Registry) GetTailSeenAt() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.tailSeenAt
}

// GetUnreadableKeys returns the keys of the records that the last refresh could not read. The caller must not modify the result.
func (r *Registry) GetUnreadableKeys() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.unreadableKeys
}

// GetName returns the name of this member.
func (r *Registry) GetName() string { return r.config.Member.Name }

func (r *Registry) getProgress() Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress
}

// GetLiveMembers returns the members that were live at the last refresh, in
// order of ID. This member is always one. The caller must not modify the result.
func (r *Registry) GetLiveMembers() []Member {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.liveMembers
}

// GetRecords returns the records of the last refresh in order of ID: all recent
// ones, and the newest maxSilentRecordCount others. In a large cluster a healthy member's
// Progress may be older (see rotation). The caller must not modify the result.
func (r *Registry) GetRecords() []Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.records
}

// RequestRefresh makes Run read the bucket soon. Requests coalesce.
func (r *Registry) RequestRefresh() { r.getNextRefresh(false) }

// Refresh waits until Run has completed a refresh of all records that began after the call.
func (r *Registry) Refresh(ctx context.Context) error { return r.getNextRefresh(true).Wait(ctx) }

func (r *Registry) getNextRefresh(needsAllRecords bool) scheduler.Latch {
	r.mutex.Lock()
	r.rotation.needsAllRecords = r.rotation.needsAllRecords || needsAllRecords
	if r.nextRefresh == nil {
		r.nextRefresh = r.config.Scheduler.NewLatch()
	}
	latch := r.nextRefresh
	r.mutex.Unlock()
	r.refreshRequested.Notify()
	return latch
}

// Run sends heartbeats and refreshes the cache until ctx ends.
func (r *Registry) Run(ctx context.Context) error {
	if err := r.adoptPreviousRecord(ctx); err != nil {
		return err
	}
	// Writing first makes one of two members that start together see the other.
	if err := r.writeRecord(ctx, false); err != nil {
		return err
	}
	group, ctx := scheduler.NewGroup(ctx, r.config.Scheduler)
	group.Go(func() error { return r.runHeartbeats(ctx) })
	group.Go(func() error { return r.runRefreshes(ctx) })
	return group.Wait()
}

func (r *Registry) runRefreshes(ctx context.Context) error {
	isRequested := func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.nextRefresh != nil
	}
	// Members tend to start together, so the first refreshes are closer.
	for interval := time.Second; ; interval = min(2*interval, idleRefreshInterval) {
		if err := r.refreshRecords(ctx); err != nil {
			return err
		}
		if err := r.config.Scheduler.Sleep(ctx, minimumInterval); err != nil {
			return err
		}
		if err := r.waitUntilDue(ctx, r.refreshRequested, interval, isRequested); err != nil {
			return err
		}
	}
}

// waitUntilDue returns after idleInterval, or earlier on request or if the member is busy.
func (r *Registry) waitUntilDue(ctx context.Context, requested scheduler.Signal, idleInterval time.Duration, isRequested func() bool) error {
	startTime, startPosition := r.config.Scheduler.Now(), r.getProgress().AppliedPosition
	// A member must report several times within the retention to hold the log back.
	reportInterval := max(r.config.LogRetention/4, minimumInterval)
	for !isRequested() {
		if err := requested.Wait(ctx, min(busyInterval, reportInterval, idleInterval)); err != nil {
			return err
		}
		progress, elapsed := r.getProgress(), r.config.Scheduler.Now()-startTime
		isBusy := progress.RestoringCheckpointID != 0 || progress.AppliedPosition >= startPosition+busyPositionCount && r.hasBusyIntervalPassed(elapsed)
		if elapsed >= idleInterval || isBusy || (elapsed >= reportInterval && progress.AppliedPosition != startPosition) {
			break
		}
	}
	return nil
}
