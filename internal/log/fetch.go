package log

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// idlePollInterval is how often a member that learns nothing else reads the tail.
	idlePollInterval = integrity.IdlePollInterval
	// throttledPollInterval applies while the store throttles and the tail check is about to expire.
	throttledPollInterval = 100 * time.Millisecond
	// fetchBudgetBytes bounds the expected size of the entries fetched ahead.
	fetchBudgetBytes = 64 << 20
	// assumedEntryBytes is the part of Tuning.BufferBytes that each concurrent fetch needs.
	assumedEntryBytes = 1 << 20
)

// fetchRequest is a GET of a position.
type fetchRequest struct {
	integrity.Fetch
	// barrierEpoch was sealed before the request was sent.
	barrierEpoch uint64
	// isBeyondFrontier means that nothing was known of the position at the time.
	isBeyondFrontier bool
	// isPrefixOnly limits the response to the bytes that identify a candidate.
	isPrefixOnly bool
	// isUncounted means that the fetches of the slot omit the request.
	isUncounted bool
	isEarlyRead bool
}

// fetchResult is the response to a GET.
type fetchResult struct {
	fetchRequest
	latency time.Duration
	err     error
	body    []byte
	// The body of a whole object decoded to entry or decodeError.
	entry       logformat.Entry
	decodeError error
}

// tailReader finds entries that no peer announces, during replay and when
// claimants are foreign.
type tailReader struct {
	// readAhead is how many positions beyond the frontier are polled. It grows
	// with each entry found there and shrinks with each 404.
	readAhead      uint64
	lastPollAt     time.Duration
	meanEntryBytes int
	replay         replayWindow
	turn           replayTurn
	// heldCount slots have a nonzero heldBytes, and heldBytes is the sum.
	heldCount, heldBytes int
}

// holdResponse charges s with a response of byteCount bytes, until releaseResponses.
func (r *tailReader) holdResponse(s *slot, byteCount int) {
	if s.heldBytes == 0 {
		r.heldCount++
	}
	s.heldBytes += byteCount
	r.heldBytes += byteCount
}

func (r *tailReader) releaseResponses(s *slot) {
	if s.heldBytes > 0 {
		r.heldCount--
		r.heldBytes -= s.heldBytes
	}
}

func (p *protocol) getBufferBytes() int {
	return min(fetchBudgetBytes, cmp.Or(p.tuning.BufferBytes, fetchBudgetBytes))
}

// hasRoomFor reports whether this member keeps batches for position. One that has fallen
// behind its group, as with a stalled disk, fetches the other entries once it reaches them.
func (p *protocol) hasRoomFor(position uint64) bool {
	return position <= p.committed+logformat.ClaimWindow || position <= p.committed+peerWindow && p.decidedBytes+p.pool.undecidedBytes < p.getBufferBytes()
}

// computeFetchLimit returns the highest position that may be fetched now.
func (p *protocol) computeFetchLimit() uint64 {
	budgetBytes := p.getBufferBytes()
	// An entry's size is unknown until it has arrived, so with little memory the mean is not trusted.
	window := min(cmp.Or(p.tuning.BufferBytes/assumedEntryBytes, fetchWindow), fetchWindow)
	window = max(min(budgetBytes/(p.tailReader.meanEntryBytes+1), window), 8)
	// An entry that needed a confirmation counts with its real size, so that downloads continue during that round trip.
	downloadCount := (budgetBytes - p.tailReader.heldBytes) / max(budgetBytes/window, 1)
	return p.committed + uint64(min(max(p.tailReader.heldCount+min(downloadCount, window), window), fetchWindow))
}

// computeFetchTime returns when this member should next fetch s, at or below the frontier.
func (p *protocol) computeFetchTime(s *slot) time.Duration {
	hedgeDelay := p.health.getLatency.getHedgeDelay() + estimateTransferTime(max(s.claimedBytes, p.tailReader.meanEntryBytes))
	hedgeDelay += 3 * p.flow.downloads.GetTransferTime(p.now)
	// Lost downloads look like a queue, so the margin must not postpone their repetition. Surplus ones are cancelled instead.
	// A GET that has failed occupies no link. If it waited as a hedge does, a replay would repeat such GETs one at a time.
	isBackground := s.position > p.committed+1 && (s.fetches.inFlightCount > 0 || s.isConfirming)
	if !s.isOccupied || isBackground {
		hedgeDelay += p.flow.getMargin()
	}
	switch {
	case s.isOccupied && s.fetches.lastSentAt < s.fetchAt, s.isOccupied && s.fetches.count == 0:
		if s.awaitsMessages && p.tree.countGroupMembers() > 1 {
			return s.fetchAt + p.flow.getInboundMargin()
		}
		return s.fetchAt
	case s.isOccupied:
		// Parallel downloads share the link, so only the one that blocks the prefix is hedged early.
		if isBackground {
			hedgeDelay *= 4
		}
		return s.fetches.lastSentAt + pacing.ComputeBackoff(hedgeDelay, s.fetches.count-s.answeredPollCount)
	case s.isOpen:
		// The winner's announcement is overdue.
		overdueAt := s.openedAt + p.getResolveDelay(s) + pacing.MaxGatherDelay
		if s.fetches.count == 0 {
			return overdueAt
		}
		return max(overdueAt, s.fetches.lastSentAt+pacing.ComputeBackoff(hedgeDelay, s.fetches.count))
	case s.fetches.count == 0:
		return p.now
	case s.fetches.inFlightCount == 0 && s.wasVacant && s.vacantAt == s.fetches.lastSentAt:
		return s.vacantAt + hedgeDelay/2
	default:
		return s.fetches.lastSentAt + pacing.ComputeBackoff(hedgeDelay, s.fetches.count)
	}
}

