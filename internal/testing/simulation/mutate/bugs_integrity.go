package main

const falseAlarm = "no guard fires"

var integrityBugs = []bug{
	// Guards that fail to fire.
	{"claim-before-survey", "promise 1", []substitution{{"log/integrity/checker.go",
		"c.tail.isVerified && c.IsPinned(", "c.IsPinned("}}},
	{"probe-before-survey", "promise [23]", []substitution{{"log/integrity/tail.go",
		"fetch.isTailVerified && ", ""}}},
	{"missing-entry-counts-as-tail", "promise [23]", []substitution{{"log/integrity/tail.go",
		" && !fetch.IsExpected;", ";"}}},
	{"trust-tail-after-pause", "promise [13]", []substitution{{"log/integrity/checker.go",
		"c.expireUnseenTail()", ""}}},
	{"ignore-later-entries", "promise [123]", []substitution{
		{"log/tailscan.go", "Position: entry.GetProvenPosition()", "Position: 0"},
		{"log/integrity/checker.go", "position := entry.GetProvenPosition();", "position := uint64(0);"},
	}},
	{"ignore-member-records", "promise [123]", []substitution{{"log/integrity/scan.go",
		"witness.IsProof || !c.isServing", "witness.IsProof"}}},
	{"skip-periodic-self-test", "a broken store", []substitution{{"log/integrity/audit.go",
		"return c.config.Now() + time.Duration(", "return distantFuture + time.Duration("}}},
	{"ignore-second-winner", "a broken store", []substitution{
		{"log/integrity/conflict.go", "case known == 0 || known == checksum:", "case true:"},
		{"log/integrity/conflict.go", "if known == 0 || named.Checksum == 0 ||", "if true ||"},
		{"log/integrity/conflict.go", "SuspectConflict(position uint64) {", "SuspectConflict(position uint64) {\n\tif true {\n\t\treturn\n\t}"},
	}},
	{"prove-batches-before-identity-read", "a broken store", []substitution{{"log/identityproof.go",
		"l.store.FetchIdentity(ctx) != nil", "ctx.Err() != nil"}}},
	{"acknowledge-without-identity-coverage", "a broken store", []substitution{{"replica/acknowledgement.go",
		"case isChecked || outcome.Sequence <= a.coverage.Sequence:", "case true:"}}},
	{"healthy-while-writes-stall", "a broken store", []substitution{{"replica/replica.go",
		" && r.GetWriteStall() < unreachableTimeout", ""}}},

	// Guards that fire falsely.
	{"later-entry-counts-as-proof", falseAlarm, []substitution{{"log/tailscan.go",
		"Position: entry.GetProvenPosition()", "Position: entry.Position"}}},
	{"proof-after-request-counts", falseAlarm, []substitution{
		{"log/fetch.go", "case isVacant && result.IsExpected:", "case isVacant && s.position <= p.occupiedThrough:"},
		{"log/integrity/missing.go", "|| fetch.isProven", "|| fetch.Position <= c.witnesses.proof.Position"},
	}},
	{"name-uncommitted-predecessor", falseAlarm, []substitution{{"log/claim.go",
		"p.checker.GetPredecessor()", "logformat.Predecessor{Position: s.position - 1}"}}},
	{"self-test-error-counts-as-evidence", falseAlarm, []substitution{{"objectstore/selftest/selftest.go",
		"[]byte(\"second\")); {\n\tcase err == nil:", "[]byte(\"second\")); {\n\tcase !errors.Is(err, objectstore.ErrExists):"}}},
	{"audit-ignores-truncation", falseAlarm, []substitution{{"log/logstore/audit.go",
		"case isRetired:", "case isRetired && false:"}}},
}
