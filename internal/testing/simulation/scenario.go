package simulation

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
	"github.com/nilvane/tailrace/internal/testing/simulation/simnetwork"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// scenario is the configuration that a seed draws. Each seed enables only a
// subset of the faults, because some faults hide the effects of others.
type scenario struct {
	MemberCount int
	// FeatureVersion is the initial one. The members raise it before they serve.
	FeatureVersion uint64
	ZoneCount      int
	// HasFollowers implies HasPeers.
	HasPeers, HasFollowers bool
	SegmentSize            uint64
	Tuning                 log.Tuning
	Checkpoints            checkpoint.Policy
	LogRetention           time.Duration
	LeasePeriods           lease.Periods

	// Store latency is lognormal. A LatencySigma of 0 makes it constant.
	MedianLatency time.Duration
	LatencySigma  float64
	SplitLatency  bool
	ListPageSize  int

	// LogStoreCount is 0 if the log is in the main bucket. With HasOnlyBadLinks, the only fault is one member's link to a log store.
	LogStoreCount   int
	HasOnlyBadLinks bool

	// LinkRate applies to each member's link to its peers and the store.
	LinkRate simlink.Rate
	// OverloadTrigger is one of overloadTriggers, unless LinkRate is simlink.Unlimited.
	OverloadTrigger string

	ClientCount    int
	KeyCount       int
	MaxThinkTime   time.Duration
	HasLargeValues bool
	// HasMemorySnapshot implies HasBusyReaders, and replaces all other faults but those of focusOnDateJumps.
	HasBusyReaders, HasMemorySnapshot bool

	// LeaseFault, if set, replaces all other faults.
	LeaseFault leaseFault

	IsTruncationFocused bool
	Duration            time.Duration
	StoreFaults         simstore.Faults
	// TruncationFaultRate is the share of pins, retirements and deletions that fail or land late.
	TruncationFaultRate float64
	NetworkFaults       simnetwork.Faults
	// HasPermanentPeerFaults keeps the peers partitioned and lossy while progress is checked.
	HasPermanentPeerFaults bool
	Faults                 []fault
	MaxFaultInterval       time.Duration
	MaxFaultDuration       time.Duration
	// Mistake, if set, follows the faults.
	Mistake mistake
}

