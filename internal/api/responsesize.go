package api

import (
	"context"
	"errors"

	"github.com/nilvane/tailrace/internal/state"
)

// needsResponseCheck reports whether the response may exceed what this member can send.
func (w *asyncWrite) needsResponseCheck() bool {
	if !w.returnsValues {
		return false
	}
	limitBytes, _ := getResponseLimit(w.Context)
	return w.server.state.MayExceedResponseSize(&w.proposal, limitBytes)
}

// confirmResponseSize is stageResponseSize.
func (w *asyncWrite) confirmResponseSize() error {
	err := w.checkResponseSize()
	if errors.Is(err, state.ErrResponseTooLarge) {
		// A refusal is final only on a current state.
		if err = w.server.backend.Barrier(w.Context); err == nil {
			err = w.checkFirstResponseSize()
		}
	}
	return err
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
