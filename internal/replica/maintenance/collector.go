// Package maintenance keeps the bucket small and restorable while a member serves. It collects
// checkpoints and log, scrubs checkpoints, and has checkpoints written above damage.
package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// The sweep for objects that late PUTs recreated runs once in this many
// retention periods, within the limits below.
const (
	sweepRetentionFactor = 5
	minimumSweepInterval = 5 * time.Second
	maximumSweepInterval = time.Hour
)

// maxOperationsPerStep bounds a step after the recovery window was shortened. Each operation waits for a commit.
const maxOperationsPerStep = 16

// restoreReportDelay allows for the time until a download's progress shows in a record. Two chunks take 11 s on the
// slowest link that the self-test accepts. They count once complete, and then wait for a sample, a heartbeat and its PUT.
const restoreReportDelay = 16 * time.Second

// CollectorConfig configures NewCollector.
type CollectorConfig struct {
	Scheduler                  scheduler.Scheduler
	Logger                     *slog.Logger
	Store                      retry.Store
	Clock                      objectstore.Clock
	LogStore                   *logstore.Store
	Repository                 *checkpoint.Repository
	Registry                   *registry.Registry
	Log                        checkpoint.Log
	Machine                    *state.Machine
	History                    *checkpoint.History
	MemberID                   uint64
	LogRetention, PollInterval time.Duration
	GetServingPeers            func() []registry.Record
	// CatalogChanged makes Run take a step before its next poll.
	CatalogChanged scheduler.Signal
	// MeasureCheckpointAge returns a lower bound on the age of a checkpoint.
	MeasureCheckpointAge func(id uint64) time.Duration
}

// Collector deletes old checkpoints and log. It is safe on any number of members at once, with any old catalog.
// It truncates only below a listed checkpoint on whose hash all running members agree.
type Collector struct {
	config       CollectorConfig
	logCollector *retention.Collector
	hashes       *datadir.CheckpointHashes
	// reconciled is the last catalog whose checkpoints are known to be listed.
	reconciled    catalog.Catalog
	nextSweepTime time.Duration
	isSweeping    bool
	// snapshotDates holds the Manifest.MaxDate of some checkpoints, by ID.
	snapshotDates map[uint64]int64
}

// NewCollector returns a Collector that truncates the log through logCollector.
func NewCollector(config CollectorConfig, logCollector *retention.Collector, hashes *datadir.CheckpointHashes) *Collector {
	config.Log = spaceAwareLog{config.Log, config}
	return &Collector{config: config, logCollector: logCollector, hashes: hashes, nextSweepTime: config.Scheduler.Now(), snapshotDates: map[uint64]int64{}}
}

// Run collects until ctx ends.
func (c *Collector) Run(ctx context.Context) error {
	for {
		hasMoreWork, err := c.collectGarbage(ctx)
		if errors.Is(err, checkpoint.ErrDamaged) || errors.Is(err, retry.ErrUnreadable) {
			c.config.Logger.Warn("cannot read a checkpoint's manifest or chunks", "error", err)
		} else if err != nil {
			return err
		}
		if hasMoreWork {
			continue
		}
		if err := c.config.CatalogChanged.Wait(ctx, c.config.PollInterval); err != nil {
			return err
		}
	}
}

// IsResponsible selects the newest checkpoint's author, or else the lowest ID.
func (c *Collector) IsResponsible() bool {
	authorID := c.config.Log.GetCatalog().GetNewest().AuthorID
	return authorID == c.config.MemberID || !slices.ContainsFunc(c.config.GetServingPeers(), func(peer registry.Record) bool {
		return peer.ID == authorID || peer.ID < c.config.MemberID
	})
}

// collectGarbage takes one bounded step of each kind of work, so that none delays the others for long.
func (c *Collector) collectGarbage(ctx context.Context) (hasMoreWork bool, err error) {
	if err := c.hashes.UpdateFrom(c.config.Log.GetCatalog(), c.config.History.GetHash); err != nil {
		c.config.Logger.Warn("cannot save the hashes of checkpoints", "error", err)
	}
	if err := ignoreFull(c.proposeAll(ctx, c.findDamageReports())); err != nil || !c.IsResponsible() {
		return false, err
	}
	c.config.Registry.TrackAllRecords()
	if err := c.loadSnapshotDates(ctx); err != nil {
		return false, err
	}
	err = c.proposeDrops(ctx)
	if ignoreFull(err) != nil {
		return false, err
	}
	current, isFull := c.config.Log.GetCatalog(), err != nil
	if isFull {
		current, c.nextSweepTime = c.assumeReleases(current), min(c.nextSweepTime, c.config.Scheduler.Now()+minimumSweepInterval)
	}
	isSweepDue := !c.isSweeping && c.config.Scheduler.Now() >= c.nextSweepTime
	if isSweepDue || !slices.Equal(current.Verified, c.reconciled.Verified) || !slices.Equal(current.Retained, c.reconciled.Retained) ||
		current.CountFinished() != c.reconciled.CountFinished() {
		if err := c.config.Repository.ReconcileUnlessFull(ctx, c.config.Log, current); err == nil {
			c.reconciled = current
		} else if ignoreFull(err) != nil {
			return false, err
		}
	}
	floor := c.computeFloor()
	if isFull {
		floor = limitFloorToCatalog(floor, current)
	}
	if c.logCollector.IsDue(floor) {
		if err := c.logCollector.Collect(ctx, floor); err != nil {
			return false, err
		}
	}
	c.logCollector.KeepReserve(ctx, current.GetNewest().Size)
	if isSweepDue || c.isSweeping {
		// A sweep takes every segment below a marker for retired, and the marker may be stray.
		err = c.continueSweep(ctx, min(current.GetNewest().Position, c.planWindow(current).Floor))
	}
	return c.isSweeping || c.logCollector.IsDue(floor), ignoreFull(err)
}