// followTail polls the positions beyond the frontier.
func (p *protocol) followTail() {
	isFailing := p.health.isFailing(p.now)
	// Polling slows down as the last foreign entry ages.
	interval := min(max((p.now-p.contention.lastSeenAt)/4, p.health.getLatency.getHedgeDelay()/2), idlePollInterval)
	pollAt, slowInterval := p.tailReader.lastPollAt+interval, p.checker.GetSlowPollInterval(p.health.isQueued)
	switch {
	case p.health.wasThrottled(p.now) && p.checker.IsTailExpiring():
		// A scan would cost a store that throttles more requests than these polls do.
		interval = min(interval, throttledPollInterval)
		pollAt = p.tailReader.lastPollAt + interval
	case isFailing:
		pollAt = p.tailReader.lastPollAt + slowInterval
	case p.checker.IsTailSlow():
		pollAt = min(pollAt, p.tailReader.lastPollAt+slowInterval)
	case interval == idlePollInterval && p.health.getLatency.getHedgeDelay() < idlePollInterval:
		// On a slower store the polls must overlap, or their responses would be integrity.TailTimeout apart.
		pollAt = max(pollAt, p.confirmedAt+interval)
	}
	pollAt = min(pollAt, p.tailReader.lastPollAt+p.group.getStoreSampleInterval())
	if s := p.getTailSlot(1); s != nil && p.isDue(pollAt) && p.acquireFetch(s) {
		// A parent passes the entry on, and a distant follower's sample would nearly always download it again.
		p.fetch(s, p.tree.reliesOnParent() && p.prefersFingerprints())
		p.tailReader.lastPollAt = p.now
		p.scheduleStep(p.now + min(interval, slowInterval))
	}
	for offset := uint64(1); offset <= p.tailReader.readAhead && !isFailing; offset++ {
		s := p.getTailSlot(offset)
		if s == nil {
			return
		}
		if s.entry == nil && !s.isConfirming && (s.fetches.count == 0 || s.fetches.inFlightCount == 0 && p.isDue(s.fetches.lastSentAt+interval)) && p.acquireFetch(s) {
			p.fetch(s, false)
		}
	}
}

// getTailSlot returns the slot at offset beyond the frontier, if it may be fetched.
func (p *protocol) getTailSlot(offset uint64) *slot {
	position := p.frontier + offset
	if position > p.computeFetchLimit() || !p.checker.IsPinned(position) {
		return nil
	}
	return p.getSlot(position)
}

// fetch sends a GET. If the position may be vacant, it doubles as a barrier probe.
func (p *protocol) fetch(s *slot, isPrefixOnly bool) {
	request := fetchRequest{barrierEpoch: p.barriers.sealedEpoch, isPrefixOnly: isPrefixOnly}
	if s.position > p.frontier {
		request.barrierEpoch = p.barriers.sealEpoch()
	}
	s.fetches.observeRequest(p.now)
	p.sendFetch(s, request)
}

// sendFetch completes request with what is known of s.
func (p *protocol) sendFetch(s *slot, request fetchRequest) {
	request.Fetch = p.checker.BeginFetch(s.position, s.isOccupied || s.position <= p.occupiedThrough)
	request.isBeyondFrontier = s.position > p.frontier
	if request.isPrefixOnly = request.isPrefixOnly || !request.IsExpected && !p.mayDownloadSpeculatively(s); !request.isPrefixOnly {
		p.abandonSlowHedges(s)
		s.downloads = append(s.downloads, download{sentAt: request.SentAt})
	}
	p.health.observeRequest(p.now)
	p.counters.FetchCount++
	p.effects.fetches = append(p.effects.fetches, request)
}

