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

func (f *fixture) raiseFeatureVersion() (output []byte, err error) {
	return testcluster.NewCommand(f.t, waitTimeout, "settings", "--endpoints", f.Members[0].Endpoint(), "--feature-version", strconv.Itoa(command.FeatureVersion)).CombinedOutput()
}

func (f *fixture) replaceExecutable(target *member, executable string) {
	target.Stop()
	target.Executable = executable
	f.startMembers(target)
	f.waitForWrites(f.Members...)
}

// TestRollingUpgrade replaces the members of the previous release one at a time, rolls one back and forward, and
// then raises the feature version, while a recorded workload runs and the log is truncated.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, testcluster.Options{MemberCount: 3, SegmentSize: segmentSize, UsePreviousRelease: true}, 250, historycheck.Keys, historycheck.Locks)
	defer f.checkHistory()
	// Each restore may read a checkpoint and a log that the other release wrote.
	wipeAndRestore := func(target *member) {
		target.Wipe()
		f.startMembers(target)
		f.waitForWrites(f.Members...)
	}
	f.waitForTruncation()
	for index, target := range f.Members {
		f.replaceExecutable(target, testtool.BuildTailrace(t))
		if index == 1 {
			remaining := f.Members[2]
			output, err := f.raiseFeatureVersion()
			require.Error(t, err)
			require.Contains(t, string(output), remaining.Name)
			f.waitForTruncation()
			wipeAndRestore(remaining)
			wipeAndRestore(target)
		}
	}
	// The previous release opens a data directory that this build has written.
	rolledBack := f.Members[1]
	f.replaceExecutable(rolledBack, testtool.BuildPreviousRelease(t))
	output, err := f.raiseFeatureVersion()
	require.Error(t, err)
	require.Contains(t, string(output), rolledBack.Name)
	f.waitForTruncation()
	f.replaceExecutable(rolledBack, testtool.BuildTailrace(t))

	output, err = f.raiseFeatureVersion()
	require.NoError(t, err, "%s", output)
	f.waitForTruncation()
	f.runFault(selectFaults(t, "wipe all members")[0])
	for _, target := range f.Members {
		assert.NotContains(t, target.ReadLog(), "refusing a peer", target.Name)
		assert.NotContains(t, target.ReadLog(), "same --name", target.Name)
	}
}
