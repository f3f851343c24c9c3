package workload

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/cputime"
)

const (
	progressPeriodSeconds = 5
	// maxLagP99Milliseconds is the scheduling lag that can make a second slow by itself.
	maxLagP99Milliseconds = 50
)

// measureLoad runs the scenario and closes one interval each second. A last
// interval holds what completed after the end, so that slow requests count.
func (r *run) measureLoad(ctx context.Context) Shard {
	shard := Shard{
		Config: r.config, CoreCount: runtime.GOMAXPROCS(0),
		MeasurementStart: r.clock.origin.Add(r.getMeasurementStart()),
	}
	collectorContext, stopCollector := context.WithCancel(ctx)
	defer stopCollector()
	var load, monitors sync.WaitGroup
	load.Go(func() {
		scenarioFunctions[r.config.Scenario](r, ctx)
		stopCollector()
	})
	// A scenario that runs beside the load cannot attribute the servers' CPU time to its own few requests.
	if r.config.ShardIndex == 0 && r.config.Scenario != ScenarioProbe && r.fleet == nil {
		shard.Servers = make([]ServerUsage, len(r.endpoints))
		for index, e := range r.endpoints {
			monitors.Go(func() { shard.Servers[index] = r.monitorUsage(collectorContext, e.address) })
		}
		if r.config.CompactInterval > 0 {
			monitors.Go(func() { r.compactPeriodically(collectorContext) })
		}
	}

	if r.config.WarmUp > 0 {
		r.printProgress("warm-up: measurement starts at %s", shard.MeasurementStart.UTC().Format(time.RFC3339Nano))
		r.sleepUntil(ctx, 0)
		r.closeInterval(false)
		r.schedulingLag.drainSamples()
	}
	r.sleepUntil(ctx, 0)
	initialCPUTime, gcCount := cputime.Read(), getGCCount()
	var recent [classCount]Interval
	for ; shard.Seconds < int(r.config.Duration.Seconds()) && collectorContext.Err() == nil; shard.Seconds++ {
		r.sleepUntil(collectorContext, time.Duration(shard.Seconds+1)*time.Second)
		for class, interval := range r.closeInterval(true) {
			recent[class].merge(interval)
		}
		lag := r.schedulingLag.drainSamples()
		if shard.SchedulingLag.merge(lag); lag.getQuantile(0.99) > maxLagP99Milliseconds {
			shard.LagSeconds = append(shard.LagSeconds, shard.Seconds)
		}
		if count := getGCCount(); count != gcCount {
			gcCount, shard.GCSeconds = count, append(shard.GCSeconds, shard.Seconds)
		}
		if (shard.Seconds+1)%progressPeriodSeconds == 0 {
			r.printRecent(shard.Seconds+1, &recent)
			recent = [classCount]Interval{}
		}
	}
	shard.CPUSeconds = (cputime.Read() - initialCPUTime).Seconds()
	stopCollector()
	monitors.Wait()
	load.Wait()
	r.drainWatches(r.backgroundContext)
	r.closeInterval(true)
	if r.fleet != nil {
		shard.Services = r.fleet.getFigures()
	}

	shard.SchedulingLag.merge(r.schedulingLag.drainSamples())
	for _, c := range r.cohorts {
		exported := Cohort{Name: c.name, DisconnectCount: c.disconnectCount.Load(), Series: map[string]Series{}}
		for class := range c.recorders {
			if series, ok := c.recorders[class].exportSeries(); ok {
				exported.Series[classNames[class]] = series
			}
		}
		shard.Cohorts = append(shard.Cohorts, exported)
	}
	return shard
}

// closeInterval drains every recorder and returns the totals of each class.
func (r *run) closeInterval(isMeasured bool) (totals [classCount]Interval) {
	for _, c := range r.cohorts {
		for class := range c.recorders {
			recorder := &c.recorders[class]
			interval := recorder.drainInterval()
			totals[class].merge(interval)
			if isMeasured {
				recorder.intervals = append(recorder.intervals, interval)
			}
		}
	}
	return totals
}

func (r *run) printRecent(second int, recent *[classCount]Interval) {
	sumClasses := func(classes ...class) (total Interval) {
		for _, class := range classes {
			total.merge(recent[class])
		}
		return total
	}
	getRate := func(interval Interval) uint64 { return interval.getSuccessCount() / progressPeriodSeconds }
	writes, reads, events := sumClasses(writeClasses...), sumClasses(readClasses...), recent[classWatch]
	var errorCount uint64
	for class := range recent {
		errorCount += recent[class].getErrorCount()
	}
	r.printProgress("%4d s: writes %d/s p99 %.0f ms, reads %d/s p99 %.0f ms, events %d/s p99 %.0f ms, errors %d, wrong answers %d", second,
		getRate(writes), writes.Latency.getQuantile(0.99), getRate(reads), reads.Latency.getQuantile(0.99),
		getRate(events), events.Latency.getQuantile(0.99), errorCount, r.checker.countViolations())
	if r.fleet != nil {
		r.printProgress("        %v", r.fleet.getFigures())
	}
}

func getGCCount() uint64 {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
