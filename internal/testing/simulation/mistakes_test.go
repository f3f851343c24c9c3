package simulation_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation"
)

// Not every seed needs its guard: a checkpoint or a peer often replaces a deleted entry.
func TestEachMistakeMakesItsGuardFire(t *testing.T) {
	const minSeedCount, maxSeedCount = 5, 100
	for _, name := range []string{"deleted entry", "expired entries", "incomplete copy", "deleted prefix", "ignored create-only PUTs"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed, seedCount, guardCount := uint64(fixedSeedCount+1), 0, 0; seedCount < minSeedCount || guardCount == 0; seed++ {
				if !strings.Contains(simulation.DescribeScenario(seed), "Mistake:"+name) {
					continue
				}
				require.Less(t, seedCount, maxSeedCount, "no guard has fired")
				result := simulation.RunSeed(seed, nil)
				require.NoError(t, result.Err)
				seedCount, guardCount = seedCount+1, guardCount+result.Counts["guard: "+name]
			}
		})
	}
}
