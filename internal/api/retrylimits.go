package api

import (
	"context"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// retryLimits has the highest limits on a request that this member has seen within state.RequestWindow.
// A write between them and the present limits may be a retry, which only apply can tell.
type retryLimits struct {
	mutex                       sync.Mutex
	requestBytes, txnOperations recentMaximum
}

// recentMaximum maps each recent value to the last time at which it was observed.
type recentMaximum map[int64]time.Time

func (m *recentMaximum) observeValue(value int64) (maximum int64) {
	if *m == nil {
		*m = recentMaximum{}
	}
	(*m)[value] = time.Now()
	for recent, observedAt := range *m {
		if time.Since(observedAt) > state.RequestWindow {
			delete(*m, recent)
		} else {
			maximum = max(maximum, recent)
		}
	}
	return maximum
}

// updateRetryLimits returns the present limits below command.FeatureStrictApply, where apply checks them before the request ID.
func (s *Server) updateRetryLimits() command.WorkLimits {
	settings := s.state.Settings()
	limits := settings.WorkLimits.WithDefaults()
	if settings.FeatureVersion >= command.FeatureStrictApply {
		s.retryLimits.mutex.Lock()
		defer s.retryLimits.mutex.Unlock()
		limits.RequestBytes = s.retryLimits.requestBytes.observeValue(limits.RequestBytes)
		limits.TxnOperations = s.retryLimits.txnOperations.observeValue(limits.TxnOperations)
	}
	return limits
}

// validateWrite leaves to apply the refusal of a write that may be a retry from before a limit was lowered.
func validateWrite[Request any](ctx context.Context, s *Server, validate func(command.WorkLimits, Request) error, request Request) error {
	err := validate(s.getLimits(), request)
	if err != nil && getMetadata(ctx, requestIDKey) != "" && validate(s.updateRetryLimits(), request) == nil {
		return nil
	}
	return err
}
