package simulation_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation"
)

// Any change of the code can give a seed another schedule, so these may pass without a fix.
func TestSeedsOfKnownBugs(t *testing.T) {
	for id, seed := range map[string]uint64{"3.9": 83006580} {
		t.Run(id, func(t *testing.T) {
			assert.NoError(knownbug.ExpectFailure(t, id, knownbug.Intermittent), simulation.RunSeed(seed, nil).Err)
		})
	}
}
