package api

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nilvane/tailrace/internal/api/admission"
)

var (
	waitingCallsMetric = prometheus.NewDesc("tailrace_admission_waiting_calls", "Calls that wait for admission.", []string{"resource"}, nil)
	delayedCallsMetric = prometheus.NewDesc("tailrace_admission_delayed_total", "Calls that had to wait for admission.", []string{"resource"}, nil)
	refusedCallsMetric = prometheus.NewDesc("tailrace_admission_refused_total", "Calls that admission refused.", []string{"resource"}, nil)
	heavyCostMetric    = prometheus.NewDesc("tailrace_admission_heavy_cost_total", "Cost of the admitted work of heavy clients, in bytes or their equivalent.", []string{"resource"}, nil)
)

// admissionCollector exports the statistics of the present Server's gates.
type admissionCollector struct{ listener *Listener }

// Describe describes nothing, because there is not always a Server.
func (admissionCollector) Describe(chan<- *prometheus.Desc) {}

func (c admissionCollector) Collect(metrics chan<- prometheus.Metric) {
	server := c.listener.getServer()
	if server == nil {
		return
	}
	for _, gate := range server.admission.GetStatistics() {
		label := gate.Resource.String()
		metrics <- prometheus.MustNewConstMetric(waitingCallsMetric, prometheus.GaugeValue, float64(gate.WaitingCount), label)
		metrics <- prometheus.MustNewConstMetric(delayedCallsMetric, prometheus.CounterValue, float64(gate.DelayedCount), label)
		metrics <- prometheus.MustNewConstMetric(refusedCallsMetric, prometheus.CounterValue, float64(gate.RefusedCount), label)
		if gate.Resource == admission.HeavyReads || gate.Resource == admission.HeavyWrites {
			metrics <- prometheus.MustNewConstMetric(heavyCostMetric, prometheus.CounterValue, float64(gate.PassedCost), label)
		}
	}
}
