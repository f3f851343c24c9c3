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

// The rate of a response is measured over a fifth of the time that it had at its header, within these limits.
const (
	minRateInterval = 100 * time.Millisecond
	maxRateInterval = time.Second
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
	// startBytes is the receivedBytes of the connection at startTime.
	startTime  time.Time
	startBytes int64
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
		if isRepeated && g.kind == write && classifyWriteOutcome(err) != finalOutcome {
			return rpctypes.ErrGRPCTimeout
		}
		return err
	}
}

// waitForTransfer also returns once the member of the transfer is unhealthy and sends nothing,
// the transfer is too slow for its deadline, or ctx has ended.
func (g *responseGate) waitForTransfer(ctx context.Context) {
	g.mutex.Lock()
	transfer := g.transfer
	g.mutex.Unlock()
	if transfer == nil || transfer.ctx.Err() != nil {
		return
	}
	health := transfer.selected.health.Load()
	if health == nil {
		return
	}
	// A probe can fail only because it waits behind the response.
	health.addStream(transfer.ctx, func(error) { transfer.release() }, func(time.Time, bool) bool {
		return time.Since(health.meter.getProgress().frameTime) >= streamSilenceTimeout
	})
	interval := min(max(transfer.deadline.Sub(transfer.startTime)/5, minRateInterval), maxRateInterval)
	for sampleTime, sampleBytes := transfer.startTime, transfer.startBytes; ; {
		select {
		case <-ctx.Done():
			return
		case <-transfer.ctx.Done():
			return
		case <-time.After(interval - time.Since(sampleTime)):
		}
		now, progress := time.Now(), health.meter.getProgress()
		bytesPerSecond := float64(progress.receivedBytes-sampleBytes) / now.Sub(sampleTime).Seconds()
		if bytesPerSecond*transfer.deadline.Sub(now).Seconds() < float64(progress.remainingBytes) {
			transfer.release()
		}
		sampleTime, sampleBytes = now, progress.receivedBytes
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
		g.transfer = &responseTransfer{selected: selected, deadline: deadline, startTime: time.Now()}
		if health := selected.health.Load(); health != nil {
			g.transfer.startBytes = health.meter.getProgress().receivedBytes
		}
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
