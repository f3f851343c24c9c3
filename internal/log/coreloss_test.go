package log

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// About one seed in ten exceeds the limit.
func TestCoreWithoutStoreIsReplacedInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	faults := listTreeFaults()
	fault := faults[slices.IndexFunc(faults, func(fault treeFault) bool { return fault.name == "core-loses-store" })]
	expectedFailure := knownbug.ExpectFailure(t, "1.40")
	for seed := range uint64(96) {
		figures := measureScale(t, scaleScenario{memberCount: 24, tuning: Tuning{FanOut: 2}, writeRate: 300, duration: 3 * time.Second, inject: fault.inject}, seed)
		if !assert.Less(expectedFailure, figures["write-p100-ms"], fault.maxWriteMilliseconds, "seed %d", seed) {
			return
		}
	}
}
