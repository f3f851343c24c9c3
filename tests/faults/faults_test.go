package faults

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var rangeKeyCount = flag.Int("range-keys", 20_000, "number of keys in the range that is filled and deleted")

type member = testcluster.Member

// fault injects a failure, waits for the progress that is promised during it, and ends it.
type fault struct {
	name   string
	inject func(f *fixture, target *member, others []*member)
}

var processFaults = []fault{
	{"kill a member", func(f *fixture, target *member, others []*member) {
		target.Kill()
		f.waitForWrites(others...)
		f.startMembers(target)
	}},
	{"stop a member", func(f *fixture, target *member, others []*member) {
		target.Stop()
		f.waitForWrites(others...)
		f.startMembers(target)
	}},
	{"pause all members but one", func(f *fixture, target *member, others []*member) {
		f.runWhilePaused(others, func() { f.waitForWrites(target) })
	}},
	{"wipe a zone", func(f *fixture, target *member, others []*member) {
		survivors := slices.DeleteFunc(others, func(other *member) bool { return other.Zone == target.Zone })
		zone := slices.DeleteFunc(slices.Clone(f.Members), func(other *member) bool { return other.Zone != target.Zone })
		applyToAll(zone, (*member).Wipe)
		f.waitForWrites(survivors...)
		f.startMembers(zone...)
	}},
	{"run two members under one name", func(f *fixture, target *member, others []*member) {
		flags := target.ServeFlags
		target.Kill()
		target.ServeFlags = slices.Concat(flags, []string{"--name", others[0].Name})
		f.startMembers(target)
		time.Sleep(drawFaultDuration())
		f.waitForWrites(f.Members...)
		target.Kill()
		target.ServeFlags = flags
		f.startMembers(target)
	}},
	{"kill all members", func(f *fixture, _ *member, _ []*member) {
		applyToAll(f.Members, (*member).Kill)
		f.startMembers(f.Members...)
	}},
	{"wipe all members", func(f *fixture, _ *member, _ []*member) {
		applyToAll(f.Members, (*member).Kill)
		applyToAll(f.Members, (*member).Wipe)
		f.startMembers(f.Members...)
	}},
}

var truncationFaults = []fault{
	{"pause a member across a truncation", func(f *fixture, target *member, others []*member) {
		restoreCount := f.countRestores(target)
		target.Pause()
		// Otherwise peer messages queue in the member's sockets, and carry it past its pins and the truncation.
		f.CutFromPeers(target)
		defer f.HealPeerLinks()
		f.waitForTruncation()
		// Only the store can tell the member what it has missed.
		f.runWhilePaused(others, func() {
			target.Resume()
			testassert.WaitUntil(f.t, target.Name+" restores", func() bool { return f.countRestores(target) > restoreCount })
			f.waitForWrites(target)
		})
	}},
	{"restart a member on a disk from before a truncation", func(f *fixture, target *member, _ []*member) {
		oldDirectory := filepath.Join(f.t.TempDir(), "old")
		target.Kill()
		require.NoError(f.t, os.CopyFS(oldDirectory, os.DirFS(target.DataDirectory)))
		f.startMembers(target)
		f.waitForTruncation()
		target.Wipe()
		require.NoError(f.t, os.Rename(oldDirectory, target.DataDirectory))
		f.startMembers(target)
	}},
	{"cut a member off from the store across a truncation", func(f *fixture, target *member, _ []*member) {
		f.runWithStoreFaults(cutFromStore(target), f.waitForTruncation)
	}},
}

var networkFaults = []fault{
	{"cut a member off from its peers", func(f *fixture, target *member, _ []*member) {
		f.CutFromPeers(target)
		f.waitThenHealPeerLinks()
	}},
	{"cut all peer links", func(f *fixture, _ *member, _ []*member) {
		f.CutFromPeers(f.Members...)
		f.waitThenHealPeerLinks()
	}},
	{"cut peer links in one direction", func(f *fixture, target *member, others []*member) {
		for _, other := range others[1:] {
			f.CutPeerLink(target, other)
			f.CutPeerLink(other, others[0])
		}
		f.waitThenHealPeerLinks()
	}},
	{"cut a member off from its peers and the store", func(f *fixture, target *member, others []*member) {
		f.CutFromPeers(target)
		f.runWithStoreFaults(cutFromStore(target), func() {
			time.Sleep(drawFaultDuration())
			f.waitForWrites(others...)
		})
		f.HealPeerLinks()
	}},
	{"cut all members off from the store", func(f *fixture, _ *member, _ []*member) {
		require.NoError(f.t, f.recorder.RunStoreOutage(f.t.Context(), f.store, 2*drawFaultDuration()))
	}},
	{"fail store requests", func(f *fixture, _ *member, _ []*member) {
		f.runWithStoreFaults(AddRequestFailures, func() {
			time.Sleep(drawFaultDuration())
			f.waitForWrites(f.Members...)
		})
	}},
}

func drawFaultDuration() time.Duration { return time.Second/2 + rand.N(2*time.Second) }

func applyToAll(members []*member, action func(*member)) {
	for _, member := range members {
		action(member)
	}
}

func cutFromStore(target *member) func(*devstore.Faults) {
	return func(faults *devstore.Faults) {
		faults.Outages = map[string]devstore.Failure{target.Name: DrawFailure()}
	}
}

func (f *fixture) runWhilePaused(members []*member, run func()) {
	applyToAll(members, (*member).Pause)
	defer applyToAll(members, (*member).Resume)
	run()
}

// waitThenHealPeerLinks requires every member to serve before the links are healed.
func (f *fixture) waitThenHealPeerLinks() {
	time.Sleep(drawFaultDuration())
	f.waitForWrites(f.Members...)
	f.HealPeerLinks()
}

func TestEachFault(t *testing.T) {
	for name, faults := range map[string][]fault{"process": processFaults, "truncation": truncationFaults, "network": networkFaults} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, 4, 250, historycheck.Keys, historycheck.Locks)
			defer f.checkHistory()
			testassert.WaitUntil(f.t, "the workload has run", func() bool { return f.recorder.highestRevision.Load() > 200 })
			for _, fault := range faults {
				f.runFault(fault)
			}
		})
	}
}

// selectFaults returns the faults with the given names.
func selectFaults(t *testing.T, names ...string) []fault {
	selected := slices.DeleteFunc(slices.Concat(processFaults, truncationFaults, networkFaults), func(f fault) bool { return !slices.Contains(names, f.name) })
	require.Len(t, selected, len(names))
	return selected
}

// TestRangeDeletions begins each fault just after a large deletion, while members may still be working on it.
func TestRangeDeletions(t *testing.T) {
	f := startFixture(t, 3, 150, historycheck.Keys, historycheck.RangeDeletions)
	defer f.checkHistory()
	for _, fault := range selectFaults(t, "kill all members", "wipe a zone", "pause all members but one", "wipe all members") {
		f.waitForMore("operations", 250, func(h *historycheck.History) int { return len(h.Operations) })
		f.waitForMore("large deletions", 1, func(h *historycheck.History) int { return h.Ranges.CountLargeDeletions() })
		f.runFault(fault)
	}
}

func TestRevocations(t *testing.T) {
	f := startFixture(t, 3, 200, historycheck.Access)
	defer f.checkHistory()
	for _, fault := range selectFaults(t, "pause all members but one", "kill all members", "wipe all members",
		"restart a member on a disk from before a truncation", "cut all peer links", "cut a member off from its peers and the store") {
		f.waitForMore("users", administratorCount, func(h *historycheck.History) int { return len(h.Rights) })
		f.runFault(fault)
	}
}
