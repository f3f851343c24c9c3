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
	// throttlingTimeout delays the conclusion from a step that is throttled each time.
	throttlingTimeout = 5 * time.Second
	// failedReadMemory exceeds the longest delay between two attempts of a read.
	failedReadMemory = 3 * time.Second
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
	stepGetVacant = iota
	stepList
	stepPut
	// stepGetProbe follows a successful stepPut.
	stepGetProbe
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

func (t *bucketTests) hasFailedReadsFor(now, duration time.Duration) bool {
	return t.isActive(now) && slices.ContainsFunc([]int{stepGetVacant, stepList, stepGetProbe}, func(step int) bool {
		return t.failures[step].isOverdue(now, duration, minFailureCount)
	})
}

func (t *bucketTests) getCondition(now time.Duration) condition {
	switch {
	case t.hasFailedReadsFor(now, minFailureTimeout):
		return conditionFailed
	case t.isActive(now) && t.failures[stepPut].isOverdue(now, minFailureTimeout, minFailureCount):
		return conditionLimited
	default:
		return conditionWorking
	}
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

// observeRead takes the result of a GET or LIST of entries. Each store fails some, so only a run of failures starts tests.
func (b *bucket) observeRead(err error) {
	if !isFailure(err) && !errors.Is(err, objectstore.ErrThrottled) {
		return
	}
	s := b.store
	s.mutex.Lock()
	now := s.tasks.Now()
	if now-b.lastFailedReadAt > failedReadMemory {
		b.failedReadCount = 0
	}
	b.failedReadCount, b.lastFailedReadAt = b.failedReadCount+1, now
	isDue := b.failedReadCount >= minFailureCount && now >= b.nextReadTestAt
	if isDue {
		b.nextReadTestAt = now + failedReadMemory
	}
	s.mutex.Unlock()
	if isDue {
		b.requestTests(0, false)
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
	observeStep := func(step int, err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if errs[step] = err; isAnswer(err) {
			t.failures[step].count = 0
		} else if isFailure(err) {
			t.failures[step].addRequest(sentAt)
		} else if errors.Is(err, objectstore.ErrThrottled) {
			t.failures[step].addRequest(sentAt + throttlingTimeout)
		}
	}
	_ = scheduler.ForEach(ctx, s.tasks, stepPut+1, stepPut+1, func(ctx context.Context, step int) error { // errs has the results.
		if step != stepPut {
			observeStep(step, b.sendTestRead(ctx, step))
		} else if s.config.Role != RoleReader {
			writeErr, readErr := b.probeWrites(ctx, byteCount, true)
			observeStep(stepPut, writeErr)
			observeStep(stepGetProbe, readErr)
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

func (b *bucket) sendTestRead(ctx context.Context, step int) error {
	return b.sendRequest(ctx, nil, func(ctx context.Context, store objectstore.Store) (err error) {
		if step == stepGetVacant {
			// Position 0 is vacant. Without the permission to list, S3 answers 403 instead of 404.
			_, err = store.GetPrefix(ctx, logformat.FormatKey(0), 1)
		} else {
			_, err = store.ListAfter(ctx, logformat.KeyPrefix, logformat.FormatKey(math.MaxUint64), 1)
		}
		return err
	})
}

func isProbeKey(key string) bool { return strings.HasPrefix(key, probeKeyPrefix) }

// probeWrites shows whether the bucket takes create-only PUTs of byteCount bytes, and if readsBack, returns their objects.
// Claims alone would not: a bucket that refuses them soon gets none. It follows a check that has found a marker of this cluster.
func (b *bucket) probeWrites(ctx context.Context, byteCount int, readsBack bool) (writeErr, readErr error) {
	key := fmt.Sprint(probeKeyPrefix, b.store.tasks.Uint64())
	// A full bucket may accept an empty body.
	body := make([]byte, max(byteCount, logformat.MaxEntryHeaderBytes))
	writeErr = b.sendRequest(ctx, &b.writes, func(ctx context.Context, store objectstore.Store) error { return store.Create(ctx, key, body) })
	if writeErr == nil && readsBack {
		readErr = b.sendRequest(ctx, nil, func(ctx context.Context, store objectstore.Store) error {
			_, err := store.GetPrefix(ctx, key, 1)
			return err
		})
	}
	// The outcome of a failed PUT is unknown. An object that remains is harmless.
	b.store.startRequest(func(ctx context.Context) {
		_ = b.sendRequest(ctx, nil, func(ctx context.Context, store objectstore.Store) error { return store.Delete(ctx, key) })
	})
	return writeErr, readErr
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
