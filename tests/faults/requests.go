package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

const (
	// maxRequestsInFlight bounds the requests of one session that wait at a paused member.
	maxRequestsInFlight = 256
	// One request in shortTimeoutPeriod is abandoned early, so unknown outcomes occur all the time.
	shortTimeoutPeriod = 20
	maxShortTimeout    = 60 * time.Millisecond
	// maxRepeatDelay is long enough for a member to be wiped and restored in between.
	maxRepeatDelay = 6 * time.Second
	maxReadAge     = 200
	// The end of each phasePeriod is a quiet phase.
	phasePeriod        = 7 * time.Second
	quietPhaseDuration = 1500 * time.Millisecond
	quietRateDivisor   = 25
)

func drawElement[Element any](elements []Element) Element { return elements[rand.N(len(elements))] }

// startRequests uses open-loop arrivals, so that requests keep reaching a member
// that does not answer. Quiet phases exercise the paths of an idle log.
func (r *Recorder) startRequests() {
	meanInterval := float64(time.Second) / float64(r.config.RequestRate)
	r.workload.start(func(ctx context.Context) {
		for arrival := time.Now(); sleep(ctx, time.Until(arrival)); arrival = arrival.Add(time.Duration(rand.ExpFloat64() * meanInterval)) {
			if r.getTime()%phasePeriod < phasePeriod-quietPhaseDuration || rand.N(quietRateDivisor) == 0 {
				r.workload.start(r.runArrival)
			}
		}
	})
}

func (r *Recorder) runArrival(ctx context.Context) {
	switch draw := rand.N(100); {
	case draw < 45:
		r.sendToRandomSession(ctx, r.drawRead())
	case draw < 60:
		read := r.drawRead()
		read.IsStale = true
		r.sendToRandomSession(ctx, read)
	case draw < 82:
		r.sendToRandomSession(ctx, r.drawWrite()...)
	case draw < 92:
		r.runConflict(ctx)
	default:
		r.repeatWrite(ctx)
	}
}

// sendToRandomSession returns the zero Response unless the requests succeed.
func (r *Recorder) sendToRandomSession(ctx context.Context, requests ...historycheck.Request) historycheck.Response {
	session := drawElement(r.sessions)
	select {
	case session.slots <- struct{}{}:
		defer func() { <-session.slots }()
	default:
		return historycheck.Response{}
	}
	timeout := requestTimeout
	if rand.N(shortTimeoutPeriod) == 0 {
		timeout = rand.N(maxShortTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, _ := r.execute(ctx, session, requests...) // The history has the error.
	return response
}

func (r *Recorder) formatKey(index int) historycheck.KeyRange {
	return historycheck.KeyRange{Key: fmt.Sprintf("%sk/%04d", r.prefix, index)}
}

func (r *Recorder) drawKey() historycheck.KeyRange { return r.formatKey(rand.N(r.config.KeyCount)) }

func (r *Recorder) newPut(key historycheck.KeyRange) historycheck.Request {
	return historycheck.Request{Kind: historycheck.Put, KeyRange: key, Value: strconv.FormatInt(r.valueCount.Add(1), 10)}
}

func (r *Recorder) newSwap(key historycheck.KeyRange, expectedRevision int64) historycheck.Request {
	swap := r.newPut(key)
	swap.Kind, swap.ExpectedRevision = historycheck.CompareAndSwap, expectedRevision
	return swap
}

func (r *Recorder) drawRead() historycheck.Request {
	read := historycheck.Request{Kind: historycheck.Get, KeyRange: r.drawKey()}
	if rand.N(20) == 0 {
		read.KeyRange = historycheck.KeyRange{Key: r.prefix, IsPrefix: true}
	}
	if rand.N(10) == 0 {
		read.ReadRevision = max(1, r.highestRevision.Load()-rand.Int64N(maxReadAge))
	}
	return read
}

func (r *Recorder) drawWrite() []historycheck.Request {
	switch rand.N(6) {
	case 0:
		return []historycheck.Request{{Kind: historycheck.Delete, KeyRange: r.drawKey()}}
	case 1:
		return []historycheck.Request{r.newSwap(r.drawKey(), 0)}
	case 2:
		// Ascending keys give the events the order that the checker expects.
		index := rand.N(r.config.KeyCount - 1)
		first := r.newPut(r.formatKey(index))
		second := first
		second.KeyRange = r.formatKey(index + 1)
		return []historycheck.Request{first, second}
	default:
		return []historycheck.Request{r.newPut(r.drawKey())}
	}
}

// runConflict sends two swaps that expect the same revision.
func (r *Recorder) runConflict(ctx context.Context) {
	key := r.drawKey()
	var expectedRevision int64
	for _, keyValue := range r.sendToRandomSession(ctx, historycheck.Request{Kind: historycheck.Get, KeyRange: key, IsStale: true}).KeyValues {
		expectedRevision = keyValue.ModRevision
	}
	for range 2 {
		r.workload.start(func(ctx context.Context) { r.sendToRandomSession(ctx, r.newSwap(key, expectedRevision)) })
	}
}

// repeatWrite sends one write with one request ID twice at once, and again later.
func (r *Recorder) repeatWrite(ctx context.Context) {
	requests := r.drawWrite()
	// The cluster stores UUIDv7 IDs differently from other IDs.
	requestID := uuid.Must(drawElement([]func() (uuid.UUID, error){uuid.NewV7, uuid.NewRandom})()).String()
	for index := range requests {
		requests[index].RequestID = requestID
	}
	for range 2 {
		r.workload.start(func(ctx context.Context) { r.sendToRandomSession(ctx, requests...) })
	}
	if sleep(ctx, rand.N(maxRepeatDelay)) {
		r.sendToRandomSession(ctx, requests...)
	}
}
