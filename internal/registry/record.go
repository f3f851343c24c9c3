// Package registry keeps one record for each member in the bucket. Records
// serve discovery, status and the collector's floor; no promise depends on them.
package registry

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/retry"
	"github.com/nilvane/tailrace/internal/scheduler"
)

const (
	keyPrefix       = "members/"
	formatVersion   = 1
	readConcurrency = 16
)

// The keys in Record.Statistics of the member's recent store requests per second.
const (
	PutRateStatistic = "store_puts_per_second"
	GetRateStatistic = "store_gets_per_second"
)

// DeriveMemberID returns the non-zero ID of the member called name. A wiped
// member keeps its name, so it replaces its own record.
func DeriveMemberID(name string) uint64 { return max(xxhash.Sum64String(name), 1) }

// Member is the part of a record that is fixed while a process runs.
type Member struct {
	ID         uint64   `json:"id"`
	Name       string   `json:"name"`
	Zone       string   `json:"zone"`
	ClientURLs []string `json:"client_urls"`
	PeerURLs   []string `json:"peer_urls"`
	Version    string   `json:"version"`
}

func (m Member) isEqual(other Member) bool {
	return m.ID == other.ID && m.Name == other.Name && m.Zone == other.Zone && m.Version == other.Version &&
		slices.Equal(m.ClientURLs, other.ClientURLs) && slices.Equal(m.PeerURLs, other.PeerURLs)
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
	// DamagedCheckpointIDs are the last checkpoints that the member could not restore.
	DamagedCheckpointIDs [2]uint64 `json:"damaged_checkpoint_ids,omitzero"`
}

func (p Progress) hasOtherPhase(other Progress) bool {
	return p.IsReady != other.IsReady || p.IsHashConfirmed != other.IsHashConfirmed ||
		p.RestoringCheckpointID != other.RestoringCheckpointID || p.DamagedCheckpointIDs != other.DamagedCheckpointIDs
}

// Record is a member's object in the bucket. Its times are the store's.
type Record struct {
	FormatVersion int `json:"format_version"`
	Member
	Progress
	// Statistics holds named figures for `tailrace status`.
	Statistics map[string]float64 `json:"statistics,omitempty"`
	IsStopped  bool               `json:"stopped,omitempty"`
	WrittenAt  time.Time          `json:"written_at"`
	// ProgressedAt is when Progress last changed.
	ProgressedAt time.Time `json:"progressed_at"`
}

// IsLive reports whether the member was running shortly before now.
func (r Record) IsLive(now time.Time) bool {
	return !r.IsStopped && now.Sub(r.WrittenAt) < livenessTimeout
}

// IsProgressing reports whether the member advanced within timeout before now.
func (r Record) IsProgressing(now time.Time, timeout time.Duration) bool {
	return now.Sub(r.ProgressedAt) < timeout
}

func formatKey(memberID uint64) string { return fmt.Sprintf("%s%016x", keyPrefix, memberID) }

func decodeRecord(body []byte) (Record, error) {
	var record Record
	if err := json.Unmarshal(body, &record); err != nil {
		return Record{}, err
	}
	if record.FormatVersion != formatVersion {
		return Record{}, fmt.Errorf("unknown format version %d", record.FormatVersion)
	}
	return record, nil
}

// ReadRecords returns every record in the bucket, in order of member ID. It
// skips one that it cannot decode, which its owner's next heartbeat replaces.
func ReadRecords(ctx context.Context, store retry.Store) ([]Record, error) {
	objects, err := store.List(ctx, keyPrefix, 0)
	if err != nil {
		return nil, err
	}
	records := make([]Record, len(objects))
	err = scheduler.ForEach(ctx, store.Scheduler, len(objects), readConcurrency, func(ctx context.Context, index int) error {
		body, err := store.Get(ctx, objects[index].Key)
		if errors.Is(err, objectstore.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		if records[index], err = decodeRecord(body); err != nil {
			store.Logger.Warn("skipping a member record", "key", objects[index].Key, "error", err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(records, func(record Record) bool { return record.ID == 0 }), nil
}
