package registry

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// maxSilentRecordCount bounds how many records of dead members are read, and kept beyond the log retention.
	maxSilentRecordCount = 64
	// modificationTimeError covers the rounding of LastModified and of the store's time.
	modificationTimeError = 3 * time.Second
)

// cachedRecord is a record and the listed object from which it was read.
type cachedRecord struct {
	Record
	object objectstore.ObjectInfo
	readAt time.Duration
	// isSettled is set if a newer version would have another LastModified, and isReusable if also the member was not running.
	isSettled, isReusable bool
	// isUnreadable means that Record is that of an earlier version, or the zero value.
	isUnreadable bool
}

func (c cachedRecord) hasVersion(object objectstore.ObjectInfo) bool {
	return c.object.Size == object.Size && c.object.LastModified.Equal(object.LastModified)
}

// refreshRecords sends at most one GET for each running member, and one for a dead member's whole remaining lifetime.
func (r *Registry) refreshRecords(ctx context.Context) error {
	r.mutex.Lock()
	refreshed, requests := r.nextRefresh, r.rotation
	r.nextRefresh, r.rotation = nil, rotation{allRecordsUntil: requests.allRecordsUntil}
	r.mutex.Unlock()
	objects, unreadableKeys, err := r.listWithLiveMembers(ctx)
	if err != nil {
		return err
	}
	selected, surplus := selectObjects(objects, r.config.Clock.EstimateTime())
	loaded, deferredKeys := make([]cachedRecord, len(selected)), r.selectDeferredKeys(selected, requests)
	err = scheduler.ForEach(ctx, r.config.Scheduler, len(selected), readConcurrency, func(ctx context.Context, index int) (err error) {
		if object := selected[index]; deferredKeys[object.Key] {
			loaded[index] = r.deferRecord(object)
		} else {
			loaded[index], err = r.loadRecord(ctx, object, unreadableKeys[object.Key])
		}
		return err
	})
	if err != nil {
		return err
	}
	r.publishRecords(loaded)
	if refreshed != nil {
		refreshed.Open()
	}
	// If this races with the member's return, its next heartbeat restores the record.
	return r.store.DeleteGarbage(ctx, r.findExpiredKeys(loaded, surplus), nil)
}

// selectObjects splits objects into those to read, and the oldest silent ones.
func selectObjects(objects []objectstore.ObjectInfo, now time.Time) (selected, surplus []objectstore.ObjectInfo) {
	slices.SortStableFunc(objects, func(left, right objectstore.ObjectInfo) int {
		return cmp.Compare(measureAge(now, left.LastModified), measureAge(now, right.LastModified))
	})
	recentCount := 0
	for recentCount < len(objects) && measureAge(now, objects[recentCount].LastModified) < livenessTimeout+modificationTimeError {
		recentCount++
	}
	count := min(len(objects), recentCount+maxSilentRecordCount)
	return objects[:count], objects[count:]
}

func (r *Registry) loadRecord(ctx context.Context, object objectstore.ObjectInfo, isUnreadable bool) (cachedRecord, error) {
	if object.Key == FormatKey(r.config.Member.ID) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return cachedRecord{Record: r.lastRecord, object: object}, nil
	}
	cached := r.cachedRecords[object.Key]
	if cached.isReusable && cached.hasVersion(object) {
		return cached, nil
	}
	now := r.config.Clock.EstimateTime()
	record, err := Record{}, retry.ErrUnreadable
	if !isUnreadable {
		record, err = readRecordAt(ctx, r.store, object.Key)
	}
	if errors.Is(err, retry.ErrUnreadable) {
		return cachedRecord{Record: cached.Record, object: object, readAt: r.config.Scheduler.Now(), isUnreadable: true}, nil
	}
	isSettled := record.ID != 0 && measureAge(now, object.LastModified) > modificationTimeError
	return cachedRecord{record, object, r.config.Scheduler.Now(), isSettled, isSettled && !record.IsLive(now), false}, err
}

func (r *Registry) publishRecords(loaded []cachedRecord) {
	now, self := r.config.Clock.EstimateTime(), r.config.Member
	cachedRecords, liveMembers := map[string]cachedRecord{}, []Member{self}
	var records []Record
	var unreadableKeys []string
	for _, current := range loaded {
		if cachedRecords[current.object.Key] = current; current.isUnreadable {
			unreadableKeys = append(unreadableKeys, current.object.Key)
		}
		if current.ID == 0 || !current.belongsTo(r.config.ClusterID) {
			continue
		}
		records = append(records, current.Record)
		if current.ID == self.ID || !current.IsLive(now) {
			continue
		}
		liveMembers = append(liveMembers, current.Member)
		isRewritten := r.cachedRecords != nil && !r.cachedRecords[current.object.Key].WrittenAt.Equal(current.WrittenAt)
		if isRewritten && current.Name == self.Name && !r.warnedIDs[current.ID] {
			r.warnedIDs[current.ID] = true
			r.config.Logger.Warn("another running member has the same --name (give each member its own)", "name", self.Name, "other_client_urls", current.ClientURLs)
		}
	}
	r.observeMisdatedWrites(loaded, now)
	r.observeEarlierReleases(loaded)
	r.cachedRecords = cachedRecords
	slices.SortFunc(records, func(left, right Record) int { return cmp.Compare(left.ID, right.ID) })
	slices.SortFunc(liveMembers, func(left, right Member) int { return cmp.Compare(left.ID, right.ID) })

	r.mutex.Lock()
	isChanged := !slices.EqualFunc(liveMembers, r.liveMembers, Member.isEqual)
	r.records, r.liveMembers, r.unreadableKeys = records, liveMembers, unreadableKeys
	r.updateAdvertisedMembers()
	r.mutex.Unlock()
	if isChanged && r.config.OnChange != nil {
		r.config.OnChange(liveMembers)
	}
}

// findExpiredKeys spares a record whose committed position this member has not
// reached, because it may be the only evidence that the log's end is missing.
// The surplus records are unread, so the newer silent ones stand in for them.
func (r *Registry) findExpiredKeys(loaded []cachedRecord, surplus []objectstore.ObjectInfo) (keys []string) {
	now, appliedPosition := r.config.Clock.EstimateTime(), r.getProgress().AppliedPosition
	hasReachedAll := true
	for _, current := range loaded {
		switch {
		case current.ID == 0 || current.ID == r.config.Member.ID || current.IsLive(now) || current.isUnreadable:
		case current.belongsTo(r.config.ClusterID) && current.CommittedPosition > appliedPosition:
			hasReachedAll = false
		case measureAge(now, current.WrittenAt) > max(minimumRecordLifetime, r.config.LogRetention) && !r.MayBeMisdated(current.Record):
			keys = append(keys, current.object.Key)
		}
	}
	for _, object := range surplus {
		if hasReachedAll && measureAge(now, object.LastModified) > r.config.LogRetention {
			keys = append(keys, object.Key)
		}
	}
	return keys
}
