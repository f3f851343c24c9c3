// Package registry keeps one record for each member in the bucket. Records
// serve discovery, status and the collector's floor; no promise depends on them.
package registry

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	keyPrefix       = "members/"
	formatVersion   = 1
	readConcurrency = 16
	// unreadableFailureCount is low, because every reader of a record either has a fallback that is always safe, or reads again.
	unreadableFailureCount = 4
	// maxClockError is how far the members' estimates of the store's time may differ.
	maxClockError = time.Minute
	// unstatedFeatureVersion is the newest one of the releases whose records state none.
	unstatedFeatureVersion = 2
)

// The keys in Record.Statistics of the member's recent store requests per second.
const (
	PutRateStatistic       = "store_puts_per_second"
	GetRateStatistic       = "store_gets_per_second"
	CrossZoneRateStatistic = "peer_cross_zone_bytes_per_second"
	LogPutRateStatistic    = "log_store_puts_per_second"
	LogGetRateStatistic    = "log_store_gets_per_second"
	LogCostRateStatistic   = "log_store_dollars_per_second"
)

// The keys in Record.Statistics of what remains of the download of a partial state.
const (
	DownloadBytesStatistic = "download_remaining_bytes"
	DownloadTimeStatistic  = "download_remaining_seconds"
)

// DeriveMemberID returns the non-zero ID of the member called name. A wiped
// member keeps its name, so it replaces its own record.
func DeriveMemberID(name string) uint64 { return max(xxhash.Sum64String(name), 1) }

// DeriveAlternateID returns the ID that the member called name uses if running
// members with the same name hold the IDs of all lower indexes. Index 0 gives DeriveMemberID.
func DeriveAlternateID(name string, index int) uint64 {
	if index == 0 {
		return DeriveMemberID(name)
	}
	return DeriveMemberID(fmt.Sprintf("%s\x00%d", name, index))
}

// Member is the part of a record that is fixed while a process runs.
type Member struct {
	ID         uint64   `json:"id"`
	Name       string   `json:"name"`
	Zone       string   `json:"zone"`
	ClientURLs []string `json:"client_urls"`
	PeerURLs   []string `json:"peer_urls"`
	Version    string   `json:"version"`
	// FeatureVersion is the newest one that the member can apply. Releases up to 0.1.2 omit it.
	FeatureVersion uint64 `json:"feature_version,omitempty"`
	// PublicKey protects the key of password tags on peer links. Releases up to 0.1.2 omit it.
	PublicKey []byte `json:"public_key,omitempty"`
}

// HasFeatureVersion reports whether the member can apply the rules of version.
func (m Member) HasFeatureVersion(version uint64) bool {
	return version <= cmp.Or(m.FeatureVersion, unstatedFeatureVersion)
}

func (m Member) isEqual(other Member) bool {
	return m.ID == other.ID && m.Name == other.Name && m.Zone == other.Zone && m.Version == other.Version &&
		m.FeatureVersion == other.FeatureVersion && slices.Equal(m.ClientURLs, other.ClientURLs) && slices.Equal(m.PeerURLs, other.PeerURLs) &&
		slices.Equal(m.PublicKey, other.PublicKey)
}

// Progress is a member's position in the log or in a restore.
type Progress struct {
	IsReady         bool   `json:"ready"`
	AppliedPosition uint64 `json:"applied_position"`
	// Hash is the state hash at AppliedPosition.
	Hash uint64 `json:"hash"`
	// IsHashConfirmed is set once a replay has decided a mismatch in this member's favor.
	IsHashConfirmed bool `json:"hash_confirmed,omitempty"`
	// DurablePosition is where the member would resume after a crash. During a
	// restore it is the checkpoint's position.
	DurablePosition       uint64 `json:"durable_position"`
	RestoringCheckpointID uint64 `json:"restoring_checkpoint_id,omitempty"`
	RestoredBytes         uint64 `json:"restored_bytes,omitempty"`
	// IsDiskShort is set while the member's disk has too little free space.
	IsDiskShort bool `json:"disk_short,omitempty"`
	// IsLagging is set while the member does not keep up with the log.
	IsLagging bool `json:"lagging,omitempty"`
	// IsServingEarly is set once the member takes clients although its state is partial.
	IsServingEarly bool `json:"serving_early,omitempty"`
	// DamagedCheckpointIDs are the last checkpoints that the member could not restore.
	DamagedCheckpointIDs [2]uint64 `json:"damaged_checkpoint_ids,omitzero"`
	// DamagedPosition is a log position that the member cannot read, or 0.
	DamagedPosition uint64 `json:"damaged_position,omitempty"`
}

func (p Progress) hasOtherPhase(other Progress) bool {
	return p.IsReady != other.IsReady || p.IsDiskShort != other.IsDiskShort || p.IsHashConfirmed != other.IsHashConfirmed || p.DamagedPosition != other.DamagedPosition ||
		p.IsLagging != other.IsLagging || p.RestoringCheckpointID != other.RestoringCheckpointID || p.DamagedCheckpointIDs != other.DamagedCheckpointIDs ||
		p.IsServingEarly != other.IsServingEarly
}

