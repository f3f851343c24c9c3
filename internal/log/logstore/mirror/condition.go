package mirror

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// A bucket can answer its checks and still refuse the log: it is full, limits the size of a body, or denies one kind of request.
// So a failed request starts tests, which send each kind of request below logformat.KeyPrefix, with a body of the refused size.

const (
	// probeKeyPrefix sorts before every entry, so no listing of the log meets a probe.
	probeKeyPrefix = logformat.KeyPrefix + "-"
	// Tests are testInterval apart. After a pending or conclusive one, the next also waits for its body at probeBytesPerSecond.
	testInterval        = 2 * tickInterval
	probeBytesPerSecond = 1 << 20
	// testLifetime ends the tests after the last failed request, because the log may never send such a request again.
	testLifetime = time.Minute
)

// condition orders buckets from the best to the worst.
type condition int

const (
	conditionWorking condition = iota
	// conditionLimited refuses some writes. Such a bucket is a better survivor than a failed one.
	conditionLimited
	conditionFailed
)

// The steps of a test.
const (
	stepGet = iota
	stepList
	stepPut
	stepCount
)

// bucketTests is the state of one bucket's tests, which run until expiresAt or until one passes.
type bucketTests struct {
	expiresAt time.Duration
	// byteCount is the largest body that has been refused. If isWriteOnly, the success of such a write also ends the tests.
	byteCount   int
	isWriteOnly bool
	// failures has the consecutive failures of each step.
	failures [stepCount]unansweredRequests
	// The last test was sent at sentAt.
	sentAt                time.Duration
	isPending, isReported bool
}

func newBucketTests() bucketTests { return bucketTests{expiresAt: distantPast, sentAt: distantPast} }

func (t *bucketTests) isActive(now time.Duration) bool { return now < t.expiresAt }

func (t *bucketTests) getCondition(now time.Duration) condition {
	hasFailed := func(step int) bool { return t.failures[step].isOverdue(now, minFailureTimeout, minFailureCount) }
	switch {
	case !t.isActive(now):
	case hasFailed(stepGet) || hasFailed(stepList):
		return conditionFailed
	case hasFailed(stepPut):
		return conditionLimited
	}
	return conditionWorking
}

func (b *bucket) getTests() bucketTests {
	b.store.mutex.Lock()
	defer b.store.mutex.Unlock()
	return b.tests
}

func (b *bucket) getCondition() condition {
	if b.isUnreachable() {
		return conditionFailed
	}
	tests := b.getTests()
	return tests.getCondition(b.store.tasks.Now())
}

func (b *bucket) hasFailedReads() bool {
	tests := b.getTests()
	return tests.getCondition(b.store.tasks.Now()) == conditionFailed
}

func (l link) getCondition() condition {
	if l.isLost() {
		return conditionFailed
	}
	return l.bucket.getCondition()
}

// requestTests has the bucket tested with a body of at least byteCount bytes.
func (b *bucket) requestTests(byteCount int, isWriteOnly bool) {
	s, t := b.store, &b.tests
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.tasks.Now()
	if !t.isActive(now) {
		*t = newBucketTests()
		if t.isWriteOnly = isWriteOnly; isWriteOnly {
			t.sentAt = now // Another write usually succeeds before the first test.
		}
	}
	t.expiresAt, t.byteCount, t.isWriteOnly = now+testLifetime, max(t.byteCount, byteCount), t.isWriteOnly && isWriteOnly
}

// observeWrite takes the result of a PUT of an entry with byteCount bytes.
func (b *bucket) observeWrite(byteCount int, err error) {
	if err == nil {
		b.store.mutex.Lock()
		defer b.store.mutex.Unlock()
		if b.tests.isWriteOnly && byteCount >= b.tests.byteCount {
			b.tests = newBucketTests()
		}
	} else if isFailure(err) {
		b.requestTests(byteCount, true)
	}
}

// isFailure excludes the errors that a working bucket gives to a race or to too many requests.
func isFailure(err error) bool {
	return !isAnswer(err) && !errors.Is(err, context.Canceled) && !errors.Is(err, objectstore.ErrConflict) && !errors.Is(err, objectstore.ErrThrottled)
}

// startTestIfDue notifies completed, unless that is nil, at the end of a test that it starts.
func (b *bucket) startTestIfDue(completed scheduler.Signal) {
	if b.isOverdue(&b.checks) {
		return
	}
	s, t := b.store, &b.tests
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, interval, byteCount := s.tasks.Now(), testInterval, t.byteCount
	isConclusive := t.getCondition(now) != conditionWorking
	if isConclusive {
		interval = checkInterval
	}
	if isConclusive || t.isPending {
		interval += time.Duration(byteCount) * time.Second / probeBytesPerSecond
	}
	if !t.isActive(now) || now-t.sentAt < interval {
		return
	}
	t.sentAt, t.isPending = now, true
	s.startRequest(func(ctx context.Context) {
		if b.readMarker(ctx) == nil && b.getMarker().id != 0 {
			b.runTest(ctx, byteCount, now)
		}
		if completed != nil {
			completed.Notify()
		}
	})
}

