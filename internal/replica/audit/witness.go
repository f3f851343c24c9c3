package audit

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	// storeTimeError bounds the difference between two members' estimates of the store's time.
	storeTimeError = time.Second
	// tailReportDelay bounds the age of TailSeenAt in a new record of a serving member, plus storeTimeError.
	tailReportDelay   = 6 * time.Second
	witnessRetryDelay = 5 * time.Second
)

// WitnessesConfig configures NewWitnesses.
type WitnessesConfig struct {
	Scheduler           scheduler.Scheduler
	Logger              *slog.Logger
	Store               retry.Store
	Clock               objectstore.Clock
	LogStore            *logstore.Store
	Repository          *checkpoint.Repository
	Registry            *registry.Registry
	Applied             *datadir.AppliedEntries
	Machine             *state.Machine
	ClusterID, MemberID uint64
	// IsReady reports whether this member serves.
	IsReady func() bool
	// IsOfOtherLog reports whether a record was copied from another prefix.
	IsOfOtherLog func(registry.Record) bool
}

// Witnesses finds the evidence, outside the log, of how far the log was committed.
// It waits for an unreadable witness unless a later one supersedes it.
type Witnesses struct {
	config WitnessesConfig
	// openedAt is the store's time at which Machine was opened. Later versions of this member's record add only positions that it has applied.
	openedAt time.Time
}

// NewWitnesses must directly follow the opening of config.Machine.
func NewWitnesses(config WitnessesConfig) *Witnesses {
	return &Witnesses{config, config.Clock.EstimateTime()}
}

// FindRecordWitness returns the highest position that the records of cluster
// clusterID show as committed. A record counts only as far as each member that serves
// now, or has served since, has reported. So a wrong record does not keep a member
// from starting beside a serving one, or after the clean stop of one.
//
// A record of release 0.1 has no cluster ID, and may be left from a deleted cluster
// under the same prefix. It counts only if hasEntry confirms its position.
func FindRecordWitness(records []registry.Record, clusterID uint64, now time.Time, hasEntry func(position uint64) bool) (witness integrity.Witness) {
	records = slices.DeleteFunc(slices.Clone(records), func(record registry.Record) bool { return cmp.Or(record.ClusterID, clusterID) != clusterID })
	slices.SortStableFunc(records, func(a, b registry.Record) int { return cmp.Compare(getReportedPosition(b), getReportedPosition(a)) })
	for _, record := range records {
		position := getReportedPosition(record)
		if position <= witness.Position {
			break
		}
		if hasEntry(position) {
			return newRecordWitness(record, position)
		}
		for _, other := range records {
			if other.ID != record.ID && (hasServed(other) && other.WrittenAt.After(record.WrittenAt) || other.IsReady && other.IsLive(now)) {
				position = min(position, other.AppliedPosition)
			}
		}
		if position > witness.Position && record.ClusterID != 0 {
			witness = newRecordWitness(record, position)
		}
	}
	return witness
}

func hasServed(record registry.Record) bool {
	return record.IsReady || record.IsStopped && record.DamagedPosition == 0 && record.AppliedPosition != 0
}

func newRecordWitness(record registry.Record, position uint64) integrity.Witness {
	return integrity.Witness{Position: position, Key: registry.FormatKey(record.ID), WrittenAt: cmp.Or(record.ModifiedAt, record.WrittenAt)}
}

func getReportedPosition(record registry.Record) uint64 {
	return max(record.AppliedPosition, record.CommittedPosition)
}

// isEntryOfCluster reports whether position holds an object that is not known to be another cluster's.
func isEntryOfCluster(ctx context.Context, store *logstore.Store, position uint64) bool {
	object, err := store.ReadEntry(ctx, position)
	if err != nil {
		return errors.Is(err, retry.ErrUnreadable)
	}
	return object.Kind != logstore.KindVacant && object.Kind != logstore.KindStray
}

