package member

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// etcdAlias exports one series of a metric under the name that etcd's standard alerts and dashboards use.
type etcdAlias struct {
	name, source string
	// labelValues selects the series, in the order of the label names.
	labelValues []string
}

var etcdAliases = []etcdAlias{
	{"etcd_server_has_leader", "tailrace_store_reachable", nil},
	{"etcd_server_quota_backend_bytes", "tailrace_quota_bytes", nil},
	{"etcd_mvcc_db_total_size_in_bytes", "tailrace_used_bytes", nil},
	{"etcd_mvcc_db_total_size_in_use_in_bytes", "tailrace_used_bytes", nil},
	{"etcd_server_proposals_committed_total", "tailrace_log_committed_position", nil},
	{"etcd_server_proposals_applied_total", "tailrace_log_applied_position", nil},
	{"etcd_server_proposals_failed_total", "tailrace_writes_failed_total", nil},
	// A write becomes durable through a create-only PUT.
	{"etcd_disk_wal_fsync_duration_seconds", "tailrace_store_request_duration_seconds", []string{"create", "ok"}},
	{"etcd_debugging_mvcc_keys_total", "tailrace_keys", nil},
	{"etcd_debugging_mvcc_current_revision", "tailrace_revision", nil},
	{"etcd_debugging_mvcc_compact_revision", "tailrace_compacted_revision", nil},
	{"etcd_debugging_mvcc_watcher_total", "tailrace_watchers", nil},
	{"etcd_debugging_mvcc_events_total", "tailrace_watch_events_total", nil},
}

// etcdGatherer adds etcdAliases to the metrics of a Gatherer.
type etcdGatherer struct{ prometheus.Gatherer }

func (g etcdGatherer) Gather() ([]*dto.MetricFamily, error) {
	families, err := g.Gatherer.Gather()
	for _, alias := range etcdAliases {
		if index := slices.IndexFunc(families, func(family *dto.MetricFamily) bool { return family.GetName() == alias.source }); index >= 0 {
			families = alias.appendTo(families, families[index])
		}
	}
	return families, err
}

func (a etcdAlias) appendTo(families []*dto.MetricFamily, source *dto.MetricFamily) []*dto.MetricFamily {
	for _, series := range source.Metric {
		if slices.EqualFunc(series.Label, a.labelValues, func(label *dto.LabelPair, value string) bool { return label.GetValue() == value }) {
			return append(families, &dto.MetricFamily{
				Name: new(a.name), Help: new("etcd's name for " + a.source + "."), Type: source.Type,
				Metric: []*dto.Metric{{Gauge: series.Gauge, Counter: series.Counter, Histogram: series.Histogram}},
			})
		}
	}
	return families
}
