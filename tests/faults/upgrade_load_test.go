package faults

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/workload"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const (
	referenceMemberCount = 7
	stockClientCount     = 140
	// settleTime follows each step, so that clients return to a member before the next.
	settleTime = 2 * time.Second
)

var (
	previousBinary = flag.String("upgrade-from", "", "run TestRollingUpgradeUnderLoad, from the `binary` of the previous release")
	initialVersion = flag.Uint64("upgrade-from-version", command.FeatureStrictApply, "initial feature `version` in TestRollingUpgradeUnderLoad")
	loadFlags      = flag.String("load-flags", "", "further flags of `tailrace bench` in TestRollingUpgradeUnderLoad")
	faultDuration  = flag.Duration("faults-after-upgrade", time.Minute, "length of the random faults at the end of TestRollingUpgradeUnderLoad")
)

var pauseMember = fault{"pause a member", func(f *fixture, target *member, _ []*member) {
	f.runWhilePaused([]*member{target}, func() { time.Sleep(2 * drawFaultDuration()) })
}}

// TestRollingUpgradeUnderLoad upgrades seven members under the reference load, and rolls one back and forward.
// The first raises the feature version. A random fault follows each step. scripts/test-upgrade runs it.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("set -upgrade-from, or run scripts/test-upgrade")
	}
	storeFaults := testcluster.NewReferenceFaults(t)
	storeFaults.Placement = devstore.PlacementBefore
	settings := command.DefaultSettings()
	settings.FeatureVersion = *initialVersion
	cluster := testcluster.Start(t, testcluster.Options{
		Settings: settings, IsMirrored: *mirrorsLog,
		MemberCount: referenceMemberCount, ReleaseExecutable: *previousBinary, Faults: storeFaults, ProxyPeerLinks: true, ServeFlags: []string{"--memory-mib", "8192"},
	})
	stopLoad := startReferenceLoad(t, cluster)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	f := newFixture(ctx, t, cluster, nil, Config{
		Endpoints: cluster.Endpoints(), Workloads: []historycheck.Workload{historycheck.Keys, historycheck.Locks}, RequestRate: 250, KeyCount: 32, HashInterval: time.Minute,
	})
	defer f.checkHistory()
	stopHolders := f.startLeaseHolders(stockClientCount)

	// No fault keeps a client from every member for two thirds of its TTL, after which clientv3 closes its channel.
	faults := slices.Concat(selectFaults(t, "kill a member", "stop a member", "wipe a zone"), networkFaults, []fault{pauseMember})
	var undrawn []fault
	runRandomFault := func() {
		if len(undrawn) == 0 {
			undrawn = slices.Clone(faults)
			rand.Shuffle(len(undrawn), func(i, j int) { undrawn[i], undrawn[j] = undrawn[j], undrawn[i] })
		}
		f.runFault(undrawn[0])
		undrawn = undrawn[1:]
		time.Sleep(settleTime)
	}
	runStep := func(name string, step func()) {
		t.Logf("%v: %s", f.recorder.getTime().Round(time.Millisecond), name)
		step()
		time.Sleep(settleTime)
		runRandomFault()
	}
	upgradeMember := func(target *member) {
		runStep("upgrade "+target.Name, func() { f.replaceExecutable(target, testtool.BuildTailrace(t)) })
	}
	for _, target := range f.Members {
		upgradeMember(target)
	}
	rolledBack := drawElement(f.Members)
	runStep("roll back "+rolledBack.Name, func() { f.replaceExecutable(rolledBack, *previousBinary) })
	upgradeMember(rolledBack)
	for deadline := time.Now().Add(*faultDuration); time.Now().Before(deadline); {
		runRandomFault()
	}
	time.Sleep(stockLeaseTTL) // A client that the last fault has left without responses gives up by then.

	failures := stopHolders()
	assert.Zero(t, len(failures), "closed keep-alive channels of %d stock clients:\n%s", stockClientCount, strings.Join(failures, "\n"))
	f.checkLoad(stopLoad())
}

// startReferenceLoad returns after the preload and the warm-up. stop returns the report.
func startReferenceLoad(t *testing.T, cluster *testcluster.Cluster) (stop func() workload.Report) {
	path := filepath.Join(t.TempDir(), "load.json")
	generator := testcluster.NewCommand(t, 2*time.Hour, append([]string{
		"bench", "--endpoints", strings.Join(cluster.Endpoints(), ","), "--duration", "1h", "--warm-up", "3s", "--request-ids", "--memory-limit", "16GB", "--json", path,
	}, strings.Fields(*loadFlags)...)...)
	generator.Env = append(generator.Env, "GOMAXPROCS=10")
	progress := bufio.NewScanner(testassert.RequireOK(generator.StderrPipe())(t))
	require.NoError(t, generator.Start())
	for !strings.Contains(progress.Text(), "warm-up:") {
		lastLine := progress.Text()
		require.True(t, progress.Scan(), "the generator ended before its warm-up: %s", lastLine)
	}
	time.Sleep(3 * time.Second)
	hasEnded := make(chan struct{})
	go func() {
		defer close(hasEnded)
		for progress.Scan() {
			continue
		}
	}()
	return func() (report workload.Report) {
		require.NoError(t, generator.Process.Signal(os.Interrupt))
		<-hasEnded
		_ = generator.Wait() // The report says why it failed.
		require.NoError(t, json.Unmarshal(testassert.RequireOK(os.ReadFile(path))(t), &report))
		return report
	}
}

// checkLoad allows failed calls, which the faults explain, but no wrong answer and no expiry of a renewed lease.
func (f *fixture) checkLoad(report workload.Report) {
	summary := report.Summary
	for _, class := range []string{"write", "read", "watch", "lease"} {
		figures := summary.Classes[class]
		f.t.Logf("%s: %.0f a second, p50 %.0f ms, p99 %.0f ms, longest gap %d ms, errors %v", class, figures.Rate, figures.P50, figures.P99, figures.LongestGap, figures.ErrorCounts)
	}
	f.t.Logf("the generator's lag has a p99 of %.0f ms", summary.SchedulingLagP99)
	assert.Empty(f.t, summary.Violations.Counts, summary.Violations.Examples)

	var expiries []string
	offset := summary.MeasurementStart.Sub(f.recorder.startTime).Seconds()
	for _, cohort := range report.Shards[0].Cohorts {
		for second, interval := range cohort.Series["lease"].Intervals {
			if count := interval.ErrorCounts[workload.ErrorLeaseExpired]; count > 0 {
				expiries = append(expiries, fmt.Sprintf("%.0fs: %d of %s", offset+float64(second), count, cohort.Name))
			}
		}
	}
	assert.Empty(f.t, expiries, "expired leases of the reference load")
}
