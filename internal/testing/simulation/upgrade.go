package simulation

import (
	"context"
	"fmt"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// upgradeGuard implements replica.UpgradeGuard. Every simulated member is of this build.
type upgradeGuard struct{}

func (upgradeGuard) ListMembersWithout(context.Context, uint64) ([]string, error) { return nil, nil }

func (upgradeGuard) ReportBlockers([]string, error) {}

// applyRaise restates the compare-and-swap of the settings, of which only the feature version changes in a run.
func (r *referenceMachine) applyRaise(c *command.Command) {
	if c.ExpectedSettings.FeatureVersion != r.featureVersion || c.Settings.FeatureVersion == r.featureVersion {
		return
	}
	earlierDate := min(r.entryTimestamp, c.Annotations.HostDate)
	if c.Settings.FeatureVersion >= command.FeatureAgeClock && r.untrackedEnd-earlierDate > state.RequestWindow.Milliseconds()+maxUntrackedLeadMillis {
		return
	}
	if r.featureVersion < command.FeatureBoundedApply {
		r.untrackedEnd = r.requestFloor
	}
	r.featureVersion = c.Settings.FeatureVersion
	r.simulatedCluster.recorder.addCount(fmt.Sprint("apply: raise to feature version ", r.featureVersion), 1)
}
