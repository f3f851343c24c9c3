package log

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// targetEntryBytes is the size beyond which an entry takes no further batch.
const targetEntryBytes = 8 << 20

// fastRoundTrip is the mean GET latency below which every claim after a quiet time follows a GET.
// It bounds the added latency, and includes a MinIO in the members' network.
const fastRoundTrip = 15 * time.Millisecond

// resolvePositions drives every position up to the frontier toward a known
// entry. The outcome of a failed PUT needs no handling of its own: the position
// is claimed until it is occupied, and then fetched.
func (p *protocol) resolvePositions() {
	isFailing := p.health.isFailing(p.now)
	fetchLimit := p.computeFetchLimit()
	for position := p.committed + 1; position <= min(p.frontier, max(fetchLimit, p.committed+logformat.ClaimWindow)); position++ {
		s := p.getSlot(position)
		if s.entry != nil || !p.checker.IsPinned(position) || !p.hasRoomFor(position) {
			continue
		}
		p.requestMissingBatches(s)
		if position <= p.occupiedThrough && !s.isOccupied {
			p.markOccupied(s, p.getAnnouncementDelay(s))
		}
		if position < p.frontier && !s.isPassed {
			s.isPassed, s.passedAt = true, p.now
		}
		if !s.isOccupied && !p.tree.isFollower() {
			p.claimIfDue(s)
			p.sendEarlyReads(s)
		}
		if position <= fetchLimit && (s.isOccupied || !p.tree.reliesOnParent()) && !p.isPolled(s) && !p.isHeldByReplayWindow(s) &&
			!p.tree.awaitsEntryFromParent(s) && p.isDue(p.computeFetchTime(s)) && p.acquireFetch(s) {
			isPrefixOnly := s.isUnidentified() && len(s.candidates) > 0 && p.prefersFingerprints()
			p.fetch(s, isPrefixOnly)
			if isPrefixOnly {
				p.barriers.chargeProbeBudget()
			}
		}
		if isFailing {
			// One position is enough to notice the end of an outage.
			return
		}
	}
}

func (p *protocol) claimIfDue(s *slot) {
	if !p.checker.CanClaim(s.position) {
		return
	}
	if !s.isOpen {
		// The group skipped this position. It is a hole if it was still vacant after that.
		if !s.isPassed || !s.wasVacant || s.vacantAt < p.computeHoleTime(s) {
			return
		}
		s.isHole = true
		p.markOpen(s)
		p.counters.HoleCount++
	}
	if p.needsVacancyCheck(s) {
		hasFailed := s.fetches.inFlightCount == 0 && p.isDue(s.fetches.lastSentAt+throttledPollInterval)
		if (s.fetches.count == 0 || s.fetches.lastSentAt < s.openedAt || hasFailed) && p.acquireFetch(s) {
			p.fetch(s, false)
		}
		return
	}
	for plan := &p.budget.plan; ; {
		race := p.describeRace(s)
		isRedundant := race.HasNotice || race.Rank > 0
		if !p.isDue(plan.ComputeClaimTime(race)) || isRedundant && !p.hasRoomForRedundantClaim(s) || (!s.isPlanned || !plan.IsPlanned(race)) && !p.budget.acquireRetry() {
			return
		}
		p.claim(s)
	}
}

// needsVacancyCheck reports whether a GET must precede the claim of s. A member that hears none of the others would
// otherwise send its first claim after a quiet time to an acknowledged entry, and leave that to one check of the store.
// MinIO skips the check if a disk read fails. Under contention, claims of occupied positions are unavoidable.
func (p *protocol) needsVacancyCheck(s *slot) bool {
	isUnlinked := len(p.group.members) == 1 && p.budget.peerCount > 0 && p.tree.countFollowers() == 0
	// A member that has died looks like one behind a partition, so a group pays the round trip only for its first claim after a quiet time.
	// A group that looks complete may lack a member whose record it has yet to read.
	isPartitioned := s.openedAt-p.writes.committedAt > idlePollInterval &&
		(p.tree.countGroupMembers() <= p.budget.peerCount || p.health.roundTrip.mean < fastRoundTrip)
	return (isUnlinked || isPartitioned) && s.claims.count == 0 && !s.isHole && !p.schedule.IsBusy(p.now) && (!s.wasVacant || s.vacantAt < s.openedAt)
}

// getResolveDelay returns how long a claim of s may take before it is presumed lost.
func (p *protocol) getResolveDelay(s *slot) time.Duration {
	return p.health.putLatency.getHedgeDelay() + estimateTransferTime(s.claimedBytes) + p.flow.getMargin()
}

func (p *protocol) describeRace(s *slot) pacing.Race {
	return pacing.Race{
		Rank: s.rank, OpenedAt: s.openedAt, IsSequential: s.isSequential, HasGathered: s.skipsGathering || p.group.hasGathered(s.position),
		ClaimCount: s.claims.count, LastClaimAt: s.claims.lastSentAt,
		HasFailed: s.claims.count == 1 && s.claims.inFlightCount == 0 && p.health.slowdown == 1 && !s.isRejected,
		HasNotice: len(s.claimedBatchIDs) > 0, LastNoticeAt: s.lastClaimAt,
		ResolveDelay: p.getResolveDelay(s), PeerDelay: p.group.usualDelay + p.flow.getMargin()/4,
	}
}

