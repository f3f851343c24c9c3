package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// datedBackend applies an empty entry with the date from getDate for each proposal.
type datedBackend struct {
	Backend
	getDate func() int64
	// dates and applyErrors keep apply outside the synctest bubble.
	dates       chan int64
	applyErrors chan error
}

func (b *datedBackend) Propose(context.Context, command.Command) (state.Result, error) {
	b.dates <- b.getDate()
	return state.Result{}, <-b.applyErrors
}

// A write that a jump has expired is proposed again for up to writeLifetime, in a batch with a lifetime of its own.
func TestWaitForVoidWritesOutlastsJumpOfLogTime(t *testing.T) {
	for name, stallDuration := range map[string]time.Duration{"log time advances": 0, "log time stalls": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			machine := startAccessFixture(t, command.FeatureBoundedApply).backend.machine
			backend := &datedBackend{dates: make(chan int64), applyErrors: make(chan error)}
			defer close(backend.dates)
			go func() {
				for date := range backend.dates {
					backend.applyErrors <- getError(machine.Apply([]state.Entry{{Position: machine.Position() + 1, Timestamp: date}}))
				}
			}()
			synctest.Test(t, func(t *testing.T) {
				startedAt, jumpDate := time.Now(), machine.Date()+time.Hour.Milliseconds()
				backend.getDate = func() int64 { return jumpDate + max(time.Since(startedAt)-stallDuration, 0).Milliseconds() }
				server := &Server{state: machine, backend: backend, drainCtx: t.Context()}
				require.NoError(t, server.waitForVoidWrites(t.Context()))
				require.Greater(t, time.Since(startedAt), max(writeLifetime, stallDuration)+writeLifetime)
			})
		})
	}
}
