package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	latencySampleCount = 128
	// The hedge delay is this multiple of the median latency, which is about the 99th
	// percentile on a healthy cluster. A high percentile would follow a slow member.
	hedgeDelayFactor = 1.5
	// hedgeDelayMargin keeps the jitter of fast calls from looking like a slow member.
	hedgeDelayMargin = 10 * time.Millisecond
	// initialHedgeDelay applies until minSampleCount calls have been answered.
	initialHedgeDelay = 250 * time.Millisecond
	minSampleCount    = 8

	// Each answered call pays for a twentieth of a hedge, and maxHedgeCredit calls are saved up.
	hedgeCost      = 20
	maxHedgeCredit = 20 * hedgeCost
	// reservedCredit is only for calls that have waited half as long again as the hedge delay. On a busy
	// cluster, calls that are barely late would otherwise use all credit before a stalled one gets any.
	reservedCredit = maxHedgeCredit / 4
	// overloadPause is how long a caller's calls are not hedged after a member has refused one for overload.
	overloadPause = time.Second
	// overloadMemory is how long a timeout is then taken for overload, because refusals arrive late over a full link.
	overloadMemory = 5 * time.Second
	// outageFailureCount consecutive failures of calls that need the store, on whichever members, count as its outage.
	outageFailureCount = 32
	// largeWriteBytes is the request size from which a write is a largeWrite.
	largeWriteBytes = 8 << 10
)

// latencyWindow holds the latencies of the last answered calls of one kind.
type latencyWindow struct {
	samples     [latencySampleCount]time.Duration
	sampleCount int
	median      time.Duration
}

func (w *latencyWindow) observe(latency time.Duration) {
	w.samples[w.sampleCount%latencySampleCount] = latency
	if w.sampleCount++; w.sampleCount%minSampleCount == 0 {
		samples := w.samples
		sorted := samples[:min(w.sampleCount, latencySampleCount)]
		slices.Sort(sorted)
		w.median = sorted[len(sorted)/2]
	}
}

// callKind separates calls whose latencies differ.
type callKind int

const (
	staleRead callKind = iota
	staleRangeRead
	defaultRead
	defaultRangeRead
	write
	// A largeWrite gets another copy only if its member is unhealthy. Otherwise it is probably late because
	// the links are full or the store stalls, and each copy would be sent to all members (journal/flow-control.md).
	largeWrite
	callKindCount
)

func (k callKind) isWrite() bool { return k == write || k == largeWrite }

func (k callKind) needsStore() bool { return k != staleRead && k != staleRangeRead }

// callStatistics is what earlier calls say about the cluster.
type callStatistics struct {
	mutex     sync.Mutex
	latencies [callKindCount]latencyWindow
	// The debts are the parts of maxHedgeCredit that hedges have used. Stale reads have their own, because they go on in an outage.
	storeDebt, staleDebt int
	// failureCount counts the consecutive failures of calls that need the store.
	failureCount int
}

func (s *callStatistics) clone() *callStatistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &callStatistics{latencies: s.latencies, storeDebt: s.storeDebt, staleDebt: s.staleDebt, failureCount: s.failureCount}
}

func (s *callStatistics) selectDebt(kind callKind) *int {
	if kind.needsStore() {
		return &s.storeDebt
	}
	return &s.staleDebt
}

// hedger sends a late call of one caller to a second member. Only answers earn hedges, so an
// outage of the store, in which nothing answers, adds no more than the saved ones.
type hedger struct {
	isDisabled bool
	shared     *callStatistics

	mutex        sync.Mutex
	overloadedAt time.Time
	// own replaces shared for overloadMemory after a refusal. This caller's waits and failures then say nothing about the others' calls.
	own *callStatistics
}

// lockStatistics also returns the time since the last refusal.
func (h *hedger) lockStatistics() (statistics *callStatistics, refusalAge time.Duration) {
	h.mutex.Lock()
	if refusalAge = time.Since(h.overloadedAt); refusalAge >= overloadMemory {
		h.own = nil
	}
	statistics = cmp.Or(h.own, h.shared)
	h.mutex.Unlock()
	statistics.mutex.Lock()
	return statistics, refusalAge
}

func (h *hedger) observeRefusal() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.overloadedAt = time.Now(); h.own == nil {
		h.own = h.shared.clone()
	}
}

// isInOutage reports whether another member would probably not answer a call of kind either.
func (h *hedger) isInOutage(kind callKind) bool {
	s, _ := h.lockStatistics()
	defer s.mutex.Unlock()
	return kind.needsStore() && s.failureCount >= outageFailureCount
}