func chooseOne[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func drawScenario(seed uint64, random *rand.Rand) scenario {
	const millisecond, second = time.Millisecond, time.Second
	s := scenario{
		MemberCount: chooseOne(random, 1, 2, 2, 2, 2, 3, 3, 3, 3, 3, 4, 5, 7),
		ZoneCount:   3,
		HasPeers:    random.IntN(4) != 0,
		SegmentSize: chooseOne[uint64](random, 4, 4, 4, 8, 16, 64),
		Tuning: log.Tuning{
			PutBudget:       chooseOne(random, 0, 0, 30, 100),
			LargeEntryBytes: chooseOne(random, 0, 0, 1),
		},
		Checkpoints: checkpoint.Policy{
			Interval:   chooseOne(random, 400*millisecond, second, 3*second),
			LogEntries: chooseOne[uint64](random, 0, 32),
			ChunkSize:  chooseOne[int64](random, 0, 2<<10),
		},
		LogRetention: chooseOne(random, 200*millisecond, 200*millisecond, second, 4*second),
		LeasePeriods: selectLeasePeriods(seed),

		MedianLatency: chooseOne(random, 5*millisecond, 30*millisecond, 30*millisecond, 70*millisecond),
		LatencySigma:  chooseOne(random, 0, 0.3, 0.8),
		SplitLatency:  random.IntN(3) != 0,
		ListPageSize:  chooseOne(random, 8, 1000),

		ClientCount: chooseOne(random, 2, 4, 6),
		KeyCount:    chooseOne(random, 1, 3, 8),

		MaxThinkTime:     chooseOne(random, 100*millisecond, 400*millisecond, 400*millisecond, second, second),
		Duration:         chooseOne(random, 8*second, 12*second, 16*second),
		MaxFaultInterval: chooseOne(random, second, 3*second, 6*second),
		MaxFaultDuration: chooseOne(random, second, 4*second, 10*second),
	}
	if random.IntN(16) == 0 {
		// Only a long run outlasts the lifetime of a batch and the timeout of a request.
		s.Duration, s.MaxFaultDuration, s.MaxFaultInterval, s.MaxThinkTime = 70*second, 50*second, 20*second, 2*second
	}
	drawRate := func() float64 { return chooseOne(random, 0, 0, 0, 0.002, 0.01, 0.05) }
	s.StoreFaults = simstore.Faults{
		LostRequest: drawRate(), LostResponse: drawRate(), ErrorBeforeCommit: drawRate(), ErrorAfterCommit: drawRate(),
		LateCommit: drawRate(), SlowRequest: drawRate(), SlowResponse: drawRate(), Conflict: drawRate(), Throttle: drawRate(),
		WrongDate: drawRate(), MaxDelay: s.Duration,
	}
	s.TruncationFaultRate = chooseOne(random, 0, 0, 0.05, 0.3)
	s.HasPermanentPeerFaults = random.IntN(3) == 0
	s.NetworkFaults = simnetwork.Faults{Loss: 4 * drawRate(), Duplication: 4 * drawRate(), Delay: 4 * drawRate(), MaxDelay: s.Duration}
	for _, candidate := range listFaults() {
		if random.IntN(2) == 0 {
			s.Faults = append(s.Faults, candidate)
		}
	}
	if random.IntN(5) == 0 {
		s.focusOnTruncation(random)
	} else if random.IntN(4) == 0 {
		s.Mistake = chooseOne(random, listMistakes()...)
		if random.IntN(3) != 0 {
			// Frequent checkpoints would let most members skip the damage.
			s.Checkpoints.Interval, s.Checkpoints.LogEntries, s.LogRetention = time.Minute, 0, time.Minute
		}
	}
	s.FeatureVersion = chooseOne[uint64](random, command.FeatureDeferredDeletion, command.FeatureStrictApply, command.FeatureVersion, command.FeatureVersion)
	if !s.IsTruncationFocused && s.Mistake.run == nil && random.IntN(8) == 0 {
		s.focusOnLeases(random)
	} else if s.HasPeers && s.MemberCount > 1 && s.Duration < time.Minute && random.IntN(3) == 0 {
		s.addBusyReaders(random)
	}
	switch {
	case seed >= FirstChainLossSeed:
		return s.focusOnChainLoss(random)
	case seed >= FirstMirrorSeed:
		s.addLogStores(random)
	case seed >= FirstDownloadSeed:
		s.focusOnDownloads(random)
	case seed >= FirstDateJumpSeed:
		s.focusOnDateJumps()
	case seed >= FirstCappedSeed:
		s.capLinks(seed, random)
	case seed >= FirstFleetSeed:
		s.addFollowers(random)
	}
	return s
}

// FirstDateJumpSeed begins the seeds in which the store's date jumps, in a cluster that begins below command.FeatureAgeClock.
const FirstDateJumpSeed = 8_000_000_000

// focusOnDateJumps leaves enough time between the jumps for a correction of the log's date.
func (s *scenario) focusOnDateJumps() {
	s.Faults = slices.DeleteFunc(listFaults(), func(candidate fault) bool { return candidate.name != dateJumpName })
	s.FeatureVersion, s.Mistake = command.FeatureStrictApply, mistake{}
	s.Duration, s.MaxFaultInterval, s.MaxFaultDuration = time.Minute, 40*time.Second, 10*time.Second
	s.ClientCount, s.MaxThinkTime = 2, time.Second
}

// focusOnTruncation keeps only the faults that make a member fall behind the
// log. Above all it drops wipes: they leave pins, the pins cause tombstones, and
// tombstones protect even a member whose own pin is invalid.
func (s *scenario) focusOnTruncation(random *rand.Rand) {
	s.IsTruncationFocused = true
	s.Faults = slices.DeleteFunc(listFaults(), func(candidate fault) bool { return !candidate.canOutlastLog })
	s.MemberCount, s.HasPeers, s.SegmentSize = chooseOne(random, 2, 3), random.IntN(2) == 0, 4
	s.Checkpoints.Interval, s.LogRetention = 400*time.Millisecond, 200*time.Millisecond
	s.Duration, s.MaxThinkTime = 20*time.Second, 600*time.Millisecond
	s.MaxFaultInterval, s.MaxFaultDuration = 12*time.Second, time.Second
	s.StoreFaults, s.TruncationFaultRate = simstore.Faults{MaxDelay: s.Duration}, chooseOne(random, 0, 0.1, 0.3)
}

func (s *scenario) drawLatency(random *rand.Rand) time.Duration {
	return time.Duration(float64(s.MedianLatency) * math.Exp(s.LatencySigma*random.NormFloat64()))
}
