package lock

import (
	"context"
	"errors"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/api/watch"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// maxQueueBytes fits about 30,000 candidates. A longer queue is scanned again once those have left.
	maxQueueBytes = 4 << 20
	// maxSuccessionCount is the number of owners that an observer may lag behind before it needs scans.
	maxSuccessionCount = 256
	// A tracker of at least minLingeringCandidates outlives its last call, so that the next one needs no scan.
	minLingeringCandidates = 16
	maxLingeringTrackers   = 16
	lingerTime             = time.Minute
)

// candidateTrackers holds the tracker of each name that has calls on this member.
type candidateTrackers struct {
	mutex          sync.Mutex
	byPrefix       map[string]*candidateTracker
	lingeringCount int
	// examinedCount is the number of keys and events that all trackers have read.
	examinedCount atomic.Int64
	// queueBytes is the memory of all queues and successions.
	queueBytes atomic.Int64
}

// candidateTracker follows the candidates of one name for all calls on this
// member. After one scan it reads each change once, and wakes only the calls
// that the change concerns. It reads without an identity, so Server.AuthorizeRead precedes each use.
type candidateTracker struct {
	keys keyrange.Range
	stop context.CancelFunc
	// referenceCount belongs to the mutex of candidateTrackers.
	referenceCount int

	mutex sync.Mutex
	// revision is 0 and queue is nil until the first scan has ended.
	revision int64
	queue    *candidateQueue
	// successions has the latest owners. The last is the owner at revision.
	successions []succession
	waiters     *btree.BTreeG[*turnWaiter]
	// advanced is closed and replaced when revision or err changes.
	advanced chan struct{}
	err      error
}

// succession has the oldest candidate from revision on.
type succession struct {
	revision int64
	owner    candidate
}

// turnWaiter stands for the calls that wait for one candidate.
type turnWaiter struct {
	candidate
	callCount int
	woken     chan struct{}
	// err is set before woken is closed.
	err error
}

// acquireTracker is followed by releaseTracker.
func (s *Service) acquireTracker(keys keyrange.Range) *candidateTracker {
	trackers := &s.candidates
	trackers.mutex.Lock()
	defer trackers.mutex.Unlock()
	if trackers.byPrefix == nil {
		trackers.byPrefix = map[string]*candidateTracker{}
	}
	tracker := trackers.byPrefix[string(keys.Key)]
	if tracker == nil {
		ctx, stop := context.WithCancel(s.config.DrainCtx)
		tracker = &candidateTracker{
			keys: keys, stop: stop, advanced: make(chan struct{}),
			waiters: btree.NewG(candidateTreeDegree, func(a, b *turnWaiter) bool { return a.isOlderThan(b.candidate) }),
		}
		trackers.byPrefix[string(keys.Key)] = tracker
		s.config.Tasks.Go(func() { s.runTracker(ctx, tracker) })
	}
	tracker.referenceCount++
	return tracker
}

func (s *Service) releaseTracker(tracker *candidateTracker) {
	trackers := &s.candidates
	trackers.mutex.Lock()
	defer trackers.mutex.Unlock()
	if tracker.referenceCount > 1 || trackers.lingeringCount == maxLingeringTrackers || tracker.countCandidates() < minLingeringCandidates {
		trackers.dropReference(tracker)
		return
	}
	trackers.lingeringCount++
	time.AfterFunc(lingerTime, func() { // The timer inherits the reference.
		trackers.mutex.Lock()
		defer trackers.mutex.Unlock()
		trackers.lingeringCount--
		trackers.dropReference(tracker)
	})
}

func (t *candidateTrackers) dropReference(tracker *candidateTracker) {
	if tracker.referenceCount--; tracker.referenceCount == 0 {
		t.removeTracker(tracker)
	}
}

func (t *candidateTrackers) removeTracker(tracker *candidateTracker) {
	tracker.stop()
	if t.byPrefix[string(tracker.keys.Key)] == tracker {
		delete(t.byPrefix, string(tracker.keys.Key))
	}
}

func (s *Service) runTracker(ctx context.Context, tracker *candidateTracker) {
	var err error
	for err == nil || errors.Is(err, rpctypes.ErrGRPCCompacted) {
		err = s.followCandidates(ctx, tracker)
	}
	tracker.queue.releaseMemory()
	if ctx.Err() != nil {
		err = rpctypes.ErrGRPCStopped
	}
	s.candidates.mutex.Lock()
	s.candidates.removeTracker(tracker)
	s.candidates.mutex.Unlock()
	tracker.failCalls(err)
}

// followCandidates scans the candidates and then applies their events. It returns nil if it needs another scan.
func (s *Service) followCandidates(ctx context.Context, tracker *candidateTracker) error {
	queue, revision, err := s.scanCandidates(ctx, tracker.keys)
	if err != nil {
		queue.releaseMemory()
		return err
	}
	tracker.replaceQueue(queue, revision)
	for {
		events, err := s.config.Hub.WaitForEvents(ctx, &pb.WatchCreateRequest{Key: tracker.keys.Key, RangeEnd: tracker.keys.End, StartRevision: revision + 1})
		if errors.As(err, new(watch.LargeRevisionError)) {
			return nil
		} else if err != nil {
			return err
		}
		s.candidates.examinedCount.Add(int64(len(events)))
		if !tracker.applyEvents(events) {
			return nil
		}
		revision = events[len(events)-1].Kv.ModRevision
	}
}

