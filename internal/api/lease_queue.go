package api

import (
	"container/heap"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/renewalpath"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
)

const (
	// renewalWindow limits the renewals that a member has in the log at once, so that a burst
	// of them does not delay other writes. It doubles each time that the most urgent stream
	// has waited for its allowed delay, so that a slow store loses no lease to it.
	renewalWindow      = 2048
	maxWindowDoublings = 5
	// The window also grows by renewalWindow for each windowPeriod that a commit takes. Other writes are delayed by
	// the rate of renewals, which a slow commit would otherwise lower just when the clients begin to repeat them.
	windowPeriod = 200 * time.Millisecond
	// maxBacklogDoublings replaces maxWindowDoublings while apply lags by minBacklogLag, and for backlogLagPeriod
	// afterwards. On saturated processors the queue moves between apply and the other steps of a commit.
	maxBacklogDoublings = 2
	minBacklogLag       = 200 * time.Millisecond
	backlogLagPeriod    = 2 * time.Second
	// priorityWindow replaces the window for the first renewal of an existing lease, which so precedes those that have time left.
	priorityWindow = 2 * renewalWindow << maxBacklogDoublings
	// The allowed delay is a part of the time that the lease has left, and at most maxRenewalDelay.
	renewalDelayDivisor = 16
	maxRenewalDelay     = 2 * time.Second
	// firstResponseTimeout is how long clientv3 waits for the first renewal of a lease, whatever its TTL.
	firstResponseTimeout = 5 * time.Second
	// repeatInterval is the time after which clientv3 repeats an unanswered request.
	repeatInterval = 500 * time.Millisecond
)

var errBypassed = status.Error(codes.Unavailable, "tailrace: this member cannot write to the store, but another member can")

// renewal is one command, which answers the requests that arrived before it was proposed, and later ones after a repeatBarrier.
type renewal struct {
	stream   *renewalStream
	id       int64
	identity auth.Identity
	// allowedDelay is how long the renewal waits before the window grows for it.
	allowedDelay time.Duration
	// requestedAt is since when the stream has had an unanswered request for the lease.
	requestedAt time.Time
	// isFirst is set unless this member knows of an earlier renewal of the lease.
	isFirst bool
	// deadline is when its client gives up without a response.
	deadline time.Time
	// proposedAt is zero until the proposal, and index locates the result.
	proposedAt time.Time
	index      int
	// sequence identifies the renewal in its hedges. hedgeIndex locates it in its hedgeQueue while hedgeCount is 0.
	sequence               uint64
	hedgeCount, hedgeIndex int
	nextHedgeAt            time.Time
	// requestCount is the number of its entries in keepAliveCall.pending, and checkedBarrier
	// the last one for which checkRepeat has succeeded. Only that call uses them.
	requestCount   int
	checkedBarrier *repeatBarrier
	// successor answers all the requests that this renewal cannot. Only that call uses it.
	successor *renewal
	// extendedAt is the time from which checkRepeat has last restarted the TTL, or zero.
	extendedAt time.Time
	// hasRepeats is set from a request after the proposal until endRepeats. The timers count those as one more open renewal.
	hasRepeats bool

	// The remaining fields are set before isDone. grantedTTL is 0 if the lease is missing.
	isDone     atomic.Bool
	response   *pb.LeaseKeepAliveResponse
	grantedTTL int64
	err        error
}

// renewalStream holds the renewals of one stream: at most one for each lease,
// however often the client repeats its request. The queue's mutex guards it.
type renewalStream struct {
	queue      *renewalQueue
	hasResults chan struct{}
	fail       context.CancelCauseFunc
	// divertClient makes the client open its next stream on another member.
	divertClient func()
	// origin is the span of the call, which the timers keep after the stream has ended.
	origin *renewalpath.Span

	// newest has the renewal of each lease, until it is done.
	newest map[int64]*renewal
	// minDeadline is at or before each of their deadlines.
	minDeadline time.Time
	// hedgedCount counts the renewals that a hedge has answered.
	hedgedCount atomic.Int64
	// ready holds the renewals that wait only for the window. The most urgent
	// has waited since readyAt, and may do so for allowedDelay.
	ready         []*renewal
	readyAt       time.Time
	allowedDelay  time.Duration
	heapIndex     int
	proposedCount int
	isClosed      bool
}

func (s *renewalStream) getDueTime() time.Time { return s.readyAt.Add(s.allowedDelay) }

// streamHeap implements heap.Interface, with the most urgent stream first.
type streamHeap []*renewalStream

func (h *streamHeap) Len() int { return len(*h) }

func (h *streamHeap) Less(i, j int) bool { return (*h)[i].getDueTime().Before((*h)[j].getDueTime()) }

func (h *streamHeap) Swap(i, j int) {
	streams := *h
	streams[i], streams[j] = streams[j], streams[i]
	streams[i].heapIndex, streams[j].heapIndex = i, j
}

func (h *streamHeap) Push(element any) {
	stream := element.(*renewalStream)
	stream.heapIndex, *h = len(*h), append(*h, stream)
}

func (h *streamHeap) Pop() any {
	last := len(*h) - 1
	stream := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return stream
}

