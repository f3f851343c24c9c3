package main

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A refactoring that changes a quoted line fails here, and not only in the full run.
func TestSubstitutionsMatchTheSource(t *testing.T) {
	t.Chdir("../../../..")
	for _, injected := range bugs {
		_, err := writeOverlay(t.TempDir(), injected.substitutions)
		assert.NoError(t, err, injected.name)
	}
}

func TestRequiredScenariosNameExistingBugs(t *testing.T) {
	for name := range requiredScenarios {
		assert.True(t, slices.ContainsFunc(bugs, func(injected bug) bool { return injected.name == name }), name)
	}
}

func TestSeedCountsOnlyIfItPassesWithoutTheBug(t *testing.T) {
	failures := failurePattern.FindAllStringSubmatch(`FAIL seed 3 at 1s: violation of progress: a
FAIL seed 16 at 1s: violation of lease safety: b
FAIL seed 20 at 1s: violation of lease safety: c`, -1)
	runWithoutBug := func(seed uint64) error { return map[uint64]error{16: errors.New("violation")}[seed] }

	violation, err := selectViolation(failures, "lease safety", runWithoutBug)
	require.NoError(t, err)
	assert.Equal(t, "seed 20 at 1s: violation of lease safety: c", violation)
	_, err = selectViolation(failures[:2], "lease safety", runWithoutBug)
	assert.ErrorIs(t, err, errUnrelatedFailure)
}
