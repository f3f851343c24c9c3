package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var errDuplicateResponse = errors.New("another copy of the call is receiving its response")

// responseGate suspends the other copies of a hedged call while one receives its response.
// Copies of a large response would share the client's link, and none would arrive by the deadline.
type responseGate struct {
	kind callKind
	send func(context.Context, proto.Message) error

	mutex    sync.Mutex
	transfer *responseTransfer
}

// responseTransfer is a response whose header has arrived.
type responseTransfer struct {
	selected *selection
	deadline time.Time
	// ctx ends once the other copies may run. Its end does not cancel the transfer.
	ctx     context.Context
	release context.CancelFunc
}

// sendCopy needs a ctx with a deadline and a selection, which is canceled when its attempt ends.
func (g *responseGate) sendCopy(ctx context.Context, response proto.Message) error {
	for isRepeated := false; ; isRepeated = true {
		if g.waitForTransfer(ctx); ctx.Err() != nil {
			return status.FromContextError(ctx.Err()).Err()
		}
		c := &gatedCopy{gate: g}
		c.ctx, c.cancel = context.WithCancelCause(context.WithValue(ctx, gatedCopyKey{}, c))
		err := g.send(c.ctx, response)
		if err == nil {
			return nil // The other copies stay suspended until they are canceled.
		}
		if c.cancel(nil); status.Code(err) == codes.Canceled && errors.Is(context.Cause(c.ctx), errDuplicateResponse) {
			continue
		}
		// The canceled request may have applied.
		if isRepeated && g.kind.isWrite() && classifyWriteOutcome(err) != finalOutcome {
			return rpctypes.ErrGRPCTimeout
		}
		return err
	}
}

// waitForTransfer also returns once the member of the transfer is unhealthy, or ctx has ended.
func (g *responseGate) waitForTransfer(ctx context.Context) {
	g.mutex.Lock()
	transfer := g.transfer
	g.mutex.Unlock()
	if transfer == nil || transfer.ctx.Err() != nil {
		return
	}
	if health := transfer.selected.health.Load(); health != nil {
		health.addStream(transfer.ctx, func(error) { transfer.release() }, nil)
		select {
		case <-ctx.Done():
		case <-transfer.ctx.Done():
		}
	}
}

type gatedCopyKey struct{}

type gatedCopy struct {
	gate   *responseGate
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (c *gatedCopy) observeHeader() {
	g, selected := c.gate, c.ctx.Value(selectionKey{}).(*selection)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// An attempt with an earlier deadline may time out within its response, so it does not displace this copy.
	if deadline, _ := c.ctx.Deadline(); g.transfer == nil || g.transfer.ctx.Err() != nil || deadline.After(g.transfer.deadline) {
		// The slow link may be the member's own, so the last third of the time is left to another member.
		g.transfer = &responseTransfer{selected: selected, deadline: deadline}
		g.transfer.ctx, g.transfer.release = context.WithTimeout(c.ctx, time.Until(deadline)/3*2)
	} else if g.transfer.selected != selected {
		c.cancel(errDuplicateResponse)
	}
}

// headerObserver is a stats.Handler, because nothing else reports the response header before a unary call ends.
type headerObserver struct{}

func (headerObserver) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if _, isHeader := event.(*stats.InHeader); isHeader {
		if c, isGated := ctx.Value(gatedCopyKey{}).(*gatedCopy); isGated {
			c.observeHeader()
		}
	}
}

func (headerObserver) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (headerObserver) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (headerObserver) HandleConn(context.Context, stats.ConnStats)                       {}
