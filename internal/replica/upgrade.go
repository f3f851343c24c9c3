package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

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
	// ReportBlockers receives each change of the names that the raise waits for. The last call has none.
	ReportBlockers(names []string)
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
	raise := versionRaise{Replica: r, guard: guard}
	defer raise.setBlockers(nil)
	// The version decides, not the error: with authentication on, the loser of two concurrent raises fails authorization.
	for !r.hasServingVersion() {
		err := raise.attempt(ctx)
		if r.hasServingVersion() {
			break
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
	guard UpgradeGuard
	// blockers is the argument of the last call of guard.ReportBlockers.
	blockers []string
}

func (v *versionRaise) setBlockers(names []string) {
	if !slices.Equal(names, v.blockers) {
		v.blockers = names
		v.guard.ReportBlockers(names)
	}
}

// attempt proposes the raise, unless the replay is incomplete or a member blocks it.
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
	if v.setBlockers(names); len(names) > 0 {
		return nil
	}
	raised := current
	raised.FeatureVersion = command.MinServingFeatureVersion
	result, err := v.Propose(ctx, command.Command{Settings: &raised, ExpectedSettings: current})
	if err = cmp.Or(err, result.Err); err == nil {
		v.config.Logger.Warn("raised the cluster's feature version; releases before 0.3 can no longer join",
			"old_version", current.FeatureVersion, "new_version", raised.FeatureVersion)
	}
	return err
}
