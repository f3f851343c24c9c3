// Package move continues a running cluster under another prefix, which may be at another provider:
//
//  1. Test and reserve the target.
//  2. Copy the checkpoints and the log in rounds, until little remains.
//  3. Create cluster.MoveKey in the source, which decides between concurrent moves.
//  4. Seal the source's log, and copy the rest.
//  5. Create the target's identity, which names the lowest seal.
//
// The two prefixes hold all progress, so a command can be killed and repeated, or run twice at once.
// model/move.pml checks the protocol, and journal/move.md has the alternatives.
package move

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

const (
	requestTimeout = 2 * time.Second
	// urgencyDuration exceeds a cut-over, and a round that is not limited by bandwidth.
	urgencyDuration = 20 * time.Second
	// What remains after a round is what the cluster wrote during it. So the seal
	// follows a round that was short or, on a store with a high latency, small.
	shortRoundDuration    = 2 * time.Second
	smallRoundObjectCount = 2 * logformat.ClaimWindow
	smallRoundBytes       = 4 << 20
	// slowRoundWarningPeriod is the number of rounds for each warning.
	slowRoundWarningPeriod = 10
	// maxUnrestorableRounds rounds in a row may find no intact checkpoint.
	maxUnrestorableRounds = 10
)

var errDamagedSource = errors.New("the source is damaged (run `tailrace verify` on it)")

// Config names the two prefixes of a move.
type Config struct {
	Source, Target objectstore.Backend
	// LogStores are those of the target. Without them, its log is in Target.
	LogStores []objectstore.Backend
	// OpenSourceLog and OpenTargetLog have the settings of Source and of Target.
	OpenSourceLog, OpenTargetLog mirror.Opener
	Durability                   cluster.DurabilityPolicy
	Logger                       *slog.Logger
}

// Plan is a move whose source and target have passed their checks.
type Plan struct {
	config Config
	// Source is the cluster as it was at the time of the checks.
	Source *replay.Source
	// origin is the zero value until the target is activated.
	origin cluster.Origin
	// layout is that of the target while the log is copied.
	layout   cluster.LogLayout
	progress progress
}

// NewPlan checks the source and tests the target. It leaves no object in either.
func NewPlan(ctx context.Context, config Config) (*Plan, error) {
	source, err := replay.OpenSource(ctx, config.Source, config.Source, mirror.Options{OpenBucket: config.OpenSourceLog}, config.Logger)
	if err == nil {
		err = source.Identity.Log.CheckStoreURL(config.Source.Location())
	}
	if err != nil {
		return nil, addLocation(config.Source, err)
	}
	p := &Plan{config: config, Source: source}
	if err := p.loadOutcome(ctx); err != nil || p.IsComplete() {
		return p, err
	}
	if source.LogLoss != nil {
		return nil, fmt.Errorf("%w: %w", errDamagedSource, source.LogLoss)
	}
	if source.Move.ID != 0 {
		return p, nil // The checks have passed before, and writes may be waiting.
	}
	if err := p.checkStopReports(ctx); err != nil {
		return nil, err
	}
	if err := p.checkTargetIsOutside(ctx); err != nil {
		return nil, err
	}
	if _, _, err = cluster.FindMoveReservation(ctx, config.Target, source.Identity.ClusterID, config.Source.Location().String()); err == nil {
		err = cluster.CheckStore(ctx, config.Target, config.Durability, config.Logger)
	}
	if err == nil {
		err = cluster.CheckLogStores(ctx, config.Target, config.LogStores, config.Durability, config.Logger)
	}
	if err == nil {
		err = objectstore.CheckClock(config.Target)
	}
	return p, addLocation(config.Target, err)
}

// IsComplete reports whether the target is activated.
func (p *Plan) IsComplete() bool { return p.origin.MoveID != 0 }

// loadOutcome sets origin if the move is complete. It fails if the source has decided on a move that the target cannot complete.
func (p *Plan) loadOutcome(ctx context.Context) error {
	move, err := cluster.LoadMove(ctx, p.config.Source)
	if err != nil || move.ID == 0 {
		return err
	}
	if move.TargetURL != p.config.Target.Location().String() {
		return p.newLostRaceError(move)
	}
	switch identity, err := cluster.LoadMoveTarget(ctx, p.config.Target, move); {
	case errors.Is(err, cluster.ErrAwaitingMove):
		return nil
	case errors.Is(err, cluster.ErrNotMoveTarget) && p.Source.SealPosition == 0:
		return fmt.Errorf("an earlier move of %s has selected %q, but with these settings that %w (correct the endpoint; "+
			"if the target is lost, no move runs and `tailrace status` shows no seal, delete the source's %s)", p.config.Source.Location(), move.TargetURL, err, cluster.MoveKey)
	case errors.Is(err, cluster.ErrNotMoveTarget):
		// The real target may have taken writes, so a second copy would fork the cluster.
		return fmt.Errorf("%s has already moved to %q, but with these settings that %w (correct the endpoint; if the target is lost, use `tailrace restore --from`)",
			p.config.Source.Location(), move.TargetURL, err)
	default:
		p.origin = identity.Origin
		return err
	}
}

