package mirror

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// A bucket has failed once minFailureCount requests have had no answer for minFailureTimeout, or for
	// latencyFactor times the latency of another bucket. That excludes a delay on this process's own link.
	minFailureCount   = 3
	minFailureTimeout = 500 * time.Millisecond
	maxFailureTimeout = 10 * time.Second
	latencyFactor     = 4

	distantPast = time.Duration(math.MinInt64 / 4)
)

// request is one call of a method of a bucket.
type request func(context.Context, objectstore.Store) error

// isAnswer reports whether err says what a key holds.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrExists)
}

// unansweredRequests counts the requests of one kind that were sent after the last answer, the first at since.
type unansweredRequests struct {
	count int
	since time.Duration
}

func (r *unansweredRequests) addRequest(sentAt time.Duration) {
	if r.count++; r.count == 1 {
		r.since = sentAt
	}
}

func (r *unansweredRequests) isOverdue(now, timeout time.Duration, minCount int) bool {
	return r.count >= minCount && now-r.since > timeout
}

// bucket is what this process knows of one log store.
type bucket struct {
	store *Store
	url   string
	// client is nil until the first request.
	client atomic.Pointer[Bucket]

	marker         markerChecks
	checks, writes unansweredRequests
	tests          bucketTests
	// failedReadCount reads have failed up to lastFailedReadAt, at most failedReadMemory apart.
	failedReadCount  int
	lastFailedReadAt time.Duration
	// nextReadTestAt limits the tests that those failures add to an overloaded store.
	nextReadTestAt time.Duration
	// failedAt is when the monitor last found the bucket failed, or did not watch it.
	failedAt time.Duration
}

func (s *Store) getBucket(url string) *bucket {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.buckets, func(b *bucket) bool { return b.url == url }); index >= 0 {
		return s.buckets[index]
	}
	b := &bucket{store: s, url: url, marker: newMarkerChecks(s.tasks), tests: newBucketTests(), nextReadTestAt: distantPast, failedAt: s.tasks.Now()}
	s.buckets = append(s.buckets, b)
	return b
}

// sendRequest adds the request to counter, unless that is nil.
func (b *bucket) sendRequest(ctx context.Context, counter *unansweredRequests, send request) error {
	s := b.store
	if counter != nil {
		s.mutex.Lock()
		counter.addRequest(s.tasks.Now())
		s.mutex.Unlock()
	}
	if b.client.Load() == nil {
		client, err := s.config.OpenBucket(ctx, b.url)
		if err != nil {
			return fmt.Errorf("open log store %s: %w", b.url, err)
		}
		b.client.Store(&client)
	}
	err := send(ctx, *b.client.Load())
	// A conflict is the result of a race, which only a working bucket has. The tests judge a bucket that refuses a size.
	if counter != nil && (isAnswer(err) || errors.Is(err, objectstore.ErrConflict) || errors.Is(err, objectstore.ErrFull) || errors.Is(err, objectstore.ErrTooLarge)) {
		s.mutex.Lock()
		counter.count = 0
		s.mutex.Unlock()
	}
	if !isAnswer(err) {
		return fmt.Errorf("log store %s: %w", b.url, err)
	}
	return err
}

// isUnreachable reports whether the bucket has stopped answering this process's checks or writes.
func (b *bucket) isUnreachable() bool { return b.isOverdue(&b.checks) || b.isOverdue(&b.writes) }

// isOverdue reports whether the bucket has stopped answering the requests of counter.
func (b *bucket) isOverdue(counter *unansweredRequests) bool {
	timeout := b.getFailureTimeout()
	b.store.mutex.Lock()
	defer b.store.mutex.Unlock()
	return counter.isOverdue(b.store.tasks.Now(), timeout, minFailureCount)
}

func (b *bucket) getFailureTimeout() time.Duration {
	s := b.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, timeout := s.tasks.Now(), minFailureTimeout
	for _, other := range s.buckets {
		if other != b && now-other.marker.readAt < maxFailureTimeout {
			timeout = min(max(timeout, latencyFactor*other.marker.latency), maxFailureTimeout)
		}
	}
	return timeout
}

// link is a bucket as a part of a chain. Its entries count only while the bucket has the marker with this id.
type link struct {
	*bucket
	id uint64
	// firstCheck is the first check after this process learnt of the chain. An earlier one may have preceded the creation of the marker.
	firstCheck checkNumber
}

func (s *Store) newLink(stored cluster.LogBucket) link {
	b := s.getBucket(stored.URL)
	return link{b, stored.ID, b.getMarker().lastSent + 1}
}

