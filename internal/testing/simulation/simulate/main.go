// Command simulate runs many seeds of the cluster simulation in parallel, or
// traces one.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/testing/simulation"
)

// heapBudgetPerWorker replaces the default pacing of the garbage collector,
// which runs constantly on a live heap as small as a simulation's.
const heapBudgetPerWorker = 128 << 20

type summary struct {
	mutex                   sync.Mutex
	seedCount, failureCount int
	simulatedTime           time.Duration
	printsDigests           bool
	counts, seedCounts      map[string]int
}

func main() {
	firstSeed := flag.Uint64("first-seed", 1, fmt.Sprint("the first seed to run; those from ", simulation.FirstFleetSeed, " have followers, those from ", simulation.FirstCappedSeed, " capped links, and those from ", simulation.FirstDownloadSeed, " partial states"))
	seedCount := flag.Uint64("seeds", 1000, "the number of seeds to run")
	workerCount := flag.Int("workers", runtime.GOMAXPROCS(0), "the number of seeds that run at once")
	maxFailures := flag.Int("max-failures", 10, "stop after this many failed seeds")
	isTracing := flag.Bool("trace", false, "run only the first seed, and print every event")
	isReplaying := flag.Bool("check-replay", false, "run each seed twice, and require the same events")
	var scenarioFilter regexp.Regexp
	flag.TextVar(&scenarioFilter, "scenario", regexp.MustCompile(""), "skip the seeds whose scenario, as in the first line of a trace, does not match this `regexp`")
	printsDigests := flag.Bool("digests", false, "print each seed's digest of all log objects and answers, to compare two commits")
	flag.Parse()
	if flag.NArg() > 0 || *workerCount < 1 || *maxFailures < 1 || *seedCount < 1 {
		fmt.Fprintln(os.Stderr, "simulate takes only flags, and -seeds, -workers and -max-failures must be positive")
		os.Exit(2)
	}

	runSeed := func(seed uint64) simulation.Result { return simulation.RunSeed(seed, nil) }
	if *isReplaying {
		runSeed = simulation.RunSeedTwice
	}
	total := &summary{printsDigests: *printsDigests, counts: map[string]int{}, seedCounts: map[string]int{}}
	startTime := time.Now()
	if *isTracing {
		trace := bufio.NewWriter(os.Stdout)
		result := simulation.RunSeed(*firstSeed, trace)
		_ = trace.Flush() // A closed pipe ends the program by itself.
		total.addResult(*firstSeed, result)
	} else {
		total.runSeeds(runSeed, selectSeeds(*firstSeed, *seedCount, &scenarioFilter), *workerCount, *maxFailures)
	}
	total.printCounts()
	fmt.Printf("%d seeds, %d failed, %v simulated in %v\n",
		total.seedCount, total.failureCount, total.simulatedTime.Round(time.Second), time.Since(startTime).Round(time.Millisecond))
	if total.failureCount > 0 {
		os.Exit(1)
	}
}

// selectSeeds returns the first seedCount seeds from firstSeed whose scenario matches filter, or fewer if such seeds are too rare.
func selectSeeds(firstSeed, seedCount uint64, filter *regexp.Regexp) (seeds []uint64) {
	const maxSkippedCount = 100_000
	for seed, skippedCount := firstSeed, 0; uint64(len(seeds)) < seedCount && skippedCount < maxSkippedCount; seed++ {
		if skippedCount++; filter.MatchString(simulation.DescribeScenario(seed)) {
			seeds, skippedCount = append(seeds, seed), 0
		}
	}
	return seeds
}

func (s *summary) runSeeds(runSeed func(uint64) simulation.Result, seeds []uint64, workerCount, maxFailures int) {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(workerCount+1) * heapBudgetPerWorker)
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < uint64(len(seeds)); index = startedCount.Add(1) - 1 {
				if s.addResult(seeds[index], runSeed(seeds[index])) >= maxFailures {
					return
				}
			}
		})
	}
	workers.Wait()
}

// addResult prints a failure, and returns the number of failures so far.
func (s *summary) addResult(seed uint64, result simulation.Result) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.seedCount++
	s.simulatedTime += result.SimulatedTime
	for name, count := range result.Counts {
		s.counts[name] += count
		s.seedCounts[name]++
	}
	if s.printsDigests {
		fmt.Printf("seed %d has digest %016x\n", seed, result.Digest)
	}
	if result.Err != nil {
		s.failureCount++
		fmt.Println("FAIL", result.Err)
	}
	return s.failureCount
}

func (s *summary) printCounts() {
	fmt.Printf("%12s %8s  %s\n", "count", "seeds", "event")
	for _, name := range slices.Sorted(maps.Keys(s.counts)) {
		fmt.Printf("%12d %8d  %s\n", s.counts[name], s.seedCounts[name], name)
	}
}