func (p *Plan) newLostRaceError(winner cluster.Move) error {
	return fmt.Errorf("another move of %s has won, whose target is %q (if it was interrupted, repeat it; delete anything that was copied to %s)",
		p.config.Source.Location(), winner.TargetURL, p.config.Target.Location())
}

// checkTargetIsOutside refuses a target that a deletion of the source would include. Equal URLs alone may name different servers.
func (p *Plan) checkTargetIsOutside(ctx context.Context) error {
	for parent, _ := p.config.Target.OpenParent(); parent != nil; parent, _ = parent.OpenParent() {
		if parent.Location() != p.config.Source.Location() {
			continue
		}
		if identity, _ := cluster.Load(ctx, parent); identity.ClusterID == p.Source.Identity.ClusterID { // The source's was readable.
			return fmt.Errorf("%s lies inside %s, and would be deleted with it (choose another prefix)", p.config.Target.Location(), parent.Location())
		}
	}
	return nil
}

// checkStopReports refuses a source that a member has found contradicting itself, because the target would look whole.
func (p *Plan) checkStopReports(ctx context.Context) error {
	reports, err := audit.ReadStopReports(ctx, p.Source.Store, p.Source.Identity.ClusterID)
	if len(reports) > 0 {
		return fmt.Errorf("%w: %s: %s", errDamagedSource, reports[0].Key, reports[0].Describe())
	}
	return err
}

// Run performs the remaining steps, and returns the position at which the log continues in the target.
func (p *Plan) Run(ctx context.Context) (sealPosition uint64, err error) {
	if p.IsComplete() {
		return p.origin.SealPosition, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go p.progress.runReports(ctx, p.config.Logger)
	// A concurrent command may have completed the same move, after which any step can fail.
	if err := p.runSteps(ctx); err != nil && (p.loadOutcome(ctx) != nil || !p.IsComplete()) {
		return 0, err
	}
	return p.origin.SealPosition, nil
}

func (p *Plan) runSteps(ctx context.Context) error {
	target, identity := p.config.Target, p.Source.Identity
	reservation, moveID, err := cluster.ReserveForMove(ctx, target, identity.ClusterID, p.config.Source.Location().String())
	if err != nil {
		return addLocation(target, err)
	}
	// The seals may need a route or a survivor, which the checks alone must not create.
	p.Source.LogStore = logstore.Open(ctx, p.Source.Store, identity, mirror.Options{OpenBucket: p.config.OpenSourceLog, Role: mirror.RoleWriter})
	if p.layout, err = p.decideLayout(ctx); err != nil {
		return addLocation(target, err)
	}
	identity.Log = p.layout
	targetStore := retry.Store{Scheduler: scheduler.System{}, Store: target, Clock: target, Logger: p.config.Logger, Timeout: requestTimeout}
	targetLog := logstore.Open(ctx, targetStore, identity, mirror.Options{OpenBucket: p.config.OpenTargetLog, Role: mirror.RoleWriter})
	if err := cmp.Or(p.Source.LogStore.WaitForLogBuckets(ctx), targetLog.WaitForLogBuckets(ctx)); err != nil {
		return err
	}
	log := &logCopier{source: p.Source, target: targetLog, targetStore: targetStore, progress: &p.progress}
	if err := log.skipCopied(ctx); err != nil {
		return err
	}
	repository := checkpoint.NewRepository(scheduler.System{}, target, target, identity.ClusterID, p.config.Logger)
	checkpoints, err := checkpoint.StartTransfer(ctx, p.Source.Repository, repository, p.progress.addObject)
	if err != nil {
		return err
	}
	// If a concurrent command has activated the target, the listings above may have included the members' own objects.
	if err := p.loadOutcome(ctx); err != nil || p.IsComplete() {
		return err
	}
	move := p.Source.Move
	if p.Source.SealPosition == 0 {
		if err := p.copyInRounds(ctx, log, checkpoints); err != nil {
			return err
		}
		proposal := cluster.Move{
			ID: moveID, ClusterID: identity.ClusterID, TargetURL: target.Location().String(), MinSealPosition: log.nextPosition, CopiedSegmentCount: log.nextSegment,
		}
		if move, err = p.decideMove(ctx, reservation, proposal); err != nil {
			return err
		}
	}
	if move.ID != moveID {
		return p.newLostRaceError(move)
	}
	if err := p.cutOver(ctx, move, reservation, log, checkpoints); err != nil {
		return fmt.Errorf("the source may be sealed, in which case the cluster serves nothing until this command is repeated: %w", err)
	}
	return nil
}

// decideMove returns the move that has won. It repeats the checks that a long copy has outdated.
func (p *Plan) decideMove(ctx context.Context, reservation cluster.Reservation, proposal cluster.Move) (cluster.Move, error) {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return p.checkStopReports(groupContext) })
	group.Go(func() error { return addLocation(p.config.Target, reservation.ConfirmOwnership(groupContext)) })
	if err := group.Wait(); err != nil {
		return cluster.Move{}, err
	}
	move, err := cluster.DecideMove(ctx, p.config.Source, proposal)
	if errors.Is(err, objectstore.ErrFull) && retention.DeleteReserve(ctx, p.config.Source) == nil {
		move, err = cluster.DecideMove(ctx, p.config.Source, proposal)
	}
	return move, addLocation(p.config.Source, err)
}

