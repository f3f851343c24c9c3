package main

import (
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

// getFirstSeed selects the seeds with followers for the bugs in their code.
func (b bug) getFirstSeed() uint64 {
	if strings.HasPrefix(b.name, "follower-") {
		return simulation.FirstFleetSeed
	}
	return 1
}

// A member that trusts a deleted position applies a false entry, passes a false
// barrier, or waits forever for an object that its peers have announced.
const falseLog = "promise [123]|progress"

var skipMarkerCheck = substitution{"log/confirmation.go", "checksRetirement: p.mayFollowTruncation(s)", "checksRetirement: false"}

// addBlindTrust also removes the surveys and confirmations, which hide most effects of an invalid pin.
func addBlindTrust(substitutions []substitution) []substitution {
	return append(substitutions, skipMarkerCheck,
		substitution{"log/log.go", "p.expireTailCheck()", "p.tail.isVerified, p.tail.surveyAt = true, distantFuture"},
		substitution{"log/fetch.go", " && !p.tail.hasExpiredSince(result.sentAt)", ""})
}

var ignorePins = substitution{"log/retention/collector.go", "; !isPinned {", "; !isPinned || true {"}

// addMissedPins sets up the runs in which only the marker checks prevent a wrong entry: the collector ignores pins, the
// retention is 10 s, and claims land after the truncation. A member may then find a gap and restore, so guards may fire.
func addMissedPins(substitutions ...substitution) []substitution {
	const directory = "testing/simulation/"
	return append(substitutions, ignorePins,
		substitution{directory + "scenario.go", "if random.IntN(5) == 0 {\n\t\ts.focusOnTruncation(random)", `if true {
			s.focusOnTruncation(random)
			s.LogRetention, s.Duration, s.MaxFaultDuration, s.MaxThinkTime = 10*second, time.Minute, 30*second, 2*second
			s.StoreFaults = simstore.Faults{LateCommit: 0.002, SlowRequest: 0.005, MaxDelay: time.Minute}`},
		substitution{directory + "faults.go", "isRelevant :=",
			`if operation == simstore.OperationCreate && strings.HasPrefix(key, "log/") && w.bucket.Faults.LateCommit > 0 && w.DrawChance(0.3) {
				return &simstore.Outcome{Err: simstore.ErrConnectionReset, CommitDelay: w.DrawDuration(12*time.Second, 20*time.Second)}
			}
			isRelevant :=`},
		substitution{directory + "mistakes.go", "if !w.mayMembersStop {", "if true {\n\t\treturn true\n\t} else {"},
		substitution{directory + "mistakes.go", "if !w.mayGuardsFire &&", "if false &&"})
}

const falseAlarm = "no guard fires"

// recordPins keeps one file for each pin in the data directory, as release 0.1.2 did.
const recordPins = `recorded, _ := directory.fs.List(directory.path)
	recorded = pinslices.DeleteFunc(pinslices.Sorted(pinslices.Values(recorded)), func(name string) bool { return !pinstrings.HasPrefix(name, "pins-") })
	for index, name := range recorded {
		_ = directory.fs.Remove(directory.getPath(name))
		recorded[index] = pinstrings.ReplaceAll(name, "-", "/")
	}
	record := func(key string) {
		if file, err := directory.fs.Create(directory.getPath(pinstrings.ReplaceAll(key, "/", "-")), ""); err == nil {
			_ = file.Close()
		}
	}
	`

// requiredMistakes selects the seeds for the bugs that only an operator's mistake reveals.
var requiredMistakes = map[string]string{
	"claim-before-survey":          "entr",
	"probe-before-survey":          "entr",
	"missing-entry-counts-as-tail": "copy",
	"trust-tail-after-pause":       "expired entries",
	"ignore-later-entries":         "copy",
	"ignore-member-records":        "copy",
	"skip-periodic-self-test":      "create-only",
	"ignore-second-winner":         "create-only",
	// After a mistake, addBlindTrust alone would fail.
	"skip-retirement-check-after-pin":         "none",
	"use-unconfirmed-pin":                     "none",
	"delete-pinned-segment":                   "none",
	"release-pins-recorded-in-data-directory": "none",
}

var bugs = []bug{
	// Claims.
	{"412-counts-as-success", "promise [12]", []substitution{{"log/claim.go",
		"case result.err == nil:\n\t\tp.acceptResponse(", "case isAnswer:\n\t\tp.acceptResponse("}}},
	{"unknown-outcome-counts-as-success", "promise [12]", []substitution{{"log/claim.go",
		"case result.err == nil:\n\t\tp.acceptResponse(", "case result.err == nil || !isAnswer:\n\t\tp.acceptResponse("}}},
	{"acknowledge-before-hole-is-filled", "promise [12]", []substitution{{"log/fetch.go",
		"case isVacant:\n\t\tif !s.wasVacant",
		"case isVacant && s.position < p.frontier:\n\t\tp.decide(s, Entry{Position: s.position})\n\tcase isVacant:\n\t\tif !s.wasVacant"}}},
	{"never-fill-holes", "progress", []substitution{{"log/claim.go",
		"if !s.isPassed ||", "if true || !s.isPassed ||"}}},
	{"ignore-request-limits", "request budget", []substitution{{"log/budget.go",
		"if !p.isDue(limiter.ComputeReadyTime(spacing)) {", "if false {"}}},

	// Peers.
	{"announce-before-response", "promise [12]", []substitution{{"log/claim.go",
		"p.broadcast(notice)", "p.broadcast(notice)\n\tp.announce(request.entry)"}}},
	{"assemble-entry-with-missing-batches", "promise 2", []substitution{
		{"log/share.go", "if !isComplete {", "if !isComplete && false {"},
		{"log/share.go", "== m.checksum {", "== m.checksum || !isComplete {\n\t\tentry.Checksum = m.checksum"},
	}},
	{"any-candidate-matches", "promise [12]", []substitution{{"log/candidate.go",
		"bytes.HasPrefix(s.objectPrefix, fingerprint)", "bytes.HasPrefix(s.objectPrefix, fingerprint[:0])"}}},
	{"heartbeat-serves-as-barrier", "promise [35]", []substitution{{"log/share.go",
		"sender.canClaim = m.canClaim", "sender.canClaim = m.canClaim\n\tp.barriers.addProof(p.sealEpoch(), m.committed)"}}},
	{"peer-batch-serves-as-token", "promise [35]", []substitution{{"log/protocol.go",
		"if entry.Batches[index].IsOwn {", "if !pooled.isOwn {\n\t\t\tp.barriers.addProof(p.barriers.sealedEpoch, s.position-1)\n\t\t} else {"}}},

	// Followers.
	{"follower-takes-parent-report-as-barrier", "promise [35]", []substitution{{"log/upstream.go",
		"p.requestEntries(sender.ID, m.committed)", "p.barriers.addProof(p.sealEpoch(), m.committed)"}}},
	{"follower-is-told-of-claim-as-entry", "promise [12]", []substitution{{"log/claim.go",
		"p.broadcast(notice)", "p.broadcast(notice)\n\tp.downstream.observeEntry(request.entry)"}}},
	{"follower-proof-from-earlier-evidence", "promise [35]", []substitution{{"log/prober.go",
		"reader.epoch > proof.epoch || ", "reader.epoch > proof.epoch && !p.role.isFollower || "}}},
	{"follower-never-joins-core", "progress", []substitution{{"log/share.go",
		"p.isCoreNeeded() {", "false {"}}},
	{"follower-batches-are-dropped", "progress", []substitution{{"log/open.go",
		"batches = p.adoptSubmissions(batches, target)", "p.adoptSubmissions(nil, 0)\n\tp.pool.removeBatches(func(b *pooledBatch) bool { return b.isAdopted })"}}},

	// Reads.
	{"reuse-probe-sent-before-read", "promise [35]", []substitution{{"log/fetch.go",
		"addProof(result.barrierEpoch,", "addProof(p.sealEpoch(),"}}},
	{"reuse-token-cut-before-read", "promise [35]", []substitution{{"log/protocol.go",
		"addProof(pooled.barrierEpoch,", "addProof(p.sealEpoch(),"}}},
	{"read-before-barrier-is-applied", "promise 3", []substitution{{"log/barrier.go",
		"proof.position <= p.committed && ", ""}}},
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
		"addProof(request.epoch,", "addProof(p.sealEpoch(),"}}},
	// The next two also drop the requester's own check of the position, which hides most cases.
	// Epochs as request IDs, where a later one covers an earlier one, are correct within one process.
	{"shared-proof-for-other-incarnation", "promise [35]", []substitution{
		{"log/proberequest.go", "id: p.random.Uint64()", "id: b.sealedEpoch"},
		{"log/proberequest.go", "request.id == m.requestID", "request.id <= m.requestID"},
		{"log/proberequest.go", " || m.position < request.occupiedThrough", ""},
	}},
	{"shared-proof-without-pin", "promise [35]", []substitution{
		{"log/fetch.go", "if !p.pins.isPinned(result.position) {", "if !p.pins.isPinned(result.position) {\n\t\tif errors.Is(result.err, objectstore.ErrNotFound) {\n\t\t\tp.forwardProof(proof{epoch: result.barrierEpoch, position: result.position - 1})\n\t\t}"},
		{"log/proberequest.go", " || m.position < request.occupiedThrough", ""},
	}},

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
	{"self-test-error-counts-as-evidence", falseAlarm, []substitution{{"objectstore/selftest.go",
		"[]byte(\"second\")); {\n\tcase err == nil:", "[]byte(\"second\")); {\n\tcase !errors.Is(err, ErrExists):"}}},
	{"audit-ignores-truncation", falseAlarm, []substitution{{"log/audit.go",
		"case isRetired:", "case isRetired && false:"}}},
	{"name-predecessor-before-upgrade", "promise 2", []substitution{{"replica/guards.go",
		">= command.FeatureBoundedApply", ">= command.FeatureDeferredDeletion"}}},

	// Truncation and checkpoints.
	{"skip-retirement-check-after-pin", falseLog, addBlindTrust([]substitution{
		{"log/retention/pins.go", "\tif isRetired {", "\tif isRetired = false; isRetired {"},
	})},
	{"use-unconfirmed-pin", falseLog, addBlindTrust([]substitution{{"log/retention/pins.go",
		"err := p.config.Store.Put(ctx, key, nil)", "_ = p.config.Store.Put(ctx, key, nil)\n\t\tvar err error"}})},
	// The simulated retention is too short for the marker checks to hide this one.
	{"delete-pinned-segment", falseLog, []substitution{ignorePins}},
	{"skip-marker-check-after-missed-pin", "promise 2 .* applied an entry", addMissedPins(skipMarkerCheck)},
	{"release-pins-recorded-in-data-directory", falseLog, []substitution{
		{"log/retention/pins.go", "type PinsConfig struct {", "type PinsConfig struct {\n\tRecord func(string)\n\tRecorded []string"},
		{"log/retention/pins.go", "return &Pins{", "return &Pins{releasedKeys: config.Recorded,"},
		{"log/retention/pins.go", "p.validKeys[segment] = key\n\treturn true", "p.validKeys[segment] = key\n\tp.config.Record(key)\n\treturn true"},
		{"replica/recovery/manager.go", "\"sync\"", "pinslices \"slices\"\n\tpinstrings \"strings\"\n\t\"sync\""},
		{"replica/recovery/manager.go", "m.pins = retention.NewPins(retention.PinsConfig{", recordPins + "m.pins = retention.NewPins(retention.PinsConfig{Record: record, Recorded: recorded, "},
	}},
	{"tombstone-counts-as-empty-entry", "promise 2", []substitution{{"log/fetch.go",
		"case len(result.body) == 0:", "case len(result.body) == 0:\n\t\tp.decide(s, Entry{Position: s.position})\n\tcase false:"}}},
	{"truncate-without-checkpoint", "promise 1|progress", []substitution{{"replica/recovery/collection.go",
		"floor := c.findAgreedCheckpoint(c.reconciled).Position", "floor := c.machine.Position()"}}},
	{"checkpoint-without-flush", "promise 1|progress", []substitution{
		{"state/mvcc/store.go", "if err := s.flushMemtables(); err != nil {\n\t\treturn err\n\t}\n\tif err := s.database.Checkpoint(", "if err := s.database.Checkpoint("},
		{"state/machine.go", "return stored.position, stored.hash, err", "return max(stored.position, m.Position()), m.Hash(), err"},
	}},

	// Apply.
	{"skip-batch-deduplication", "promise 4", []substitution{{"state/apply.go",
		"batch.Sequence, batch.ExpiresAt):", "batch.Sequence, batch.ExpiresAt) && false:"}}},
	{"skip-request-id-deduplication", "promise 4", []substitution{{"state/requests.go",
		"if found {\n\t\ta.isRepeat", "if found && false {\n\t\ta.isRepeat"}}},
	{"ignore-failed-comparison", "promise [24]", []substitution{{"state/txn.go",
		"q.path = append(q.path, succeeded)", "succeeded = true\n\tq.path = append(q.path, succeeded)"}}},

	// Leases.
	{"expire-lease-unconditionally", "promise 2", []substitution{{"state/leases.go",
		" || lease.RenewedPosition > expiry.Position", ""}}},
	{"renewal-keeps-old-timer", "lease safety", []substitution{{"replica/lease/timers.go",
		"t.RenewedPosition == change.RenewedPosition && ", ""}}},
	{"outage-counts-toward-ttl", "lease safety", []substitution{{"replica/lease/serving.go",
		"c.isServing = c.isServing && !c.isSuspended(now)", "c.isServing = c.advancedAt != 0"}, {"replica/lease/serving.go", "unnoticedOutage+lastAnswerDelay+pollInterval)", "0)"}}},
	{"report-full-ttl-after-slow-renewal", "lease safety", []substitution{{"replica/lease/remaining.go",
		"ttl-int64(lostSeconds)", "ttl-0*int64(lostSeconds)"}}},
	{"count-reported-ttl-from-apply", "lease safety", []substitution{{"replica/lease/timers.go",
		"change, boundCommitTime(change.Lease)", "change, s.serving.advancedAt"}}},
	{"ignore-vacancies", "lease expiry", []substitution{{"replica/lease/remaining.go",
		"candidate.At > b.reached.At {", "b.reached.At == unknownTime {"}, {"replica/lease/remaining.go", "if now-bound <= maxVacancyAge+responseMargin ||", "if true ||"}}},
	{"restart-grace-period-after-each-stall", "lease expiry", []substitution{{"replica/lease/serving.go",
		"min(grace.start, end)+min(grace.length, ttl)", "grace.start+min(maxGracePeriod, ttl)"}}},
	{"probe-store-with-reads-alone", "lease safety", []substitution{{"replica/lease/expirer.go",
		"case e.propose(ctx, command.Command{LeaseExpire: &command.LeaseExpire{}}):", "case e.callStore(ctx, e.config.Barrier):"}}},
}
