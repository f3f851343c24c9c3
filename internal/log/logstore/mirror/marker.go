package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// An emptied bucket accepts every PUT and shows every position as vacant, and any request may arrive arbitrarily late.
// So an answer counts only with a check of the marker that was sent after the answer arrived. Checks are ordered by
// their numbers. Times only pace them, and detect failures.

const (
	// Shared checks are the bucket's latency apart, and at most maxCheckSpacing.
	maxCheckSpacing = 25 * time.Millisecond
	// maxCheckAttempts checks must fail before the answer that waits for them is discarded.
	maxCheckAttempts = 3
	// markerLifetime is the age of the last check at which a mutation waits for another. A running process never reaches it.
	markerLifetime = 3 * checkInterval
)

// checkNumber numbers the checks of one bucket from 1, in the order in which they are sent.
type checkNumber uint64

type checkUrgency int

const (
	// checkShared may wait, so that many reads share one check.
	checkShared checkUrgency = iota
	checkAtOnce
)

// markerChecks is the state of one bucket's checks.
//
// Invariant: lastAnswered and lastFailed are at most lastSent, and none of them decreases.
type markerChecks struct {
	// lastScheduled exceeds lastSent while a task is about to send that check.
	lastScheduled, lastSent, lastAnswered, lastFailed checkNumber
	// id is what lastAnswered has found, or 0 without a marker of this cluster. If isMissing, no other cluster has one either.
	id        uint64
	isMissing bool
	// failure is the error of lastFailed.
	failure error
	// lastSent was sent at sentAt. lastAnswered was sent at readAt, and took latency. The answer before it took previousLatency.
	sentAt, readAt, latency, previousLatency time.Duration
	// completed opens once a further check has ended.
	completed scheduler.Latch
}

func newMarkerChecks(tasks scheduler.Scheduler) markerChecks {
	return markerChecks{sentAt: distantPast, readAt: distantPast, completed: tasks.NewLatch()}
}

func (b *bucket) getMarker() markerChecks {
	b.store.mutex.Lock()
	defer b.store.mutex.Unlock()
	return b.marker
}

// readMarker sends one check.
func (b *bucket) readMarker(ctx context.Context) error {
	s, m, id := b.store, &b.marker, uint64(0)
	s.mutex.Lock()
	m.lastSent, m.sentAt = m.lastSent+1, s.tasks.Now()
	check, sentAt := m.lastSent, m.sentAt
	s.mutex.Unlock()
	err := b.sendRequest(ctx, &b.checks, func(ctx context.Context, store objectstore.Store) error {
		body, err := store.Get(ctx, cluster.IdentityKey)
		if err == nil {
			id, err = cluster.DecodeBucketID(body, s.config.Identity.ClusterID, s.config.Identity.Log.StoreURL)
		}
		return err
	})
	isMissing := errors.Is(err, objectstore.ErrNotFound)
	if isMissing {
		err = nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch isAnswered := err == nil || errors.Is(err, objectstore.ErrNoBucket); {
	case isAnswered && check > m.lastAnswered:
		m.lastAnswered, m.id, m.isMissing, m.readAt, m.latency, m.previousLatency = check, id, isMissing, sentAt, s.tasks.Now()-sentAt, m.latency
		if id == 0 {
			b.writes.count, b.tests = 0, newBucketTests() // No probe is written to such a bucket.
		}
	case !isAnswered && check > m.lastFailed:
		m.lastFailed, m.failure = check, err
	}
	m.completed.Open()
	m.completed = s.tasks.NewLatch()
	return err
}

// requestCheck has a check sent after the call, and returns its number.
func (b *bucket) requestCheck(urgency checkUrgency) checkNumber {
	s, m := b.store, &b.marker
	s.mutex.Lock()
	defer s.mutex.Unlock()
	check, delay := m.lastSent+1, time.Duration(0)
	if urgency == checkShared {
		if m.lastScheduled == check {
			return check
		}
		delay = m.sentAt + min(m.latency, maxCheckSpacing) - s.tasks.Now()
	}
	m.lastScheduled = check
	s.startRequest(func(ctx context.Context) {
		if delay > 0 {
			_ = s.tasks.Sleep(ctx, delay) // The check fails if ctx has ended.
		}
		if b.getMarker().lastSent < check {
			_ = b.readMarker(ctx) // b.marker has the result.
		}
	})
	return check
}

// waitForCheck returns nil once check or a later one has an answer. The caller's own hedges, or checkBuckets, replace a check that is lost.
func (b *bucket) waitForCheck(ctx context.Context, check checkNumber) error {
	for attempt, attemptCount := check, 1; ; {
		switch m := b.getMarker(); {
		case m.lastAnswered >= check:
			return nil
		case m.lastFailed < attempt:
			if err := m.completed.Wait(ctx); err != nil {
				return err
			}
		case attemptCount == maxCheckAttempts:
			return m.failure
		default:
			attempt, attemptCount = b.requestCheck(checkShared), attemptCount+1
		}
	}
}