// claim sends a create-only PUT with the batches that target s, and carries
// forward those that missed their own targets.
func (p *protocol) claim(s *slot) {
	entry := logformat.Entry{Position: s.position, Timestamp: p.storeTime, ClaimantID: p.group.self.ID}
	if p.namesPredecessors {
		entry.Predecessor = p.checker.GetPredecessor()
	}
	byteCount, maxBytes, hasRoomForCopies := 0, p.computeMaxClaimBytes(), p.hasRoomForCopies()
	for _, batch := range p.pool.batches {
		if !p.bodyLimit.admitsBatch(byteCount, len(batch.Payload), p.now) {
			continue
		}
		if byteCount < maxBytes && (batch.target == s.position && batch.isPending(p.now) || p.needsReproposal(batch) && (hasRoomForCopies || !p.isInUndecidedClaim(batch))) {
			entry.Batches = append(entry.Batches, batch.Batch)
			byteCount += len(batch.Payload)
		}
	}
	isCandidate := p.prepareCandidate(s, &entry)
	if p.writesScheduleHints() {
		entry.Batches = append(entry.Batches, p.createScheduleHint()...)
	}
	request := claimRequest{entry: entry, object: objectBuffers.Get().(*[]byte)}
	*request.object = logformat.AppendEntry((*request.object)[:0], entry, p.clusterID)
	request.entry.Checksum = logformat.ReadChecksum(*request.object)
	s.ownChecksums = append(s.ownChecksums, request.entry.Checksum)
	notice := claimNotice{position: s.position, batchIDs: logformat.ListBatchIDs(entry.Batches)}
	p.recordClaim(s, notice.batchIDs)
	p.group.broadcast(notice)
	if isCandidate {
		own := candidate(describeEntry(request.entry))
		s.candidates = append(s.candidates, own)
		p.group.broadcast(own)
	}
	p.requestIdentityChecks(s, entry.Batches)
	s.claims.observeRequest(p.now)
	if s.uploadBytes = len(*request.object); s.claims.count == 1 {
		p.planEarlyReads(s)
	}
	p.health.observeRequest(p.now)
	p.writes.observeClaim(p.now)
	p.counters.ClaimCount++
	p.effects.claims = append(p.effects.claims, request)
}

// recordClaim notes a claim of s by any member of the group.
func (p *protocol) recordClaim(s *slot, ids []logformat.BatchID) {
	byteCount := 0
	for _, id := range ids {
		if batch := p.pool.byID[id]; batch != nil {
			if p.needsReproposal(batch) {
				batch.target = s.position
			}
			batch.claimCount++
			byteCount += len(batch.Payload)
		}
	}
	p.tree.observeClaim()
	s.claimedBatchIDs = append(s.claimedBatchIDs, ids)
	s.lastClaimAt, s.claimedBytes = p.now, max(s.claimedBytes, byteCount)
}

// claimRequest is a create-only PUT of an entry, which is encoded as object.
type claimRequest struct {
	entry logformat.Entry
	// object returns to objectBuffers after the PUT.
	object *[]byte
}

var objectBuffers = sync.Pool{New: func() any { return new([]byte) }}

// claimResult is the response to a create-only PUT.
type claimResult struct {
	entry   logformat.Entry
	latency time.Duration
	err     error
}

func (p *protocol) handleClaimResult(result claimResult) {
	if errors.Is(result.err, context.Canceled) {
		// Its position is decided, and the claim is no evidence that this member's PUTs fail.
		p.writes.unansweredCount = max(p.writes.unansweredCount-1, 0)
		return
	}
	isAnswer := p.observeClaimResponse(result)
	p.writes.observeClaimResult(isAnswer, result.err)
	switch {
	case result.err == nil:
		p.counters.WinCount++
		p.checker.CompareResponse(result.entry.Position, result.entry.Checksum, "accepted this member's create-only PUT")
	case errors.Is(result.err, objectstore.ErrTooLarge):
		p.observeOversizedClaim(result.entry.Batches)
	case !isAnswer:
		p.counters.UnknownOutcomeCount++
	case errors.Is(result.err, mirror.ErrCopiesDiffer):
		p.checker.RequestSelfTest() // The head may have accepted two claims.
	case errors.Is(result.err, objectstore.ErrExists) && !p.isSeparate:
		// In a separate log, the refusal says nothing of the other buckets.
		p.checker.PostponeSelfTest(p.tree.countGroupMembers())
	}
	s := p.slots[result.entry.Position]
	if s == nil || s.entry != nil || !p.checker.IsPinned(s.position) {
		return
	}
	s.claims.inFlightCount--
	switch {
	case result.err == nil:
		p.acceptResponse(s, result.entry.Batches, s.getLastClaimedWriteTime(result.entry), func(s *slot) {
			p.decide(s, result.entry)
			p.announce(result.entry)
		})
	case errors.Is(result.err, objectstore.ErrExists):
		// The object may be this member's own, from an attempt with an unknown outcome.
		p.markOccupied(s, 0)
		if len(s.claimedBatchIDs) == 1 {
			p.markLost(s)
		}
	}
}

// markLost has the batches that target s move to another position.
func (p *protocol) markLost(s *slot) {
	if s.isOpen && !s.isLost {
		s.isLost = true
		if !s.isHole {
			p.contention.observeLoss(s.usedClaimOffset)
			// Under load an early retry takes the tokens that holes need, and raises latency.
			if !p.schedule.IsBusy(p.now) && p.budget.acquireRetry() {
				p.opener.pacedUntil = p.now
			}
		}
	}
}
