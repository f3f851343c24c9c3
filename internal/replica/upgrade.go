package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// raiseRetryInterval paces the checks of the members, each of which lists their records.
	raiseRetryInterval = time.Second
	// memberCheckTimeout bounds one such check.
	memberCheckTimeout = 30 * time.Second
	// versionPollInterval is how often WaitReady reads the local feature version.
	versionPollInterval = 20 * time.Millisecond
)

// UpgradeGuard keeps a replica from raising the feature version while a member runs that would stop at the raise.
type UpgradeGuard interface {
	// ListMembersWithout names the members that may be running, and cannot apply featureVersion.
	ListMembersWithout(ctx context.Context, featureVersion uint64) (names []string, err error)
	// ReportBlockers receives each change of what the raise waits for: the names, or else the refusal of apply. The last call has neither.
	ReportBlockers(names []string, refusal error)
}

func (r *Replica) hasServingVersion() bool {
	return r.machine.Settings().FeatureVersion >= command.MinServingFeatureVersion
}

func (r *Replica) waitForServingVersion(ctx context.Context) (err error) {
	for err == nil && !r.hasServingVersion() {
		err = r.config.Scheduler.Sleep(ctx, versionPollInterval)
	}
	return err
}

// RaiseToServingVersion returns once the cluster has command.MinServingFeatureVersion, through this member or
// another. WaitReady waits for that version, so the owner of a replica of an older cluster must call this beside Run.
func (r *Replica) RaiseToServingVersion(ctx context.Context, guard UpgradeGuard) error {
	raise := versionRaise{Replica: r, guard: guard, corrector: timeCorrector{Replica: r, dates: recordDates{}}}
	defer raise.setBlockers(nil, nil)
	for !r.hasServingVersion() {
		version := r.machine.Settings().FeatureVersion
		err := raise.attempt(ctx)
		if r.machine.Settings().FeatureVersion != version {
			continue // The version decides, not the error: another member may have raised it.
		}
		if err != nil && ctx.Err() == nil {
			r.config.Logger.Warn("cannot raise the feature version yet", "feature_version", command.MinServingFeatureVersion, "error", err)
		}
		if err := r.config.Scheduler.Sleep(ctx, raiseRetryInterval); err != nil {
			return err
		}
	}
	return nil
}

// versionRaise is one call of RaiseToServingVersion.
type versionRaise struct {
	*Replica
	guard     UpgradeGuard
	corrector timeCorrector
	// lastServedDate, unless 0, is the log's date after the last entry of a member that served below command.FeatureBoundedApply.
	lastServedDate int64
	// blockers and refusal are the arguments of the last call of guard.ReportBlockers.
	blockers []string
	refusal  error
}

func (v *versionRaise) setBlockers(names []string, refusal error) {
	if !slices.Equal(names, v.blockers) || !errors.Is(refusal, v.refusal) {
		v.blockers, v.refusal = names, refusal
		v.guard.ReportBlockers(names, refusal)
	}
}

// attempt proposes the next step of the raise, unless the replay is incomplete or a member blocks it.
func (v *versionRaise) attempt(ctx context.Context) error {
	// The rest of the log may hold a raise.
	if hasCaughtUp := v.Barrier(ctx) == nil; !hasCaughtUp {
		return nil
	}
	current := v.machine.Settings()
	if current.FeatureVersion >= command.MinServingFeatureVersion {
		return nil
	}
	checkCtx, cancel := v.config.Scheduler.WithTimeout(ctx, memberCheckTimeout)
	names, err := v.guard.ListMembersWithout(checkCtx, command.MinServingFeatureVersion)
	cancel()
	if err != nil {
		return fmt.Errorf("read the feature versions of the members: %w", err)
	}
	if len(names) > 0 {
		v.setBlockers(names, nil)
		return nil
	}
	if current.FeatureVersion < command.FeatureBoundedApply {
		// A member may have served until the check.
		if err := v.Barrier(ctx); err != nil {
			return err
		}
		v.lastServedDate = v.machine.Date()
	}
	// Each raise passes command.FeatureStrictApply, at which a TimeCorrection can end state.ErrCorrectionPending.
	raised := current
	raised.FeatureVersion = max(current.FeatureVersion+1, command.FeatureStrictApply)
	result, err := v.Propose(ctx, command.Command{Identity: auth.Identity{User: auth.RootName}, Settings: &raised, ExpectedSettings: current})
	switch err = cmp.Or(err, result.Err); {
	case err == nil:
		v.config.Logger.Warn("raised the cluster's feature version; releases that lack it can no longer join",
			"old_version", current.FeatureVersion, "new_version", raised.FeatureVersion)
	case errors.Is(err, state.ErrCorrectionPending) && v.lastServedDate != 0:
		// The raise's own date has evicted all request IDs untracked, but none was accepted after lastServedDate, whichever clock is right.
		if err = v.limitUntrackedRequests(ctx, v.lastServedDate); err == nil {
			v.lastServedDate = 0
		}
	case errors.Is(err, state.ErrCorrectionPending):
		v.setBlockers(nil, state.ErrCorrectionPending)
		v.corrector.checkDate(ctx)
		return nil
	}
	v.setBlockers(nil, nil)
	return err
}
