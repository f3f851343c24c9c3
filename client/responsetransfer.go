package client

import (
	"context"
	"math"
	"time"
)

const (
	// expectedTransferTime replaces the deadline of a copy that has none, but only to decide whether another member is tried.
	expectedTransferTime = 10 * time.Second
	// rateMargin covers the error of a measured rate. A competitor would make a transfer late that just meets its deadline.
	rateMargin = 1.2
	// Two transfers on one link can differ in rate by sharedLinkRateFactor.
	sharedLinkRateFactor = 2
)

// responseTransfer is a response whose header has arrived. The mutex of its responseGate guards it.
type responseTransfer struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// deadline is that of ctx, or far in the future.
	deadline, expectedEndTime time.Time
	meter                     *responseMeter
	tracked                   []*meteredResponse

	// samples has the last three, the newest last. Rates are those of the better interval, because TCP starts slowly and pauses after a loss.
	samples []transferSample
	// wonRate, unless 0, is the rate at which this transfer has proved better than another.
	wonRate float64
}

type transferSample struct {
	transferProgress
	time time.Time
}

func newResponseTransfer(ctx context.Context, cancel context.CancelCauseFunc, meter *responseMeter) *responseTransfer {
	t := &responseTransfer{ctx: ctx, cancel: cancel, meter: meter, tracked: meter.trackNewResponses(ctx)}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		t.deadline, t.expectedEndTime = deadline, deadline
	} else {
		t.deadline, t.expectedEndTime = time.Now().Add(math.MaxInt64/2), time.Now().Add(expectedTransferTime)
	}
	return t
}

func (t *responseTransfer) takeSample() {
	t.samples = append(t.samples[max(len(t.samples)-2, 0):], transferSample{t.meter.getProgress(t.tracked), time.Now()})
}

func (t *responseTransfer) isMeasured() bool { return len(t.samples) == 3 }

// getRates returns the bytes a second of the response, of its connection, and of the client.
func (t *responseTransfer) getRates() (response, connection, client float64) {
	for index, end := range t.samples[1:] {
		start := t.samples[index]
		seconds := max(end.time.Sub(start.time), time.Millisecond).Seconds()
		response = max(response, float64(end.responseBytes-start.responseBytes)/seconds)
		connection = max(connection, float64(end.connectionBytes-start.connectionBytes)/seconds)
		client = max(client, float64(end.clientBytes-start.clientBytes)/seconds)
	}
	return response, connection, client
}

func (t *responseTransfer) getRemainingBytes() float64 {
	return float64(t.samples[len(t.samples)-1].remainingBytes)
}

// needsAlternative reports a transfer that has stopped, or that would be late even at the rate of all of the client's
// responses together. Its own rate says less: it rises when other responses on a shared link end.
func (t *responseTransfer) needsAlternative() bool {
	if !t.isMeasured() {
		return false
	}
	responseRate, connectionRate, clientRate := t.getRates()
	if connectionRate == 0 || responseRate == 0 && t.getRemainingBytes() == 0 {
		return true
	}
	// After a win, the slow link is probably the client's own.
	return t.getRemainingBytes() > rateMargin*clientRate*time.Until(t.expectedEndTime).Seconds() && (t.wonRate == 0 || responseRate < t.wonRate/2)
}

// isBetterThan reports whether t is ahead, and either ends first or probably shares its link with other.
func (t *responseTransfer) isBetterThan(other *responseTransfer) bool {
	if !t.isMeasured() || !other.isMeasured() {
		return false
	}
	rate, _, _ := t.getRates()
	otherRate, _, _ := other.getRates()
	remaining, otherRemaining := t.getRemainingBytes(), other.getRemainingBytes()
	// An attempt with an earlier deadline may time out within its response.
	mayTimeOut := t.deadline.Before(other.deadline) && remaining > rate*time.Until(t.deadline).Seconds()
	endsFirst := remaining*otherRate <= otherRemaining*rate
	return rate > 0 && remaining <= otherRemaining && (endsFirst || otherRate <= sharedLinkRateFactor*rate) && !mayTimeOut
}
