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
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

const (
	requestTimeout = 2 * time.Second
	// urgencyDuration exceeds a cut-over, and a round that is not limited by bandwidth.
	urgencyDuration = 20 * time.Second
	// deletionDelay follows the seal. A member that has missed the seal trusts its last sight of the
	// tail for integrity.TailTimeout, and the response to a claim from that time for as long again.
	deletionDelay = 2*integrity.TailTimeout + 500*time.Millisecond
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
	// AcceptsGap lets the target do without the entries of the recovery window whose log stores are unreachable.
	AcceptsGap bool
	// WorkDirectory takes a copy of the source's state, if no member's record shows its feature version.
	WorkDirectory string
	Logger        *slog.Logger
}

func (c Config) getSourceLogOptions(role mirror.Role) mirror.Options {
	return mirror.Options{OpenBucket: c.OpenSourceLog, Role: role, SkipsUnreachable: c.AcceptsGap}
}

// Plan is a move whose source and target have passed their checks.
type Plan struct {
	config Config
	// Source is the cluster as it was at the time of the checks.
	Source *replay.Source
	// origin is the zero value until the target is activated.
	origin cluster.Origin
	// layout is that of the target while the log is copied.
	layout cluster.LogLayout
	// sealedAt is when this command began to seal the source, or zero.
	sealedAt time.Time
	sealed   sealedSection
	progress progress
}

// NewPlan checks the source and tests the target. It leaves no object in either.
func NewPlan(ctx context.Context, config Config) (*Plan, error) {
	source, err := replay.OpenSource(ctx, config.Source, config.Source, config.getSourceLogOptions(mirror.RoleReader), config.Logger)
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
	if source.SealPosition != 0 {
		return p, nil // The checks have passed before, and writes are waiting.
	}
	// A concurrent command may have decided or completed a move, after which any check can fail.
	if err := p.runChecks(ctx); err != nil {
		if outcomeErr := p.loadOutcome(ctx); outcomeErr != nil || !p.IsComplete() {
			return nil, cmp.Or(outcomeErr, err)
		}
	}
	return p, nil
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
		return fmt.Errorf("an earlier move of %s has selected %q, but with these settings that %w (correct the endpoint; %s)",
			p.config.Source.Location(), move.TargetURL, err, cluster.AbandonedMoveAdvice)
	case errors.Is(err, cluster.ErrNotMoveTarget):
		// The real target may have taken writes, so a second copy would fork the cluster.
		return fmt.Errorf("%s has already moved to %q, but with these settings that %w (correct the endpoint; if the target is lost, use `tailrace restore --from`)",
			p.config.Source.Location(), move.TargetURL, err)
	case err != nil:
		return err
	default:
		return p.confirmSeal(ctx, move, identity.Origin)
	}
}

// confirmSeal sets origin if the source has its seal. A late PUT can leave the decision of an earlier move in a prefix to which the cluster has returned.
func (p *Plan) confirmSeal(ctx context.Context, move cluster.Move, origin cluster.Origin) error {
	if p.Source.LogLoss != nil {
		return fmt.Errorf("a move has activated %q, but the seal of %s cannot be read: %w", move.TargetURL, p.config.Source.Location(), p.Source.LogLoss)
	}
	object, err := p.Source.LogStore.ReadEntry(ctx, origin.SealPosition)
	if err != nil {
		return err
	} else if !object.IsSealOf(move) {
		return fmt.Errorf("the %s of %s names a move to %q, but %s is not its seal (if the cluster has moved back since, delete that %[1]s)",
			cluster.MoveKey, p.config.Source.Location(), move.TargetURL, logformat.FormatName(origin.SealPosition))
	}
	p.origin = origin
	return nil
}

func (p *Plan) newLostRaceError(winner cluster.Move) error {
	return fmt.Errorf("another move of %s has won, whose target is %q (if it was interrupted, repeat it; delete anything that was copied to %s)",
		p.config.Source.Location(), winner.TargetURL, p.config.Target.Location())
}

// Run performs the remaining steps. It returns once the operator may delete the source.
func (p *Plan) Run(ctx context.Context) error {
	if !p.IsComplete() {
		// A concurrent command may have completed the same move, after which any step can fail.
		if err := p.runSteps(p.sealed.deferInterruption(ctx, p.config.Logger)); err != nil && (p.loadOutcome(ctx) != nil || !p.IsComplete()) {
			return err
		}
	}
	p.config.Logger.Info("waiting until no member can take a deleted source for the end of the log", "delay", deletionDelay)
	if err := (scheduler.System{}).Sleep(ctx, deletionDelay); err != nil {
		return fmt.Errorf("the cluster has moved (repeat the command to learn what can be deleted): %w", err)
	}
	return nil
}

