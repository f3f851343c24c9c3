package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
)

func TestExcessOfLeasesIsReportedAndNotLoaded(t *testing.T) {
	h := newHarness(t)
	h.requireApplied(newGrantCommand(1), newGrantCommand(2), newGrantCommand(3))
	grant := []Entry{{Position: h.Position() + 1, Batches: []Batch{{Incarnation: 2, ExpiresAt: math.MaxInt64, Commands: []command.Command{newGrantCommand(4)}}}}}
	for h.options.MaxLeaseCount = 2; h.options.MaxLeaseCount < 4; h.options.MaxLeaseCount++ {
		h.restart()
		require.Equal(t, h.options.MaxLeaseCount == 2, h.CheckLeaseCount() != nil)
		require.LessOrEqual(t, int64(len(h.applier.leases)), h.options.MaxLeaseCount)
		_, err := h.Apply(grant)
		require.ErrorAs(t, err, new(*LeaseCountError))
	}
	h.restart()
	h.requireApplied(newGrantCommand(4))
	require.Len(t, h.applier.leases, 4)
}
