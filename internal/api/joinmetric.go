package api

import "github.com/prometheus/client_golang/prometheus"

func newJoinDelayGauge(listener *Listener) prometheus.GaugeFunc {
	options := prometheus.GaugeOpts{Name: "tailrace_join_delay_seconds", Help: "Time for which reads and watch events wait to share a packet."}
	return prometheus.NewGaugeFunc(options, func() float64 {
		if server := listener.getServer(); server != nil {
			return server.grpc.GetJoinDelay().Seconds()
		}
		return 0
	})
}