func (p *Plan) runSteps(ctx context.Context) error {
	defer p.sealed.leaveSection()
	if p.Source.SealPosition != 0 {
		p.sealed.enterSection()
	}
	target := p.config.Target
	reservation, moveID, err := cluster.ReserveForMove(ctx, target, p.Source.Identity.ClusterID, p.config.Source.Location().String())
	if err != nil {
		return addLocation(target, err)
	}
	if p.Source.Identity.Origin.MoveID != 0 && p.Source.Move.ID == 0 {
		// The target may be an earlier prefix of the cluster, which a member trusts for that long after its deletion.
		if err := (scheduler.System{}).Sleep(ctx, integrity.TailTimeout); err != nil {
			return err
		}
	}
	// The seals may need a route or a survivor, which the checks alone must not create.
	p.Source.LogStore = logstore.Open(ctx, p.Source.Store, p.Source.Identity, p.config.getSourceLogOptions(mirror.RoleWriter))
	if err := p.Source.LogStore.WaitForLogBuckets(ctx); err != nil {
		return err
	}
	var identity cluster.Identity
	err = runGuarded(ctx, func(ctx context.Context, guards *guardGroup) (err error) {
		go p.progress.runReports(ctx, p.config.Logger)
		guardedTarget := guards.guardStore(ctx, p.newRetryingStore(target, target), func(ctx context.Context) error {
			return addLocation(target, reservation.CheckOwnership(ctx))
		})
		identity, err = p.copyCluster(ctx, guardedTarget, reservation, moveID)
		return err
	})
	if err == nil {
		err = reservation.Activate(withUrgency(ctx), identity)
	}
	switch {
	case err == nil:
		p.origin = identity.Origin
		p.config.Logger.Info("activated the target", "seal_position", p.origin.SealPosition, "cut_over_time", time.Since(p.sealedAt).Round(time.Millisecond))
	case p.sealed.isEntered:
		return fmt.Errorf("the source may be sealed, in which case the cluster serves nothing until this command is repeated: %w", err)
	}
	return err
}

func (p *Plan) newRetryingStore(store objectstore.Store, clock objectstore.Clock) retry.Store {
	return retry.Store{Scheduler: scheduler.System{}, Store: store, Clock: clock, Logger: p.config.Logger, Timeout: requestTimeout}
}

// withUrgency returns the context for the steps during which writes wait.
func withUrgency(ctx context.Context) context.Context {
	var urgency retry.Urgency
	urgency.ActivateFor(urgencyDuration)
	return retry.WithUrgency(ctx, &urgency)
}

// copyCluster seals the source, and returns the identity with which the complete target can be activated.
func (p *Plan) copyCluster(ctx context.Context, target retry.Store, reservation cluster.Reservation, moveID uint64) (identity cluster.Identity, err error) {
	ctx, window := retry.WithTransferWindow(ctx)
	identity = p.Source.Identity
	if p.layout, err = p.decideLayout(ctx, target.Store, moveID); err != nil {
		return identity, addLocation(p.config.Target, err)
	}
	identity.Log = cluster.LogLayout{}
	log := &logCopier{source: p.Source, target: logstore.New(target, identity), targetStore: target, window: window, progress: &p.progress}
	repository := checkpoint.NewRepository(scheduler.System{}, target.Store, target.Clock, identity.ClusterID, p.config.Logger)
	checkpoints, err := checkpoint.StartTransfer(ctx, p.Source.Repository, repository, p.Source.SealPosition != 0, window, p.progress.addObject)
	if err != nil {
		return identity, err
	}
	// If a concurrent command has activated the target, the listings may have included the members' own objects.
	resumeCopy := func(ctx context.Context) error {
		if err := log.skipCopied(ctx); err != nil {
			return err
		}
		return addLocation(p.config.Target, reservation.ConfirmOwnership(ctx))
	}
	move := p.Source.Move
	if p.Source.SealPosition == 0 {
		if err := runGuarded(ctx, func(ctx context.Context, guards *guardGroup) (err error) {
			if log.targetLogs = p.openLogStores(ctx, guards, identity); !p.layout.IsSeparate() {
				log.targetLogs = []*logstore.Store{log.target}
			}
			if err := resumeCopy(ctx); err != nil {
				return err
			}
			if err := p.copyInRounds(ctx, log, checkpoints); err != nil {
				return err
			}
			if err := log.fillOriginWindow(ctx); err != nil {
				return err
			}
			move, err = p.decideMove(ctx, reservation, cluster.Move{
				ID: moveID, ClusterID: identity.ClusterID, TargetURL: p.config.Target.Location().String(), MinSealPosition: log.nextPosition, CopiedSegmentCount: log.nextSegment,
			})
			return err
		}); err != nil {
			return identity, err
		}
	}
	if move.ID != moveID {
		return identity, p.newLostRaceError(move)
	}
	// From the seal on, the failure of one log store must not keep the cluster down, so the target's log can fail over.
	identity.Log = p.layout
	log.targetLogs = []*logstore.Store{logstore.Open(ctx, target, identity, mirror.Options{OpenBucket: p.config.OpenTargetLog, Role: mirror.RoleWriter})}
	if err = log.targetLogs[0].WaitForLogBuckets(ctx); err == nil && p.Source.SealPosition != 0 {
		err = resumeCopy(ctx)
	}
	if err != nil {
		return identity, err
	}
	return p.cutOver(ctx, move, reservation, log, checkpoints)
}

