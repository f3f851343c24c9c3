package storecheck

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/pricing"
)

// putBudgets are the values of --put-budget that get an estimate.
var putBudgets = []int{25, 100, 250, 1000}

const (
	// A busy cluster sends these numbers of requests for each unit of its PUT budget.
	putsPerBudget, getsPerBudget = 0.94, 3.35
	// memberDelay is the time that a write spends in members and on the network.
	memberDelay            = 5 * time.Millisecond
	simulatedPositionCount = 20_000
)

// Latency is in milliseconds.
type Latency struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
}

func summarizeLatencies(latencies []time.Duration) Latency {
	if len(latencies) == 0 {
		return Latency{}
	}
	sorted := slices.Sorted(slices.Values(latencies))
	return Latency{sorted[len(sorted)/2].Seconds() * 1000, sorted[len(sorted)*99/100].Seconds() * 1000}
}

// Race summarizes the rounds with one number of racers.
type Race struct {
	RacerCount int `json:"racers"`
	// Winner is the latency of the PUT that succeeded, and Loser that of the others.
	Winner Latency `json:"winner"`
	Loser  Latency `json:"loser,omitzero"`
	// The counts are of the PUTs that did not succeed.
	ExistsCount    int `json:"exists"`
	ConflictCount  int `json:"conflicts"`
	ThrottledCount int `json:"throttled"`
	ErrorCount     int `json:"errors"`

	winnerLatencies []time.Duration
}

func summarizeRounds(racerCount int, rounds []round) (Race, error) {
	race := Race{RacerCount: racerCount}
	var loserLatencies []time.Duration
	var lastErr error
	for _, round := range rounds {
		for _, attempt := range round.attempts {
			switch {
			case attempt.err == nil:
				race.winnerLatencies = append(race.winnerLatencies, attempt.latency)
				continue
			case errors.Is(attempt.err, objectstore.ErrExists):
				race.ExistsCount++
			case errors.Is(attempt.err, objectstore.ErrThrottled):
				race.ThrottledCount++
			case errors.Is(attempt.err, objectstore.ErrConflict):
				race.ConflictCount++
			default:
				race.ErrorCount++
			}
			loserLatencies, lastErr = append(loserLatencies, attempt.latency), attempt.err
		}
	}
	if 2*len(race.winnerLatencies) <= len(rounds) {
		return race, fmt.Errorf("only %d of %d races of %d PUTs had a winner: %w", len(race.winnerLatencies), len(rounds), racerCount, lastErr)
	}
	race.Winner, race.Loser = summarizeLatencies(race.winnerLatencies), summarizeLatencies(loserLatencies)
	return race, nil
}

// isObstructed reports whether most losers were rejected or waited for a lock. Members then use one racer,
// so a lower latency of this race is only noise.
func (r Race) isObstructed() bool {
	toDuration := func(milliseconds float64) time.Duration {
		return time.Duration(milliseconds * float64(time.Millisecond))
	}
	return r.RacerCount > 1 && (r.ConflictCount+r.ThrottledCount > r.ExistsCount || pacing.IsLockWait(toDuration(r.Loser.P50), toDuration(r.Winner.P99)))
}

// Estimate describes a cluster that is always busy, with the best of the measured numbers of racers.
type Estimate struct {
	PutBudget       int     `json:"put_budget"`
	RacerCount      int     `json:"racers"`
	Write           Latency `json:"write"`
	DollarsPerMonth float64 `json:"dollars_per_month"`
}

func estimateWrites(races []Race, prices pricing.Prices) (estimates []Estimate) {
	for _, budget := range putBudgets {
		best := Estimate{PutBudget: budget, DollarsPerMonth: prices.ComputeMonthlyCost(putsPerBudget*float64(budget), getsPerBudget*float64(budget))}
		for _, race := range races {
			if race.isObstructed() {
				continue
			}
			interval := time.Duration(float64(race.RacerCount) / (putsPerBudget * float64(budget)) * float64(time.Second))
			if write := simulateWrites(race.winnerLatencies, interval); best.RacerCount == 0 || write.P99 < best.Write.P99 {
				best.RacerCount, best.Write = race.RacerCount, write
			}
		}
		estimates = append(estimates, best)
	}
	return estimates
}

// simulateWrites draws from the measured races. A write waits for the next
// position to open, and then for the races of that position and all before it.
func simulateWrites(raceLatencies []time.Duration, interval time.Duration) Latency {
	random := rand.New(rand.NewPCG(0, 0))
	latencies := make([]time.Duration, simulatedPositionCount)
	var commitDelay time.Duration
	for index := range latencies {
		commitDelay = max(commitDelay-interval, raceLatencies[random.IntN(len(raceLatencies))])
		latencies[index] = time.Duration(random.Int64N(int64(interval))) + commitDelay + memberDelay
	}
	return summarizeLatencies(latencies)
}
