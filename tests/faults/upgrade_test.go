package faults

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func (f *fixture) replaceExecutable(target *member, executable string) {
	target.Stop()
	target.Executable = executable
	f.startMembers(target)
	f.waitForWrites(f.Members...)
}

// TestRollingUpgrade replaces the members of the previous release one at a time, and rolls them back and
// forward, while a recorded workload runs and the log is truncated. The first one raises the feature version.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	for _, version := range []uint64{command.FeatureStrictApply, command.FeatureVersion} {
		for _, isMirrored := range []bool{false, true} {
			t.Run(fmt.Sprintf("version=%d,mirrored=%v", version, isMirrored), func(t *testing.T) { testRollingUpgrade(t, version, isMirrored) })
		}
	}
}

func testRollingUpgrade(t *testing.T, featureVersion uint64, isMirrored bool) {
	t.Parallel()
	options := testcluster.Options{MemberCount: 3, SegmentSize: segmentSize, UsePreviousRelease: true, Settings: command.DefaultSettings(), IsMirrored: isMirrored}
	options.Settings.FeatureVersion = featureVersion
	f := startFixtureWith(t, options, 250, historycheck.Keys, historycheck.Locks)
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
			f.waitForTruncation()
			wipeAndRestore(f.Members[2])
			wipeAndRestore(target)
		}
	}
	assert.Equal(t, featureVersion < command.FeatureVersion, strings.Contains(f.Members[0].ReadLog(), "raised the cluster's feature version"))
	// The previous release opens the data directories that this build has written.
	for _, executable := range []string{testtool.BuildPreviousRelease(t), testtool.BuildTailrace(t)} {
		for _, target := range f.Members {
			f.replaceExecutable(target, executable)
		}
		f.waitForTruncation()
	}
	f.runFault(selectFaults(t, "wipe all members")[0])
	for _, target := range f.Members {
		assert.NotContains(t, target.ReadLog(), "refusing a peer", target.Name)
		assert.NotContains(t, target.ReadLog(), "same --name", target.Name)
	}
}