// isLost reports whether the bucket was emptied, deleted, or given to another cluster.
func (l link) isLost() bool {
	marker := l.getMarker()
	return marker.lastAnswered >= l.firstCheck && marker.id != l.id
}

func (l link) hasFailed() bool { return l.getCondition() == conditionFailed }

// isReadable may be true for a bucket that refuses writes.
func (l link) isReadable() bool { return !l.isLost() && !l.isOverdue(&l.checks) && !l.hasFailedReads() }

// waitForMarker returns nil once check or a later one has found the marker. The bucket then had all of its entries when check was requested.
func (l link) waitForMarker(ctx context.Context, check checkNumber) error {
	if err := l.waitForCheck(ctx, check); err != nil {
		return err
	}
	if l.isLost() {
		return l.newLossError()
	}
	return nil
}

// confirmMarker is waitForMarker for a check that follows the call.
func (l link) confirmMarker(ctx context.Context, urgency checkUrgency) error {
	return l.waitForMarker(ctx, l.requestCheck(urgency))
}

// waitForRecentMarker precedes each mutation, so that a process that starts or resumes sends none to a prefix that now belongs
// to another cluster. It cannot stop a request that is late on its way, and so replaces no check after the answer.
func (l link) waitForRecentMarker(ctx context.Context) error {
	for {
		marker := l.getMarker()
		// The lower latency excludes a pause of this process during one check.
		if marker.lastAnswered >= l.firstCheck && l.store.tasks.Now()-marker.readAt < markerLifetime+2*min(marker.latency, marker.previousLatency) {
			return l.waitForMarker(ctx, l.firstCheck)
		}
		if err := l.confirmMarker(ctx, checkShared); err != nil {
			return err
		}
	}
}

// newLossError returns an objectstore.ErrInternal, which callers take for an unreadable object and never for a vacant one.
func (l link) newLossError() error {
	return fmt.Errorf("%w: log store %s has lost its entries, because its %s is missing or was replaced", objectstore.ErrInternal, l.url, cluster.IdentityKey)
}

// sendUnlessLost sends a read. Its answer may come from an emptied bucket, so chain.execute confirms it.
func (l link) sendUnlessLost(ctx context.Context, send request) error {
	if l.isLost() {
		return l.newLossError()
	}
	err := l.sendRequest(ctx, nil, send)
	l.observeRead(err)
	return err
}

// sendUnlessFailed sends a request of the collector, which must not reach a prefix that now belongs to another cluster.
func (l link) sendUnlessFailed(ctx context.Context, send request) error {
	if l.hasFailed() {
		return nil
	}
	if err := l.confirmMarker(ctx, checkShared); err != nil {
		return err
	}
	if err := l.waitForRecentMarker(ctx); err != nil {
		return err
	}
	if err := l.sendRequest(ctx, nil, send); !errors.Is(err, objectstore.ErrFull) || l.getCondition() == conditionWorking {
		return err
	}
	return nil
}

func (l link) createObject(ctx context.Context, key string, body []byte) error {
	if err := l.waitForRecentMarker(ctx); err != nil {
		return err
	}
	err := l.sendRequest(ctx, &l.writes, func(ctx context.Context, store objectstore.Store) error { return store.Create(ctx, key, body) })
	l.observeWrite(len(body), err)
	return err
}

func (l link) getObject(ctx context.Context, key string) (body []byte, err error) {
	err = l.sendUnlessLost(ctx, func(ctx context.Context, store objectstore.Store) (err error) {
		body, err = store.Get(ctx, key)
		return err
	})
	return body, err
}

// probeKey returns nil if key is occupied, and objectstore.ErrNotFound if it is vacant.
func (l link) probeKey(ctx context.Context, key string) error {
	return l.sendUnlessLost(ctx, func(ctx context.Context, store objectstore.Store) error {
		_, err := store.GetPrefix(ctx, key, 1)
		return err
	})
}

// guardedBucket is the client of a link, whose mutations follow link.waitForRecentMarker.
type guardedBucket struct {
	objectstore.Store
	link link
}

// guardLinks omits the links whose client is not open yet.
func guardLinks(links []link) (stores []objectstore.Store) {
	for _, l := range links {
		if client := l.client.Load(); client != nil {
			stores = append(stores, guardedBucket{*client, l})
		}
	}
	return stores
}

func (g guardedBucket) Create(ctx context.Context, key string, body []byte) error {
	if err := g.link.waitForRecentMarker(ctx); err != nil {
		return err
	}
	return g.Store.Create(ctx, key, body)
}

func (g guardedBucket) Delete(ctx context.Context, keys ...string) error {
	if err := g.link.waitForRecentMarker(ctx); err != nil {
		return err
	}
	return g.Store.Delete(ctx, keys...)
}
