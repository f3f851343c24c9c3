package api

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state/command"
)

// congestedBackend has a log whose window is full.
type congestedBackend struct{ *localBackend }

func (b congestedBackend) GetApplyProgress() replica.ApplyProgress {
	progress := b.localBackend.GetApplyProgress()
	progress.IntakeBytes = 4 * progress.BatchBytes
	return progress
}

func (congestedBackend) BypassesCongestion(proposal *command.Command, _ int) bool {
	return proposal.DeleteRange != nil
}

func TestReleaseOvertakesWritesThatWaitForCongestedLinks(t *testing.T) {
	f := openFixture(t)
	require.NoError(t, f.serveBackend(congestedBackend{f.backend}))
	client := f.newClient("", "")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	putResult := runAsync(func() error { return getError(client.Put(ctx, "bulk", "value")) })
	waitUntil(t, func() bool { return f.server.admission.GetStatistics()[admission.LogSpace].DelayedCount == 1 })

	require.NoError(t, getError(client.Delete(ctx, "lock")))
	cancel()
	require.Error(t, <-putResult)
}
