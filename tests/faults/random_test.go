package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	// randomRecoveryWindow is short, because waitForTruncation waits for it to pass.
	randomRecoveryWindow = 3 * time.Second
	// idleQuotaBytes is never reached, but makes members count the bytes under a prefix.
	idleQuotaBytes = 1 << 30
)

var (
	randomDuration    = flag.Duration("random-faults", 0, "run each workload of TestRandomFaults for this long")
	randomMemberCount = flag.Int("members", 10, "number of members in TestRandomFaults; those beyond seven are followers")
	faultSeed         = flag.Uint64("fault-seed", 1, "seed of the targets, partitions and store settings in TestOverlappingFaultsWithAuthentication")
	storePreset       = flag.String("preset", "", "preset of the development store in TestRandomFaults (default: random latencies)")
)

// exhaustPrefixQuota has puts refused while a member restores, which must then refuse the same ones.
var exhaustPrefixQuota = fault{"exhaust a prefix quota, and wipe a member", func(f *fixture, target *member, others []*member) {
	setQuota := func(byteCount int) {
		f.runAdminCommand(others, "settings", "--prefix-quota", fmt.Sprintf("%s=%d", f.recorder.prefix, byteCount))
	}
	setQuota(4096)
	time.Sleep(drawFaultDuration())
	target.Wipe()
	f.startMembers(target)
	setQuota(idleQuotaBytes)
}}

var rotateKeys = fault{"rotate the keys while members are paused and down", func(f *fixture, target *member, others []*member) {
	target.Kill()
	f.runWhilePaused(others[:1], func() {
		rotation := historycheck.Interval{Start: f.recorder.getTime()}
		f.runAdminCommand(others[1:], "rotate-keys")
		rotation.End = f.recorder.getTime()
		f.recorder.updateHistory(func(h *historycheck.History) { h.Rotations = append(h.Rotations, rotation) })
		f.waitForWrites(others[1:]...)
	})
	f.startMembers(target)
}}

// transientFailure matches the errors that a fault explains.
var transientFailure = regexp.MustCompile(`Unavailable|timed out|deadline exceeded|too many requests|no leader|server stopped`)

// runAdminCommand repeats a command of tailrace on random members while it fails with a transientFailure.
func (f *fixture) runAdminCommand(members []*member, arguments ...string) {
	if password := cmp.Or(f.recorder.config.RootPassword, f.recorder.config.Password); password != "" {
		arguments = append(arguments, "--user", "root:"+password)
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	require.NoError(f.t, retryUntilSuccess(ctx, func(context.Context) error {
		endpoint := drawElement(members).Endpoint()
		if output, err := testcluster.NewCommand(f.t, waitTimeout, append(arguments, "--endpoints", endpoint)...).CombinedOutput(); err != nil {
			require.Regexp(f.t, transientFailure, string(output), arguments)
			return fmt.Errorf("%v on %s: %w: %s", arguments, endpoint, err, output)
		}
		return nil
	}))
}

// TestRandomFaults runs each fault on top of a random store and random peer partitions.
func TestRandomFaults(t *testing.T) {
	if *randomDuration == 0 {
		t.Skip("set -random-faults to a duration")
	}
	faults := slices.Concat(processFaults, truncationFaults, networkFaults, []fault{rotateKeys, rotateKeys})
	t.Run(string(historycheck.Keys), func(t *testing.T) {
		runRandomFaults(t, append(slices.Clone(faults), exhaustPrefixQuota, exhaustPrefixQuota), historycheck.Keys, historycheck.Locks, historycheck.RangeDeletions)
	})
	t.Run(string(historycheck.Access), func(t *testing.T) { runRandomFaults(t, faults, historycheck.Access) })
}

func runRandomFaults(t *testing.T, faults []fault, workloads ...historycheck.Workload) {
	settings := command.DefaultSettings()
	settings.DeferredDeletionKeys, settings.RecoveryWindow = deferredDeletionKeys, randomRecoveryWindow
	settings.PrefixQuotas = command.NewLimitTable(map[string]int64{"/faults/": idleQuotaBytes})
	f := startFixtureWith(t, testcluster.Options{MemberCount: *randomMemberCount, SegmentSize: segmentSize, Settings: settings}, 600, workloads...)
	defer f.verifyStore()
	defer f.checkHistory()
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for deadline := time.Now().Add(*randomDuration); time.Now().Before(deadline); {
		f.runOverlappingFault(drawElement(faults), random)
	}
}

// TestOverlappingFaultsWithAuthentication is a short form of TestRandomFaults, with followers and a proxy.
func TestOverlappingFaultsWithAuthentication(t *testing.T) {
	f := startRecordedClusterAs(t, "root", testcluster.Options{MemberCount: 9, SegmentSize: segmentSize}, true, 250, historycheck.Keys, historycheck.Locks)
	defer f.checkHistory()
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	for _, fault := range selectFaults(t, "kill a member", "stop a member", "pause all members but one", "wipe a zone", "kill all members", "cut all members off from the store") {
		f.runOverlappingFault(fault, random)
		f.runOverlappingFault(rotateKeys, random)
	}
}

// runOverlappingFault adds random store faults and peer partitions to fault.
func (f *fixture) runOverlappingFault(fault fault, random *rand.Rand) {
	defer f.HealPeerLinks()
	for range drawElementFrom(random, []int{0, 0, 4, 20}) {
		f.CutPeerLink(drawElementFrom(random, f.Members), drawElementFrom(random, f.Members))
	}
	f.runWithStoreFaults(func(store *devstore.Faults) {
		store.Preset = latency.Preset(*storePreset)
		store.Latency = parseLatency(f.t, drawElementFrom(random, []string{"uniform:1ms-5ms", "uniform:20ms-80ms", "lognormal:p50=20ms,p99=200ms"}))
		if random.IntN(3) == 0 {
			drawFailureRates(store, random.Float64)
		}
		f.t.Logf("store: %+v", *store)
	}, func() { f.runFaultOnMembers(fault, random.Perm(len(f.Members))) })
}

func drawElementFrom[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (f *fixture) verifyStore() {
	arguments := append([]string{"verify", "--work-dir", f.t.TempDir()}, devcluster.ListStoreFlags(f.StoreURL(), f.Store.Endpoint)...)
	output, err := testcluster.NewCommand(f.t, waitTimeout, arguments...).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}