func (b *bucket) runTest(ctx context.Context, byteCount int, sentAt time.Duration) {
	s, t := b.store, &b.tests
	var errs [stepCount]error
	_ = scheduler.ForEach(ctx, s.tasks, stepCount, stepCount, func(ctx context.Context, step int) error { // errs has the results.
		errs[step] = b.sendTestStep(ctx, step, byteCount)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if failures := &t.failures[step]; isAnswer(errs[step]) {
			failures.count = 0
		} else if isFailure(errs[step]) {
			failures.addRequest(sentAt)
		}
		return nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.tasks.Now()
	if t.isPending = false; !t.isActive(now) || ctx.Err() != nil {
		return
	}
	index := slices.IndexFunc(errs[:], func(err error) bool { return !isAnswer(err) })
	switch {
	case index < 0 && byteCount >= t.byteCount:
		*t = newBucketTests()
	case index >= 0 && !t.isReported && t.getCondition(now) != conditionWorking:
		t.isReported = true
		s.logger.Warn("a log store refuses the requests of the log", "log_store", b.url, "body_bytes", byteCount, "error", errs[index])
	case errors.Is(errs[stepPut], objectstore.ErrFull):
		t.expiresAt = now + testLifetime // The next entries would be refused too.
	}
}

func (b *bucket) sendTestStep(ctx context.Context, step, byteCount int) error {
	if step == stepPut && b.store.config.Role == RoleReader {
		return nil
	} else if step == stepPut {
		return b.probeWrites(ctx, byteCount)
	}
	return b.sendRequest(ctx, nil, func(ctx context.Context, store objectstore.Store) (err error) {
		if step == stepGet {
			// Position 0 is vacant. Without the permission to list, S3 answers 403 instead of 404.
			_, err = store.GetPrefix(ctx, logformat.FormatKey(0), 1)
		} else {
			_, err = store.ListAfter(ctx, logformat.KeyPrefix, logformat.FormatKey(math.MaxUint64), 1)
		}
		return err
	})
}

func isProbeKey(key string) bool { return strings.HasPrefix(key, probeKeyPrefix) }

// probeWrites shows whether the bucket takes writes of byteCount bytes. Claims alone would not: a bucket that refuses them soon gets none.
// It follows a check that has found a marker of this cluster.
func (b *bucket) probeWrites(ctx context.Context, byteCount int) error {
	key := fmt.Sprint(probeKeyPrefix, b.store.processID)
	// A full bucket may accept an empty body.
	body := make([]byte, max(byteCount, logformat.MaxEntryHeaderBytes))
	err := b.sendRequest(ctx, &b.writes, func(ctx context.Context, store objectstore.Store) error { return store.Put(ctx, key, body) })
	if err == nil {
		b.store.startRequest(func(ctx context.Context) {
			// An object that remains is harmless.
			_ = b.sendRequest(ctx, nil, func(ctx context.Context, store objectstore.Store) error { return store.Delete(ctx, key) })
		})
	}
	return err
}

// testCondition returns once a test with a body of byteCount bytes has passed, the tests are conclusive, or a failure would have shown.
func (b *bucket) testCondition(byteCount int) condition {
	s := b.store
	b.requestTests(byteCount, false)
	completed, firstCheck := s.tasks.NewSignal(), b.getMarker().lastSent+1
	for startTime := s.tasks.Now(); s.ctx.Err() == nil; {
		b.startTestIfDue(completed)
		now, tests, marker := s.tasks.Now(), b.getTests(), b.getMarker()
		isLate := now-startTime > b.getFailureTimeout()+minFailureCount*tickInterval
		switch result := b.getCondition(); {
		case result != conditionWorking:
			return result
		case marker.lastAnswered >= firstCheck && marker.id == 0, marker.lastAnswered < firstCheck && isLate:
			return conditionFailed
		case !tests.isActive(now) && marker.id != 0 || isLate:
			return conditionWorking
		}
		_ = completed.Wait(s.ctx, tickInterval) // The loop checks s.ctx.
	}
	return conditionFailed
}

// findRefusedBytes returns the largest body with which any watched bucket is being tested.
func (s *Store) findRefusedBytes() (byteCount int) {
	for _, b := range s.listWatchedBuckets() {
		if tests := b.getTests(); tests.isActive(s.tasks.Now()) {
			byteCount = max(byteCount, tests.byteCount)
		}
	}
	return byteCount
}
