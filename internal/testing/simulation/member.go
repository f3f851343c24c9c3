package simulation

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// member is a name and a disk, on which one process after another runs.
type member struct {
	simulatedCluster *simulatedCluster
	record           registry.Member
	disk             *vfs.MemFS
	// oldDisks are copies of the disk from earlier crashes.
	oldDisks   []*vfs.MemFS
	process    *process
	startCount int
	outage     simstore.Outage
	// logOutages cut the member off from single log stores, by URL.
	logOutages map[string]simstore.Outage
	// onClaim, if set, is called whenever the member sends an entry to a log store.
	onClaim func()
	// missesFailovers drops the member's requests for registers and reports.
	missesFailovers bool
	// The response to a GET is delayed until slowReadsUntil.
	slowReadsUntil time.Duration
	// writeOutcome, if set, is the outcome of every mutation.
	writeOutcome *simstore.Outcome
	// isFaulted is set during a fault that stops, pauses or replaces the process.
	isFaulted bool
	// wasDiskDamaged permits storage errors, but no wrong answer.
	wasDiskDamaged bool
}

func newMember(w *simulatedCluster, index int) *member {
	name := fmt.Sprintf("member-%d", index)
	return &member{
		simulatedCluster: w,
		record:           registry.Member{ID: registry.DeriveMemberID(name), Name: name, Zone: fmt.Sprintf("zone-%d", index%w.scenario.ZoneCount)},
		logOutages:       map[string]simstore.Outage{},
		disk:             vfs.NewCrashableMem(),
	}
}

func (m *member) start() {
	m.startCount++
	m.process = startProcess(m)
	m.process.store.Link = m.getLink()
}

// crash ends the process. A power loss also drops all unsynced writes.
func (m *member) crash(isPowerLoss bool) {
	m.disk = copyDisk(m.disk, isPowerLoss)
	m.oldDisks = append(m.oldDisks, copyDisk(m.disk, false))
	m.process.crash()
}

func (m *member) wipe() {
	m.process.crash()
	m.replaceDisk()
}

func (m *member) replaceDisk() { m.disk = vfs.NewCrashableMem() }
