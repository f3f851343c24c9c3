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

// requiredMistakes selects the seeds for the bugs that only an operator's mistake reveals.
var requiredMistakes = map[string]string{
	"claim-before-survey":                   "entr",
	"probe-before-survey":                   "entr",
	"missing-entry-counts-as-tail":          "copy",
	"trust-tail-after-pause":                "expired entries",
	"ignore-later-entries":                  "copy",
	"ignore-member-records":                 "copy",
	"skip-periodic-self-test":               "create-only",
	"ignore-second-winner":                  "create-only",
	"skip-identity-proof":                   "deleted prefix",
	"prove-batches-before-identity-read":    "deleted prefix",
	"acknowledge-without-identity-coverage": "deleted prefix",
	"skip-identity-check-before-upgrade":    "deleted prefix",
	// After a mistake, addBlindTrust alone would fail.
	"skip-retirement-check-after-pin":         "none",
	"use-unconfirmed-pin":                     "none",
	"delete-pinned-segment":                   "none",
	"release-pins-recorded-in-data-directory": "none",
}

var bugs = slices.Concat(orderingBugs, readBugs, integrityBugs, truncationBugs, applyBugs, dateBugs, leaseBugs, downloadBugs, flowBugs, mirrorBugs)
