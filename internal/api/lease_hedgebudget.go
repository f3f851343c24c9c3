package api

import "time"

const (
	// hedgeBurst renewals can be hedged before any hedge has succeeded.
	hedgeBurst = renewalWindow
	// hedgeCharge is the time in which a hedgeBudget regains one hedge that did not succeed.
	hedgeCharge = 4 * time.Millisecond
)

// hedgeBudget is a token bucket for the renewals that a member hedges in vain. A hedge that answers its
// renewal is refunded, so a peer that keeps up serves any rate. Every member applies each hedge,
// so without this limit a lag that all share would multiply the load that causes it (journal/renewal-bursts.md).
type hedgeBudget struct {
	// fullAt is when the bucket is full again. It is at most hedgeBurst charges ahead.
	fullAt time.Time
}

func (b *hedgeBudget) tryCharge(now time.Time) bool {
	debt := max(b.fullAt.Sub(now), 0) + hedgeCharge
	if debt > hedgeBurst*hedgeCharge {
		return false
	}
	b.fullAt = now.Add(debt)
	return true
}

func (b *hedgeBudget) refundCharge() { b.fullAt = b.fullAt.Add(-hedgeCharge) }
