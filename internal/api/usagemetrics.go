package api

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nilvane/tailrace/internal/api/usage"
)

// The labels are constants, or names that the settings hold. /metrics needs no authentication, so it names no other user or key.
var (
	loadRateMetric = prometheus.NewDesc("tailrace_load_per_second", "Recent load of all clients of this member.", []string{"measure"}, nil)
	topRateMetric  = prometheus.NewDesc("tailrace_top_load_per_second", "Recent load of the heaviest user, host or key prefix, which `tailrace top` names.",
		[]string{"measure", "source"}, nil)
	userDelayedMetric = prometheus.NewDesc("tailrace_user_rate_delayed_total", "Calls that waited for their user's rate.", []string{"user"}, nil)
	userRefusedMetric = prometheus.NewDesc("tailrace_user_rate_refused_total", "Calls that their user's rate refused.", []string{"user"}, nil)
	prefixUsedMetric  = prometheus.NewDesc("tailrace_prefix_used_bytes", "Size that counts against the quota of a prefix.", []string{"prefix"}, nil)
	prefixQuotaMetric = prometheus.NewDesc("tailrace_prefix_quota_bytes", "Quota of a prefix.", []string{"prefix"}, nil)
)

// usageCollector exports the present Server's load, and the use of the limits that an operator has set.
type usageCollector struct{ listener *Listener }

// Describe describes nothing, because there is not always a Server.
func (usageCollector) Describe(chan<- *prometheus.Desc) {}

func (c usageCollector) Collect(metrics chan<- prometheus.Metric) {
	server := c.listener.enterServer()
	if server == nil {
		return
	}
	defer server.httpCalls.Done()
	report := server.usage.BuildReport(time.Now(), usage.DefaultPrefixDepth)
	for measure := range usage.MeasureCount {
		metrics <- prometheus.MustNewConstMetric(loadRateMetric, prometheus.GaugeValue, report.Total[measure], measure.String())
		for source, table := range map[string]usage.Table{"user": report.Users, "host": report.Hosts, "prefix": report.Prefixes} {
			var largest float64
			for _, rates := range table {
				largest = max(largest, rates[measure])
			}
			metrics <- prometheus.MustNewConstMetric(topRateMetric, prometheus.GaugeValue, largest, measure.String(), source)
		}
	}
	for user, statistics := range server.admission.GetUserStatistics() {
		metrics <- prometheus.MustNewConstMetric(userDelayedMetric, prometheus.CounterValue, float64(statistics.DelayedCount), user)
		metrics <- prometheus.MustNewConstMetric(userRefusedMetric, prometheus.CounterValue, float64(statistics.RefusedCount), user)
	}
	prefixes, _ := server.state.ListPrefixUsage() // A failure of the disk ends the generation, which reports it.
	for _, prefix := range prefixes {
		metrics <- prometheus.MustNewConstMetric(prefixUsedMetric, prometheus.GaugeValue, float64(prefix.UsedBytes), prefix.Prefix)
		metrics <- prometheus.MustNewConstMetric(prefixQuotaMetric, prometheus.GaugeValue, float64(prefix.QuotaBytes), prefix.Prefix)
	}
}