// renewalQueue proposes the renewals of all streams of a member. A renewal holds no goroutine.
type renewalQueue struct {
	server *Server

	mutex sync.Mutex
	// proposedCount includes the commands of repeatBarriers.
	proposedCount int
	// waiting holds the streams with ready renewals, and busyStreams those with any.
	waiting     streamHeap
	busyStreams map[*renewalStream]struct{}
	// leaderStreams holds the open streams with "hasleader".
	leaderStreams map[*renewalStream]struct{}
	hedges        renewalHedges
	// latency is that of the last renewal that got a result, at finishedAt, unless remeasureLatency has lowered it.
	latency             time.Duration
	finishedAt          time.Time
	isLatencyRemeasured bool
	// proposedAt is the time of the last renewal or empty command.
	proposedAt time.Time
	// hasNewResult and maxGroupSize belong to observeGroupSize.
	hasNewResult bool
	maxGroupSize int
	// writeStall is the last argument of refillWindow, and laggedAt the last time at which that found minBacklogLag.
	writeStall time.Duration
	laggedAt   time.Time

	// assumesBacklog lets tests reach a repeatBarrier with few leases.
	assumesBacklog atomic.Bool
	// outageCheckCount counts the rounds of runStallMonitor in which this member could not renew leases.
	outageCheckCount atomic.Int64
	refusedTokens    refusedTokens
	grants           grantWindow
}

func (q *renewalQueue) openStream(fail context.CancelCauseFunc) *renewalStream {
	return &renewalStream{queue: q, hasResults: make(chan struct{}, 1), fail: fail, divertClient: func() {}}
}

func (s *renewalStream) configure(origin *renewalpath.Span, divertClient func(), requiresLeader bool) {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	if s.origin, s.divertClient = origin, divertClient; requiresLeader {
		s.queue.leaderStreams[s] = struct{}{}
	}
}

// close drops the renewals that are not yet proposed.
func (s *renewalStream) close() {
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(s.ready) > 0 {
		heap.Remove(&q.waiting, s.heapIndex)
	}
	delete(q.busyStreams, s)
	delete(q.leaderStreams, s)
	for id := range s.newest {
		q.server.backend.Leases().EndRenewal(id)
	}
	s.isClosed, s.newest, s.ready = true, nil, nil
}

// computeResponseTimeout returns how long a client waits for a response. A missing lease may be one that was just granted.
func computeResponseTimeout(urgency lease.Urgency) time.Duration {
	switch {
	case urgency == lease.Urgency{}:
		return firstResponseTimeout
	case urgency.RenewedFor < firstResponseTimeout:
		return min(urgency.Remaining, firstResponseTimeout)
	}
	return urgency.Remaining
}

func limitAllowedDelay(remaining time.Duration) time.Duration {
	return min(max(remaining, time.Second)/renewalDelayDivisor, maxRenewalDelay)
}

// requestRenewal returns the unfinished renewal of the lease, or a new one. blocksUrgentRequest is for a retry.
func (s *renewalStream) requestRenewal(id int64, identity auth.Identity, blocksUrgentRequest bool) (_ *renewal, wasProposed bool) {
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if previous := s.newest[id]; previous != nil {
		if previous.proposedAt.IsZero() {
			previous.identity = identity
		} else if !previous.hasRepeats {
			previous.hasRepeats = true
			q.server.backend.Leases().BeginRenewal(id)
		}
		return previous, !previous.proposedAt.IsZero()
	}
	urgency := q.server.backend.Leases().BeginRenewal(id)
	now, timeout := time.Now(), computeResponseTimeout(urgency)
	next := &renewal{stream: s, id: id, identity: identity, allowedDelay: limitAllowedDelay(timeout), requestedAt: now, deadline: now.Add(timeout), isFirst: urgency.RenewedFor == 0}
	if blocksUrgentRequest {
		next.allowedDelay = min(next.allowedDelay, maxUrgentDelay)
	}
	if s.newest == nil {
		s.newest, s.minDeadline, q.busyStreams[s] = map[int64]*renewal{}, next.deadline, struct{}{}
	}
	s.newest[id] = next
	s.lowerMinDeadline(next)
	q.markReady(next, now)
	if hasPriority := next.isFirst && urgency.Remaining > 0 || blocksUrgentRequest; hasPriority && q.proposedCount < priorityWindow {
		q.proposeStream(s, now)
	}
	q.proposeReady()
	return next, false
}

func (s *renewalStream) lowerMinDeadline(r *renewal) {
	if r.deadline.Before(s.minDeadline) {
		s.minDeadline = r.deadline
	}
}

func (q *renewalQueue) markReady(r *renewal, since time.Time) {
	s := r.stream
	switch s.ready = append(s.ready, r); {
	case len(s.ready) == 1:
		s.readyAt, s.allowedDelay = since, r.allowedDelay
		heap.Push(&q.waiting, s)
	case since.Add(r.allowedDelay).Before(s.getDueTime()):
		s.readyAt, s.allowedDelay = since, r.allowedDelay
		heap.Fix(&q.waiting, s.heapIndex)
	}
}

