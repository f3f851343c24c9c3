package pacing

import "time"

// A PUT costs the same whether it speeds up one write or a hundred, so a cluster
// with few writes spends only a part of its budget. journal/real-stores.md has the trade-off.
const (
	// The part rises from idleBudgetShare, linearly, to all of the budget at fullBudgetWriteRate.
	idleBudgetShare     = 0.2
	fullBudgetWriteRate = 500
	// minEconomyBudget is where a further saving costs more latency than it is worth. A lower PutBudget is spent whole.
	minEconomyBudget = 90
)

// computeEconomyBudget returns the PUTs per second that WriteRate justifies. The rate is
// unknown beside foreign groups and peers that have only just been heard, which get the whole budget.
func (s Snapshot) computeEconomyBudget() float64 {
	budget := float64(s.PutBudget)
	if s.ForeignCount > 0 || s.LacksLinkReport() {
		return budget
	}
	return min(budget, max(budget*(idleBudgetShare+(1-idleBudgetShare)*s.WriteRate/fullBudgetWriteRate), minEconomyBudget))
}

// AdvanceOverlap returns from when a position may open beside an undecided one, after an opening at now. The value before it
// was previous. An interval that has passed unused is kept, so that one further write delays no client of a closed loop.
func (p Plan) AdvanceOverlap(previous, now time.Duration) time.Duration {
	return min(max(previous+p.OverlapInterval, now), now+p.OverlapInterval)
}
