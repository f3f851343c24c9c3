package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
)

const (
	// maxBatchRequests racers are asked for the batches of one position.
	maxBatchRequests = 2
	// erraticPeriod is how long after a very late proposal the announcements of its sender are repeated.
	erraticPeriod = 5 * time.Second
	// echoCount members repeat them.
	echoCount = 2
)

// repair obtains the batches of a position's claims while the PUTs are in
// flight. A member that lacks one of the winner's batches needs a further GET.
type repair struct {
	// notices have not been compared with the pool yet.
	notices      []receivedNotice
	requestCount int
	requestedAt  time.Duration
}

type receivedNotice struct {
	senderID   uint64
	batchIDs   []logformat.BatchID
	receivedAt time.Duration
}

func (p *protocol) requestMissingBatches(s *slot) {
	r := &s.repair
	for ; len(r.notices) > 0 && r.requestCount < maxBatchRequests; r.notices = r.notices[1:] {
		notice, request := r.notices[0], batchRequest{position: s.position}
		for _, id := range notice.batchIDs {
			if _, isKnown := p.pool.findBatch(id); !isKnown {
				request.batchIDs = append(request.batchIDs, id)
			}
		}
		if len(request.batchIDs) == 0 {
			continue
		}
		if !p.isDue(max(notice.receivedAt, r.requestedAt) + pacing.ComputeRepairDelay(p.group.usualDelay) + p.flow.getMargin()) {
			return
		}
		r.requestCount, r.requestedAt = r.requestCount+1, p.now
		p.sendTo(notice.senderID, request)
	}
}

// handleBatchRequest never returns a batch to the member ID that proposed it,
// because a fingerprint is unique only while no copy of a process has its tokens (see candidate).
func (p *protocol) handleBatchRequest(sender *peerState, m batchRequest) {
	if p.flow.own.IsCongested() || sender.flow.GetRepairBytes(p.now) == 0 {
		return // The batches are probably queued. Otherwise the peer reads the entry from the store.
	}
	senderID := sender.ID
	response, byteCount := batchResponse{position: m.position}, 0
	for _, id := range m.batchIDs {
		if batch := p.pool.byID[id]; batch != nil && batch.hasOrigin && batch.originID != senderID && byteCount < targetEntryBytes {
			response.batches = append(response.batches, batch.Batch)
			byteCount += len(batch.Payload)
		}
	}
	if len(response.batches) > 0 {
		sender.flow.ObserveRepair(byteCount, p.now)
		p.sendTo(senderID, response)
	}
}

func (p *protocol) handleBatchResponse(m batchResponse) {
	if p.getSlot(m.position) == nil || !p.hasRoomFor(m.position) {
		return
	}
	for _, batch := range m.batches {
		if p.pool.byID[batch.ID] == nil {
			p.addToPool(&pooledBatch{Batch: batch, target: m.position, createdAt: p.now})
		}
	}
	p.assembleEntries()
}

// observeProposalDelay must run before the proposal opens its target, which gives no sample.
func (p *protocol) observeProposalDelay(sender *peerState, target uint64) {
	delay := pacing.MaxDelaySample
	if s := p.slots[target]; s != nil && s.isOpen {
		delay = p.now - s.openedAt
	} else if target > p.committed {
		return
	}
	sender.delay.Observe(delay)
	if delay >= pacing.MaxDelaySample {
		sender.erraticUntil = p.now + erraticPeriod
	}
}

// echoAnnouncement repeats the first announcement of a position if it comes from
// a peer whose messages are often late, since its other copies may be.
func (p *protocol) echoAnnouncement(sender *peerState, m announcement) {
	s := p.slots[m.position]
	if s != nil && s.isOpen && s.entry == nil && s.announcement == nil && s.rank < echoCount &&
		p.now < sender.erraticUntil && slices.Contains(p.group.members, sender) {
		p.group.broadcast(m)
	}
}
