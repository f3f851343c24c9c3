package gateway

import (
	"bytes"
	"context"
	"sync/atomic"

	"google.golang.org/grpc/status"
)

const (
	// minPacedBytes is the size from which an exchange reports its work, and from which a conversion takes a slot.
	minPacedBytes = 32 << 10
	// messageOverheadBytes converts in the time that the handling of an empty message takes.
	messageOverheadBytes = 512
	// objectBytes is the memory of a decoded JSON object, whose text may have only three bytes.
	objectBytes = 128
)

// PaceFunc learns of byteCount bytes that the call of ctx converts to or from JSON. It may block until ctx ends.
type PaceFunc func(ctx context.Context, byteCount int64)

// SetPaceFunc must precede the first call.
func (g *Gateway) SetPaceFunc(pace PaceFunc) { g.pace = pace }

// pacer collects the work of one exchange, so that small calls cost no report. It is safe for concurrent use.
type pacer struct{ unreportedBytes atomic.Int64 }

func (g *Gateway) paceMessage(ctx context.Context, p *pacer, byteCount int) {
	if p.unreportedBytes.Add(int64(messageOverheadBytes+byteCount)) >= minPacedBytes && g.pace != nil {
		g.pace(ctx, p.unreportedBytes.Swap(0))
	}
}

// runConversion runs convert, which must not block, for a message of byteCount bytes. Large conversions share
// half of the processors, which also bounds the copies that they make.
func (g *Gateway) runConversion(ctx context.Context, p *pacer, byteCount int, convert func() error) error {
	if g.paceMessage(ctx, p, byteCount); byteCount >= minPacedBytes {
		if err := g.conversionSlots.Acquire(ctx, 1); err != nil {
			return status.FromContextError(err).Err()
		}
		defer g.conversionSlots.Release(1)
	}
	return convert()
}

// decodeWithinBudget is decodeRequest after a charge for the objects of a large text.
func (g *Gateway) decodeWithinBudget(ctx context.Context, t *transfer, text []byte, message any) error {
	if len(text) >= minWatchedBytes && !t.chargeInput(objectBytes*int64(bytes.Count(text, []byte("{")))) {
		return errNoMemory
	}
	return g.runConversion(ctx, &t.pacer, len(text), func() error { return decodeRequest(text, message) })
}
