package api

import (
	"cmp"
	"context"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// recordResponseSize follows each write that may return values. Its response is charged whether or not it fits.
func (w *asyncWrite) recordResponseSize(answer response) {
	client, cost := budget.GetClient(w.Context), getResponseCost(answer)
	if !w.isStep && (cost > smallResponseBytes || !client.Responses.IsWithinShare()) {
		client.AddExcessWriteBytes(cost)
		context.AfterFunc(w.Context, func() { client.AddExcessWriteBytes(-cost) }) // A call ends once its response is sent.
	}
}

// needsResponseShare reports whether responses to writes have taken the connection beyond its share. Its reads alone delay no write.
// In a contended pool, a large response needs its share at once, because many connections would each exceed theirs.
func (w *asyncWrite) needsResponseShare() bool {
	if !w.returnsValues || w.isStep || w.holdsResponseShare {
		return false
	}
	client := budget.GetClient(w.Context)
	if !client.HasWriteBacklog() {
		return false
	}
	if client.Responses.IsPoolContended() {
		return w.returnsLargeValue || client.ExcessWriteBytes.Load() > mediumResponseBytes
	}
	return client.ExcessWriteBytes.Load() > mediumResponseBytes && !client.Responses.IsWithinShare()
}

// reserveResponseShare keeps its reservation until apply, so that the waiting writes do not all start at once.
func (w *asyncWrite) reserveResponseShare() error {
	ctx, cancel := context.WithDeadline(w.Context, w.startedAt.Add(writeLifetime))
	defer cancel()
	if budget.GetClient(ctx).ReserveForWrite(ctx, mediumResponseBytes) != nil {
		return cmp.Or(w.Err(), errTooManyRequests)
	}
	w.holdsResponseShare = true
	return nil
}

// releaseResponseShare must precede any other wait for memory.
func (w *asyncWrite) releaseResponseShare() {
	if w.holdsResponseShare {
		w.holdsResponseShare = false
		budget.GetClient(w.Context).Responses.Release(mediumResponseBytes)
	}
}
