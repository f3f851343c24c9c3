package simulation_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation"
)

// Any change of the code can give a seed another schedule, so these may pass without a fix.
func TestSeedsOfKnownBugs(t *testing.T) {
	for seed, id := range map[uint64]string{83006580: "3.9", 84001787: "3.9", 84002058: "3.9", 85002647: "3.9", 85006335: "3.9"} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			assert.NoError(knownbug.ExpectFailure(t, id, knownbug.Intermittent), simulation.RunSeed(seed, nil).Err)
		})
	}
}
