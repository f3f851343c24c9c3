//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/dev/devstore"
)

const (
	congestionCommand = "congestion"
	// congestionWarmUp precedes the trigger. Its middle gives the normal latency.
	congestionWarmUp = 8 * time.Second
	// The trigger ramp raises the load by rampFactor in each rampStep, until the write p99 exceeds maxSustainedP99.
	rampFactor      = 1.15
	rampStep        = 4 * time.Second
	maxSustainedP99 = 500 * time.Millisecond
)

var clientKinds = []string{"stock", "tailrace", "proxy"}

// congestionTriggers has the values of --triggers. Each overloads the cluster until it returns.
var congestionTriggers = map[string]func(context.Context, *cappedBed) error{
	"burst": func(ctx context.Context, b *cappedBed) error {
		b.fleet.writeBytes.Store(int64(b.burstWriteBytes))
		defer b.fleet.writeBytes.Store(bulkWriteBytes)
		b.fleet.setBulkRate(b.burstFactor * float64(b.logRate))
		return b.waitForTriggerEnd(ctx)
	},
	"store-stall": func(ctx context.Context, b *cappedBed) error {
		return b.injectStoreFaults(ctx, devstore.Faults{Outages: map[string]devstore.Failure{devstore.AllClients: devstore.FailureTimeout}})
	},
	"store-throttle": func(ctx context.Context, b *cappedBed) error {
		return b.injectStoreFaults(ctx, devstore.Faults{ThrottleRate: 0.8})
	},
	"bandwidth-drop": func(ctx context.Context, b *cappedBed) error {
		return errors.Join(b.capLinks(ctx, b.linkMbps/b.dropFactor), b.waitForTriggerEnd(ctx), b.capLinks(ctx, b.linkMbps))
	},
	"uplink-drop": func(ctx context.Context, b *cappedBed) error {
		return errors.Join(b.capUplinks(ctx, cmp.Or(b.slowMemberCount, b.clusterSize/2+1), b.linkMbps/b.dropFactor), b.waitForTriggerEnd(ctx), b.capLinks(ctx, b.linkMbps))
	},
	"restart": func(ctx context.Context, b *cappedBed) error {
		b.killMembers()
		return errors.Join(b.waitForTriggerEnd(ctx), b.startMembers(ctx))
	},
	"ramp": func(ctx context.Context, b *cappedBed) error {
		for rate := float64(b.logRate); ; rate *= rampFactor {
			b.fleet.setBulkRate(rate)
			start := time.Now()
			if err := b.sleepUntil(ctx, start.Add(rampStep)); err != nil {
				return err
			}
			if b.fleet.computeP99(start, start.Add(rampStep-maxSustainedP99), smallWrite, bulkWrite) > maxSustainedP99 {
				return nil
			}
			b.sustainedRate = rate
		}
	},
}

// congestionOptions holds the flags that only `testbed congestion` has.
type congestionOptions struct {
	clusterSize, clientCount          int
	slowMemberCount                   int
	linkMbps, burstFactor, dropFactor float64
	logRate, burstWriteBytes          byteSize
	bufferTime                        time.Duration
	triggers                          []string
	triggerDuration, observationTime  time.Duration
	clientKind                        string
	capsClients                       bool
}