// ListWitnesses implements log.Config.ListWitnesses.
func (w *Witnesses) ListWitnesses(ctx context.Context) ([]integrity.Witness, error) {
	witnesses := []integrity.Witness{{}, {}, {Position: w.config.Applied.GetLastPosition(), Key: w.config.Applied.Path(), IsProof: true}}
	group, ctx := scheduler.NewGroup(ctx, w.config.Scheduler)
	group.Go(func() (err error) {
		witnesses[0], err = w.waitForWitness(ctx, w.readCheckpointWitness)
		return err
	})
	group.Go(func() (err error) {
		latestWriteTimes := w.listExpectedRecords()
		witnesses[1], err = w.waitForWitness(ctx, func(ctx context.Context) (integrity.Witness, error) {
			return w.readRecordWitness(ctx, latestWriteTimes)
		})
		return err
	})
	err := group.Wait()
	return witnesses, err
}

func (w *Witnesses) readCheckpointWitness(ctx context.Context) (integrity.Witness, error) {
	manifest, err := w.config.Repository.FindNewestManifest(ctx)
	if errors.Is(err, retry.ErrUnreadable) && manifest.ID <= w.config.Machine.Catalog().CountFinished() {
		return integrity.Witness{}, nil // This member has applied the checkpoint's verification, which follows its position.
	}
	return integrity.Witness{Position: manifest.GetProvenPosition(), Key: checkpoint.FormatVerifiedKey(manifest.ID), IsProof: true}, err
}

// listExpectedRecords returns the IDs of this member and of those that were live when it last saw
// the tail. Each has the time at which its record counts as written, should that be unlisted and unreadable.
func (w *Witnesses) listExpectedRecords() map[uint64]time.Time {
	latestWriteTimes := map[uint64]time.Time{w.config.MemberID: w.openedAt}
	for _, record := range w.config.Registry.GetRecords() {
		if record.ID != w.config.MemberID && record.IsLive(w.config.Registry.GetTailSeenAt()) {
			// Nothing shows that the record has changed. Waiting for it would let one dead member block all others.
			latestWriteTimes[record.ID] = time.Time{}
		}
	}
	return latestWriteTimes
}

// readRecordWitness applies FindRecordWitness to the bucket. The record of a killed member
// looks like that of a serving one for a while. If only such an older record contradicts the witness,
// a starting member therefore waits until it is written again, or has expired.
func (w *Witnesses) readRecordWitness(ctx context.Context, latestWriteTimes map[uint64]time.Time) (integrity.Witness, error) {
	var firstRecords []registry.Record
	for {
		records, err := registry.ReadRecordsIncluding(ctx, w.config.Store, latestWriteTimes)
		if unreadable, isUnreadable := errors.AsType[*registry.UnreadableError](err); isUnreadable && w.wasTailSeenAfter(unreadable.LatestWriteTime, records) {
			err = nil
		}
		if err != nil {
			return integrity.Witness{}, err
		}
		if w.config.IsReady() {
			// At a start they show that the copy is incomplete.
			records = slices.DeleteFunc(records, w.config.IsOfOtherLog)
			// At a start they may still be the only trace of a loss, and no service is interrupted.
			records = slices.DeleteFunc(records, registry.Record.IsAltered)
		}
		for index := range records {
			// This member's own heartbeats continue while it does not see the log.
			records[index].IsReady = records[index].IsReady && records[index].ID != w.config.MemberID
		}
		foundEntries := map[uint64]bool{}
		hasEntry := func(position uint64) bool {
			if _, isKnown := foundEntries[position]; !isKnown {
				foundEntries[position] = position <= w.config.Machine.Position() || isEntryOfCluster(ctx, w.config.LogStore, position)
			}
			return foundEntries[position]
		}
		findWitness := func(now time.Time) integrity.Witness {
			return FindRecordWitness(records, w.config.ClusterID, now, hasEntry)
		}
		// No record is live at the zero time.
		witness := findWitness(w.config.Clock.EstimateTime())
		aheadKey := findWitness(time.Time{}).Key
		if record := w.findUnrefutedRecord(records); record.AppliedPosition > witness.Position {
			if aheadKey = registry.FormatKey(record.ID); hasEntry(record.AppliedPosition) || !w.isRefutationPending(record, records) {
				return newRecordWitness(record, record.AppliedPosition), ctx.Err()
			}
		} else if w.config.IsReady() || findWitness(time.Time{}).Position <= witness.Position || firstRecords != nil && hasNewHeartbeat(firstRecords, records) {
			return witness, ctx.Err()
		}
		if firstRecords == nil {
			firstRecords = records
			w.config.Logger.Warn("a member record is ahead of the log; waiting for another member to show that it still serves", "key", aheadKey)
		}
		if err := w.config.Scheduler.Sleep(ctx, ReportPollInterval); err != nil {
			return integrity.Witness{}, err
		}
	}
}