func (p *protocol) handleFetchResult(result fetchResult) {
	if p.health.observeResponse(&p.health.getLatency, result.latency, result.err, p.now) {
		p.group.storeDistance.ObserveRequest(result.latency)
	}
	if s := p.slots[result.Position]; s != nil && !result.isPrefixOnly {
		s.downloads.remove(result.SentAt)
	}
	if p.hasForeignClaimants() {
		p.flow.downloads.ObserveTransfer(len(result.body), result.latency, p.health.roundTrip.mean, p.now)
	}
	if result.err == nil && !result.isPrefixOnly && result.decodeError == nil {
		p.checker.CompareResponse(result.Position, result.entry.Checksum, "returned an entry")
	}
	if !p.checker.IsPinned(result.Position) {
		return
	}
	isVacant := errors.Is(result.err, objectstore.ErrNotFound)
	if isVacant && p.checker.ObserveNotFound(result.Fetch) {
		p.barriers.addProof(result.barrierEpoch, result.Position-1)
		p.confirmedAt = p.now
	}
	if isVacant || result.err == nil && result.isPrefixOnly {
		p.flow.store.ObserveProbe(result.SentAt)
		p.health.roundTrip.observe(min(result.latency, 2*p.health.getLatency.getHedgeDelay()))
	}
	if result.isBeyondFrontier {
		p.adaptReadAhead(result, isVacant)
	}
	if result.err == nil && (result.isBeyondFrontier || result.isUncounted && !result.isEarlyRead) {
		p.barriers.observeOccupiedProbe(result.barrierEpoch)
	}
	s := p.slots[result.Position]
	if s == nil || s.entry != nil {
		if isVacant && result.IsExpected {
			p.checker.RequestAudit(result.Position) // A peer has supplied the entry since the request.
		}
		return
	}
	if !result.isUncounted {
		if s.fetches.inFlightCount--; isVacant && !result.IsExpected || result.err == nil && result.isPrefixOnly {
			s.answeredPollCount++
		}
	}
	p.tailReader.replay.observeRate(result, s.position == p.committed+1)
	if !s.isOpen {
		p.tailReader.replay.observeResult(result)
	} else if result.err == nil {
		p.barriers.observeFoundEntry(s.openedAt)
		if result.isEarlyRead {
			p.budget.earlyReads.ObserveSuccess()
		}
	}
	switch {
	case isVacant && result.IsExpected:
		// The witness may have been refuted since the request.
		if s.isOccupied || s.position <= p.occupiedThrough {
			p.checker.MarkMissing(result.Fetch)
		}
	case isVacant:
		if !s.wasVacant || result.SentAt > s.vacantAt {
			s.wasVacant, s.vacantAt = true, result.SentAt
		}
	case result.err != nil:
	case result.isPrefixOnly:
		p.handleObjectPrefix(s, result.body)
	case len(result.body) == 0:
		p.failure = &TombstoneError{Position: s.position}
	case result.decodeError != nil:
		p.markOccupied(s, 0)
		if s.decodeFailureCount++; s.decodeFailureCount >= logstore.MaxDecodeFailures {
			p.failure = describeUndecodableObject(s.position, result.decodeError)
		}
	default:
		p.observeFetchedBatches(result.entry.Batches)
		p.acceptResponse(s, result.entry.Batches, p.findLastWriteTime(result.entry.Batches), func(s *slot) { p.acceptFetchedEntry(s, result) })
		if s.isConfirming {
			p.tailReader.holdResponse(s, len(result.body))
		}
	}
}

func (p *protocol) acceptFetchedEntry(s *slot, result fetchResult) {
	p.tailReader.meanEntryBytes += (len(result.body) - p.tailReader.meanEntryBytes) / 8
	p.decide(s, result.entry)
	if p.checker.CanRelay() {
		p.shareEntry(s, result.body)
	}
}

func describeUndecodableObject(position uint64, cause error) error {
	if errors.Is(cause, logformat.ErrUnknownFormat) {
		return fmt.Errorf("log object %s is damaged, or needs a newer release: %w", logformat.FormatName(position), cause)
	}
	return &objectstore.ContradictionError{Key: logformat.FormatName(position), Evidence: "is damaged: " + cause.Error(), IsUnreadable: true}
}

func (p *protocol) adaptReadAhead(result fetchResult, isVacant bool) {
	switch {
	// A distant follower gets no 404 from a busy log, and would download each entry beside its parent's copy.
	case (isVacant || p.tree.reliesOnParent() && p.tree.role.isDistant) && p.tailReader.readAhead > 0:
		p.tailReader.readAhead--
	case result.err != nil, p.tree.reliesOnParent():
	case p.slots[result.Position] != nil && !p.slots[result.Position].isOpen:
		p.tailReader.readAhead = min(p.tailReader.readAhead+1, p.tailReader.replay.size)
	}
}

// fetchAsProbe sends a GET for waiting reads. isShared means that it spends the budget of peers too.
func (p *protocol) fetchAsProbe(s *slot, isShared bool) {
	if s.position > p.frontier && !isShared {
		p.fetch(s, p.prefersFingerprints())
	} else {
		// So many GETs of one position would exhaust the backoff of its fetches.
		p.sendFetch(s, fetchRequest{barrierEpoch: p.barriers.sealEpoch(), isPrefixOnly: p.prefersFingerprints(), isUncounted: true})
	}
}
