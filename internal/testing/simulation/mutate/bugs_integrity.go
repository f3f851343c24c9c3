package main

const falseAlarm = "no guard fires"

var integrityBugs = []bug{
	// Guards that fail to fire.
	{"claim-before-survey", "promise 1", []substitution{{"log/claim.go",
		" && p.tail.isVerified {", " {"}}},
	{"probe-before-survey", "promise [23]", []substitution{{"log/fetch.go",
		"isVacant && result.isTailVerified && ", "isVacant && "}}},
	{"missing-entry-counts-as-tail", "promise [23]", []substitution{{"log/fetch.go",
		" && !result.isExpected {", " {"}}},
	{"trust-tail-after-pause", "promise [13]", []substitution{{"log/log.go",
		"p.expireTailCheck()", ""}}},
	{"ignore-later-entries", "promise [123]", []substitution{
		{"log/survey.go", "Position: entry.GetProvenPosition()", "Position: 0"},
		{"log/protocol.go", "position := entry.GetProvenPosition();", "position := uint64(0);"},
	}},
	{"ignore-member-records", "promise [123]", []substitution{{"log/witness.go",
		"witness.IsProof || p.isStarting()", "witness.IsProof"}}},
	{"skip-periodic-self-test", "a broken store", []substitution{{"log/audit.go",
		"return p.now + time.Duration(", "return distantFuture + time.Duration("}}},
	{"ignore-second-winner", "a broken store", []substitution{
		{"log/conflict.go", "case known == 0 || known == checksum:", "case true:"},
		{"log/conflict.go", "if known == 0 || named.Checksum == 0 ||", "if true ||"},
		{"log/conflict.go", "suspectConflict(position uint64) {", "suspectConflict(position uint64) {\n\tif true {\n\t\treturn\n\t}"},
	}},
	{"healthy-while-writes-stall", "a broken store", []substitution{{"replica/replica.go",
		" && r.GetWriteStall() < unreachableTimeout", ""}}},

	// Guards that fire falsely.
	{"later-entry-counts-as-proof", falseAlarm, []substitution{{"log/survey.go",
		"Position: entry.GetProvenPosition()", "Position: entry.Position"}}},
	{"proof-after-request-counts", falseAlarm, []substitution{
		{"log/fetch.go", "case isVacant && result.isExpected:", "case isVacant && s.position <= p.occupiedThrough:"},
		{"log/missing.go", "|| request.isProven", "|| s.position <= p.tail.proof.Position"},
	}},
	{"name-uncommitted-predecessor", falseAlarm, []substitution{{"log/claim.go",
		"Predecessor{Position: p.committed, Checksum: p.checksums.get(p.committed)}", "Predecessor{Position: s.position - 1}"}}},
	{"self-test-error-counts-as-evidence", falseAlarm, []substitution{{"objectstore/selftest/selftest.go",
		"[]byte(\"second\")); {\n\tcase err == nil:", "[]byte(\"second\")); {\n\tcase !errors.Is(err, objectstore.ErrExists):"}}},
	{"audit-ignores-truncation", falseAlarm, []substitution{{"log/audit.go",
		"case isRetired:", "case isRetired && false:"}}},
	{"name-predecessor-before-upgrade", "promise 2", []substitution{{"replica/guards.go",
		">= command.FeatureBoundedApply", ">= command.FeatureDeferredDeletion"}}},
}
