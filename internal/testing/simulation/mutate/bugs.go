package main

import (
	"slices"
	"strings"

	"github.com/nilvane/tailrace/internal/testing/simulation"
)

// substitution replaces the one occurrence of original in a file under internal/.
type substitution struct {
	path, original, replacement string
}

// bug is a deliberate violation of the protocol.
type bug struct {
	name string
	// expectedProperties is a regular expression for the checkers that may report the bug.
	expectedProperties string
	substitutions      []substitution
}

// getFirstSeed selects the seeds with followers, capped links or partial states for the bugs in their code.
func (b bug) getFirstSeed() uint64 {
	if strings.HasPrefix(b.name, "follower-") {
		return simulation.FirstFleetSeed
	}
	if strings.HasPrefix(b.name, "flow-") {
		return simulation.FirstCappedSeed
	}
	if strings.HasPrefix(b.name, "download-") {
		return simulation.FirstDownloadSeed
	}
	if strings.HasPrefix(b.name, "mirror-trusts-") {
		return simulation.FirstChainLossSeed
	}
	if strings.HasPrefix(b.name, "mirror-") {
		return simulation.FirstMirrorSeed
	}
	return 1
}

// requiredScenarios selects the seeds for the bugs that only certain faults or an operator's mistake reveal. See simulation.DescribeScenario.
var requiredScenarios = map[string]string{
	"claim-before-survey":                   "Mistake:.*entr",
	"probe-before-survey":                   "Mistake:.*entr",
	"missing-entry-counts-as-tail":          "Mistake:incomplete copy",
	"trust-tail-after-pause":                "Mistake:expired entries",
	"ignore-later-entries":                  "Mistake:incomplete copy",
	"ignore-member-records":                 "Mistake:incomplete copy",
	"skip-periodic-self-test":               "Mistake:ignored create-only",
	"ignore-second-winner":                  "Mistake:ignored create-only",
	"prove-batches-before-identity-read":    "Mistake:deleted prefix",
	"acknowledge-without-identity-coverage": "Mistake:deleted prefix",
	"shared-proof-for-other-incarnation":    "HasBusyReaders:true.*(crash|power loss|wipe|clean stop)",
	"report-full-ttl-after-slow-renewal":    "pause during a grant",
	"evict-responses-by-date":               "store date jump",
	"age-history-by-date":                   "store date jump",
	"probe-store-with-reads-alone":          "LeaseFault:refused writes Is",
	// After a mistake, addBlindTrust alone would fail.
	"skip-retirement-check-after-pin":         "Mistake:none",
	"use-unconfirmed-pin":                     "Mistake:none",
	"delete-pinned-segment":                   "Mistake:none",
	"release-pins-recorded-in-data-directory": "Mistake:none",
}

var bugs = slices.Concat(orderingBugs, readBugs, integrityBugs, truncationBugs, applyBugs, dateBugs, leaseBugs, downloadBugs, flowBugs, mirrorBugs)