// IsStandby reports whether the member has caught up, but takes no clients until its download ends or it is needed.
func (p Progress) IsStandby() bool {
	return p.IsReady && p.RestoringCheckpointID != 0 && !p.IsServingEarly
}

// Record is a member's object in the bucket. Its times are the store's.
type Record struct {
	FormatVersion int `json:"format_version"`
	// ClusterID, Incarnation and StartedAt are zero in the records of releases up to 0.1.2.
	ClusterID uint64 `json:"cluster_id,string,omitempty"`
	// Incarnation is random, and tells the processes that use one member ID apart.
	Incarnation uint64    `json:"incarnation,string,omitempty"`
	StartedAt   time.Time `json:"started_at,omitzero"`
	Member
	Progress
	// CommittedPosition is the highest AppliedPosition of this record and of those
	// that it replaced. Unlike that, it survives a wipe and a restore.
	CommittedPosition uint64 `json:"committed_position,omitempty"`
	// Replaced is from the most advanced record that this one replaced, until AppliedPosition reaches it. Releases up to 0.2 omit it.
	Replaced DatedPosition `json:"replaced,omitzero"`
	// PositionChecksum covers the writer's identity, its positions and WrittenAt. Releases up to 0.2 omit it.
	PositionChecksum uint64 `json:"position_checksum,string,omitempty"`
	// Statistics holds named figures for `tailrace status`.
	Statistics map[string]float64 `json:"statistics,omitempty"`
	// MissingLinks has the IDs of the live members to which this one cannot connect. Releases up to 0.3 omit it.
	MissingLinks []uint64 `json:"missing_links,omitempty"`
	// Space is nil until the member has served. Releases up to 0.1.2 omit it.
	Space     *Space    `json:"space,omitempty"`
	IsStopped bool      `json:"stopped,omitempty"`
	WrittenAt time.Time `json:"written_at"`
	// ModifiedAt is the modification time of the object. ReadRecords sets it, and only if it refutes WrittenAt.
	ModifiedAt time.Time `json:"-"`
	// TailSeenAt is when the member last knew the end of the log. Releases up to 0.2 omit it.
	TailSeenAt time.Time `json:"tail_seen_at,omitzero"`
	// ProgressedAt is when Progress last changed.
	ProgressedAt time.Time `json:"progressed_at"`
}

// DatedPosition is the AppliedPosition and WrittenAt of a record with a valid checksum.
type DatedPosition struct {
	Position  uint64    `json:"position"`
	WrittenAt time.Time `json:"written_at"`
}

func (r Record) computePositionChecksum() uint64 {
	return max(xxhash.Sum64String(fmt.Sprint(r.ClusterID, r.ID, r.Incarnation, r.AppliedPosition, r.CommittedPosition, r.WrittenAt.UnixMilli(),
		r.Replaced.Position, r.Replaced.WrittenAt.UnixMilli())), 1)
}

// HasValidChecksum reports whether the positions are shown to be those that the member wrote.
func (r Record) HasValidChecksum() bool { return r.PositionChecksum == r.computePositionChecksum() }

// IsAltered reports whether the record is shown to have been damaged or edited.
func (r Record) IsAltered() bool { return r.PositionChecksum != 0 && !r.HasValidChecksum() }

// IsLive reports whether the member was running shortly before now.
func (r Record) IsLive(now time.Time) bool {
	return !r.IsStopped && measureAge(now, r.WrittenAt) < livenessTimeout
}

// IsProgressing reports whether the member advanced within timeout before now.
func (r Record) IsProgressing(now time.Time, timeout time.Duration) bool {
	return measureAge(now, r.ProgressedAt) < timeout
}

// belongsTo is false for a record that a member of an earlier cluster wrote to the same prefix.
func (r Record) belongsTo(clusterID uint64) bool {
	return r.ClusterID == 0 || r.ClusterID == clusterID
}

// measureAge treats a timestamp far in the future, which a faulty store clock
// leaves behind, like one that is equally far in the past.
func measureAge(now, timestamp time.Time) time.Duration {
	if lead := timestamp.Sub(now); lead > maxClockError {
		return lead
	}
	return now.Sub(timestamp)
}

// FormatKey returns the key of the record of memberID.
func FormatKey(memberID uint64) string { return fmt.Sprintf("%s%016x", keyPrefix, memberID) }

func decodeRecord(body []byte) (Record, error) {
	var record Record
	if err := json.Unmarshal(body, &record); err != nil {
		return Record{}, err
	}
	if record.FormatVersion != formatVersion {
		return Record{}, fmt.Errorf("unknown format version %d", record.FormatVersion)
	}
	record.CommittedPosition = max(record.CommittedPosition, record.AppliedPosition)
	return record, nil
}

// ReadRecord returns the record of memberID, or the zero value if there is none. It may return retry.ErrUnreadable.
func ReadRecord(ctx context.Context, store retry.Store, memberID uint64) (Record, error) {
	return readRecordAt(ctx, store, FormatKey(memberID))
}

