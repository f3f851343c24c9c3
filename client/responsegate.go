package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// Transfers are sampled at a twentieth of their time, within these limits.
const (
	minSampleInterval = 50 * time.Millisecond
	maxSampleInterval = 250 * time.Millisecond
)

var errDuplicateResponse = errors.New("another copy of the call is receiving its response")

// responseGate suspends the other copies of a hedged call while one receives its response. Copies of a large
// response would share the client's link, and none would arrive by the deadline. Only a second transfer
// shows whether a slow link is the member's own, so a late one gets a competitor until one of them is better.
type responseGate struct {
	kind callKind
	send func(context.Context, proto.Message) error

	mutex     sync.Mutex
	transfers []*responseTransfer
	// needsAlternative admits one more transfer, and hasPermit one more request.
	needsAlternative, hasPermit bool
	// sampled is closed after the next sample. It is nil while none are taken, as for a call with one copy.
	sampled chan struct{}
}

// sendCopy needs a ctx with a selection, which is canceled when its attempt ends.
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

// waitForTransfer returns once no transfer runs, all need an alternative, or ctx has ended.
func (g *responseGate) waitForTransfer(ctx context.Context) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.removeEndedTransfers(); len(g.transfers) > 0 && !g.hasPermit && ctx.Err() == nil; g.removeEndedTransfers() {
		g.startSampling()
		sampled, ended := g.sampled, g.transfers[0].ctx.Done()
		g.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-sampled:
		case <-ended:
		}
		g.mutex.Lock()
	}
	g.hasPermit = false
}

func (g *responseGate) removeEndedTransfers() {
	g.transfers = slices.DeleteFunc(g.transfers, func(t *responseTransfer) bool { return t.ctx.Err() != nil })
}

// startSampling needs g.mutex and a transfer.
func (g *responseGate) startSampling() {
	if g.sampled != nil {
		return
	}
	g.sampled = make(chan struct{})
	for _, t := range g.transfers {
		t.takeSample()
	}
	interval := min(max(time.Until(g.transfers[0].expectedEndTime)/20, minSampleInterval), maxSampleInterval)
	var sample func()
	sample = func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		close(g.sampled)
		g.removeEndedTransfers()
		g.compareTransfers()
		if g.sampled = nil; len(g.transfers) > 0 {
			g.sampled = make(chan struct{})
			time.AfterFunc(interval, sample)
		}
	}
	time.AfterFunc(interval, sample)
}

// compareTransfers samples the transfers, and cancels each that is worse than another.
func (g *responseGate) compareTransfers() {
	for _, t := range g.transfers {
		t.takeSample()
	}
	for _, t := range g.transfers {
		for _, other := range g.transfers {
			if other != t && t.ctx.Err() == nil && other.ctx.Err() == nil && t.isBetterThan(other) {
				other.cancel(errDuplicateResponse)
				t.wonRate, _, _ = t.getRates()
			}
		}
	}
	g.needsAlternative = !slices.ContainsFunc(g.transfers, func(t *responseTransfer) bool { return t.ctx.Err() == nil && !t.needsAlternative() })
	g.hasPermit = g.needsAlternative
}

type gatedCopyKey struct{}

type gatedCopy struct {
	gate   *responseGate
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (c *gatedCopy) observeHeader() {
	g, health := c.gate, c.ctx.Value(selectionKey{}).(*selection).health.Load()
	if health == nil { // The caller has replaced the balancer.
		return
	}
	transfer := newResponseTransfer(c.ctx, c.cancel, health.meter)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.removeEndedTransfers()
	// An attempt with an earlier deadline may time out within its response, so it does not displace this copy.
	if !g.needsAlternative && slices.ContainsFunc(g.transfers, func(t *responseTransfer) bool { return t.ctx != c.ctx && !t.deadline.Before(transfer.deadline) }) {
		c.cancel(errDuplicateResponse)
		return
	}
	g.needsAlternative, g.hasPermit = false, false
	if g.transfers = append(g.transfers, transfer); g.sampled != nil {
		transfer.takeSample()
	} else if len(g.transfers) > 1 {
		g.startSampling()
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
