package storehttp

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// maxUnansweredDialCount new connections may be without a first byte while the limit is on.
	maxUnansweredDialCount = 8
	// A request overtakes the dials that precede it by overtakeFactor times its latency, and by minOvertakeTime.
	overtakeFactor, minOvertakeTime = 2, 250 * time.Millisecond
	// The limit ends dialLimitLifetime after dials were last overtaken, or after outageTimeout without a response.
	dialLimitLifetime, outageTimeout = 10 * time.Second, time.Second
	// One dial in each probeInterval exceeds the limit, because the unanswered connections may have been closed.
	probeInterval = 500 * time.Millisecond
	// maxDialDelay is short, because a request that gets a connection just before its deadline closes it.
	maxDialDelay = 250 * time.Millisecond
)

// errDialLimit is the refusal that the store fails to give, so callers slow down as after a 503.
var errDialLimit = fmt.Errorf("%w: it accepts connections slowly, so this request was not sent", objectstore.ErrThrottled)

// dialLimiter bounds the connections that wait for a store to accept them. net/http dials for each request that finds no idle
// connection, which keeps the accept queue of a busy store full, and every other process out. A request whose dial waits here
// takes the next idle connection. The limit is off unless old connections answer while new ones do not (journal/store-request-limit.md).
type dialLimiter struct {
	mutex sync.Mutex
	// unansweredDialTimes ascend. A store accepts connections in order, so the first byte of one removes all earlier ones too.
	unansweredDialTimes        []time.Time
	lastDialAt, lastResponseAt time.Time
	limitedUntil               time.Time
	// answered, unless nil, is closed when unansweredDialTimes next shrinks.
	answered chan struct{}
}

// waitForSlot returns the time at which the dial starts. net/http ignores its error if the request has got another connection.
func (l *dialLimiter) waitForSlot() (dialTime time.Time, err error) {
	timeout := time.After(maxDialDelay)
	for {
		dialTime, answered := l.acquireSlot()
		if answered == nil {
			return dialTime, nil
		}
		select {
		case <-answered:
		case <-timeout:
			return time.Time{}, errDialLimit
		}
	}
}

// acquireSlot returns the present time, or else the event at which to try again.
func (l *dialLimiter) acquireSlot() (dialTime time.Time, answered <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, probeAt := time.Now(), l.lastDialAt.Add(probeInterval)
	if now.Sub(l.lastResponseAt) >= outageTimeout {
		// The dials of an outage say nothing about the accept queue.
		l.unansweredDialTimes, l.limitedUntil = nil, time.Time{}
		return now, nil
	}
	if now.Before(l.limitedUntil) && now.Before(probeAt) && len(l.unansweredDialTimes) >= maxUnansweredDialCount {
		if l.answered == nil {
			l.answered = make(chan struct{})
		}
		return time.Time{}, l.answered
	}
	l.unansweredDialTimes, l.lastDialAt = append(l.unansweredDialTimes, now), now
	return now, nil
}

// observeFirstByte takes the dialTime of a connection that the store has accepted.
func (l *dialLimiter) observeFirstByte(dialTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unansweredDialTimes = slices.DeleteFunc(l.unansweredDialTimes, func(other time.Time) bool { return !other.After(dialTime) })
	if l.answered != nil {
		close(l.answered)
		l.answered = nil
	}
}

// observeResponse takes the time at which the request got its connection.
func (l *dialLimiter) observeResponse(sentAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.lastResponseAt) >= outageTimeout {
		l.unansweredDialTimes = nil
	}
	l.lastResponseAt = now
	if len(l.unansweredDialTimes) >= maxUnansweredDialCount &&
		sentAt.Sub(l.unansweredDialTimes[maxUnansweredDialCount-1]) >= max(overtakeFactor*now.Sub(sentAt), minOvertakeTime) {
		l.limitedUntil = now.Add(dialLimitLifetime)
	}
}
