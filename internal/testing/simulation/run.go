// Package simulation runs a whole cluster of production replicas on simulated
// time, injects faults, and checks every answer against a record of what the
// bucket really held. A run is a pure function of its seed.
package simulation

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simnetwork"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// Result describes one run.
type Result struct {
	// Err is the first violation, and names the seed and the property.
	Err error
	// Digest covers the time and content of every log object and answer.
	Digest uint64
	// Counts holds how often each fault, answer and rare branch occurred.
	Counts        map[string]int
	SimulatedTime time.Duration
}

// simulatedCluster is everything in one run.
type simulatedCluster struct {
	*simscheduler.Simulation
	scenario scenario
	identity cluster.Identity
	bucket   *simstore.Bucket
	// logBuckets and chains are nil unless the log is separate.
	logBuckets []*logBucket
	chains     *chainOracle
	network    *simnetwork.Network
	members    []*member
	// processes holds every process that was started, crashed ones included.
	processes *scheduler.Group
	// startedProcesses also has those that their member has replaced, which may still run.
	startedProcesses []*process
	recorder         *recorder
	oracle           *oracle
	checker          *checker
	budget           *budgetChecker

	truncationFaultRate float64
	lastOperationID     int64
	// hasRestoredSnapshot is set at the end of injectMemorySnapshot.
	hasRestoredSnapshot bool
	// Only a mistake sets these.
	mayGuardsFire, mayMembersStop, mayAnswersBeWrong bool
}

// RunSeed runs one simulation. If trace is not nil, it receives every event.
func RunSeed(seed uint64, trace io.Writer) Result {
	simulation := simscheduler.New(seed)
	defer simulation.Close()
	w := newSimulatedCluster(simulation, seed, trace)
	err := simulation.Run(w.runPhases)
	return Result{Err: err, Digest: w.recorder.digest.Sum64(), Counts: w.recorder.copyCounts(), SimulatedTime: simulation.Now()}
}

// DescribeScenario returns the configuration of seed, as in the first line of its trace.
func DescribeScenario(seed uint64) string {
	simulation := simscheduler.New(seed)
	defer simulation.Close()
	return fmt.Sprintf("%+v", drawScenario(seed, simulation.Random))
}

// RunSeedTwice also fails if a second run, with tracing, differs from the first.
func RunSeedTwice(seed uint64) Result {
	first, second := RunSeed(seed, nil), RunSeed(seed, io.Discard)
	if first.Err == nil && first.Digest != second.Digest {
		first.Err = fmt.Errorf("seed %d is not deterministic: digest %x, then %x", seed, first.Digest, second.Digest)
	}
	return first
}

func newSimulatedCluster(simulation *simscheduler.Simulation, seed uint64, trace io.Writer) *simulatedCluster {
	w := &simulatedCluster{
		Simulation: simulation,
		scenario:   drawScenario(seed, simulation.Random),
		bucket:     simstore.NewBucket(simulation),
		network:    simnetwork.New(simulation),
		budget:     newBudgetChecker(),
		recorder:   newRecorder(simulation, trace),
	}
	w.TimeLimit = time.Hour
	w.identity = cluster.Identity{ClusterID: simulation.Uint64() | 1, SegmentSize: w.scenario.SegmentSize, InitialSettings: command.DefaultSettings()}
	w.identity.InitialSettings.DeferredDeletionKeys = 2
	w.bucket.Set(cluster.IdentityKey, fmt.Appendf(nil, `{"cluster_id":"%d"}`, w.identity.ClusterID))
	w.identity.InitialSettings.FeatureVersion = w.scenario.FeatureVersion
	if w.scenario.FeatureVersion >= command.FeatureBoundedApply && w.identity.ClusterID%8 == 1 {
		w.identity.InitialSettings.RecoveryWindow = 3 * time.Second
	}
	if w.scenario.FeatureVersion >= command.FeatureAgeClock {
		// Only a date that ages history can compact it within a run.
		w.identity.InitialSettings.HistoryRetention, w.identity.InitialSettings.HistoryBytes = time.Hour, 1
	}
	w.processes, _ = scheduler.NewGroup(context.Background(), simulation)
	w.checker = newChecker(w)
	w.oracle = newOracle(w)
	w.bucket.DrawLatency = func() time.Duration { return w.scenario.drawLatency(simulation.Random) }
	w.bucket.SplitLatency, w.bucket.ListPageSize = w.scenario.SplitLatency, w.scenario.ListPageSize
	w.bucket.SkipsNamedDirectory = true
	w.bucket.OnMutation = w.oracle.observeMutation
	if w.scenario.LogStoreCount > 0 {
		w.createLogStores()
	}
	for index := range w.scenario.MemberCount {
		w.members = append(w.members, newMember(w, index))
	}
	w.setLinkRates(w.scenario.LinkRate)
	w.bucket.UnmeteredPrefix = "checkpoints/" // The sizes of Pebble's files differ between two runs of a seed.
	w.recorder.tracef("scenario %+v", w.scenario)
	return w
}

func (w *simulatedCluster) runPhases(ctx context.Context) {
	for _, m := range w.members {
		m.start()
	}
	w.runWorkloadWithFaults(ctx)

	w.recorder.tracef("faults have ended")
	if w.scenario.HasPermanentPeerFaults {
		w.network.Faults = w.scenario.NetworkFaults
		w.cutPeerLinks(chooseOne(w.Random, w.members...))
	}
	w.checkProgress(ctx)
	w.checkRoles(ctx)
	w.checkRecoveryFromOverload(ctx)
	if w.chains != nil {
		w.checkRedundancy(ctx)
	}
	w.checkDurability(ctx)
	if w.scenario.Mistake.run != nil {
		w.runMistake(ctx)
	}

	for _, m := range w.members {
		m.process.crash()
	}
	_ = w.processes.Wait() // Processes report their failures to the checker.
}

func (w *simulatedCluster) runWorkloadWithFaults(ctx context.Context) {
	w.bucket.Faults, w.network.Faults, w.truncationFaultRate = w.scenario.StoreFaults, w.scenario.NetworkFaults, w.scenario.TruncationFaultRate
	ctx, cancel := w.WithTimeout(ctx, w.scenario.Duration)
	defer cancel()
	group, ctx := scheduler.NewGroup(ctx, w)
	for index := range w.scenario.ClientCount {
		group.Go(func() error { return newClient(w, index).runKeyOperations(ctx) })
	}
	if !w.scenario.HasMemorySnapshot {
		w.startLeaseClients(ctx, group)
	}
	w.startBusyReaders(ctx, group)
	group.Go(func() error { return w.injectFaults(ctx, group) })
	_ = group.Wait() // The tasks return only the error of ctx.
	w.bucket.Faults, w.network.Faults, w.truncationFaultRate = simstore.Faults{}, simnetwork.Faults{}, 0
}

func (w *simulatedCluster) failf(violated property, format string, arguments ...any) {
	if w.mayAnswersBeWrong && violated != propertyDetection {
		return
	}
	w.Fail(fmt.Errorf("violation of %s: %s", violated, fmt.Sprintf(format, arguments...)))
}
