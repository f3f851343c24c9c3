package watch

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// reserveRead waits for a slot, and for the memory of one read of the store on the connection of ctx.
// It holds neither while it waits for the other: a client that does not read would keep the slot, and
// the streams that resume after a restart would take all memory for responses. stream.holdEvents charges what the read returns.
func (h *Hub) reserveRead(ctx context.Context) (release func(), err error) {
	account, byteCount := &budget.GetClient(ctx).Responses, int64(h.options.MaxWholeBytes)
	release = func() {
		<-h.historyReadSlots
		account.Release(byteCount)
	}
	for {
		if err := account.Reserve(ctx, byteCount); err != nil {
			return nil, err
		}
		select {
		case h.historyReadSlots <- struct{}{}:
			return release, nil
		default:
			account.Release(byteCount)
		}
		select {
		case h.historyReadSlots <- struct{}{}:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if account.TryCharge(byteCount) {
			return release, nil
		}
		<-h.historyReadSlots
	}
}

// holdEvents charges for events that are large or were read under reserveRead, because Connection.Send may wait
// before the transport charges them. The stream must not wait for memory until it calls release.
func (s *stream) holdEvents(events mem.BufferSlice) (release func()) {
	s.client.Responses.ChargeBuffers(events)
	return func() { s.client.Responses.ReleaseBuffers(events) }
}

// readHistory completes query with keys and options, and returns the events that options selects, with their encodings.
func (h *Hub) readHistory(query mvcc.EventQuery, keys keyRange, options watcherOptions) (result mvcc.EventResult, events mem.BufferSlice, err error) {
	h.historyReadCount.Add(1)
	query.Key, query.End, query.WithPrevious = []byte(keys.start), []byte(keys.end), options.withPrevKV
	query.ReportsRemoteValues = true // waitAfterFailedFetch waits for them, without the slot.
	if result, err = h.store.ReadEvents(query); err != nil {
		return result, nil, fmt.Errorf("read events from revision %d: %w", query.FromRevision, err)
	}
	result.Events = slices.DeleteFunc(result.Events, func(message *mvccpb.Event) bool {
		isIncomplete := result.Cursor != nil && query.ByteLimit > 0 && message.Kv.ModRevision == result.NextRevision
		return isIncomplete || options.excludes(message.Type)
	})
	events = make(mem.BufferSlice, len(result.Events))
	for index, message := range result.Events {
		if !options.includesPrevKV(message.Kv.ModRevision) {
			message.PrevKv = nil
		}
		events[index] = encodeEvent(message.Type, message.Kv, message.PrevKv)
	}
	return result, events, nil
}