// readRecordAt skips a record that it cannot decode, which its owner's next heartbeat replaces.
func readRecordAt(ctx context.Context, store retry.Store, key string) (Record, error) {
	store.CountsAnyFailure, store.UnreadableFailureCount = true, cmp.Or(store.UnreadableFailureCount, unreadableFailureCount)
	body, err := store.ReadObject(ctx, key)
	if errors.Is(err, objectstore.ErrNotFound) {
		return Record{}, nil
	} else if err != nil {
		return Record{}, err
	}
	record, err := decodeRecord(body)
	if err != nil {
		store.Logger.Warn("skipping a member record", "key", key, "error", err)
	}
	return record, nil
}

// UnreadableError is the retry.ErrUnreadable of the most recently modified unreadable record.
type UnreadableError struct {
	error
	// LatestWriteTime is an upper bound of the time at which the record was written.
	LatestWriteTime time.Time
}

func (e *UnreadableError) Unwrap() error { return e.error }

// ReadRecords returns all recent records and the newest maxSilentRecordCount others, in order of member ID.
// With an *UnreadableError, it also returns the records that it could read.
func ReadRecords(ctx context.Context, store retry.Store) ([]Record, error) {
	objects, err := listObjects(ctx, store)
	if err != nil {
		return nil, err
	}
	objects, _ = selectObjects(objects, store.Clock.EstimateTime())
	return readListedRecords(ctx, store, objects, nil)
}

// ReadRecordsIncluding is ReadRecords, but reads the record of each member in latestWriteTimes even if the listing
// omits it, as MinIO does with an unreadable object. Such a record counts as modified at that time.
// If that is the zero time, any persistent failure makes it unreadable.
func ReadRecordsIncluding(ctx context.Context, store retry.Store, latestWriteTimes map[uint64]time.Time) ([]Record, error) {
	objects, err := listObjects(ctx, store)
	if err != nil {
		return nil, err
	}
	selected, _ := selectObjects(slices.Clone(objects), store.Clock.EstimateTime())
	optionalKeys := map[string]bool{}
	for _, memberID := range slices.Sorted(maps.Keys(latestWriteTimes)) {
		if key := FormatKey(memberID); !containsKey(objects, key) {
			selected = append(selected, objectstore.ObjectInfo{Key: key, LastModified: latestWriteTimes[memberID]})
			optionalKeys[key] = latestWriteTimes[memberID].IsZero()
		}
	}
	return readListedRecords(ctx, store, selected, optionalKeys)
}

func readListedRecords(ctx context.Context, store retry.Store, objects []objectstore.ObjectInfo, optionalKeys map[string]bool) ([]Record, error) {
	slices.SortFunc(objects, func(left, right objectstore.ObjectInfo) int { return cmp.Compare(left.Key, right.Key) })
	records, unreadableErrs := make([]Record, len(objects)), make([]error, len(objects))
	err := scheduler.ForEach(ctx, store.Scheduler, len(objects), readConcurrency, func(ctx context.Context, index int) (err error) {
		recordStore := store
		if optionalKeys[objects[index].Key] {
			recordStore = limitUnlistedReads(store)
		}
		if records[index], err = readRecordAt(ctx, recordStore, objects[index].Key); errors.Is(err, retry.ErrUnreadable) {
			unreadableErrs[index], err = err, nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	unreadableErr := selectNewestUnreadable(objects, unreadableErrs)
	records = slices.DeleteFunc(records, func(record Record) bool { return record.ID == 0 })
	if markFutureDates(records, objects) {
		// The record may have been written again since the listing.
		if objects, err = store.List(ctx, keyPrefix, 0); err != nil {
			return nil, err
		}
		markFutureDates(records, objects)
	}
	return records, unreadableErr
}

// selectNewestUnreadable returns an *UnreadableError, or nil. errs has one element for each of objects.
func selectNewestUnreadable(objects []objectstore.ObjectInfo, errs []error) (newest error) {
	var newestTime time.Time
	for index, object := range objects {
		if errs[index] != nil && !object.LastModified.Before(newestTime) {
			newest, newestTime = &UnreadableError{errs[index], object.LastModified.Add(modificationTimeError)}, object.LastModified
		}
	}
	return newest
}

// markFutureDates sets ModifiedAt in exactly those records that are dated after their object, and reports whether there are any.
func markFutureDates(records []Record, objects []objectstore.ObjectInfo) (hasFutureDate bool) {
	modificationTimes := make(map[string]time.Time, len(objects))
	for _, object := range objects {
		modificationTimes[object.Key] = object.LastModified
	}
	for index := range records {
		record := &records[index]
		record.ModifiedAt = time.Time{}
		if modifiedAt, isListed := modificationTimes[FormatKey(record.ID)]; isListed && record.WrittenAt.Sub(modifiedAt) > maxDateError {
			record.ModifiedAt, hasFutureDate = modifiedAt, true
		}
	}
	return hasFutureDate
}
