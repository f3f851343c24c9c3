package faults

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// TestRollingUpgrade replaces the members of an earlier release one at a time, and
// then raises the feature version, while a recorded workload runs and the log is truncated.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	for _, release := range []string{testtool.PreviousRelease, testtool.FeatureVersion3Release} {
		t.Run(release, func(t *testing.T) { runRollingUpgrade(t, release) })
	}
}

func runRollingUpgrade(t *testing.T, release string) {
	t.Parallel()
	f := startFixtureWith(t, testcluster.Options{MemberCount: 3, SegmentSize: segmentSize, UsePreviousRelease: true, Release: release}, 250, historycheck.Keys, historycheck.Locks)
	defer f.checkHistory()
	raiseFeatureVersion := func() ([]byte, error) {
		return testcluster.NewCommand(t, waitTimeout, "settings", "--endpoints", f.Members[0].Endpoint(), "--feature-version", strconv.Itoa(command.FeatureVersion)).CombinedOutput()
	}
	// Each restore may read a checkpoint and a log that the other release wrote.
	wipeAndRestore := func(target *member) {
		target.Wipe()
		f.startMembers(target)
		f.waitForWrites(f.Members...)
	}
	f.waitForTruncation()
	for index, target := range f.Members {
		target.Stop()
		target.Executable = testtool.BuildTailrace(t)
		f.startMembers(target)
		f.waitForWrites(f.Members...)
		if index == 1 {
			remaining := f.Members[2]
			output, err := raiseFeatureVersion()
			require.Error(t, err)
			require.Contains(t, string(output), remaining.Name)
			f.waitForTruncation()
			wipeAndRestore(remaining)
			wipeAndRestore(target)
		}
	}
	output, err := raiseFeatureVersion()
	require.NoError(t, err, "%s", output)
	f.waitForTruncation()
	f.runFault(selectFaults(t, "wipe all members")[0])
	for _, target := range f.Members {
		assert.NotContains(t, target.ReadLog(), "refusing a peer", target.Name)
		assert.NotContains(t, target.ReadLog(), "same --name", target.Name)
	}
}