// openLogStores returns each log store of the target as a log of its own. The source has decided each position,
// so the copies need neither the order nor the checks of a mirrored write, and no failover leaves a log store incomplete.
func (p *Plan) openLogStores(ctx context.Context, guards *guardGroup, identity cluster.Identity) (logs []*logstore.Store) {
	for index, logStore := range p.config.LogStores {
		store := guards.guardStore(ctx, p.newRetryingStore(logStore, logStore), func(ctx context.Context) error { return p.checkMarker(ctx, index) })
		logs = append(logs, logstore.New(store, identity))
	}
	return logs
}

// checkMarker makes one attempt. It returns errLogStoreLost unless the target's log store at index has the marker of layout.
func (p *Plan) checkMarker(ctx context.Context, index int) error {
	logStore, expected := p.config.LogStores[index], []cluster.LogBucket{p.layout.InitialChain.Head, p.layout.InitialChain.Tail}[index]
	body, err := logStore.Get(ctx, cluster.IdentityKey)
	if err == nil || errors.Is(err, objectstore.ErrNotFound) {
		if id, _ := cluster.DecodeBucketID(body, p.Source.Identity.ClusterID, p.layout.StoreURL); id != expected.ID { // An invalid marker has ID 0.
			err = retry.MarkPermanent(errLogStoreLost)
		}
	}
	return addLocation(logStore, err)
}

// decideMove returns the move that has won. It repeats the checks that a long copy has outdated.
func (p *Plan) decideMove(ctx context.Context, reservation cluster.Reservation, proposal cluster.Move) (cluster.Move, error) {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return p.checkStopReports(groupContext) })
	group.Go(func() error { return p.confirmNewPrefixes(groupContext, reservation) })
	group.Go(func() error { return p.Source.LogStore.CheckIdentity(groupContext) })
	if err := group.Wait(); err != nil {
		return cluster.Move{}, err
	}
	move, err := cluster.DecideMove(ctx, p.config.Source, proposal)
	if errors.Is(err, objectstore.ErrFull) && retention.DeleteReserve(ctx, p.config.Source) == nil {
		move, err = cluster.DecideMove(ctx, p.config.Source, proposal)
	}
	return move, addLocation(p.config.Source, err)
}

// confirmNewPrefixes returns nil if the target and its log stores are still this move's.
func (p *Plan) confirmNewPrefixes(ctx context.Context, reservation cluster.Reservation) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return addLocation(p.config.Target, reservation.ConfirmOwnership(ctx)) })
	for index := range p.config.LogStores {
		group.Go(func() error {
			return retry.DoBounded(ctx, func(ctx context.Context) error { return p.checkMarker(ctx, index) })
		})
	}
	return group.Wait()
}

// addLocation names the store from which err comes, unless err is nil.
func addLocation(store objectstore.Backend, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", store.Location(), err)
}

// cutOver has the steps during which writes wait, apart from the activation with the identity that it returns.
func (p *Plan) cutOver(ctx context.Context, move cluster.Move, reservation cluster.Reservation, log *logCopier, checkpoints *checkpoint.Transfer) (identity cluster.Identity, err error) {
	p.config.Logger.Info("sealing the source; if this command is killed now, repeat it at once")
	ctx = withUrgency(ctx)
	// Until that line, the operator may give up and delete the target.
	if p.Source.SealPosition == 0 {
		if err := p.confirmNewPrefixes(ctx, reservation); err != nil {
			return identity, fmt.Errorf("this command has sealed nothing: %w", err)
		}
	}
	p.sealed.enterSection()
	p.sealedAt = time.Now()
	if err := log.sealAndCopy(ctx, move); err != nil {
		// A repeated command can meet a leftover object while it copies the last entries.
		if _, end := log.getOriginWindow(); p.Source.SealPosition != 0 && p.Source.SealPosition <= end {
			err = log.addOriginAdvice(err)
		}
		return identity, err
	}
	if p.Source.SealPosition != 0 { // The seal may be that of release 0.4.
		if err := log.compareOriginWindow(ctx); err != nil {
			return identity, err
		}
	}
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
		return identity, err
	}
	if actual, expected := identity.GetIncarnation(), p.Source.Identity.GetIncarnation(); actual != expected {
		return identity, fmt.Errorf("%s of the source names cluster and move %x, expected %x", cluster.IdentityKey, actual, expected)
	}
	if identity.Log = p.layout; identity.Log.IsSeparate() {
		identity.Log.LastInitialSegment = log.nextPosition / identity.SegmentSize
	}
	identity.Origin = cluster.Origin{MoveID: move.ID, SealPosition: log.nextPosition, TargetURL: move.TargetURL}
	return identity, nil
}
