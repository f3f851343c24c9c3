package member

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// statistic is a figure of the current generation. It is exported as a metric
// and in the member's registry record. A name that ends in "_total" is a counter.
type statistic struct {
	name, help string
	get        func(*generation) float64
}

var statistics = []statistic{
	{"log_committed_position", "End of the gapless prefix of the log.", func(g *generation) float64 { return float64(g.Log().Status().Committed) }},
	{"log_applied_position", "Last position applied to the local state.", func(g *generation) float64 { return float64(g.State().Position()) }},
	{"log_frontier_position", "Highest position known to be in use.", func(g *generation) float64 { return float64(g.Log().Status().Frontier) }},
	{"log_claims_total", "Create-only PUTs of log entries.", func(g *generation) float64 { return float64(g.Log().Status().ClaimCount) }},
	{"log_wins_total", "Claims that succeeded.", func(g *generation) float64 { return float64(g.Log().Status().WinCount) }},
	{"log_unknown_outcomes_total", "Claims that failed without a definite answer.", func(g *generation) float64 { return float64(g.Log().Status().UnknownOutcomeCount) }},
	{"log_holes_total", "Skipped positions that were found vacant.", func(g *generation) float64 { return float64(g.Log().Status().HoleCount) }},
	{"log_fetches_total", "GETs of log positions, probes included.", func(g *generation) float64 { return float64(g.Log().Status().FetchCount) }},
	{"log_group_members", "Members that share proposals with this one, itself included.", func(g *generation) float64 { return float64(g.Log().Status().GroupSize) }},
	{"live_members", "Members with a recent record in the bucket.", func(g *generation) float64 { return float64(len(g.registry.GetLiveMembers())) }},
	{"store_reachable", "1 if the object store has recently confirmed an entry or the tail.", func(g *generation) float64 {
		if g.IsStoreReachable() {
			return 1
		}
		return 0
	}},
	{"revision", "Current revision.", func(g *generation) float64 { return float64(g.State().Revision()) }},
	{"used_bytes", "Size that counts against the quota.", func(g *generation) float64 { return float64(g.State().UsedBytes()) }},
	{"quota_bytes", "Storage quota.", func(g *generation) float64 { return float64(g.State().Settings().QuotaBytes) }},
	{"leases", "Leases in the cluster.", func(g *generation) float64 { return float64(g.State().LeaseCount()) }},
	{"watchers", "Watches open on this member.", func(g *generation) float64 { return float64(g.hub.GetStatistics().WatcherCount) }},
	{"watch_events_total", "Events sent to watchers.", func(g *generation) float64 { return float64(g.hub.GetStatistics().SentEventCount) }},
	{"watch_history_reads_total", "Reads of stored history for watchers that were behind.", func(g *generation) float64 { return float64(g.hub.GetStatistics().HistoryReadCount) }},
}

func (m *member) getStatistics() map[string]float64 {
	values := map[string]float64{}
	if g := m.current.Load(); g != nil {
		for _, s := range statistics {
			values[s.name] = s.get(g)
		}
	}
	return values
}

// collector exports the statistics to Prometheus.
type collector struct{ member *member }

func (s statistic) describe() *prometheus.Desc {
	return prometheus.NewDesc("tailrace_"+s.name, s.help, nil, nil)
}

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, s := range statistics {
		descriptions <- s.describe()
	}
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	g := c.member.current.Load()
	if g == nil {
		return
	}
	for _, s := range statistics {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(s.name, "_total") {
			valueType = prometheus.CounterValue
		}
		metrics <- prometheus.MustNewConstMetric(s.describe(), valueType, s.get(g))
	}
}
