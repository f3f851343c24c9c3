package main

var readBugs = []bug{
	// Reads.
	{"reuse-probe-sent-before-read", "promise [35]", []substitution{{"log/fetch.go",
		"addProof(result.barrierEpoch,", "addProof(p.barriers.sealEpoch(),"}}},
	{"reuse-token-cut-before-read", "promise [35]", []substitution{{"log/protocol.go",
		"addProof(pooled.barrierEpoch,", "addProof(p.barriers.sealEpoch(),"}}},
	{"read-before-barrier-is-applied", "promise 3", []substitution{{"log/barrier.go",
		"proof.position <= b.window.committed && ", ""}}},
	{"failed-probe-counts-as-404", "promise [35]", []substitution{{"log/fetch.go",
		"errors.Is(result.err, objectstore.ErrNotFound)", "errors.Is(result.err, objectstore.ErrNotFound) || result.err != nil"}}},
	{"read-locally-during-outage", "promise 5", []substitution{{"replica/request.go",
		"func (r *Replica) Barrier(ctx context.Context) error {",
		"func (r *Replica) Barrier(ctx context.Context) error {\n\tif r.isReady.Load() && !r.IsStoreReachable() {\n\t\treturn nil\n\t}"}}},
	{"serve-before-catching-up", "promise 2", []substitution{{"replica/request.go",
		"for !r.isReady.Load() {", "for !r.isReady.Load() && false {"}}},

	// Shared probes.
	{"shared-proof-from-earlier-probe", "promise [35]", []substitution{{"log/prober.go",
		"reader.epoch > proof.epoch || ", ""}}},
	{"shared-proof-covers-later-reads", "promise [35]", []substitution{{"log/proberequest.go",
		"addProof(request.epoch,", "addProof(b.sealEpoch(),"}}},
	// The next two also drop the requester's own check of the position, which hides most cases.
	// Epochs as request IDs, where a later one covers an earlier one, are correct within one process.
	{"shared-proof-for-other-incarnation", "promise [35]", []substitution{
		{"log/proberequest.go", "id: b.random.Uint64()", "id: b.sealedEpoch"},
		{"log/proberequest.go", "request.id == m.requestID", "request.id <= m.requestID"},
		{"log/integrity/checker.go", " && position >= occupiedThrough", ""},
	}},
	{"shared-proof-without-pin", "promise [35]", []substitution{
		{"log/fetch.go", "if !p.checker.IsPinned(result.Position) {", "if !p.checker.IsPinned(result.Position) {\n\t\tif errors.Is(result.err, objectstore.ErrNotFound) {\n\t\t\tp.barriers.forwardProof(proof{epoch: result.barrierEpoch, position: result.Position - 1})\n\t\t}"},
		{"log/integrity/checker.go", " && position >= occupiedThrough", ""},
	}},
}
