package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// guardedResponse counts the accesses to a response while a copy of the call owns it.
type guardedResponse struct {
	response      pb.RangeResponse
	isOwned       atomic.Bool
	conflictCount atomic.Int64
}

func (g *guardedResponse) ProtoReflect() protoreflect.Message {
	if g.isOwned.Load() {
		g.conflictCount.Add(1)
	}
	return g.response.ProtoReflect()
}

// gRPC may decode into the first copy's response at any time, so any other access is a data race.
func TestHedgeDoesNotTouchResponseOfFirstCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := new(guardedResponse)
		_, _, err := (&hedger{shared: new(callStatistics)}).invoke(t.Context(), write, time.Hour, true, nil, response, func(ctx context.Context, target proto.Message) error {
			selected := ctx.Value(selectionKey{}).(*selection)
			selected.health.Store(newMemberHealth())
			selected.hasAlternative.Store(true)
			if target == response {
				response.isOwned.Store(true)
				defer response.isOwned.Store(false)
				<-ctx.Done()
			}
			return ctx.Err()
		})
		require.NoError(t, err)
		require.Zero(t, response.conflictCount.Load())
	})
}

func TestRefusalOfOneCallLeavesTheHedgesForSilentMembers(t *testing.T) {
	h := hedger{shared: new(callStatistics)}
	h.observeResult(write, 0, rpctypes.ErrGRPCRequestTooManyRequests)
	h.overloadedAt = h.overloadedAt.Add(time.Hour) // The pause outlasts the test.
	require.False(t, h.takeCredit(write, false, true))
	require.True(t, h.takeCredit(write, true, true))
}
