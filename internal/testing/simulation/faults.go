package simulation

import (
	"context"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	minClockRate = 0.5
	maxClockRate = 1.5
)

// fault is a disturbance that lasts for a time. inject starts it, calls wait,
// and ends it.
type fault struct {
	name string
	// isExclusive faults stop or pause their target, so they do not overlap on one member.
	isExclusive bool
	// canOutlastLog faults may continue until the log that their target needs is removed.
	canOutlastLog bool
	inject        func(w *simulatedCluster, target *member, wait func())
}

func (f fault) String() string { return f.name }

func listFaults() []fault {
	return []fault{
		{name: "crash", isExclusive: true, inject: injectRestart(func(m *member) { m.crash(false) })},
		{name: "power loss", isExclusive: true, inject: injectRestart(func(m *member) { m.crash(true) })},
		{name: "wipe", isExclusive: true, inject: injectRestart((*member).wipe)},
		{name: "old disk", isExclusive: true, inject: injectRestart(rollBackDisk)},
		{name: "crash during a disk write", isExclusive: true, inject: injectCrashDuringWrite},
		{name: "disk damage", isExclusive: true, inject: injectRestart(damageDisk)},
		{name: "clean stop", isExclusive: true, inject: injectRestart(stopCleanly)},
		{name: "pause", isExclusive: true, canOutlastLog: true, inject: injectPause},
		{name: "pause during a start", isExclusive: true, canOutlastLog: true, inject: injectPauseDuringStart},
		{name: "pause during a grant", isExclusive: true, inject: injectPauseDuringGrant},
		{name: "replacement of a paused member", isExclusive: true, canOutlastLog: true, inject: injectReplacement},
		{name: "clone of a running member", isExclusive: true, canOutlastLog: true, inject: injectClone},
		{name: "wipe of all members", inject: injectTotalWipe},
		{name: "clock rate", inject: injectClockRate},
		{name: "clock jump", inject: injectClockJump},
		{name: "store outage of one member", canOutlastLog: true, inject: injectMemberOutage},
		{name: "store outage", inject: injectStoreOutage},
		{name: dateJumpName, isExclusive: true, inject: injectDateJump},
		{name: "store refuses writes", inject: injectWriteOutage},
		{name: "store latency spike", inject: injectLatencySpike},
		{name: "slow store", inject: injectSlowStore},
		{name: "peer partition", inject: injectPartition},
	}
}

// injectFaults starts faults in group until ctx ends, which also ends them all.
func (w *simulatedCluster) injectFaults(ctx context.Context, group *scheduler.Group) error {
	for len(w.scenario.Faults) > 0 {
		if err := w.Sleep(ctx, w.DrawDuration(0, w.scenario.MaxFaultInterval)); err != nil {
			return err
		}
		chosen, target := chooseOne(w.Random, w.scenario.Faults...), chooseOne(w.Random, w.members...)
		duration := w.DrawDuration(0, w.scenario.MaxFaultDuration>>w.Random.IntN(3))
		group.Go(func() error {
			if chosen.isExclusive {
				if target.isFaulted {
					return nil
				}
				target.isFaulted = true
				defer func() { target.isFaulted = false }()
			}
			w.recorder.addCount("fault: "+chosen.name, 1)
			w.recorder.tracef("fault: %s at %s for %v", chosen.name, target.record.Name, duration)
			chosen.inject(w, target, func() {
				position := w.oracle.reference.getPosition()
				_ = w.Sleep(ctx, duration)
				if chosen.canOutlastLog && (w.scenario.IsTruncationFocused || w.DrawChance(0.5)) {
					w.waitForTruncation(ctx, position)
				}
			})
			return nil
		})
	}
	return nil
}

// waitForTruncation returns once the object after position, or one up to two
// segments later, has been deleted or overwritten.
func (w *simulatedCluster) waitForTruncation(ctx context.Context, position uint64) {
	position += 1 + w.Random.Uint64N(2*w.scenario.SegmentSize)
	for w.oracle.highestRemovedPosition < position && w.Sleep(ctx, 100*time.Millisecond) == nil {
		continue
	}
}

// drawTruncationFault makes the few requests that decide truncation fail, land late or list nothing
// more often than the others. It returns nil for a request that it leaves alone.
func (w *simulatedCluster) drawTruncationFault(operation simstore.Operation, key string) *simstore.Outcome {
	isRelevant := operation == simstore.OperationDelete || strings.HasPrefix(key, "pins/") || strings.HasPrefix(key, "retired/")
	if !isRelevant || !w.DrawChance(w.truncationFaultRate) {
		return nil
	}
	delay := w.DrawDuration(0, w.scenario.Duration>>w.Random.IntN(3))
	misleading := &simstore.Outcome{Err: simstore.ErrConnectionReset, CommitDelay: delay}
	if operation == simstore.OperationList {
		misleading = &simstore.Outcome{IsListingEmpty: true}
	}
	return chooseOne(w.Random,
		&simstore.Outcome{Err: simstore.ErrConnectionReset, DropRequest: true},
		misleading,
		&simstore.Outcome{ResponseDelay: delay / 8},
	)
}

func injectRestart(stop func(*member)) func(*simulatedCluster, *member, func()) {
	return func(_ *simulatedCluster, target *member, wait func()) {
		stop(target)
		wait()
		target.start()
	}
}

func rollBackDisk(m *member) {
	m.crash(false)
	m.disk = copyDisk(chooseOne(m.simulatedCluster.Random, m.oldDisks...), false)
}

func stopCleanly(m *member) {
	m.process.stop()
	_ = m.process.exited.Wait(context.Background()) // The context never ends.
}

