package simulation_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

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

// In this seed the store's date would step back while the process of a memory snapshot is paused.
func TestMemorySnapshotPrecedesBackwardDateStep(t *testing.T) {
	const seed = 8_000_771_007
	assert.NoError(t, simulation.RunSeed(seed, nil).Err)
}
