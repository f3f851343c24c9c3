package historycheck

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

const maxReportedViolations = 5

// reportFunc records one violation.
type reportFunc func(format string, arguments ...any)

var checks = []struct {
	// workload is empty for a check that applies to every history.
	workload Workload
	name     string
	run      func(*resolution, reportFunc)
}{
	{Keys, "linearizability", checkLinearizability},
	{Keys, "revision order", checkRevisionOrder},
	{Keys, "monotonic sessions", checkMonotonicSessions},
	{Keys, "catch-up after restart", checkRestarts},
	{Keys, "responses match revisions", checkResponses},
	{Keys, "durability", checkDurability},
	{Keys, "no spurious events", checkEventCauses},
	{Keys, "atomic transactions", checkAtomicity},
	{Keys, "one winner", checkConflicts},
	{Keys, "at most once", checkAtMostOnce},
	{Keys, "watches", checkWatches},
	{Keys, "store outages", checkOutages},
	{Keys, "leases", checkLeases},
	{Locks, "mutual exclusion", checkMutualExclusion},
	{Locks, "failed lock calls", checkAbandonments},
	{Locks, "fencing", checkFencing},
	{Locks, "leader order", checkLeaderOrder},
	{RangeDeletions, "atomic range deletions", checkRangeDeletions},
	{RangeDeletions, "range deletion events", checkRangeEvents},
	{Access, "revocations", checkRevocations},
	{Access, "grants", checkGrants},
	{"", "equal hashes", checkHashes},
}

// Result is the outcome of one check.
type Result struct {
	Name           string
	ViolationCount int
	// Violations describes the first few.
	Violations []string
}

// Report is the outcome of all checks.
type Report struct {
	Results  []Result
	Coverage Coverage
}

// Check runs every check of the history's workloads.
func Check(h *History) Report {
	resolved := resolveHistory(h)
	report := Report{Coverage: measureCoverage(resolved)}
	for _, check := range checks {
		if check.workload != "" && !slices.Contains(h.Workloads, check.workload) {
			continue
		}
		result := Result{Name: check.name}
		check.run(resolved, func(format string, arguments ...any) {
			if result.ViolationCount++; result.ViolationCount <= maxReportedViolations {
				result.Violations = append(result.Violations, fmt.Sprintf(format, arguments...))
			}
		})
		report.Results = append(report.Results, result)
	}
	return report
}

// Err describes the violations, and whatever occurred too seldom for a check to be meaningful.
func (r Report) Err() error {
	var failures []error
	for _, result := range r.Results {
		if result.ViolationCount > 0 {
			failures = append(failures, fmt.Errorf("%s: %d violations:\n  %s", result.Name, result.ViolationCount, strings.Join(result.Violations, "\n  ")))
		}
	}
	return errors.Join(append(failures, r.Coverage.Err())...)
}

func (r Report) String() string {
	var text strings.Builder
	for _, result := range r.Results {
		fmt.Fprintf(&text, "%-40s %d violations\n", result.Name, result.ViolationCount)
	}
	return text.String() + r.Coverage.String()
}