// computeWindow returns the window for the ready renewals of s. Behind a backlog of apply, more renewals would only time
// out and be sent again. That does not hold while peers answer the hedges, because a hedge needs a proposal.
func (q *renewalQueue) computeWindow(s *renewalStream, now time.Time) int {
	window := renewalWindow << min(now.Sub(s.readyAt)/s.allowedDelay, maxWindowDoublings)
	if !q.isApplyLagging() && now.Sub(q.laggedAt) >= backlogLagPeriod {
		return max(window, renewalWindow*int(min(max(q.latency, q.writeStall)/windowPeriod, 1<<maxWindowDoublings)))
	}
	if now.Sub(q.hedges.answeredAt) > hedgeLifetime {
		return min(window, renewalWindow<<maxBacklogDoublings)
	}
	return window
}

func (q *renewalQueue) isApplyLagging() bool {
	return q.server.peers != nil && q.server.peers.GetApplyLag() >= minBacklogLag
}

// proposeReady fills the window. It takes whole streams, because each answers in order.
// A stream does not wait for its own renewals, which its call limits.
func (q *renewalQueue) proposeReady() {
	for len(q.waiting) > 0 {
		s, now := q.waiting[0], time.Now()
		if q.proposedCount-s.proposedCount >= q.computeWindow(s, now) || !q.proposeStream(s, now) {
			return
		}
	}
}

// proposeStream proposes the ready renewals of s, and reports whether the log's intake had room for them.
func (q *renewalQueue) proposeStream(s *renewalStream, now time.Time) (hadRoom bool) {
	heap.Remove(&q.waiting, s.heapIndex)
	ready := s.ready
	s.ready = nil
	for readyIndex, r := range ready {
		pending, index, err := q.server.backend.StartProposal(r.newCommand())
		if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			s.ready = ready[readyIndex:]
			heap.Push(&q.waiting, s)
			return false
		}
		if err != nil {
			s.fail(err)
			break
		}
		r.proposedAt, r.index, q.proposedAt = now, index, now
		q.proposedCount++
		s.proposedCount++
		q.hedges.addProposed(r)
		asyncCall{server: q.server}.resumeAfter(pending, r)
	}
	return true
}

// refillWindow proposes the renewals for which the window has grown, and those that the log's intake has refused.
func (q *renewalQueue) refillWindow(writeStall time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.writeStall = writeStall; q.isApplyLagging() {
		q.laggedAt = time.Now()
	}
	q.proposeReady()
}

// hasBacklog reports a full window of renewals that take so long that their clients repeat them. Each further lease would
// add to that load, and its first renewal could miss firstResponseTimeout (journal/renewal-bursts.md).
func (q *renewalQueue) hasBacklog() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.proposedCount >= renewalWindow && q.isLogSlow()
}

// isWaitingForStore reports a slow log that apply keeps up with, so that more renewals in flight raise their rate.
func (q *renewalQueue) isWaitingForStore() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isLogSlow() && time.Since(q.laggedAt) >= backlogLagPeriod
}

// isLogSlow requires the mutex.
func (q *renewalQueue) isLogSlow() bool { return max(q.latency, q.writeStall) >= repeatInterval }

// resume implements continuation.
func (r *renewal) resume(results []state.Result, err error) {
	s, q := r.stream, r.stream.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if r.isDone.Load() {
		return // A hedge was faster.
	}
	q.removeProposed(r)
	if err != nil {
		// The store is failing, so the waiting streams would only time out one window after another.
		s.fail(err)
		for len(q.waiting) > 0 {
			waiting := heap.Pop(&q.waiting).(*renewalStream)
			waiting.ready = nil
			waiting.fail(err)
		}
		return
	}
	// A client that has closed its stream during a stall may be trying another member.
	isConfirmed := !s.isClosed || time.Since(r.requestedAt) < minPartitionedStall
	response, err := getResponse[*pb.LeaseKeepAliveResponse](results[r.index])
	q.finishRenewal(r, response, err, isConfirmed)
}

func (q *renewalQueue) removeProposed(r *renewal) {
	q.proposedCount--
	r.stream.proposedCount--
	q.hedges.removeProposed(r)
}

// finishRenewal takes the result of apply for r.
func (q *renewalQueue) finishRenewal(r *renewal, response *pb.LeaseKeepAliveResponse, err error, isConfirmed bool) {
	s := r.stream
	if !s.isClosed {
		q.server.backend.Leases().EndRenewal(r.id)
	}
	if isConfirmed {
		q.server.backend.Leases().ConfirmRenewal(r.id, s.origin)
	}
	r.response, r.grantedTTL, r.err, q.finishedAt = response, response.GetTTL(), err, time.Now()
	q.latency, q.isLatencyRemeasured = q.finishedAt.Sub(r.proposedAt), false
	r.isDone.Store(true)
	if q.hasNewResult = true; r.isFirst {
		q.grants.observeFirstRenewal(r.id, time.Since(r.requestedAt), q.latency)
	}
	if delete(s.newest, r.id); len(s.newest) == 0 {
		s.newest = nil
		delete(q.busyStreams, s)
	}
	wakeup.Notify(s.hasResults)
	q.proposeReady()
}