// addLocation names the store from which err comes, unless err is nil.
func addLocation(store objectstore.Backend, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", store.Location(), err)
}

// copyInRounds returns once the target lacks only what the cluster has written in the last moments.
func (p *Plan) copyInRounds(ctx context.Context, log *logCopier, checkpoints *checkpoint.Transfer) error {
	var urgency retry.Urgency
	var previousDuration time.Duration
	ctx = retry.WithUrgency(ctx, &urgency)
	for roundCount, unrestorableCount := 1, 0; ; roundCount++ {
		startTime, startObjectCount, startBytes := time.Now(), p.progress.objectCount.Load(), p.progress.byteCount.Load()
		var isRestorable bool
		group, groupContext := errgroup.WithContext(ctx)
		group.Go(func() error { return log.copyCommitted(groupContext) })
		group.Go(func() (err error) {
			if isRestorable, err = checkpoints.CopyCheckpoints(groupContext); err != nil {
				return err
			}
			return checkpoints.CopyPendingChunks(groupContext)
		})
		if err := group.Wait(); err != nil {
			return err
		}
		duration := time.Since(startTime)
		hasFewBytes := p.progress.byteCount.Load()-startBytes <= smallRoundBytes
		// A round copies the writes of the previous one. If it has stalled, more than that remains.
		isSmall := hasFewBytes && p.progress.objectCount.Load()-startObjectCount <= smallRoundObjectCount && duration <= 2*previousDuration
		// With the usual timeouts, a round with a lost response is not short. Short ones would waste the bandwidth of a large round.
		if previousDuration = duration; hasFewBytes {
			urgency.ActivateFor(urgencyDuration)
		} else {
			urgency.Deactivate()
		}
		if unrestorableCount++; isRestorable {
			unrestorableCount = 0
		}
		switch {
		case unrestorableCount == maxUnrestorableRounds:
			return fmt.Errorf("no verified checkpoint could be copied in %d rounds, so the cluster replaces them faster than this host copies, or %w", unrestorableCount, errDamagedSource)
		case isRestorable && (duration <= shortRoundDuration || isSmall):
			return nil
		case roundCount%slowRoundWarningPeriod == 0:
			p.config.Logger.Warn("the copy has not caught up with the cluster (run the command closer to the stores, or reduce the writes)",
				"round_count", roundCount, "round_duration", duration.Round(time.Millisecond))
		}
	}
}

// cutOver has the steps during which writes wait.
func (p *Plan) cutOver(ctx context.Context, move cluster.Move, reservation cluster.Reservation, log *logCopier, checkpoints *checkpoint.Transfer) error {
	p.config.Logger.Info("sealing the source; if this command is interrupted now, repeat it at once")
	startTime := time.Now()
	var urgency retry.Urgency
	urgency.ActivateFor(urgencyDuration)
	ctx = retry.WithUrgency(ctx, &urgency)
	if err := log.sealAndCopy(ctx, move); err != nil {
		return err
	}
	var identity cluster.Identity
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		// Members replace a checkpoint that was damaged since the last round, which they can do only in the target.
		_, err := checkpoints.CopyCheckpoints(groupContext)
		return err
	})
	group.Go(func() (err error) {
		identity, err = cluster.Load(groupContext, p.config.Source) // The peer CA may have been replaced during the copy.
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if identity.ClusterID != move.ClusterID {
		return fmt.Errorf("%s of the source names cluster %x, expected %x", cluster.IdentityKey, identity.ClusterID, move.ClusterID)
	}
	if identity.Log = p.layout; identity.Log.IsSeparate() {
		identity.Log.LastInitialSegment = log.nextPosition / identity.SegmentSize
	}
	identity.Origin = cluster.Origin{MoveID: move.ID, SealPosition: log.nextPosition, TargetURL: move.TargetURL}
	if err := reservation.Activate(ctx, identity); err != nil {
		return err
	}
	p.origin = identity.Origin
	p.config.Logger.Info("activated the target", "seal_position", log.nextPosition, "cut_over_time", time.Since(startTime).Round(time.Millisecond))
	return nil
}
