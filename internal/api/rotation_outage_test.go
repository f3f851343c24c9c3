package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

type backendInOutage struct{ Backend }

func (backendInOutage) Propose(context.Context, command.Command) (state.Result, error) {
	return state.Result{}, rpctypes.ErrGRPCTimeout
}

func TestWaitForVoidWritesEndsInOutage(t *testing.T) {
	f := startAccessFixture(t, command.FeatureBoundedApply)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		server := &Server{state: f.server.state, backend: backendInOutage{}, drainCtx: t.Context()}
		require.ErrorIs(t, server.waitForVoidWrites(ctx), errRotationInterrupted)
	})
}
