package simulation_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation"
)

const (
	fixedSeedCount     = 165
	fleetSeedCount     = 24
	cappedSeedCount    = 16
	downloadSeedCount  = 16
	mirrorSeedCount    = 24
	chainLossSeedCount = 8
	dateJumpSeedCount  = 6
	replaySeedCount    = 20
)

// expectedEvents are the rare branches that the fixed seeds must reach. If one
// is missing, the faults have stopped exercising that part of the protocol.
var expectedEvents = []string{
	"answer: checked time to live",
	"answer: failed comparison",
	"answer: failed read",
	"answer: failed write",
	"answer: read of a partial state",
	"apply: deferred deletion",
	"apply: duplicate batch",
	"apply: expiry void by renewal",
	"apply: lease expired",
	"apply: expiry after a failover period",
	"apply: raise to feature version 4",
	"apply: raise to feature version 5",
	"apply: repeated request ID",
	"bucket: deleted position created again",
	"bucket: entry above a vacant position",
	"bucket: entry deleted",
	"bucket: tombstone",
	"claim: hole",
	"claim: unknown outcome",
	"fault: refused writes",
	"fault: short stalls",
	"log: all data is local",
	"log: restored a checkpoint",
	"log: restoring after a truncation",
	"mirror: bucket emptied",
	"mirror: bucket of another cluster",
	"mirror: chain lost during a claim",
	"mirror: earlier entries deleted",
	"mirror: entry decided by a failover",
	"mirror: new chain",
	"mirror: slow deletion",
	"mirror: stray in the tail",
	"mirror: the head survives",
	"mirror: the tail survives",
	"overload: burst",
	"overload: one slow link",
	"overload: slow links",
	"overload: store outage",
	"read: shared proof",
	"role: returned to the core",
}

func TestFixedSeeds(t *testing.T) {
	var seeds []uint64
	for _, series := range []struct{ first, count uint64 }{
		{1, fixedSeedCount}, {simulation.FirstFleetSeed, fleetSeedCount}, {simulation.FirstCappedSeed, cappedSeedCount}, {simulation.FirstDownloadSeed, downloadSeedCount},
		{simulation.FirstMirrorSeed, mirrorSeedCount}, {simulation.FirstChainLossSeed, chainLossSeedCount},
		{simulation.FirstDateJumpSeed, dateJumpSeedCount},
	} {
		for offset := range series.count {
			seeds = append(seeds, series.first+offset)
		}
	}
	results := make([]simulation.Result, len(seeds))
	t.Run("seed", func(t *testing.T) {
		for index, seed := range seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				results[index] = simulation.RunSeed(seed, nil)
				require.NoError(t, results[index].Err, "replay with: go run ./internal/testing/simulation/simulate -trace -first-seed %d", seed)
			})
		}
	})
	for _, event := range expectedEvents {
		count := 0
		for _, result := range results {
			count += result.Counts[event]
		}
		assert.Positive(t, count, event)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(replaySeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, simulation.RunSeedTwice(seed).Err)
		})
	}
	require.NoError(t, simulation.RunSeedTwice(simulation.FirstFleetSeed).Err)
	require.NoError(t, simulation.RunSeedTwice(simulation.FirstCappedSeed+1).Err)
	require.NoError(t, simulation.RunSeedTwice(simulation.FirstMirrorSeed).Err)
	assert.NotEqual(t, simulation.RunSeed(1, nil).Digest, simulation.RunSeed(2, nil).Digest)
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		require.NoError(b, simulation.RunSeed(seed, nil).Err)
	}
}