// proposeDrops may return objectstore.ErrFull.
func (c *Collector) proposeDrops(ctx context.Context) error {
	if len(c.findDrops()) == 0 && !c.logCollector.IsDue(c.computeFloor()) {
		return nil
	}
	if err := c.config.Registry.Refresh(ctx); err != nil { // A member may have begun a restore.
		return err
	}
	drops := c.findDrops()
	if err := c.keepOnlyWindowBase(ctx, drops); err != nil {
		return err
	}
	return c.proposeAll(ctx, drops)
}

func (c *Collector) continueSweep(ctx context.Context, floor uint64) error {
	isFinished, err := c.logCollector.Sweep(ctx, floor)
	if c.isSweeping = !isFinished; !isFinished {
		return err
	}
	c.nextSweepTime = c.config.Scheduler.Now() + min(max(sweepRetentionFactor*c.config.LogRetention, minimumSweepInterval), maximumSweepInterval)
	return cluster.DeleteAbandonedProofs(ctx, c.config.Store)
}

func (c *Collector) proposeAll(ctx context.Context, operations []catalog.Operation) error {
	for _, operation := range operations {
		if err := c.config.Log.ProposeOperation(ctx, operation); err != nil {
			return err
		}
	}
	return nil
}

// findDamageReports relays what restoring members found. They cannot propose
// until they have restored, which may need the replacement.
func (c *Collector) findDamageReports() (operations []catalog.Operation) {
	for _, verified := range c.config.Log.GetCatalog().Verified {
		if !verified.IsDamaged && slices.ContainsFunc(c.config.Registry.GetRecords(), func(record registry.Record) bool {
			return slices.Contains(record.DamagedCheckpointIDs[:], verified.ID)
		}) {
			operations = append(operations, catalog.Operation{Kind: catalog.MarkDamaged, ID: verified.ID})
		}
	}
	return operations
}

// isProgressing reports whether the member of record still holds anything back.
func (c *Collector) isProgressing(record registry.Record) bool {
	timeout := c.config.LogRetention
	if record.RestoringCheckpointID != 0 {
		timeout += restoreReportDelay
	}
	return record.IsProgressing(c.config.Clock.EstimateTime(), timeout)
}

// findDrops lists the newest first, so that no checkpoint between the old replay base
// and the new one is ever the oldest.
func (c *Collector) findDrops() (operations []catalog.Operation) {
	current := c.config.Log.GetCatalog()
	agreedID, plan := c.findAgreedCheckpoint(current).ID, c.planWindow(current)
	for _, verified := range slices.Backward(current.Verified) {
		switch {
		case verified.ID >= agreedID || !current.IsDroppable(verified.ID):
		case plan.Needs(verified.ID):
			operations = append(operations, catalog.Operation{Kind: catalog.Retain, ID: verified.ID})
		default:
			operations = append(operations, catalog.Operation{Kind: catalog.Drop, ID: verified.ID})
		}
	}
	releases := findReleases(current, plan)
	return append(operations, releases[:min(len(releases), max(maxOperationsPerStep-len(operations), 0))]...)
}

func findReleases(current catalog.Catalog, plan catalog.WindowPlan) (operations []catalog.Operation) {
	for index, retained := range current.Retained {
		// The oldest one may be damaged; see keepOnlyWindowBase.
		isSecondBase := index == 1 && plan.Needs(current.Retained[0].ID)
		if !plan.Needs(retained.ID) && !isSecondBase {
			operations = append(operations, catalog.Operation{Kind: catalog.Release, ID: retained.ID})
		}
	}
	return operations
}

// computeFloor returns the position below which neither of two listed
// checkpoints, nor the replay base, nor the recovery window, nor any progressing member needs the log.
func (c *Collector) computeFloor() uint64 {
	floor := c.findAgreedCheckpoint(c.reconciled).Position
	for _, record := range c.config.Registry.GetRecords() {
		if c.isProgressing(record) {
			floor = min(floor, record.DurablePosition)
		}
	}
	return min(floor, c.planWindow(c.reconciled).Floor)
}
