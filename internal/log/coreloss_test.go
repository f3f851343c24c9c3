package log

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// About one seed in ten once exceeded the limit.
func TestCoreWithoutStoreIsReplacedInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	faults := listTreeFaults()
	fault := faults[slices.IndexFunc(faults, func(fault treeFault) bool { return fault.name == "core-loses-store" })]
	for seed := range uint64(96) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			figures := measureScale(t, scaleScenario{memberCount: 24, tuning: Tuning{FanOut: 2}, writeRate: 300, duration: 3 * time.Second, inject: fault.inject}, seed)
			require.Less(t, figures["write-p100-ms"], fault.maxWriteMilliseconds)
		})
	}
}
