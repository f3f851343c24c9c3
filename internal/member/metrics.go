package member

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/command"
)

// statistic is a figure of the process or its generation. It is exported as a metric
// and in the member's registry record. A name that ends in "_total" is a counter.
type statistic[Source any] struct {
	name, help string
	get        func(Source) float64
}

var generationStatistics = []statistic[*generation]{
	{"log_committed_position", "End of the gapless prefix of the log.", func(g *generation) float64 { return float64(g.Log().Status().Committed) }},
	{"log_applied_position", "Last position applied to the local state.", func(g *generation) float64 { return float64(g.State().Position()) }},
	{"log_frontier_position", "Highest position known to be in use.", func(g *generation) float64 { return float64(g.Log().Status().Frontier) }},
	{"log_claims_total", "Create-only PUTs of log entries.", func(g *generation) float64 { return float64(g.Log().Status().ClaimCount) }},
	{"log_wins_total", "Claims that succeeded.", func(g *generation) float64 { return float64(g.Log().Status().WinCount) }},
	{"log_unknown_outcomes_total", "Claims that failed without a definite answer.", func(g *generation) float64 { return float64(g.Log().Status().UnknownOutcomeCount) }},
	{"log_holes_total", "Skipped positions that were found vacant.", func(g *generation) float64 { return float64(g.Log().Status().HoleCount) }},
	{"log_fetches_total", "GETs of log positions, probes included.", func(g *generation) float64 { return float64(g.Log().Status().FetchCount) }},
	{"log_group_members", "Members that share proposals with this one, itself included.", func(g *generation) float64 { return float64(g.Log().Status().GroupSize) }},
	{"log_is_follower", "1 while this member leaves the races for log positions to the core of its group.", func(g *generation) float64 { return convertBool(g.Log().Status().IsFollower) }},
	{"log_followers", "Members that receive the log from this one.", func(g *generation) float64 { return float64(g.Log().Status().FollowerCount) }},
	{"log_parent_changes_total", "Times that this member, as a follower, has attached to a parent.", func(g *generation) float64 { return float64(g.Log().Status().ParentChangeCount) }},
	{"log_queue_delay_seconds", "How long bulk data waits on the links that limit this member. They count as congested from 0.04.", func(g *generation) float64 { return g.Log().Status().QueueDelay.Seconds() }},
	{"log_window_bytes", "Bound on the size of this member's commands that are sent and not committed.", func(g *generation) float64 { return float64(g.Log().Status().WindowBytes) }},
	{"log_cancelled_transfers_total", "PUTs and GETs of decided positions that were cancelled on congested links.", func(g *generation) float64 { return float64(g.Log().Status().CancelledTransferCount) }},
	{"log_stores", "Log stores that take this member's next entry, or 0 if the log is in --store.", func(g *generation) float64 { return float64(g.GetMirrorStatus().CopyCount) }},
	{"log_stores_degraded", "1 while new entries do not go to all of the configured log stores.", func(g *generation) float64 { return convertBool(!g.GetMirrorStatus().IsComplete()) }},
	{"live_members", "Members with a recent record in the bucket.", func(g *generation) float64 { return float64(len(g.registry.GetLiveMembers())) }},
	{"store_reachable", "1 if the object store has recently confirmed an entry or the tail, and writes commit.", func(g *generation) float64 { return convertBool(g.IsStoreReachable()) }},
	{"store_puts_failing", "1 while the object store fails this member's own log writes, which may still commit through peers.", func(g *generation) float64 { return convertBool(g.Log().Status().IsPutFailing) }},
	{"log_write_stall_seconds", "How long this member has waited without any of its writes committing.", func(g *generation) float64 { return g.GetWriteStall().Seconds() }},
	{"log_lag_seconds", "How long the oldest entry that is not applied has been known.", func(g *generation) float64 { return g.lag.getLag().Seconds() }},
	{"revision", "Current revision.", func(g *generation) float64 { return float64(g.State().Revision()) }},
	{"used_bytes", "Size that counts against the quota.", func(g *generation) float64 { return float64(g.State().UsedBytes()) }},
	{"quota_bytes", "Storage quota.", func(g *generation) float64 { return float64(g.State().Settings().QuotaBytes) }},
	{"feature_version", "Feature version of the cluster.", func(g *generation) float64 { return float64(g.State().Settings().FeatureVersion) }},
	{"max_feature_version", "Newest feature version that this member can apply.", func(*generation) float64 { return command.FeatureVersion }},
	{"alarms", "Active alarms, such as NOSPACE.", func(g *generation) float64 { return float64(len(g.State().Alarms())) }},
	{"keys", "Keys at the current revision.", func(g *generation) float64 { return float64(g.State().Store().Stats().KeyCount) }},
	{"history_bytes", "Part of used_bytes that compaction can free.", func(g *generation) float64 { return float64(g.State().Store().Stats().HistoryBytes) }},
	{"compacted_revision", "Oldest readable revision, or -1.", func(g *generation) float64 { return float64(g.State().Store().CompactedRevision()) }},
	{"disk_used_bytes", "Size of the local database.", func(g *generation) float64 { return float64(g.diskBytes.get(g.State().Store().DiskBytes)) }},
	{"checkpoint_position", "Position of the newest verified checkpoint.", func(g *generation) float64 { return float64(g.State().Catalog().GetNewest().Position) }},
	{"checkpoint_bytes", "Size of the newest verified checkpoint.", func(g *generation) float64 { return float64(g.State().Catalog().GetNewest().Size) }},
	{"checkpoints_started_total", "Checkpoints that the cluster has started.", func(g *generation) float64 { return float64(g.State().Catalog().LastID) }},
	{"checkpoint_damaged", "1 while the cluster has a damaged checkpoint.", func(g *generation) float64 {
		return convertBool(slices.ContainsFunc(g.State().Catalog().Verified, func(c catalog.Checkpoint) bool { return c.IsDamaged }))
	}},
	{registry.DownloadBytesStatistic, "Bytes of the restored checkpoint that are not local yet.", func(g *generation) float64 { return float64(g.GetDownloadProgress().RemainingBytes) }},
	{registry.DownloadTimeStatistic, "Estimated time until all data is local.", func(g *generation) float64 { return g.GetDownloadProgress().RemainingTime.Seconds() }},
	{"download_ranged_gets_total", "GETs of values that were needed before they were local.", func(g *generation) float64 { return float64(g.GetDownloadProgress().RangeCount) }},
	{"download_refused_reads_total", "Reads that failed because a value was not local and could not be fetched.", func(g *generation) float64 { return float64(g.GetDownloadProgress().RefusalCount) }},
	{"leases", "Leases in the cluster.", func(g *generation) float64 { return float64(g.State().LeaseCount()) }},
	{"watchers", "Watches open on this member.", func(g *generation) float64 { return float64(g.hub.GetStatistics().WatcherCount) }},
	{"watch_events_total", "Events sent to watchers.", func(g *generation) float64 { return float64(g.hub.GetStatistics().SentEventCount) }},
	{"watch_history_reads_total", "Reads of stored history for watchers that were behind.", func(g *generation) float64 { return float64(g.hub.GetStatistics().HistoryReadCount) }},
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

// visitStatistics omits those of the generation while there is none.
func (m *member) visitStatistics(visit func(name, help string, value float64)) {
	for _, s := range processStatistics {
		visit(s.name, s.help, s.get(m))
	}
	if g := m.current.Load(); g != nil {
		for _, s := range generationStatistics {
			visit(s.name, s.help, s.get(g))
		}
	}
}

// getStatistics returns the figures for the member's registry record.
func (m *member) getStatistics() map[string]float64 {
	values := map[string]float64{}
	if final := m.finalStatistics.Load(); final != nil {
		maps.Copy(values, *final)
	}
	m.visitStatistics(func(name, _ string, value float64) { values[name] = value })
	requests := m.store.CountRequests()
	logPutCount, logGetCount, logCost := m.countLogRequests()
	rates := m.requestRates.addSample(time.Now(), billedCounts{requests.PutCount, requests.GetCount, m.peers.getStats().CrossZoneByteCount, logPutCount, logGetCount, logCost})
	values[registry.PutRateStatistic], values[registry.GetRateStatistic], values[registry.CrossZoneRateStatistic] = rates[0], rates[1], rates[2]
	if logGetCount > 0 {
		values[registry.LogPutRateStatistic], values[registry.LogGetRateStatistic], values[registry.LogCostRateStatistic] = rates[3], rates[4], rates[5]/nanodollarsPerDollar
	}
	return values
}

// collector exports the statistics to Prometheus.
type collector struct{ member *member }

// Describe describes nothing, because the set of metrics varies.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	c.member.collectLogRequests(metrics)
	c.member.visitStatistics(func(name, help string, value float64) {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			valueType = prometheus.CounterValue
		}
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("tailrace_"+name, help, nil, nil), valueType, value)
	})
}
