package inspect

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// PendingUpgrade is a feature version that the operator has yet to raise the cluster to.
type PendingUpgrade struct {
	FeatureVersion    uint64 `json:"feature_version"`
	MaxFeatureVersion uint64 `json:"max_feature_version"`
	// OldMembers are the live members that lack MaxFeatureVersion.
	OldMembers []string `json:"old_members"`
}

func findPendingUpgrade(records []registry.Record, now time.Time) *PendingUpgrade {
	upgrade := PendingUpgrade{OldMembers: []string{}}
	for _, record := range records {
		// A member that replays the log reports an outdated version. One that has stopped is outdated only beside a newer record.
		if record.IsReady || record.IsStopped {
			upgrade.FeatureVersion = max(upgrade.FeatureVersion, uint64(record.Statistics["feature_version"]))
		}
		upgrade.MaxFeatureVersion = max(upgrade.MaxFeatureVersion, record.FeatureVersion)
	}
	if upgrade.FeatureVersion == 0 || upgrade.FeatureVersion >= upgrade.MaxFeatureVersion {
		return nil
	}
	for _, record := range records {
		if record.IsLive(now) && !record.HasFeatureVersion(upgrade.MaxFeatureVersion) {
			upgrade.OldMembers = append(upgrade.OldMembers, record.Name)
		}
	}
	slices.Sort(upgrade.OldMembers)
	return &upgrade
}

func writePendingUpgrade(table io.Writer, upgrade *PendingUpgrade) {
	if upgrade == nil {
		return
	}
	fmt.Fprintf(table, "\nUpgrade\tthe cluster has feature version %d; ", upgrade.FeatureVersion)
	if len(upgrade.OldMembers) > 0 {
		fmt.Fprintf(table, "upgrade %s, then ", commandline.EscapeText(strings.Join(upgrade.OldMembers, ", ")))
	}
	fmt.Fprintf(table, "run `tailrace settings --feature-version %d`, which ends rollback", upgrade.MaxFeatureVersion)
}
