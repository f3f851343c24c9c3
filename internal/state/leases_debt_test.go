package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
)

func TestDebtDoesNotDeferTheFirstLeaseOfAnExpiry(t *testing.T) {
	for name, test := range map[string]struct{ keyCount, keyBytes int }{"many keys": {2000, 10}, "long keys": {400, 1000}, "both": {6000, 100}} {
		for _, featureVersion := range []uint64{command.FeatureBoundedApply, command.FeatureStrictApply} {
			t.Run(fmt.Sprint(name, " at version ", featureVersion), func(t *testing.T) {
				h := newHarness(t)
				h.updateSettings(func(settings *command.Settings) { settings.FeatureVersion = featureVersion })
				commands := []command.Command{newGrantCommand(1), newGrantCommand(2)}
				for index := range 2 * test.keyCount {
					commands = append(commands, newPutCommand(fmt.Sprintf("%0*d", test.keyBytes, index), "", int64(1+index%2)))
				}
				h.requireApplied(commands...)
				h.applier.meter.debt = h.applier.meter.entryLimit.times(10)
				for _, expectedCount := range []int{1, 0} {
					h.requireApplied(h.newExpireCommand(1, 2))
					if featureVersion < command.FeatureStrictApply {
						expectedCount = 2
					}
					require.EqualValues(t, expectedCount, h.LeaseCount())
					require.Len(t, h.listKeys(), expectedCount*test.keyCount)
				}
			})
		}
	}
}