func (h *hedger) isOverloaded() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Since(h.overloadedAt) < overloadMemory
}

func (h *hedger) getDelay(kind callKind) time.Duration {
	s, _ := h.lockStatistics()
	defer s.mutex.Unlock()
	if window := &s.latencies[kind]; window.sampleCount >= minSampleCount {
		return time.Duration(hedgeDelayFactor*float64(window.median)) + hedgeDelayMargin
	}
	return initialHedgeDelay
}

// getLastLatency returns the lower latency of the last two answered calls of kind, or 0.
func (h *hedger) getLastLatency(kind callKind) time.Duration {
	s, _ := h.lockStatistics()
	defer s.mutex.Unlock()
	window := &s.latencies[kind]
	if window.sampleCount < 2 {
		return 0
	}
	return min(window.samples[(window.sampleCount-1)%latencySampleCount], window.samples[(window.sampleCount-2)%latencySampleCount])
}

// takeCredit reports whether a late call may be hedged. A hedge is free if the call's member
// isSilent, also in an overload, because it then replaces the first copy instead of adding to it.
func (h *hedger) takeCredit(kind callKind, isSilent, mayUseReserve bool) bool {
	cost, maxDebt := hedgeCost, maxHedgeCredit
	if isSilent {
		cost = 0
	} else if !mayUseReserve {
		maxDebt -= reservedCredit
	}
	s, refusalAge := h.lockStatistics()
	defer s.mutex.Unlock()
	debt := s.selectDebt(kind)
	if h.isDisabled || *debt+cost > maxDebt || !isSilent && refusalAge < overloadPause {
		return false
	}
	*debt += cost
	return true
}

func (h *hedger) observeResult(kind callKind, latency time.Duration, err error) {
	if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		h.observeRefusal()
	}
	s, _ := h.lockStatistics()
	defer s.mutex.Unlock()
	if err == nil {
		s.latencies[kind].observe(latency)
		debt := s.selectDebt(kind)
		*debt = max(*debt-1, 0)
	}
	// This refusal needs the store. If it never came within the first attempt's timeout, a caller of the proxy would never log in again.
	if kind.isWrite() && isTokenError(err) && latency > s.latencies[kind].median {
		s.latencies[kind].observe(latency)
	}
	switch outcome := classifyOutcome(err); {
	case !kind.needsStore(), status.Code(err) == codes.Canceled:
	case outcome == unknownOutcome, outcome == transientRefusal:
		s.failureCount++
	default:
		s.failureCount = 0
	}
}

// callCopy is the part of an attempt that goes to one member.
type callCopy struct {
	selection
	response  proto.Message
	startTime time.Time
	err       error
}

// isAtOnlyProxy reports a copy that its proxy repeats itself. That proxy sends no header while it receives
// a response, so another attempt would make it request a second one over the same link.
func (c *callCopy) isAtOnlyProxy() bool {
	health := c.health.Load()
	return health != nil && health.getStatus(time.Time{}).offersSingleAttempt && !c.conn.Load().picker.Load().hasSeveralEndpoints
}

