package simstore

import (
	"errors"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
)

var (
	// ErrConnectionReset stands for a reset, a refused connection or a 5xx response.
	ErrConnectionReset = errors.New("simulated connection reset")
	// ErrConflict stands for 409 ConditionalRequestConflict.
	ErrConflict = errors.New("simulated 409 ConditionalRequestConflict")
)

// Outcome is what happens to one request. The zero value is a normal request.
type Outcome struct {
	// DropRequest keeps the request from taking effect. It needs Err or DropResponse.
	DropRequest bool
	// DropResponse blocks the caller until its context ends.
	DropResponse bool
	// Err replaces the response.
	Err error
	// IsListingEmpty makes a LIST succeed with no keys, as MinIO does if it cannot open a directory.
	IsListingEmpty bool
	// CommitDelay postpones the effect. An Err response does not wait for it.
	CommitDelay time.Duration
	// ResponseDelay postpones the response.
	ResponseDelay time.Duration
}

// Outage is a loss of connectivity between a client and the store.
type Outage int

const (
	// OutageNone is normal operation.
	OutageNone Outage = iota
	// OutageRefuse fails every request without effect.
	OutageRefuse
	// OutageDropRequests drops every request without a response.
	OutageDropRequests
	// OutageDropResponses lets requests take effect and drops the responses.
	OutageDropResponses
)

// Faults holds the probability of each fault per request.
type Faults struct {
	LostRequest       float64       // No effect, no response.
	LostResponse      float64       // Effect, no response.
	ErrorBeforeCommit float64       // No effect, ErrConnectionReset.
	ErrorAfterCommit  float64       // Effect, ErrConnectionReset.
	LateCommit        float64       // ErrConnectionReset, then the effect up to MaxDelay later.
	SlowRequest       float64       // Effect and response up to MaxDelay late.
	SlowResponse      float64       // Response up to MaxDelay after the effect.
	Conflict          float64       // No effect, ErrConflict. Only for Create.
	Throttle          float64       // No effect, objectstore.ErrThrottled.
	WrongDate         float64       // The response's date is wrong by up to a day.
	DateOffset        time.Duration // Shifts the date of every response.
	HostDateOffset    time.Duration // Shifts the wall clock of every client's host.
	MaxDelay          time.Duration
}

func (b *Bucket) drawOutcome(operation Operation, outage Outage) Outcome {
	drawChance, faults := b.simulation.DrawChance, &b.Faults
	switch {
	case outage == OutageRefuse, drawChance(faults.ErrorBeforeCommit):
		return Outcome{DropRequest: true, Err: ErrConnectionReset}
	case outage == OutageDropRequests, drawChance(faults.LostRequest):
		return Outcome{DropRequest: true, DropResponse: true}
	case outage == OutageDropResponses, drawChance(faults.LostResponse):
		return Outcome{DropResponse: true}
	case drawChance(faults.ErrorAfterCommit):
		return Outcome{Err: ErrConnectionReset}
	case drawChance(faults.LateCommit):
		return Outcome{Err: ErrConnectionReset, CommitDelay: b.drawFaultDelay()}
	case drawChance(faults.SlowRequest):
		return Outcome{CommitDelay: b.drawFaultDelay()}
	case drawChance(faults.SlowResponse):
		return Outcome{ResponseDelay: b.drawFaultDelay()}
	case operation == OperationCreate && drawChance(faults.Conflict):
		return Outcome{DropRequest: true, Err: ErrConflict}
	case drawChance(faults.Throttle):
		return Outcome{DropRequest: true, Err: objectstore.ErrThrottled}
	default:
		return Outcome{}
	}
}

// drawFaultDelay spreads delays over several orders of magnitude below MaxDelay.
func (b *Bucket) drawFaultDelay() time.Duration {
	return b.simulation.DrawDuration(0, b.Faults.MaxDelay>>b.simulation.Random.IntN(6))
}

func (b *Bucket) drawResponseDate() time.Time {
	date := b.Now().Add(b.Faults.DateOffset)
	if b.simulation.DrawChance(b.Faults.WrongDate) {
		date = date.Add(b.simulation.DrawDuration(-24*time.Hour, 24*time.Hour))
	}
	return date.Truncate(time.Second)
}
