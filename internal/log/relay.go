package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// maxRelayBytes and fetchWindow bound the committed entries that are kept for peers.
	maxRelayBytes = 16 << 20
	// relayRequestInterval and targetBatchBytes bound the rate at which a member is sent entries.
	relayRequestInterval = heartbeatInterval / 2
	// relayFetchCount is the number of unsuccessful GETs after which a member asks a peer for the entry.
	relayFetchCount = 2
)

// relay passes entries to a member that the store does not answer, or answers with 404. It cannot
// fetch those whose batches it never received, such as a foreign claimant's. It also serves a region's catch-up.
type relay struct {
	*stepContext
	window    *window
	checker   *integrity.Checker
	health    *storeHealth
	clusterID uint64
	// isReceiving is protocol.isReceiving.
	isReceiving func(*slot) bool

	// entries end at the committed position, with no gap.
	entries   []logformat.Entry
	byteCount int
	// lastRequestAt is when this member last asked for entries.
	lastRequestAt time.Duration
}

func (r *relay) addEntry(entry logformat.Entry) {
	r.entries = append(r.entries, entry)
	r.byteCount += logformat.EstimateEncodedBytes(entry.Batches)
	for len(r.entries) > fetchWindow || r.byteCount > maxRelayBytes {
		r.byteCount -= logformat.EstimateEncodedBytes(r.entries[0].Batches)
		r.entries[0] = logformat.Entry{}
		r.entries = r.entries[1:]
	}
}

// requestEntries asks a peer for the entries up to peerCommitted that this member lacks.
func (r *relay) requestEntries(peerID, peerCommitted uint64, isParent bool) {
	// The store can answer enough requests to count as healthy, and still fail each GET of the entry that blocks the prefix.
	next := r.window.slots[r.window.committed+1]
	isBlocked := next != nil && next.entry == nil && next.fetches.count >= relayFetchCount && next.fetches.inFlightCount == 0 &&
		(!next.awaitsMessages || next.fetches.lastSentAt >= next.fetchAt)
	isBlocked = isBlocked || isParent && next != nil && next.entry == nil && next.awaitsRelay
	// Slow downloads leave all requests unanswered too, and the peer's copy would share their link.
	isFailing := r.health.isFailing(r.now) && (next == nil || !r.isReceiving(next))
	if !isBlocked && !isFailing && !r.checker.IsNextEntryMissing() || r.now < r.lastRequestAt+relayRequestInterval {
		return
	}
	var request entryRequest
	for position := r.window.committed + 1; position <= min(peerCommitted, r.window.committed+fetchWindow); position++ {
		if s := r.window.slots[position]; s == nil || s.entry == nil {
			request.positions = append(request.positions, position)
		}
	}
	if len(request.positions) > 0 {
		r.lastRequestAt = r.now
		r.sendTo(peerID, request)
	}
}

func (r *relay) handleEntryRequest(sender *peerState, m entryRequest) {
	if !r.checker.CanRelay() {
		return
	}
	entries, byteCount, maxBytes := r.entries, 0, min(sender.flow.GetRepairBytes(r.now), targetBatchBytes)
	for _, position := range m.positions {
		if position <= r.window.committed && r.window.committed-position < uint64(len(entries)) && byteCount < maxBytes {
			object := logformat.EncodeEntry(entries[position-entries[0].Position], r.clusterID)
			byteCount += len(object)
			r.sendTo(sender.ID, entryResponse{position, object})
		}
	}
	sender.flow.ObserveRepair(byteCount, r.now)
}

func (p *protocol) handleEntryResponse(m entryResponse) {
	if s := p.getSlot(m.position); s != nil && s.entry == nil && p.hasRoomFor(m.position) {
		if entry, err := logformat.DecodeEntry(m.object, p.clusterID, m.position); err == nil {
			if s.wasVacant {
				p.checker.RequestAudit(s.position) // The 404 may have followed the commit.
			}
			p.decide(s, entry)
		}
	}
}
