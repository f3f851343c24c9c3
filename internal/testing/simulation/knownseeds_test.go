package simulation_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation"
)

// These seeds expired a lease late while the reconnect period depended on dates.
func TestSeedsOfKnownBugs(t *testing.T) {
	for _, seed := range []uint64{83006580, 84001787, 84002058, 85002647, 85006335, 86000317, 86003577, 86005061, 86006619, 86015232, 86018587, 86019404} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			assert.NoError(t, simulation.RunSeed(seed, nil).Err)
		})
	}
}

func TestSeedWithOneWayCutsOfCappedLinksRecovers(t *testing.T) {
	t.Parallel()
	assert.NoError(knownbug.ExpectFailure(t, "56.3"), simulation.RunSeed(2_007_400_176, nil).Err)
}

// In this seed the store's date would step back while the process of a memory snapshot is paused.
func TestMemorySnapshotPrecedesBackwardDateStep(t *testing.T) {
	const seed = 8_000_771_007
	assert.NoError(t, simulation.RunSeed(seed, nil).Err)
}

// The simulation itself was wrong in these seeds.
func TestSeedsOfFalseViolations(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a raise delays a member that has caught up":             7_206_468,
		"the renewer restarts between short stalls":              8_000_000_102,
		"the renewer restarts between refused writes":            8_000_000_142,
		"a restarted member has not seen a renewal":              8_000_000_335,
		"a member has yet to find the end of the log":            8_000_000_646,
		"a grant is refused for its date":                        8_000_001_364,
		"a late copy of a stray lands in an emptied bucket":      20_000_500_869,
		"a late write adds probes":                               20_007_401_558,
		"a lease outlasts the failure of both log stores":        20_007_402_016,
		"a replaced process resumes after the reuse of a bucket": 20_007_402_609,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			assert.NoError(t, simulation.RunSeed(seed, nil).Err)
		})
	}
}