func injectPause(_ *simulatedCluster, target *member, wait func()) {
	target.process.Pause()
	wait()
	target.process.Resume()
}

// injectPauseDuringStart aims at the time between a member's choice of a state
// and its first pins. Later, the pins that it already holds protect it.
func injectPauseDuringStart(w *simulatedCluster, target *member, wait func()) {
	stopCleanly(target)
	target.start()
	_ = w.Sleep(context.Background(), w.DrawDuration(0, 4*w.scenario.MedianLatency)) // The context never ends.
	injectPause(w, target, wait)
}

// injectReplacement starts a second process with the same name on an empty
// disk, as an orchestrator does, and then lets the first one run beside it.
func injectReplacement(_ *simulatedCluster, target *member, wait func()) {
	replaced := target.process
	replaced.Pause()
	target.replaceDisk()
	target.startDuplicate()
	wait()
	replaced.Resume()
	wait()
	replaced.crash()
}

func injectTotalWipe(w *simulatedCluster, _ *member, _ func()) {
	for _, m := range w.members {
		if !m.isFaulted {
			m.wipe()
			m.start()
		}
	}
}

func injectClockRate(w *simulatedCluster, target *member, wait func()) {
	process, rate := target.process, minClockRate+w.Random.Float64()*(maxClockRate-minClockRate)
	w.checker.leases.maxClockRate = max(w.checker.leases.maxClockRate, rate)
	process.SetClockRate(rate)
	wait()
	process.SetClockRate(1)
}

func injectClockJump(w *simulatedCluster, target *member, _ func()) {
	distance := w.DrawDuration(0, time.Minute>>w.Random.IntN(8))
	w.checker.leases.totalClockJump += distance
	target.process.JumpClock(distance)
}

func (w *simulatedCluster) drawOutage() simstore.Outage {
	return chooseOne(w.Random, simstore.OutageRefuse, simstore.OutageDropRequests, simstore.OutageDropResponses)
}

func injectMemberOutage(w *simulatedCluster, target *member, wait func()) {
	target.outage = w.drawOutage()
	wait()
	target.outage = simstore.OutageNone
}

func injectStoreOutage(w *simulatedCluster, _ *member, wait func()) {
	w.bucket.Outage = w.drawOutage()
	wait()
	w.bucket.Outage = simstore.OutageNone
}

func (w *simulatedCluster) drawWriteOutcome() *simstore.Outcome {
	return chooseOne(w.Random, &simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}, &simstore.Outcome{DropRequest: true, DropResponse: true})
}

// injectWriteOutage fails the mutations of target, or of all members, and answers their reads.
func injectWriteOutage(w *simulatedCluster, target *member, wait func()) {
	outcome := w.drawWriteOutcome()
	targets := chooseOne(w.Random, w.members, []*member{target})
	for _, m := range targets {
		m.writeOutcome = outcome
	}
	wait()
	for _, m := range targets {
		m.writeOutcome = nil
	}
}

const dateJumpName = "store date jump"

// injectDateJump restarts target meanwhile, because only a starting member takes the date unconfirmed.
func injectDateJump(w *simulatedCluster, target *member, wait func()) {
	offset := chooseOne(w.Random, 5*time.Minute, 8*time.Hour, 365*24*time.Hour)
	if w.oracle.reference.hasAgeClock && w.identity.ClusterID%3 == 0 {
		offset *= -1
	}
	w.setDateOffset(offset)
	injectRestart(func(m *member) { m.crash(false) })(w, target, func() {})
	wait()
	w.setDateOffset(0)
}

// setDateOffset delays a backward step until the restore from a memory snapshot, if any, is over. The step would
// hide the gap in the store's dates, which is the only sign of the restore. See journal/memory-snapshots.md.
func (w *simulatedCluster) setDateOffset(offset time.Duration) {
	for w.scenario.HasMemorySnapshot && !w.hasRestoredSnapshot && offset < w.bucket.Faults.DateOffset {
		_ = w.Sleep(context.Background(), 100*time.Millisecond) // injectMemorySnapshot ends with the scenario.
	}
	w.bucket.Faults.DateOffset = offset
}

// injectLatencySpike delays many requests at once, so that they overtake each other.
func injectLatencySpike(w *simulatedCluster, _ *member, wait func()) {
	w.bucket.Faults.SlowRequest, w.bucket.Faults.SlowResponse = 0.2, 0.2
	wait()
	w.bucket.Faults.SlowRequest, w.bucket.Faults.SlowResponse = w.scenario.StoreFaults.SlowRequest, w.scenario.StoreFaults.SlowResponse
}

// injectSlowStore raises the latency of all requests to around the timeout of the tail check.
func injectSlowStore(w *simulatedCluster, _ *member, wait func()) {
	delay := w.DrawDuration(500*time.Millisecond, 3500*time.Millisecond)
	w.bucket.DrawLatency = func() time.Duration { return delay + w.scenario.drawLatency(w.Random) }
	wait()
	delay = 0
}

func injectPartition(w *simulatedCluster, target *member, wait func()) {
	w.cutPeerLinks(target)
	wait()
	w.network.RestoreLinks()
}

// cutPeerLinks cuts the links from target, to target, both, or random ones.
func (w *simulatedCluster) cutPeerLinks(target *member) {
	isCut := chooseOne(w.Random,
		func(sender, _ *member) bool { return sender == target },
		func(_, receiver *member) bool { return receiver == target },
		func(sender, receiver *member) bool { return sender == target || receiver == target },
		func(_, _ *member) bool { return w.DrawChance(0.5) },
	)
	for _, sender := range w.members {
		for _, receiver := range w.members {
			if isCut(sender, receiver) {
				w.network.CutLink(sender.record.ID, receiver.record.ID)
			}
		}
	}
}
