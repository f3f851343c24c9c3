package logstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// A sample has sampleAnswerCount answers of at most maxSampledBytes, so that a slow link does not count.
	sampleAnswerCount = 4
	maxSampledBytes   = 16 << 10
	// A sample has risen if all its latencies exceed those of the last but one by minLatencyRise. One step of the latency
	// makes two samples rise, and a growing queue at least risingSampleCount. It counts from queuedLatency on.
	risingSampleCount = 3
	minLatencyRise    = 100 * time.Millisecond
	queuedLatency     = 600 * time.Millisecond
	// The limit starts at minReadLimit, and ends above maxReadLimit. It grows while the latency is below targetLatency, or near its lowest.
	minReadLimit, maxReadLimit = 4, 64
	targetLatency              = 300 * time.Millisecond
	// After rebaseSampleCount samples at minReadLimit, the latency counts as the store's own.
	rebaseSampleCount = 8
	// lossTimeout without any response frees all slots.
	lossTimeout = time.Second
)

// errReadLimit is the refusal that the store fails to give, so callers slow down as after a 503.
var errReadLimit = fmt.Errorf("%w: it queues requests, so this GET was not sent", objectstore.ErrThrottled)

// latencySample has the extremes of answerCount latencies.
type latencySample struct {
	answerCount     int
	lowest, highest time.Duration
}

// readLimiter bounds the GETs in flight to a store that queues what it cannot serve. Polls, hedges and identity checks each have
// a rate of their own, and together keep such a queue full. The limit is off until the latency keeps rising, and ends
// again unless it keeps the latency down, so a store that is merely slow has none (journal/store-request-limit.md).
type readLimiter struct {
	objectstore.Store
	scheduler scheduler.Scheduler

	mutex sync.Mutex
	// limit is 0 while it is off. The GETs up to number limitedAfter were sent before it last began.
	limit, limitedAfter uint64
	// GETs are numbered as they are sent. Those up to endedNumber have ended or were overtaken, the last at endedAt.
	sentCount, endedNumber uint64
	endedAt                time.Duration

	// samples has the incomplete one, and the two before it.
	samples [3]latencySample
	// risingCount samples in a row have risen, and minLimitCount have found the limit at its minimum.
	risingCount, minLimitCount int
	baseLatency                time.Duration
}

func (l *readLimiter) Get(ctx context.Context, key string) ([]byte, error) {
	return l.sendRead(func() ([]byte, error) { return l.Store.Get(ctx, key) })
}

func (l *readLimiter) GetPrefix(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	return l.sendRead(func() ([]byte, error) { return l.Store.GetPrefix(ctx, key, maxBytes) })
}

func (l *readLimiter) sendRead(read func() ([]byte, error)) ([]byte, error) {
	sentAt := l.scheduler.Now()
	number, isAdmitted := l.acquireSlot(sentAt)
	if !isAdmitted {
		return nil, errReadLimit
	}
	body, err := read()
	now := l.scheduler.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.endedNumber, l.endedAt = max(l.endedNumber, number), now
	if (err == nil || errors.Is(err, objectstore.ErrNotFound)) && len(body) <= maxSampledBytes && number > l.limitedAfter {
		l.observeLatency(now - sentAt)
	}
	return body, err
}

func (l *readLimiter) acquireSlot(now time.Duration) (number uint64, isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.limit != 0 && l.sentCount-l.endedNumber >= l.limit {
		if now-l.endedAt < lossTimeout {
			return 0, false
		}
		l.endedNumber, l.endedAt = l.sentCount, now
	}
	l.sentCount++
	return l.sentCount, true
}

// observeLatency requires the mutex.
func (l *readLimiter) observeLatency(latency time.Duration) {
	sample := &l.samples[0]
	if sample.answerCount++; sample.answerCount == 1 || latency < sample.lowest {
		sample.lowest = latency
	}
	if sample.highest = max(sample.highest, latency); sample.answerCount < sampleAnswerCount {
		return
	}
	latency = sample.lowest
	if l.risingCount++; l.samples[2].answerCount == 0 || latency < l.samples[2].highest+minLatencyRise {
		l.risingCount = 0
	}
	l.samples = [3]latencySample{{}, l.samples[0], l.samples[1]}
	if l.limit > 0 {
		l.adjustLimit(latency)
	} else if l.risingCount >= risingSampleCount && latency > queuedLatency {
		l.limit, l.limitedAfter, l.baseLatency, l.minLimitCount = minReadLimit, l.sentCount, latency, 0
	}
}

func (l *readLimiter) adjustLimit(latency time.Duration) {
	if l.minLimitCount++; l.limit > minReadLimit {
		l.minLimitCount = 0
	}
	if latency < l.baseLatency || l.minLimitCount > rebaseSampleCount {
		l.baseLatency = latency
	}
	if latency > max(targetLatency, l.baseLatency*5/4) {
		l.limit = max(l.limit*3/4, minReadLimit)
	} else if l.limit += l.limit / 4; l.limit > maxReadLimit {
		l.limit, l.risingCount = 0, 0
	}
}
