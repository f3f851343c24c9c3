package main

// A member that trusts a deleted position applies a false entry, passes a false
// barrier, or waits forever for an object that its peers have announced.
const falseLog = "promise [123]|progress"

var skipMarkerCheck = substitution{"log/integrity/confirmation.go", "ChecksRetirement: c.mayFollowTruncation(position)", "ChecksRetirement: false"}

// addBlindTrust also removes the surveys and confirmations, which hide most effects of an invalid pin.
func addBlindTrust(substitutions []substitution) []substitution {
	return append(substitutions, skipMarkerCheck,
		substitution{"log/integrity/checker.go", "c.expireUnseenTail()", "c.tail.isVerified, c.scanner.dueAt = true, distantFuture"},
		substitution{"log/integrity/checker.go", "c.checkTailInvariants()", ""},
		substitution{"log/integrity/tail.go", " && !c.tail.hasExpiredSince(fetch.SentAt)", ""})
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

// recordPins keeps one file for each pin in the data directory, as release 0.1.2 did.
const recordPins = `recorded, _ := directory.FS().List(directory.Path())
	recorded = pinslices.DeleteFunc(pinslices.Sorted(pinslices.Values(recorded)), func(name string) bool { return !pinstrings.HasPrefix(name, "pins-") })
	for index, name := range recorded {
		_ = directory.FS().Remove(directory.GetPath(name))
		recorded[index] = pinstrings.ReplaceAll(name, "-", "/")
	}
	record := func(key string) {
		if file, err := directory.FS().Create(directory.GetPath(pinstrings.ReplaceAll(key, "/", "-")), ""); err == nil {
			_ = file.Close()
		}
	}
	`

var truncationBugs = []bug{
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
		"case len(result.body) == 0:", "case len(result.body) == 0:\n\t\tp.decide(s, logformat.Entry{Position: s.position})\n\tcase false:"}}},
	{"truncate-without-checkpoint", "promise 1|progress", []substitution{{"replica/maintenance/collector.go",
		"floor := c.findAgreedCheckpoint(c.reconciled).Position", "floor := c.config.Machine.Position()"}}},
	{"checkpoint-without-flush", "promise 1|progress", []substitution{
		{"state/mvcc/store.go", "if err := s.flushMemtables(); err != nil {\n\t\treturn err\n\t}\n\tif err := s.database.Checkpoint(", "if err := s.database.Checkpoint("},
		{"state/machine.go", "return stored.position, stored.hash, err", "return max(stored.position, m.Position()), m.Hash(), err"},
	}},
}
