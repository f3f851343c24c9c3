// Package replay rebuilds the state at any point of the recovery window from a
// checkpoint and the log above it. It only reads the bucket, so the cluster may run meanwhile.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

const (
	requestTimeout = 10 * time.Second
	// finalFailureCount failed reads of one object take about two minutes. A tool without a fallback then ends with retry.ErrUnreadable.
	finalFailureCount = 64
	// logStoreTimeout bounds the wait for the end of a separate log, whose zone may never return.
	logStoreTimeout = 30 * time.Second
)

// Source is the prefix of one cluster, or a copy of it.
type Source struct {
	Store      retry.Store
	LogStore   *logstore.Store
	Identity   cluster.Identity
	Repository *checkpoint.Repository
	// Move is the zero value unless the cluster has moved away, or is about to.
	Move cluster.Move
	// SealPosition, unless it is 0, ends the log. No method shows an object at or above it.
	SealPosition uint64
	// LogLoss is nil unless the log stores with the end of the log are emptied or unreachable. LogStore is then empty.
	LogLoss error
	Limits  Limits
	// registerWitness precedes every listing.
	registerWitness integrity.Witness
}

// OpenSource reads the cluster's identity, and finds the seal if the log has one. A separate log needs logOptions, and is usable until ctx ends.
func OpenSource(ctx context.Context, store objectstore.Store, clock objectstore.Clock, logOptions mirror.Options, logger *slog.Logger) (*Source, error) {
	identity, err := cluster.Load(ctx, store)
	if err == nil {
		err = objectstore.CheckClock(clock)
	}
	if err != nil {
		return nil, err
	}
	bucket := retry.Store{Scheduler: scheduler.System{}, Store: store, Clock: clock, Logger: logger, Timeout: requestTimeout}
	source := &Source{
		Identity: identity, Repository: checkpoint.NewRepository(scheduler.System{}, store, clock, identity.ClusterID, logger),
		Store: bucket, LogStore: logstore.Open(ctx, bucket, identity, logOptions),
	}
	waitContext, cancel := context.WithTimeout(ctx, logStoreTimeout)
	defer cancel()
	if err := source.LogStore.WaitForLogBuckets(waitContext); ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		if !errors.As(err, new(*objectstore.ContradictionError)) {
			err = fmt.Errorf("the log stores with the end of the log have been unreachable for %v: %w", logStoreTimeout, err)
		}
		logger.Warn("only checkpoints can be read", "error", err)
		identity.Log = cluster.LogLayout{}
		source.LogStore, source.LogLoss = logstore.New(bucket, identity), err
	}
	if source.registerWitness.Position, source.registerWitness.Key, err = source.LogStore.ReadCommittedPosition(ctx); err != nil {
		return nil, err
	}
	return source, source.findSeal(ctx)
}

// getFinalStore returns Store for a read whose failure ends a replay.
func (s *Source) getFinalStore() retry.Store {
	store := s.Store
	store.UnreadableFailureCount = finalFailureCount
	return store
}

// getFinalLogStore is getFinalStore for LogStore.
func (s *Source) getFinalLogStore() *logstore.Store {
	return s.LogStore.WithUnreadableFailureCount(finalFailureCount)
}

// IsRetired reports whether the segment of position is retired.
func (s *Source) IsRetired(ctx context.Context, position uint64) (bool, error) {
	return s.getFinalLogStore().IsRetired(ctx, position)
}

// ScanLog visits the log's objects from position first on, in order, until visit returns false.
func (s *Source) ScanLog(ctx context.Context, first uint64, visit func(logstore.ObjectInfo) bool) error {
	return s.getFinalLogStore().ScanPositions(ctx, first, s.getLastPosition(), visit)
}

// FindFirstPosition returns the lowest position that is not retired.
func (s *Source) FindFirstPosition(ctx context.Context) (uint64, error) {
	return s.LogStore.FindFirstPosition(ctx)
}

// ReadEntry returns the entry at position, if it is intact and of this cluster. Its segment may be retired.
func (s *Source) ReadEntry(ctx context.Context, position uint64) (entry logformat.Entry, isValid bool, err error) {
	object, err := s.getFinalLogStore().ReadEntry(ctx, position)
	return object.Entry, object.Kind == logstore.KindEntry, err
}

