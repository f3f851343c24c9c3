package peer

import (
	"slices"
	"time"
)

// minFailureDuration keeps a peer's restart from counting as a missing link.
const minFailureDuration = 10 * time.Second

// observeFailure follows each failed connection of link. Only the link's goroutine calls it.
func (t *Transport) observeFailure(link *link, err error) {
	if link.failingSince.IsZero() {
		link.failingSince = time.Now()
	}
	if link.bulk != nil && time.Since(link.failingSince) >= minFailureDuration && !link.isMissing.Swap(true) {
		t.config.Logger.Warn("a peer link is missing, which costs latency and the defence against a store that overwrites "+
			"(if that member runs, open its port or correct its --listen-peer-urls)", "peer", link.member, "error", err)
	}
}

// observeConnection follows each handshake of link. Only the link's goroutine calls it.
func (t *Transport) observeConnection(link *link) {
	if link.failingSince = (time.Time{}); link.isMissing.Swap(false) {
		t.config.Logger.Info("a missing peer link is connected", "peer", link.member)
	}
}

// ListMissingLinks returns the IDs of the peers to which every connection has failed for minFailureDuration, in order.
func (t *Transport) ListMissingLinks() (memberIDs []uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for id, link := range t.links {
		if link.isMissing.Load() {
			memberIDs = append(memberIDs, id)
		}
	}
	slices.Sort(memberIDs)
	return memberIDs
}
