package log

import (
	"context"
	"errors"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	listingInterval = idlePollInterval / 4
	// maxResponseAge is the timeout of a listing, and bounds the age of a response that keeps a survey current.
	maxResponseAge = 2 * tailTimeout
	// A member lists the tail if it sees it with more than slowTailDelay, or with more than minListingDelay after the tail check has expired.
	slowTailDelay   = tailTimeout / 2
	minListingDelay = idlePollInterval / 2
)

// tailLister polls the tail of a slow store with listings.
//
// There the tail check expires as soon as a few GETs find entries, and a survey takes longer than a
// call may. A listing shows the tail in one round trip, whatever was written meanwhile. One without
// a gap also shows that no entry is a witness of a deleted one. So it replaces a survey while
// the other witnesses are current (see isSurveyCurrent).
type tailLister struct {
	requests attempts
	// hasTimedOut stops the listings until one succeeds, or a survey does. Some stores read the whole log for each.
	hasTimedOut bool
}

type listingRequest struct {
	committed, occupiedThrough uint64
	sentAt                     time.Duration
	// barrierEpoch was sealed before the request was sent.
	barrierEpoch uint64
}

type listingResult struct {
	listingRequest
	// positions are all those above committed that hold an object, if isComplete.
	positions  []uint64
	isComplete bool
}

// listTail sends the listing that is due.
func (p *protocol) listTail() {
	t, requests := &p.tail, &p.tailLister.requests
	isSlow := t.delay > slowTailDelay || t.delay > minListingDelay && !t.isVerified
	// The limit on concurrent listings is reached only if they are much slower than GETs.
	if !isSlow || p.tailLister.hasTimedOut || !t.isSurveyCurrent(p.now-t.delay) || requests.inFlightCount > int(2*t.delay/listingInterval) {
		return
	}
	if p.isDue(requests.lastSentAt + time.Duration(p.health.slowdown*float64(listingInterval))) {
		requests.observeRequest(p.now)
		// sealEpoch would make the listing replace a probe, although one with a gap proves nothing.
		p.barriers.sealedEpoch = p.intake.sealEpoch()
		p.effects.listing = &listingRequest{committed: p.committed, occupiedThrough: p.occupiedThrough, sentAt: p.now, barrierEpoch: p.barriers.sealedEpoch}
		p.scheduleStep(p.now + listingInterval)
	}
}

// sendListing allows for a faulty store that returns an empty listing: it must start with the
// entry at committed. If the log has no entry yet, a GET must agree.
func (l *Log) sendListing(ctx context.Context, request listingRequest) {
	ctx, cancel := l.config.Scheduler.WithTimeout(ctx, maxResponseAge)
	defer cancel()
	var objects []objectstore.ObjectInfo
	var isLogEmpty bool
	group, ctx := scheduler.NewGroup(ctx, l.config.Scheduler)
	group.Go(func() (err error) {
		objects, err = l.config.Store.ListAfter(ctx, KeyPrefix, FormatKey(max(request.committed, 1)-1), surveyPageSize)
		return err
	})
	if request.committed == 0 {
		_, err := l.config.Store.GetPrefix(ctx, FormatKey(1), maxFingerprintBytes)
		isLogEmpty = errors.Is(err, objectstore.ErrNotFound)
	}
	result := listingResult{listingRequest: request, isComplete: group.Wait() == nil && len(objects) < surveyPageSize}
	switch positions := appendPositions(nil, objects); {
	case len(positions) == 0:
		result.isComplete = result.isComplete && isLogEmpty
	case request.committed == 0:
		result.positions = positions
	default:
		result.positions, result.isComplete = positions[1:], result.isComplete && positions[0] == request.committed
	}
	l.enqueueInput(func(p *protocol) { p.handleListingResult(result) })
}

func (p *protocol) handleListingResult(result listingResult) {
	t, age := &p.tail, p.now-result.sentAt
	p.tailLister.requests.inFlightCount--
	p.tailLister.hasTimedOut = age >= maxResponseAge
	lastPosition := result.committed
	if count := len(result.positions); count > 0 {
		lastPosition = result.positions[count-1]
	}
	// If the store is fast again, the member can wait for a survey.
	if p.tailLister.hasTimedOut || t.delay <= minListingDelay || !t.isSurveyCurrent(result.sentAt) || result.sentAt < t.surveyRequiredAt {
		return
	}
	if !result.isComplete || lastPosition < result.occupiedThrough || lastPosition > p.committed+peerWindow || !p.pins.isPinned(max(lastPosition, p.committed)+1) {
		return
	}
	// If one of them is deleted before it is fetched, it becomes a missingEntry.
	for _, position := range result.positions {
		if s := p.getSlot(position); s != nil && !s.isOccupied {
			p.markOccupied(s, p.getAnnouncementDelay(s))
		}
	}
	if hasGap := lastPosition > result.committed+uint64(len(result.positions)); !hasGap {
		// The reads arrived before the request, so the age of the response does not matter to them. It does to a claim.
		p.barriers.addProof(result.barrierEpoch, max(lastPosition, t.proof.Position))
		p.observeVacancy(lastPosition+1, result.sentAt)
		p.confirmedAt = p.now
		if !t.isVerified && age <= tailTimeout {
			p.markTailVerified(result.sentAt)
		}
	}
	t.renew(result.sentAt, p.now)
}