// findUnrefutedRecord returns the most advanced record with a valid checksum after which no member has seen the tail, or the zero
// value. FindRecordWitness lets any live record refute it, but a member that was paused or cut off has a live record too.
func (w *Witnesses) findUnrefutedRecord(records []registry.Record) (highest registry.Record) {
	for _, record := range records {
		if record.ClusterID != w.config.ClusterID || !record.HasValidChecksum() || !record.ModifiedAt.IsZero() {
			continue
		}
		replaced := record
		replaced.AppliedPosition, replaced.WrittenAt = record.Replaced.Position, record.Replaced.WrittenAt
		for _, version := range []registry.Record{record, replaced} {
			if version.AppliedPosition > highest.AppliedPosition && !w.wasTailSeenAfter(version.WrittenAt.Add(storeTimeError), records) {
				highest = version
			}
		}
	}
	return highest
}

// isRefutationPending reports whether another member may have seen the tail after witness was written, without having reported it yet.
func (w *Witnesses) isRefutationPending(witness registry.Record, records []registry.Record) bool {
	return slices.ContainsFunc(records, func(other registry.Record) bool {
		return other.ID != witness.ID && other.IsReady && other.IsLive(w.config.Clock.EstimateTime()) && other.WrittenAt.Before(witness.WrittenAt.Add(tailReportDelay))
	})
}

// wasTailSeenAfter reports whether any member has served after writeTime. A record from that time then adds nothing to what later ones say.
func (w *Witnesses) wasTailSeenAfter(writeTime time.Time, records []registry.Record) bool {
	return w.config.Registry.GetTailSeenAt().After(writeTime) || time.UnixMilli(w.config.Machine.Date()).After(writeTime) || slices.ContainsFunc(records, func(record registry.Record) bool {
		seenAt := record.TailSeenAt
		if record.PositionChecksum == 0 && hasServed(record) {
			seenAt = record.WrittenAt // Releases up to 0.2 report no more than that.
		}
		return cmp.Or(record.ClusterID, w.config.ClusterID) == w.config.ClusterID && seenAt.After(writeTime)
	})
}

// hasNewHeartbeat reports whether current has a serving member's record that previous lacks.
func hasNewHeartbeat(previous, current []registry.Record) bool {
	return slices.ContainsFunc(current, func(record registry.Record) bool {
		return record.IsReady && !slices.ContainsFunc(previous, func(old registry.Record) bool {
			return old.ID == record.ID && old.WrittenAt.Equal(record.WrittenAt)
		})
	})
}

// waitForWitness repeats read while the witness is unreadable, because it may be the only one of lost entries.
func (w *Witnesses) waitForWitness(ctx context.Context, read func(context.Context) (integrity.Witness, error)) (integrity.Witness, error) {
	for {
		witness, err := read(ctx)
		if !errors.Is(err, retry.ErrUnreadable) {
			return witness, err
		}
		w.config.Logger.Error("cannot confirm the end of the log without an object that the store cannot read (repair it, or delete it to accept the log as it is)", "error", err)
		if err := w.config.Scheduler.Sleep(ctx, witnessRetryDelay); err != nil {
			return integrity.Witness{}, err
		}
	}
}
