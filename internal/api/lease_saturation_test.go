package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Only the commit latency is set. The renewals, the queue before apply and the monitors are real.
func TestBacklogOfRenewalsOnSaturatedProcessorsLimitsTheGrants(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	queue := f.server.renewals
	queue.mutex.Lock()
	queue.latency = repeatInterval
	queue.mutex.Unlock()
	require.False(t, queue.hasBacklog())

	f.backend.closeGate(t)
	f.fillStream(t, sendRenewals(t.Context(), t, f.dial()))
	require.True(t, queue.hasBacklog())
	f.backend.backlogLength.Store(1)
	waitUntil(t, func() bool {
		size := queue.grants.getSize()
		return size > 0 && size < minGrantWindow
	})
}
