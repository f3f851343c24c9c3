package log

import (
	"context"
	"slices"

	"github.com/nilvane/tailrace/internal/log/flow"
)

// transfer is a request with a whole entry, which may be cancelled once its position is decided.
type transfer struct {
	position uint64
	ctx      context.Context
	cancel   context.CancelFunc
}

// startTransfer returns the context of a request that is expected to move byteCount bytes. The request must call cancel when it ends.
func (l *Log) startTransfer(ctx context.Context, position uint64, byteCount int) (_ context.Context, cancel context.CancelFunc) {
	ctx, cancel = l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	if byteCount >= flow.BulkBytes {
		l.transfers = append(l.transfers, transfer{position, ctx, cancel})
	}
	return ctx, cancel
}

// cancelObsoleteTransfers frees congested links of the requests for decided positions. On other links they finish, because a
// cancellation closes the connection, and the response to a lost claim shows whether the store honours create-only PUTs.
//
// A cancelled PUT has an unknown outcome, like one that timed out. If it lands after a truncation, no member trusts it without a pin.
func (l *Log) cancelObsoleteTransfers(p *protocol) {
	l.transfers = slices.DeleteFunc(l.transfers, func(t transfer) bool {
		if s := p.slots[t.position]; p.flow.own.IsCongested() && (t.position <= p.committed || s != nil && s.entry != nil) && t.ctx.Err() == nil {
			p.counters.CancelledTransferCount++
			t.cancel()
		}
		return t.ctx.Err() != nil
	})
}