func parseCongestionOptions(arguments []string) (o options, c congestionOptions, err error) {
	triggerNames := slices.Sorted(maps.Keys(congestionTriggers))
	c.logRate, c.burstWriteBytes = 2e6, bulkWriteBytes
	flags := pflag.NewFlagSet("testbed congestion", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.StringSliceVar(&o.members, "member", nil, "tailrace `binaries` to measure in turn (default: --tool)")
	flags.StringVar(&o.tool, "tool", "", "tailrace `binary` for the store and the proxy (default: build this source tree)")
	flags.IntVar(&o.roundCount, "rounds", 1, "times that each --member meets each trigger, on a new cluster each time")
	flags.IntVar(&c.clusterSize, "cluster-size", 7, "number of members")
	flags.Float64Var(&c.linkMbps, "link-mbps", 100, "cap on each direction of a member's link to its peers and the store")
	flags.DurationVar(&c.bufferTime, "link-buffer", defaultBufferTime, "longest time that a packet waits for a capped link")
	flags.Var(&c.burstWriteBytes, "burst-value-size", "size of each bulk write in a burst")
	flags.Var(&c.logRate, "log-rate", "bytes per second of bulk writes without a trigger")
	flags.StringSliceVar(&c.triggers, "triggers", []string{"burst", "store-stall", "bandwidth-drop"}, "any of "+strings.Join(triggerNames, ", "))
	flags.Float64Var(&c.burstFactor, "burst-factor", 5, "multiple of --log-rate in a burst")
	flags.Float64Var(&c.dropFactor, "drop-factor", 10, "divisor of --link-mbps in bandwidth-drop and uplink-drop")
	flags.IntVar(&c.slowMemberCount, "slow-members", 0, "number of members in uplink-drop (default: a majority)")
	flags.DurationVar(&c.triggerDuration, "trigger-duration", 6*time.Second, "length of each trigger but ramp")
	flags.DurationVar(&c.observationTime, "duration", 20*time.Second, "length of the measurement after the trigger")
	flags.IntVar(&c.clientCount, "clients", 140, "number of clients, each with three endpoints and a lease of 10 s")
	flags.StringVar(&c.clientKind, "client", "stock", "`kind` of the clients: "+strings.Join(clientKinds, ", "))
	flags.BoolVar(&c.capsClients, "cap-clients", false, "send the clients' traffic through the capped links too")
	flags.StringVar(&o.memberFlags, "member-flags", "", "further `flags` of tailrace serve, separated by spaces")
	flags.StringVar(&o.outputDirectory, "output-dir", "", "`directory` in which to keep logs and results.json")
	if err := flags.Parse(arguments); err != nil {
		return o, c, err
	}
	switch {
	case flags.NArg() > 0:
		err = fmt.Errorf("unexpected argument %q", flags.Arg(0))
	case c.clusterSize < 1 || c.clusterSize > maxClusterSize:
		err = fmt.Errorf("--cluster-size is %d, expected 1 to %d", c.clusterSize, maxClusterSize)
	case min(o.roundCount, c.clientCount) < 1 || !(min(c.linkMbps, c.burstFactor, c.dropFactor, float64(c.logRate), float64(c.burstWriteBytes), c.bufferTime.Seconds()) > 0):
		err = errors.New("--rounds, --clients, --link-mbps, --link-buffer, --burst-factor, --drop-factor, --burst-value-size and --log-rate must be positive")
	case c.slowMemberCount < 0 || c.slowMemberCount > c.clusterSize:
		err = fmt.Errorf("--slow-members is %d, expected 0 to --cluster-size %d", c.slowMemberCount, c.clusterSize)
	case min(c.triggerDuration, c.observationTime) < time.Second:
		err = errors.New("--trigger-duration and --duration must be at least 1s")
	case !slices.Contains(clientKinds, c.clientKind):
		err = fmt.Errorf("--client is %q, expected one of %q", c.clientKind, clientKinds)
	case slices.ContainsFunc(c.triggers, func(name string) bool { return congestionTriggers[name] == nil }):
		err = fmt.Errorf("--triggers is %q, expected any of %q", c.triggers, triggerNames)
	}
	return o, c, err
}

func runCongestionCommand(ctx context.Context, arguments []string) error {
	o, c, err := parseCongestionOptions(arguments)
	if err != nil {
		return err
	}
	return runInNamespaces(ctx, &o, func(directory string) error {
		var results []congestionResult
		for _, trigger := range slices.Repeat(c.triggers, o.roundCount) {
			for _, executable := range o.members {
				b := &cappedBed{bed: bed{options: o, executable: executable, directory: filepath.Join(directory, "bed")}, congestionOptions: c}
				b.outputDirectory = filepath.Join(o.outputDirectory, fmt.Sprintf("%d-%s", len(results), trigger))
				r, err := b.measureTrigger(ctx, trigger)
				if err != nil {
					return err
				}
				fmt.Print(r.format())
				results = append(results, r)
				if err := writeJSON(filepath.Join(o.outputDirectory, "results.json"), results); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// congestionResult describes one trigger on one cluster. A failed call counts with the latency callTimeout.
type congestionResult struct {
	Member         string `json:"member"`
	Trigger        string `json:"trigger"`
	NormalWriteP99 int64  `json:"normal_write_p99_ms"`
	NormalReadP99  int64  `json:"normal_read_p99_ms"`
	// CommitRate counts the acknowledged bulk writes during the trigger.
	CommitRate    float64 `json:"trigger_bytes_per_second"`
	SmallWriteP99 int64   `json:"trigger_small_write_p99_ms"`
	SustainedRate float64 `json:"sustained_bytes_per_second,omitempty"`
	// WriteP99s has one element for each second after the trigger. From RecoveryTime on, each is at most twice NormalWriteP99.
	WriteP99s    []int64 `json:"write_p99_ms"`
	RecoveryTime int     `json:"recovery_seconds"`
	// LostSessionCount clients saw their keep-alive channel close. LostLeaseCount of them then found the lease expired.
	LostSessionCount int64 `json:"lost_sessions"`
	LostLeaseCount   int64 `json:"lost_leases"`
	// LongestRenewalGap is the longest time between two responses on one keep-alive channel. The channel closes at the lease's TTL.
	LongestRenewalGap int64 `json:"longest_renewal_gap_ms"`
}

func (r *congestionResult) format() string {
	verdict := fmt.Sprintf("normal after %d s", r.RecoveryTime)
	if r.RecoveryTime == len(r.WriteP99s) {
		verdict = "NOT " + verdict
	}
	if r.SustainedRate > 0 {
		verdict += fmt.Sprintf("; sustains %.1f MB/s", r.SustainedRate/1e6)
	}
	return fmt.Sprintf("%s, %s: %s; %d sessions and %d leases lost, renewals at most %d ms apart\n", r.Member, r.Trigger, verdict, r.LostSessionCount, r.LostLeaseCount, r.LongestRenewalGap) +
		fmt.Sprintf("  before: write p99 %d ms, read p99 %d ms; meanwhile: %.1f MB/s acknowledged, small writes' p99 %d ms\n", r.NormalWriteP99, r.NormalReadP99, r.CommitRate/1e6, r.SmallWriteP99) +
		fmt.Sprintf("  write p99 in ms, for each second afterwards: %v\n", r.WriteP99s)
}

func (b *cappedBed) waitForTriggerEnd(ctx context.Context) error {
	return b.sleepUntil(ctx, time.Now().Add(b.triggerDuration))
}

func (b *cappedBed) injectStoreFaults(ctx context.Context, faults devstore.Faults) error {
	return errors.Join(b.setStoreFaults(ctx, faults), b.waitForTriggerEnd(ctx), b.setStoreFaults(ctx, devstore.Faults{}))
}

func (b *cappedBed) measureTrigger(ctx context.Context, trigger string) (r congestionResult, err error) {
	defer func() { err = errors.Join(err, b.runCleanups()) }()
	for _, step := range []func(context.Context) error{b.createDirectories, b.createCappedNetwork, b.startStore, b.initializeStore, b.startMembers, b.startFleet} {
		if err := step(ctx); err != nil {
			return r, err
		}
	}
	start := time.Now().Add(congestionWarmUp)
	if err := b.sleepUntil(ctx, start); err != nil {
		return r, err
	}
	if err := congestionTriggers[trigger](ctx, b); err != nil {
		return r, err
	}
	f, end := b.fleet, time.Now()
	f.setBulkRate(float64(b.logRate))
	// The calls of the last second get one more to complete.
	if err := b.sleepUntil(ctx, end.Add(b.observationTime+time.Second)); err != nil {
		return r, err
	}
	normalStart, normalEnd := start.Add(3*time.Second-congestionWarmUp), start.Add(-time.Second)
	r = congestionResult{
		Member: b.executable, Trigger: trigger, SustainedRate: b.sustainedRate,
		NormalWriteP99: f.computeP99(normalStart, normalEnd, smallWrite, bulkWrite).Milliseconds(), NormalReadP99: f.computeP99(normalStart, normalEnd, defaultRead).Milliseconds(),
		CommitRate: f.computeCommitRate(start, end), SmallWriteP99: f.computeP99(start, end, smallWrite).Milliseconds(),
		LostSessionCount: f.lostSessionCount.Load(), LostLeaseCount: f.lostLeaseCount.Load(), LongestRenewalGap: f.getLongestRenewalGap().Milliseconds(),
	}
	for offset := time.Second; offset <= b.observationTime; offset += time.Second {
		p99 := f.computeP99(end.Add(offset-time.Second), end.Add(offset), smallWrite, bulkWrite).Milliseconds()
		if r.WriteP99s = append(r.WriteP99s, p99); p99 > min(2*r.NormalWriteP99, maxSustainedP99.Milliseconds()) {
			r.RecoveryTime = len(r.WriteP99s)
		}
	}
	if count := f.wrongAnswerCount.Load(); count > 0 {
		return r, fmt.Errorf("%d responses have a revision below one that was acknowledged before their call", count)
	}
	return r, nil
}
