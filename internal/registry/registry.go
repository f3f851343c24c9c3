package registry

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/retry"
	"github.com/nilvane/tailrace/internal/scheduler"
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
	Logger    *slog.Logger
	Member    Member
	// LogRetention is how long a silent member holds the log back.
	LogRetention time.Duration
	// GetStatistics, if set, supplies Record.Statistics for each heartbeat.
	GetStatistics func() map[string]float64
	// OnChange, if set, receives the live members after each change. It must not block.
	OnChange func([]Member)
}

// Registry writes this member's record and caches those of all members. It
// outlives replica generations.
type Registry struct {
	config             Config
	store              retry.Store
	heartbeatRequested scheduler.Signal
	refreshRequested   scheduler.Signal

	mutex       sync.Mutex
	progress    Progress
	records     []Record
	liveMembers []Member
	// nextRefresh opens when the next refresh to start has finished. It is nil
	// unless one was requested.
	nextRefresh scheduler.Latch

	// lastRecord belongs to the heartbeat task.
	lastRecord Record
}

// New returns a registry that lists only this member until Run has read the bucket.
func New(config Config) *Registry {
	return &Registry{
		config:             config,
		store:              retry.Store{Scheduler: config.Scheduler, Store: config.Store, Logger: config.Logger, Timeout: requestTimeout},
		heartbeatRequested: config.Scheduler.NewSignal(),
		refreshRequested:   config.Scheduler.NewSignal(),
		liveMembers:        []Member{config.Member},
	}
}

// SetProgress sets what the next heartbeat reports. A change of anything but
// the positions and byte count is reported at once.
func (r *Registry) SetProgress(progress Progress) {
	r.mutex.Lock()
	previous := r.progress
	r.progress = progress
	r.mutex.Unlock()
	if progress.hasOtherPhase(previous) {
		r.heartbeatRequested.Notify()
	}
}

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

// GetRecords returns the records of the last refresh, live or not, in order of
// ID. The caller must not modify the result.
func (r *Registry) GetRecords() []Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.records
}

// RequestRefresh makes Run read the bucket soon. Requests coalesce.
func (r *Registry) RequestRefresh() { r.getNextRefresh() }

// Refresh waits until Run has completed a refresh that began after the call.
func (r *Registry) Refresh(ctx context.Context) error { return r.getNextRefresh().Wait(ctx) }

func (r *Registry) getNextRefresh() scheduler.Latch {
	r.mutex.Lock()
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
	// Writing first makes one of two members that start together see the other.
	if err := r.writeRecord(ctx, false); err != nil {
		return err
	}
	group, ctx := scheduler.NewGroup(ctx, r.config.Scheduler)
	group.Go(func() error { return r.runHeartbeats(ctx) })
	group.Go(func() error { return r.runRefreshes(ctx) })
	return group.Wait()
}

// MarkStopped removes this member from the live members. Call it after Run has
// returned. The record stays, and holds the log back for a restart.
func (r *Registry) MarkStopped(ctx context.Context) error { return r.writeRecord(ctx, true) }

func (r *Registry) runHeartbeats(ctx context.Context) error {
	isRequested := func() bool { return r.getProgress().hasOtherPhase(r.lastRecord.Progress) }
	for {
		if err := r.waitUntilDue(ctx, r.heartbeatRequested, idleHeartbeatInterval, isRequested); err != nil {
			return err
		}
		if err := r.writeRecord(ctx, false); err != nil {
			return err
		}
	}
}

func (r *Registry) runRefreshes(ctx context.Context) error {
	isRequested := func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.nextRefresh != nil
	}
	// Members tend to start together, so the first refreshes are closer.
	for interval := time.Second; ; interval = min(2*interval, idleRefreshInterval) {
		if err := r.readRecords(ctx); err != nil {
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
		isBusy := progress.RestoringCheckpointID != 0 || progress.AppliedPosition >= startPosition+busyPositionCount
		if elapsed >= idleInterval || isBusy || (elapsed >= reportInterval && progress.AppliedPosition != startPosition) {
			break
		}
	}
	return nil
}

func (r *Registry) writeRecord(ctx context.Context, isStopped bool) error {
	record := Record{FormatVersion: formatVersion, Member: r.config.Member, IsStopped: isStopped}
	if r.config.GetStatistics != nil {
		record.Statistics = r.config.GetStatistics()
	}
	key := formatKey(record.ID)
	if r.config.Store.EstimateTime().IsZero() {
		if _, err := r.store.List(ctx, key, 1); err != nil { // Any response sets the store's time.
			return err
		}
	}
	return r.store.Do(ctx, key, func(ctx context.Context) error {
		record.Progress, record.WrittenAt, record.ProgressedAt = r.getProgress(), r.config.Store.EstimateTime(), r.lastRecord.ProgressedAt
		if record.Progress != r.lastRecord.Progress {
			record.ProgressedAt = record.WrittenAt
		}
		body, err := json.Marshal(record)
		if err != nil {
			record.Statistics = nil // JSON has no NaN; the next attempt omits it.
			return fmt.Errorf("encode member record: %w", err)
		}
		r.lastRecord = record
		return r.config.Store.Put(ctx, key, body)
	})
}

func (r *Registry) readRecords(ctx context.Context) error {
	r.mutex.Lock()
	refreshed := r.nextRefresh
	r.nextRefresh = nil
	r.mutex.Unlock()
	records, err := ReadRecords(ctx, r.store)
	if err != nil {
		return err
	}
	now := r.config.Store.EstimateTime()
	liveMembers := []Member{r.config.Member}
	var expiredKeys []string
	for _, record := range records {
		switch {
		case record.ID == r.config.Member.ID:
		case record.IsLive(now):
			liveMembers = append(liveMembers, record.Member)
		case now.Sub(record.WrittenAt) > max(minimumRecordLifetime, r.config.LogRetention):
			expiredKeys = append(expiredKeys, formatKey(record.ID))
		}
	}
	slices.SortFunc(liveMembers, func(left, right Member) int { return cmp.Compare(left.ID, right.ID) })

	r.mutex.Lock()
	isChanged := !slices.EqualFunc(liveMembers, r.liveMembers, Member.isEqual)
	r.records, r.liveMembers = records, liveMembers
	r.mutex.Unlock()
	if isChanged && r.config.OnChange != nil {
		r.config.OnChange(liveMembers)
	}
	if refreshed != nil {
		refreshed.Open()
	}
	// If this races with the member's return, its next heartbeat restores the record.
	return r.store.Delete(ctx, expiredKeys...)
}