// invoke runs one attempt of a call, on one member or two, and returns the member of the first copy.
// It takes the first success or recorded error. It returns a refusal only if every copy was
// refused, because a member can refuse a write that another one has applied.
// If outlastsTimeout is set, the copies go on after timeout, as late.
func (h *hedger) invoke(ctx context.Context, kind callKind, timeout time.Duration, outlastsTimeout bool, avoided *memberHealth, response proto.Message,
	send func(ctx context.Context, response proto.Message) error,
) (member *memberHealth, late *lateAttempt, result error) {
	// A largeWrite to a healthy member times out as late as a call in an outage.
	copyTimeout, extensionCount := timeout, 0
	if kind == largeWrite {
		copyTimeout, extensionCount = outageTimeoutFactor*timeout, outageTimeoutFactor-1
	}
	deadline, hasDeadline := ctx.Deadline()
	outlastsTimeout = outlastsTimeout && (!hasDeadline || time.Until(deadline) > timeout)
	var timedOut <-chan time.Time
	if outlastsTimeout || copyTimeout > timeout {
		timedOut = time.After(timeout)
	}
	attemptCtx, cancel := newAttemptContext(ctx, copyTimeout, outlastsTimeout)
	defer func() {
		if late == nil {
			cancel()
		}
	}()
	finished, running := make(chan *callCopy, 2), make([]*callCopy, 0, 2)
	startCopy := func(c *callCopy) *callCopy {
		c.startTime = time.Now()
		running = append(running, c)
		go func() {
			c.err = send(context.WithValue(attemptCtx, selectionKey{}, &c.selection), c.response)
			finished <- c
		}()
		return c
	}
	// The first copy owns response from its start, and even ProtoReflect reads it.
	responseType := response.ProtoReflect().Type()
	first := startCopy(&callCopy{selection: selection{avoided: avoided, allowsTrial: avoided == nil}, response: response})
	delay := h.getDelay(kind)
	hedgeTimer := time.NewTimer(delay)
	defer hedgeTimer.Stop()
	// silenced is set while a late call lacks the credit for a hedge.
	var silenced <-chan struct{}
	tryHedge := func() {
		silenced = nil
		if first.hasAlternative.Load() {
			isSilent, signal := first.health.Load().getSilence()
			if (kind != largeWrite || checkForUnhealthyMembers(running, delay)) && h.takeCredit(kind, isSilent, time.Since(first.startTime) >= delay+delay/2) {
				hedgeTimer.Stop()
				startCopy(&callCopy{selection: selection{avoided: first.health.Load()}, response: responseType.New().Interface()})
				return
			}
			if !isSilent {
				silenced = signal
			}
		}
		// The interval grows, because thousands of calls wait in an outage of the store.
		hedgeTimer.Reset(time.Since(first.startTime) / 2)
	}

	for len(running) > 0 {
		select {
		case <-hedgeTimer.C:
			tryHedge()
		case <-silenced:
			tryHedge()
		case <-timedOut:
			if extensionCount > 0 && !checkForUnhealthyMembers(running, timeout) {
				timedOut, extensionCount = time.After(timeout), extensionCount-1
				continue
			}
			if !outlastsTimeout {
				cancel()
				continue
			}
			if first.isAtOnlyProxy() {
				continue
			}
			mayHaveApplied := classifyOutcome(result) == unknownOutcome
			result = status.FromContextError(context.DeadlineExceeded).Err()
			for _, c := range running {
				h.recordCopy(ctx, kind, c, result, delay)
			}
			return first.health.Load(), h.startLateAttempt(ctx, kind, cancel, finished, len(running), mayHaveApplied), result
		case c := <-finished:
			running = slices.DeleteFunc(running, func(other *callCopy) bool { return other == c })
			h.recordCopy(ctx, kind, c, c.err, delay)
			if kind.classifyOutcome(c.err) != finalOutcome {
				if classifyOutcome(result) != unknownOutcome {
					result = c.err
				}
				continue
			}
			if c != first && len(running) > 0 {
				first.health.Load().observeOvertaken(time.Now(), delay)
			}
			// The other copy uses the caller's request and call options, so it must end first.
			cancel()
			for range running {
				<-finished
			}
			if c != first {
				proto.Reset(response)
				proto.Merge(response, c.response)
			}
			return first.health.Load(), nil, c.err
		}
	}
	return first.health.Load(), nil, result
}

func newAttemptContext(ctx context.Context, timeout time.Duration, outlastsTimeout bool) (context.Context, context.CancelFunc) {
	if outlastsTimeout {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

// checkForUnhealthyMembers reports whether each copy waits for an unhealthy member. It starts
// a probe of each other member that has sent nothing for maxSilence, for a later call to use.
func checkForUnhealthyMembers(copies []*callCopy, maxSilence time.Duration) bool {
	now, areAllUnhealthy := time.Now(), true
	for _, c := range copies {
		if health := c.health.Load(); health != nil && health.getStatus(now).rank < unhealthyRank {
			health.markSuspected(now.Add(-maxSilence))
			areAllUnhealthy = false
		}
	}
	return areAllUnhealthy
}

func (h *hedger) recordCopy(ctx context.Context, kind callKind, c *callCopy, err error, delay time.Duration) {
	now := time.Now()
	latency := now.Sub(c.startTime)
	h.observeResult(kind, latency, err)
	switch health := c.health.Load(); {
	case health == nil || hasEnded(ctx):
	case classifyOutcome(err) == unknownOutcome || errors.Is(err, rpctypes.ErrGRPCNoLeader):
		health.observeFailure(now)
	default:
		health.observeAnswer(now, latency > delay)
	}
}

// hasEnded also reports a deadline that has passed before its timer has fired. The member enforces it too, and can be first.
func hasEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && time.Until(deadline) <= 0
}