// FindWitness returns the highest position that witnesses, member records, a register or the
// last entry among positions, which are in ascending order, show as committed.
func (s *Source) FindWitness(ctx context.Context, witnesses []integrity.Witness, records []registry.Record, positions []uint64) (integrity.Witness, error) {
	var lastEntry integrity.Witness
	lacksPredecessor := false
	for _, position := range slices.Backward(positions) {
		object, err := s.getFinalLogStore().ReadEntry(ctx, position)
		isTruncated := false
		if err == nil && object.Kind == logstore.KindVacant {
			isTruncated, err = s.IsRetired(ctx, position)
		}
		if err != nil {
			return integrity.Witness{}, err
		}
		if isTruncated {
			break // Truncation has overtaken the listing. Each lower position would cost another round trip.
		}
		if object.Kind == logstore.KindEntry {
			lastEntry = integrity.Witness{Position: object.Entry.GetProvenPosition(), Key: logformat.FormatName(position)}
			lacksPredecessor = object.Entry.Predecessor.Position == 0
			break
		}
	}
	var readErr error
	record := audit.FindRecordWitness(records, s.Identity.ClusterID, s.Store.Clock.EstimateTime(), func(position uint64) bool {
		_, isValid, err := s.ReadEntry(ctx, position)
		readErr = cmp.Or(readErr, err)
		return isValid
	})
	highest := slices.MaxFunc(slices.Concat([]integrity.Witness{lastEntry}, witnesses, []integrity.Witness{record, s.registerWitness}), func(a, b integrity.Witness) int { return cmp.Compare(a.Position, b.Position) })
	if lacksPredecessor {
		hole, err := s.findSuspectHole(ctx, highest.Position, positions)
		return cmp.Or(hole, highest), cmp.Or(readErr, err)
	}
	return highest, readErr
}

// ReadRecords returns the member records.
func (s *Source) ReadRecords(ctx context.Context) ([]registry.Record, error) {
	return registry.ReadRecords(ctx, s.getFinalStore())
}

// Tail is the end of the log at one moment.
type Tail struct {
	// Position is the highest that is occupied or committed.
	Position uint64
	// Committed bounds the positions at which a missing entry is a gap. Positions
	// are claimed in parallel, so a higher one may just not have been written yet.
	Committed integrity.Witness
}

// FindTail lists only the log above the newest checkpoint and above knownPosition, which is committed.
// If the listing of the checkpoints is wrongly empty, only knownPosition shows where the log continues.
func (s *Source) FindTail(ctx context.Context, knownPosition uint64) (Tail, error) {
	newest, err := s.findNewestManifest(ctx)
	if err != nil {
		return Tail{}, err
	}
	records, err := s.ReadRecords(ctx)
	if err != nil {
		return Tail{}, err
	}
	reports, err := audit.ReadStopReports(ctx, s.Store, s.Identity.ClusterID)
	if err != nil {
		return Tail{}, err
	}
	witnesses := []integrity.Witness{{Position: newest.GetProvenPosition(), Key: checkpoint.FormatVerifiedKey(newest.ID)}}
	for _, report := range reports {
		witnesses = append(witnesses, integrity.Witness{Position: report.Position, Key: report.Key})
	}
	tail := Tail{Position: max(newest.Position, knownPosition)}
	var positions []uint64
	err = s.ScanLog(ctx, tail.Position+1, func(object logstore.ObjectInfo) bool {
		positions, tail.Position = append(positions, object.Position), object.Position
		return true
	})
	if err != nil {
		return Tail{}, err
	}
	tail.Committed, err = s.FindWitness(ctx, witnesses, records, positions)
	tail.Position = max(tail.Position, tail.Committed.Position)
	return tail, cmp.Or(err, ctx.Err())
}

// findNewestManifest returns the newest intact manifest, or the zero value.
func (s *Source) findNewestManifest(ctx context.Context) (checkpoint.Manifest, error) {
	ids, err := s.listCheckpoints(ctx)
	for _, id := range slices.Backward(ids) {
		if manifest, err := s.Repository.ReadRetainedManifest(ctx, id); !errors.Is(err, checkpoint.ErrDamaged) {
			return manifest, err
		}
	}
	return checkpoint.Manifest{}, err
}