func (s *Service) scanCandidates(ctx context.Context, keys keyrange.Range) (queue *candidateQueue, revision int64, err error) {
	view, err := s.config.State.Store().NewView()
	if err != nil {
		return nil, 0, err
	}
	defer view.Close()
	queue = newCandidateQueue(maxQueueBytes)
	queue.sharedBytes = &s.candidates.queueBytes
	err = s.config.State.ScanPaced(ctx, view, mvcc.Query{Key: keys.Key, End: keys.End, KeysOnly: true}, func(keyValue *mvccpb.KeyValue) bool {
		s.candidates.examinedCount.Add(1)
		queue.addCandidate(candidate{keyValue.CreateRevision, string(keyValue.Key)})
		return true
	})
	return queue, view.Stats().Revision, err
}

func (t *candidateTracker) replaceQueue(queue *candidateQueue, revision int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.signalAdvance()
	t.queue.releaseMemory()
	t.queue, t.successions = queue, nil
	// The scan replaces events, which may have deleted the key of any waiter.
	t.waiters.Clone().Ascend(func(waiter *turnWaiter) bool {
		if queue.lacksCandidate(waiter.candidate) {
			t.waiters.Delete(waiter)
			close(waiter.woken)
		}
		return true
	})
	t.finishRevision(revision)
}

// applyEvents reports whether the oldest candidate is still known.
func (t *candidateTracker) applyEvents(events []*mvccpb.Event) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.signalAdvance()
	for index, event := range events {
		if event.Type == mvccpb.Event_PUT {
			t.queue.addCandidate(candidate{event.Kv.CreateRevision, string(event.Kv.Key)})
		} else if removed, found := t.queue.removeKey(string(event.Kv.Key)); found {
			if waiter, found := t.waiters.Delete(&turnWaiter{candidate: removed}); found {
				close(waiter.woken)
			}
		}
		revision := event.Kv.ModRevision
		if isLast := index+1 == len(events) || events[index+1].Kv.ModRevision != revision; isLast && !t.finishRevision(revision) {
			return false
		}
	}
	return true
}

// finishRevision publishes the owner at revision, if it is known, and wakes the calls whose turn has come.
func (t *candidateTracker) finishRevision(revision int64) (isKnown bool) {
	owner, isKnown := t.queue.getOldest()
	if !isKnown {
		return false
	}
	if count := len(t.successions); count == 0 || t.successions[count-1].owner != owner {
		t.addSuccession(succession{revision, owner})
	}
	t.revision = revision
	for {
		waiter, found := t.waiters.Min()
		if !found || !t.hasNoOlderCandidate(waiter.candidate) {
			return true
		}
		t.waiters.DeleteMin()
		close(waiter.woken)
	}
}

// addSuccession charges the successions to the queue, with which they are replaced.
func (t *candidateTracker) addSuccession(added succession) {
	t.successions = append(t.successions, added)
	for t.queue.addUsedBytes(added.owner.getSize()); len(t.successions) > maxSuccessionCount || len(t.successions) > 1 && t.queue.exceedsShare(); {
		t.queue.addUsedBytes(-t.successions[0].owner.getSize())
		t.successions[0] = succession{}
		t.successions = t.successions[1:]
	}
}

func (t *candidateTracker) hasNoOlderCandidate(own candidate) bool {
	if t.revision < own.createRevision {
		return false
	}
	owner := t.successions[len(t.successions)-1].owner
	return owner == candidate{} || owner.createRevision >= own.createRevision
}

func (t *candidateTracker) signalAdvance() {
	close(t.advanced)
	t.advanced = make(chan struct{})
}

func (t *candidateTracker) failCalls(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.signalAdvance()
	t.err = err
	for waiter, found := t.waiters.DeleteMin(); found; waiter, found = t.waiters.DeleteMin() {
		waiter.err = err
		close(waiter.woken)
	}
}

func (t *candidateTracker) countCandidates() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queue == nil {
		return 0
	}
	return len(t.queue.byKey)
}

// waitForTurn returns nil once own has no older candidate, or has been deleted.
func (t *candidateTracker) waitForTurn(ctx context.Context, own candidate) error {
	if _, err := t.findOwner(ctx, own.createRevision); err != nil {
		return err
	}
	t.mutex.Lock()
	if t.err != nil || t.hasNoOlderCandidate(own) || t.queue.lacksCandidate(own) {
		defer t.mutex.Unlock()
		return t.err
	}
	waiter, found := t.waiters.Get(&turnWaiter{candidate: own})
	if !found {
		waiter = &turnWaiter{candidate: own, woken: make(chan struct{})}
		t.waiters.ReplaceOrInsert(waiter)
	}
	waiter.callCount++
	t.mutex.Unlock()

	select {
	case <-waiter.woken:
		return waiter.err
	case <-ctx.Done():
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waiter.callCount--
	if listed, _ := t.waiters.Get(waiter); listed == waiter && waiter.callCount == 0 {
		t.waiters.Delete(waiter)
	}
	return ctx.Err()
}

// findOwner returns the oldest candidate at revision, which must have changed
// a candidate, or the latest known one if revision is 0. It returns no candidate
// for a revision that is older than all successions.
func (t *candidateTracker) findOwner(ctx context.Context, revision int64) (candidate, error) {
	t.mutex.Lock()
	for t.err == nil && t.revision < max(revision, 1) {
		advanced := t.advanced
		t.mutex.Unlock()
		select {
		case <-advanced:
		case <-ctx.Done():
			return candidate{}, ctx.Err()
		}
		t.mutex.Lock()
	}
	defer t.mutex.Unlock()
	count := sort.Search(len(t.successions), func(index int) bool { return revision != 0 && t.successions[index].revision > revision })
	if t.err != nil || count == 0 {
		return candidate{}, t.err
	}
	return t.successions[count-1].owner, nil
}
