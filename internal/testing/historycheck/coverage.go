package historycheck

import (
	"errors"
	"fmt"
	"strings"
)

// Count says how often something occurred that a check depends on.
type Count struct {
	Name    string
	Value   int
	Minimum int
}

// Coverage keeps a history with too few successes from passing every check.
type Coverage []Count

func countMatches[Element any](elements []Element, matches func(Element) bool) (count int) {
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}

var coverageByWorkload = map[Workload]func(*resolution) Coverage{
	Keys: measureKeyCoverage, Locks: measureLockCoverage, RangeDeletions: measureRangeCoverage, Access: measureAccessCoverage,
}

func measureCoverage(r *resolution) (coverage Coverage) {
	for _, workload := range r.Workloads {
		if measure, found := coverageByWorkload[workload]; found {
			coverage = append(coverage, measure(r)...)
		}
	}
	scopes := map[string]bool{}
	for _, hash := range r.Hashes {
		scopes[hash.Scope] = true
	}
	return append(coverage, Count{"hash comparisons", len(r.Hashes) - len(scopes), 1}, Count{"restarts", len(r.Restarts), 0})
}

func measureKeyCoverage(r *resolution) Coverage {
	countAcknowledged := func(operations []Operation, matches func(Operation) bool) int {
		return countMatches(operations, func(o Operation) bool { return o.Outcome == Succeeded && o.End != never && matches(o) })
	}
	hasRequestID := func(o Operation) bool { return o.RequestID != "" }
	var eventCount, progressCount, renewalCount int
	for _, watch := range r.Watches {
		progressCount += countMatches(watch.Responses, func(response WatchResponse) bool { return len(response.Events) == 0 })
		for _, response := range watch.Responses {
			eventCount += len(response.Events)
		}
	}
	for _, lease := range r.Leases {
		renewalCount += len(lease.Renewals)
	}
	return Coverage{
		{"acknowledged writes", countAcknowledged(r.requests, Operation.changesKey), 100},
		{"default reads", countAcknowledged(r.requests, func(o Operation) bool { return o.Kind == Get && !o.IsStale }), 100},
		{"stale reads", countAcknowledged(r.requests, func(o Operation) bool { return o.IsStale }), 20},
		{"swaps won", countAcknowledged(r.requests, func(o Operation) bool { return o.IsSwapped }), 5},
		{"swaps lost", countAcknowledged(r.requests, func(o Operation) bool { return o.Kind == CompareAndSwap && !o.IsSwapped }), 5},
		{"repeated responses to a request ID", countAcknowledged(r.Operations, hasRequestID) - countAcknowledged(r.requests, hasRequestID), 5},
		{"unacknowledged writes that applied", countMatches(r.requests, func(o Operation) bool { return o.End == never }), 0},
		{"unacknowledged writes without effect", countMatches(r.requests, func(o Operation) bool { return o.Kind != Get && o.Outcome != Succeeded }), 0},
		{"calls during store outages", countMatches(r.requests, func(o Operation) bool {
			return !o.IsStale && r.isInsideOutage(Interval{o.Start, o.Start})
		}), min(len(r.Outages), 1)},
		{"watch events", eventCount, 100},
		{"progress notifications", progressCount, 1},
		{"lease renewals", renewalCount, 5},
		{"lease expiries", len(r.getLeaseEndTimes()), 1},
	}
}

// Err names each count that is below its minimum.
func (c Coverage) Err() error {
	var failures []error
	for _, count := range c {
		if count.Value < count.Minimum {
			failures = append(failures, fmt.Errorf("coverage: %d %s, expected at least %d", count.Value, count.Name, count.Minimum))
		}
	}
	return errors.Join(failures...)
}

func (c Coverage) String() string {
	var text strings.Builder
	for _, count := range c {
		fmt.Fprintf(&text, "%-40s %d\n", count.Name, count.Value)
	}
	return text.String()
}
