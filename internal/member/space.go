package member

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	spaceInterval = time.Second
	// maxReportedItems bounds the alarms, and the prefixes, in a member's record and in its log.
	maxReportedItems = 20
	// The warning about the quota starts and ends at different shares, so that it does not repeat at every compaction.
	quotaWarningShare, quotaRecoveryShare = 0.8, 0.75
)

// spaceCondition is a state of the quotas or alarms that an operator should know.
type spaceCondition struct {
	startMessage, endMessage string
	// subject tells the conditions of one kind apart.
	subject string
	// isPrefix is set if subject is a prefix with a quota.
	isPrefix bool
}

// getUsage returns the figures of the condition's quota, which are zero if that was removed.
func (c spaceCondition) getUsage(machine *state.Machine, space *registry.Space) state.PrefixUsage {
	if !c.isPrefix {
		return state.PrefixUsage{QuotaBytes: space.QuotaBytes, UsedBytes: space.UsedBytes, HistoryBytes: space.HistoryBytes}
	}
	all, _ := machine.ListPrefixUsage() // space has only the fullest ones.
	for _, usage := range slices.Concat(space.Prefixes, all) {
		if usage.Prefix == c.subject {
			return usage
		}
	}
	return state.PrefixUsage{}
}

var quotaWarning = spaceCondition{
	startMessage: "most of the quota is used (delete keys and compact, or raise it with `tailrace settings --quota`)", endMessage: "the quota has room again",
}

// runSpaceMonitor logs each change of the conditions, and keeps the member's record current for `tailrace status`.
func (m *member) runSpaceMonitor(ctx context.Context, g *generation) {
	var conditions map[spaceCondition]bool
	for isRunning := true; isRunning; isRunning = sleep(ctx, spaceInterval) {
		m.updateLeaseLimit(g)
		m.clients.FitPools(g.State().LeaseCount())
		space, err := measureSpace(g.State())
		if err != nil {
			continue // A failure of the disk ends the generation, which reports it.
		}
		previous := conditions
		conditions = listConditions(space, previous[quotaWarning])
		logChanges := func(level slog.Level, from, to map[spaceCondition]bool, getMessage func(spaceCondition) string) {
			for condition := range to {
				if !from[condition] {
					usage := condition.getUsage(g.State(), space)
					m.logger.Log(ctx, level, getMessage(condition), "subject", cmp.Or(condition.subject, "cluster"),
						"used_bytes", usage.UsedBytes, "history_bytes", usage.HistoryBytes, "quota_bytes", usage.QuotaBytes)
				}
			}
		}
		logChanges(slog.LevelWarn, previous, conditions, func(c spaceCondition) string { return c.startMessage })
		logChanges(slog.LevelInfo, conditions, previous, func(c spaceCondition) string { return c.endMessage })
		m.registry.SetSpace(space, hasOtherLimits(space, m.registry.GetSpace()) || !maps.Equal(previous, conditions))
	}
}

// hasOtherLimits reports whether an operator has changed a quota, and so expects `tailrace status` to show that.
func hasOtherLimits(space, previous *registry.Space) bool {
	countMeasuring := func(space *registry.Space) (count int) {
		for _, prefix := range space.Prefixes {
			if prefix.IsMeasuring {
				count++
			}
		}
		return count
	}
	return previous == nil || space.QuotaBytes != previous.QuotaBytes || space.PrefixCount != previous.PrefixCount || countMeasuring(space) != countMeasuring(previous)
}

func measureSpace(machine *state.Machine) (*registry.Space, error) {
	prefixes, err := machine.ListPrefixUsage()
	slices.SortStableFunc(prefixes, func(left, right state.PrefixUsage) int {
		return cmp.Compare(float64(right.UsedBytes)/float64(right.QuotaBytes), float64(left.UsedBytes)/float64(left.QuotaBytes))
	})
	space := &registry.Space{
		QuotaBytes: machine.Settings().QuotaBytes, UsedBytes: machine.UsedBytes(), HistoryBytes: machine.Store().Stats().HistoryBytes,
		IsRefusingChurn: machine.IsRefusingChurn(), Alarms: []registry.Alarm{},
		Prefixes: append([]state.PrefixUsage{}, prefixes[:min(len(prefixes), maxReportedItems)]...), PrefixCount: len(prefixes),
	}
	alarms := machine.Alarms()
	for _, alarm := range alarms[:min(len(alarms), maxReportedItems)] {
		cause := fmt.Sprintf("a client activated it for member %x; `etcdctl alarm disarm` ends it", alarm.MemberID)
		if alarm.Alarm == pb.AlarmType_NOSPACE && alarm.MemberID == state.DiskAlarmMemberID {
			cause = "every serving member is short of disk space"
		} else if alarm.Alarm == pb.AlarmType_NOSPACE && alarm.MemberID == 0 && space.UsedBytes >= space.QuotaBytes {
			cause = "the quota is exhausted, so puts and lease grants are refused"
		}
		space.Alarms = append(space.Alarms, registry.Alarm{Type: alarm.Alarm.String(), Cause: cause})
	}
	return space, err
}

func listConditions(space *registry.Space, hasQuotaWarning bool) map[spaceCondition]bool {
	conditions := map[spaceCondition]bool{}
	if share := float64(space.UsedBytes) / float64(space.QuotaBytes); share >= quotaWarningShare || hasQuotaWarning && share >= quotaRecoveryShare {
		conditions[quotaWarning] = true
	}
	if space.IsRefusingChurn {
		conditions[spaceCondition{
			startMessage: "refusing the puts of the writers whose history fills the quota (`tailrace top` names them)",
			endMessage:   "no longer refusing puts for their history",
		}] = true
	}
	for _, alarm := range space.Alarms {
		conditions[spaceCondition{"an alarm is active", "an alarm has ended", alarm.Type + ": " + alarm.Cause, false}] = true
	}
	for _, prefix := range space.Prefixes {
		if prefix.UsedBytes >= prefix.QuotaBytes {
			conditions[spaceCondition{"the quota of a prefix is exhausted, so its puts are refused", "the quota of a prefix has room again", prefix.Prefix, true}] = true
		}
	}
	return conditions
}
