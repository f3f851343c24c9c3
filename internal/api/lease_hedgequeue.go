package api

import (
	"container/heap"
	"time"
)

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

// hedgeQueue holds proposed renewals until their first hedge. It implements
// heap.Interface, with the earliest nextHedgeAt first, so that no check visits them all.
type hedgeQueue struct {
	renewals []*renewal
	budget   hedgeBudget
}

// takeOverdue returns nil if no hedge is due, or the budget is empty.
func (q *hedgeQueue) takeOverdue(now time.Time) *renewal {
	if len(q.renewals) == 0 || now.Before(q.renewals[0].nextHedgeAt) || !q.budget.tryCharge(now) {
		return nil
	}
	return heap.Pop(q).(*renewal)
}

func (q *hedgeQueue) Len() int { return len(q.renewals) }

func (q *hedgeQueue) Less(i, j int) bool {
	return q.renewals[i].nextHedgeAt.Before(q.renewals[j].nextHedgeAt)
}

func (q *hedgeQueue) Swap(i, j int) {
	q.renewals[i], q.renewals[j] = q.renewals[j], q.renewals[i]
	q.renewals[i].hedgeIndex, q.renewals[j].hedgeIndex = i, j
}

func (q *hedgeQueue) Push(element any) {
	r := element.(*renewal)
	r.hedgeIndex, q.renewals = len(q.renewals), append(q.renewals, r)
}

func (q *hedgeQueue) Pop() any {
	last := len(q.renewals) - 1
	r := q.renewals[last]
	q.renewals[last], q.renewals = nil, q.renewals[:last]
	return r
}
