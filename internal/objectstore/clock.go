package objectstore

import (
	"errors"
	"time"
)

// MaxClockStep is the largest change of the store's time that needs no confirmation.
const MaxClockStep = 10 * time.Second

// Clock is what a back end has learned about time from the responses to its requests. No method blocks or sends a request.
type Clock interface {
	// EstimateTime returns the store's wall-clock time, derived from response
	// dates and monotonic elapsed time. It is the zero time before the first response.
	EstimateTime() time.Time
	// GetDateLead returns how far EstimateTime is ahead of the host's clock. It is negative if EstimateTime is behind.
	GetDateLead() time.Duration
	// GetUnconfirmedDateStep returns the step of the store's date that EstimateTime ignores, or 0. A backward step is negative.
	GetUnconfirmedDateStep() time.Duration
	// CountDateJumps counts the responses whose date was far ahead of the earlier ones.
	// It rises before the method that received such a response returns.
	CountDateJumps() uint64
	// GetLatency returns how long the most recently sent of the answered requests took, or 0 before the first.
	GetLatency() time.Duration
}

// CheckClock returns an error unless clock has a time. Call it after the store has answered a request.
func CheckClock(clock Clock) error {
	if clock.EstimateTime().IsZero() {
		return errors.New("object store sends no Date header, from which log time is derived")
	}
	return nil
}
