package member

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nilvane/tailrace/internal/objectstore/pricing"
)

// nanodollarsPerDollar scales a cost to a counter.
const nanodollarsPerDollar = 1e9

// countLogRequests returns the requests to all log stores so far, and their cost at list prices.
func (m *member) countLogRequests() (putCount, getCount, nanodollars uint64) {
	for _, client := range m.logBuckets.ListClients() {
		counts := client.CountRequests()
		cost := pricing.GetListPrices(client.Location().String()).ComputeCost(counts, client.UploadedBytes.Load(), client.DownloadedBytes.Load())
		putCount, getCount, nanodollars = putCount+counts.PutCount, getCount+counts.GetCount, nanodollars+uint64(cost*nanodollarsPerDollar)
	}
	return putCount, getCount, nanodollars
}

// collectLogRequests adds the label log_store to the metrics of each log store's requests.
func (m *member) collectLogRequests(metrics chan<- prometheus.Metric) {
	for _, client := range m.logBuckets.ListClients() {
		prometheus.WrapCollectorWith(prometheus.Labels{"log_store": client.Location().String()}, client.Collector()).Collect(metrics)
	}
}
