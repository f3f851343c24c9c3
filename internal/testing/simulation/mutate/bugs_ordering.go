package main

var orderingBugs = []bug{
	// Claims.
	{"412-counts-as-success", "promise [12]", []substitution{{"log/claim.go",
		"case result.err == nil:\n\t\tp.acceptResponse(", "case isAnswer:\n\t\tp.acceptResponse("}}},
	{"unknown-outcome-counts-as-success", "promise [12]", []substitution{{"log/claim.go",
		"case result.err == nil:\n\t\tp.acceptResponse(", "case result.err == nil || !isAnswer:\n\t\tp.acceptResponse("}}},
	{"acknowledge-before-hole-is-filled", "promise [12]", []substitution{{"log/fetch.go",
		"case isVacant:\n\t\tif !s.wasVacant",
		"case isVacant && s.position < p.frontier:\n\t\tp.decide(s, logformat.Entry{Position: s.position})\n\tcase isVacant:\n\t\tif !s.wasVacant"}}},
	{"never-fill-holes", "progress", []substitution{{"log/claim.go",
		"if !s.isPassed ||", "if true || !s.isPassed ||"}}},
	{"ignore-request-limits", "request budget", []substitution{{"log/budget.go",
		"if !b.isDue(limiter.ComputeReadyTime(spacing)) {", "if false {"}}},

	// Peers.
	{"announce-before-response", "promise [12]", []substitution{{"log/claim.go",
		"p.group.broadcast(notice)", "p.group.broadcast(notice)\n\tp.announce(request.entry)"}}},
	{"assemble-entry-with-missing-batches", "promise 2", []substitution{
		{"log/share.go", "if !isComplete {", "if !isComplete && false {"},
		{"log/share.go", "== m.checksum {", "== m.checksum || !isComplete {\n\t\tentry.Checksum = m.checksum"},
	}},
	{"any-candidate-matches", "promise [12]", []substitution{{"log/candidate.go",
		"bytes.HasPrefix(s.objectPrefix, fingerprint)", "bytes.HasPrefix(s.objectPrefix, fingerprint[:0])"}}},
	{"heartbeat-serves-as-barrier", "promise [35]", []substitution{{"log/share.go",
		"sender.canClaim = m.canClaim", "sender.canClaim = m.canClaim\n\tp.barriers.addProof(p.barriers.sealEpoch(), m.committed)"}}},
	{"peer-batch-serves-as-token", "promise [35]", []substitution{{"log/protocol.go",
		"if entry.Batches[index].IsOwn {", "if !pooled.isOwn {\n\t\t\tp.barriers.addProof(p.barriers.sealedEpoch, s.position-1)\n\t\t} else {"}}},

	// Followers.
	{"follower-takes-parent-report-as-barrier", "promise [35]", []substitution{{"log/upstream.go",
		"t.relay.requestEntries(sender.ID, m.committed, sender == t.upstream.parent)", "t.reads.(*barriers).addProof(t.reads.(*barriers).sealEpoch(), m.committed)"}}},
	{"follower-is-told-of-claim-as-entry", "promise [12]", []substitution{{"log/claim.go",
		"p.group.broadcast(notice)", "p.group.broadcast(notice)\n\tp.tree.observeEntry(request.entry)"}}},
	{"follower-proof-from-earlier-evidence", "promise [35]", []substitution{{"log/prober.go",
		"reader.epoch > proof.epoch || ", "reader.epoch > proof.epoch && !b.getProbeSnapshot().IsFollower || "}}},
	{"follower-never-joins-core", "progress", []substitution{{"log/share.go",
		"p.tree.isCoreNeeded() {", "false {"}}},
	{"follower-batches-are-dropped", "progress", []substitution{{"log/open.go",
		"batches = p.tree.adoptSubmissions(batches, target)", "p.tree.adoptSubmissions(nil, 0)\n\tp.pool.removeBatches(func(b *pooledBatch) bool { return b.isAdopted })"}}},
}
