package api

import (
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nilvane/tailrace/internal/replica"
)

// stageSampleDivisor is the number of calls for each one whose stages are recorded.
const stageSampleDivisor = 8

// stageMetrics has an observer for each stage of a write and of a linearizable read. A call's
// stages add up to the time from reading its request until its response is written to the socket.
type stageMetrics struct{ write, read [6]prometheus.Observer }

func newStageMetrics(registerer prometheus.Registerer) *stageMetrics {
	histograms := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tailrace_request_stage_seconds", Help: "Time that a sample of gRPC KV calls spent in each stage.",
		Buckets: []float64{.0005, .001, .0025, .005, .01, .025, .05, .1, .25, 1},
	}, []string{"request", "stage"})
	registerer.MustRegister(histograms)
	m := new(stageMetrics)
	for index, stage := range [...]string{"queue", "gather", "store", "apply", "respond", "flush"} {
		m.write[index] = histograms.WithLabelValues("write", stage)
	}
	for index, stage := range [...]string{"queue", "store", "catch_up", "apply", "respond", "flush"} {
		m.read[index] = histograms.WithLabelValues("read", stage)
	}
	return m
}

// tracedCall is a continuation that embeds an asyncCall.
type tracedCall interface {
	traceStages(stages *replica.Stages, releasedAt time.Time)
}

// traceStages samples a call whose wait for the log had stages and ended at releasedAt.
func (c *asyncCall) traceStages(stages *replica.Stages, releasedAt time.Time) {
	if c.transport == nil || rand.N(stageSampleDivisor) != 0 {
		return
	}
	metrics := c.server.listener.metrics.stages
	observers, first, second := &metrics.write, stages.Gather, stages.Store
	if stages.IsBarrier {
		observers, first, second = &metrics.read, stages.Store, stages.CatchUp
	}
	queue, apply := max(releasedAt.Sub(c.startedAt)-first-second-stages.Apply, 0), stages.Apply
	c.transport.AfterWrite(func(finishedAt time.Time) {
		for index, duration := range [...]time.Duration{queue, first, second, apply, finishedAt.Sub(releasedAt), time.Since(finishedAt)} {
			observers[index].Observe(duration.Seconds())
		}
	})
}
