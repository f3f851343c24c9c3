package api

import (
	"context"
	"errors"

	"github.com/nilvane/tailrace/internal/state"
)

// needsResponseCheck reports, at most once, whether the response may exceed what this member can send.
func (w *asyncWrite) needsResponseCheck() bool {
	if !w.hasUncheckedReads {
		return false
	}
	w.hasUncheckedReads = false
	limitBytes, _ := getResponseLimit(w.Context)
	return w.server.state.MayExceedResponseSize(&w.proposal, limitBytes)
}

// proposeAfterResponseCheck refuses a write that would take effect and then lose its response.
func (w *asyncWrite) proposeAfterResponseCheck() {
	err := w.checkResponseSize()
	if errors.Is(err, state.ErrResponseTooLarge) {
		// A refusal is final only on a current state.
		if err = w.server.backend.Barrier(w.Context); err == nil {
			err = w.checkFirstResponseSize()
		}
	}
	if err == nil {
		err = w.propose(w.proposal.Identity)
	}
	if err != nil {
		w.finish(nil, err)
	}
}

// checkFirstResponseSize passes a retry, whose response does not depend on the present state,
// and a command whose refusal apply will record.
func (w *asyncWrite) checkFirstResponseSize() error {
	if isRetry, err := w.server.state.IsRequestIDUsed(w.proposal.RequestID); isRetry || err != nil {
		return err
	}
	if err := w.checkResponseSize(); !errors.Is(err, state.ErrResponseTooLarge) || !w.server.state.AnnotateRefusal(&w.proposal, err) {
		return err
	}
	return nil
}

func (w *asyncWrite) checkResponseSize() error {
	s, ctx := w.server, context.WithValue(w.Context, longCallKey{}, true) // It holds no reservation afterwards.
	return runRead(ctx, func(maxBytes int64) error {
		return s.state.CheckResponseSize(s.withScanTurns(ctx), &w.proposal, maxBytes)
	})
}
