package simulation

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// These restate how soon docs/guarantees.md says that a breach is noticed.
const (
	// lagDuration is longer than a member may go without seeing the tail before it surveys the log.
	lagDuration = 4 * time.Second
	// maxSelfTestInterval applies once for each member of a group.
	maxSelfTestInterval = 38 * time.Second
	maxConflictDelay    = 5 * time.Second
)

// mistake breaks an assumption about the store. It runs last in a seed, because
// members may stop after it. Unless it says otherwise, every answer must still be right.
type mistake struct {
	name string
	run  func(w *simulatedCluster, ctx context.Context)
}

func (m mistake) String() string { return cmp.Or(m.name, "none") }

func listMistakes() []mistake {
	return []mistake{
		{"deleted entry", func(w *simulatedCluster, ctx context.Context) { w.deleteEntries(ctx, false) }},
		{"expired entries", func(w *simulatedCluster, ctx context.Context) { w.deleteEntries(ctx, true) }},
		{"incomplete copy", (*simulatedCluster).deleteNewestEntries},
		{"deleted prefix", (*simulatedCluster).deletePrefix},
		{"wrong member record", (*simulatedCluster).storeWrongRecord},
		{"ignored create-only PUTs", (*simulatedCluster).ignoreCreateOnly},
	}
}

// guardMessages start the log messages that only a mistake may cause.
var guardMessages = []string{
	"ignoring a report of a committed log position",
	"members know different entries",
	strayMessage,
	"a log object that this member has applied",
	"replacing an incomplete checkpoint",
	"not serving until a running member",
	"deleting retirement markers",
}

const strayMessage = "a log object of another cluster"

func (w *simulatedCluster) checkLogMessage(p *process, message string) {
	if w.chains != nil && w.chains.hasStray && strings.HasPrefix(message, strayMessage) {
		return
	}
	if !w.mayGuardsFire && slices.ContainsFunc(guardMessages, func(start string) bool { return strings.HasPrefix(message, start) }) {
		w.failf(propertyNoFalseAlarm, "%s logged %q", p.name, message)
	}
}

// observeContradiction reports whether err is a contradiction, which ends the process.
func (w *simulatedCluster) observeContradiction(p *process, err error) bool {
	if _, isContradiction := errors.AsType[*objectstore.ContradictionError](err); !isContradiction || p.isCrashed.Load() {
		return false
	}
	if w.chains != nil && w.chains.hasDeletedEntries && errors.Is(err, replica.ErrRestoreRequired) {
		return true
	}
	if !w.mayMembersStop {
		w.failf(propertyNoFalseAlarm, "%s stopped: %v", p.name, err)
	}
	w.recorder.tracef("%s: %v", p.name, err)
	w.recorder.addCount("guard: "+w.scenario.Mistake.name, 1)
	p.hasFoundContradiction = true
	return true
}

func (w *simulatedCluster) runMistake(ctx context.Context) {
	for _, m := range w.members[1:] {
		m.start() // checkDurability has left them stopped.
	}
	w.checkProgress(ctx)
	// A PUT that lands after a deletion would fill the position, which no member can prevent.
	_ = w.Sleep(ctx, w.scenario.StoreFaults.MaxDelay) // The context never ends.
	w.recorder.tracef("mistake: %s", w.scenario.Mistake.name)
	w.scenario.Mistake.run(w, ctx)
}

// runClients runs the workload without faults.
func (w *simulatedCluster) runClients(ctx context.Context, duration time.Duration) {
	ctx, cancel := w.WithTimeout(ctx, duration)
	defer cancel()
	_ = scheduler.ForEach(ctx, w, w.scenario.ClientCount, w.scenario.ClientCount, func(ctx context.Context, index int) error {
		return newClient(w, index).runKeyOperations(ctx)
	})
}

// removeEntries deletes committed entries as an operator would.
func (w *simulatedCluster) removeEntries(firstPosition, lastPosition uint64) {
	w.mayGuardsFire, w.mayMembersStop = true, true
	for position := firstPosition; position <= lastPosition; position++ {
		if object, _ := w.bucket.Lookup(logformat.FormatKey(position)); len(object) > 0 {
			w.recorder.addCount("mistake: "+w.scenario.Mistake.name, 1)
			w.oracle.lostPositions[position] = true
			w.bucket.Remove(logformat.FormatKey(position))
		}
	}
}

// drawSlowNotFound often delays the 404 for a deleted entry, so that a survey ends between the request and its response.
func (w *simulatedCluster) drawSlowNotFound(operation simstore.Operation, key string) *simstore.Outcome {
	position, isEntry := logformat.ParseKey(key)
	if operation != simstore.OperationGet || !isEntry || !w.oracle.lostPositions[position] || !w.DrawChance(0.25) {
		return nil
	}
	return &simstore.Outcome{ResponseDelay: w.DrawDuration(0, 16*w.scenario.MedianLatency)}
}

// deleteEntries lets one member fall behind, and deletes one or all of the
// entries that it lacks and that a later entry proves.
func (w *simulatedCluster) deleteEntries(ctx context.Context, isRange bool) {
	target := chooseOne(w.Random, w.members...)
	w.runClients(ctx, time.Second)
	inject := chooseOne(w.Random, injectPause, injectPauseDuringSurvey, injectRestart((*member).wipe), injectRestart(stopCleanly), injectRestart(rollBackOrWipeDisk))
	inject(w, target, func() {
		w.runClients(ctx, lagDuration+w.DrawDuration(0, lagDuration))
		// A paused member may be about to send a PUT of a position that it knows to be in use.
		firstPosition, lastPosition := uint64(1), w.oracle.provenPosition
		if g := target.process.generation; g != nil && !target.process.isCrashed.Load() {
			firstPosition = g.Log().Status().Frontier + 1
		}
		// The running members, and the responses on the way to them, pass the proven position.
		w.runClients(ctx, lagDuration)
		if firstPosition > lastPosition {
			return
		}
		if !isRange {
			firstPosition = lastPosition - w.Random.Uint64N(min(lastPosition-firstPosition+1, 20))
			lastPosition = firstPosition
		}
		w.removeEntries(firstPosition, lastPosition)
	})
	w.runClients(ctx, 3*lagDuration)
}

// injectPauseDuringSurvey aims at the survey that follows an earlier pause.
func injectPauseDuringSurvey(w *simulatedCluster, target *member, wait func()) {
	injectPause(w, target, func() { _ = w.Sleep(context.Background(), lagDuration) }) // The context never ends.
	_ = w.Sleep(context.Background(), w.DrawDuration(0, 2*w.scenario.MedianLatency))
	injectPause(w, target, wait)
}

func rollBackOrWipeDisk(m *member) {
	if len(m.oldDisks) == 0 {
		m.wipe()
	} else {
		rollBackDisk(m)
	}
}

// deleteNewestEntries starts empty members on a bucket that lacks some of the newest entries.
// The only witness is a later entry, or the record of one member.
func (w *simulatedCluster) deleteNewestEntries(ctx context.Context) {
	w.runClients(ctx, time.Second)
	_ = w.Sleep(ctx, lagDuration) // The context never ends.
	for _, m := range w.members {
		stopCleanly(m)
	}
	_ = w.Sleep(ctx, lagDuration) // The context never ends.
	lastPosition := w.oracle.reference.getPosition()
	for _, key := range w.bucket.ListKeys("members/") {
		w.bucket.Remove(key)
	}
	if provenPosition := w.oracle.provenPosition; provenPosition > 0 && w.DrawChance(0.5) {
		w.removeEntries(provenPosition, provenPosition)
	} else {
		if w.DrawChance(0.5) {
			// The record of a member that was killed earlier still looks like that of a serving one.
			w.storeRecordOf(2, registry.Record{WrittenAt: w.bucket.Now().Add(-lagDuration), Progress: registry.Progress{IsReady: true}})
		}
		w.storeRecord(lastPosition)
		w.removeEntries(lastPosition-w.Random.Uint64N(min(lastPosition, 3)), lastPosition)
	}
	for _, m := range w.members {
		m.wipe()
		m.start()
	}
	w.runClients(ctx, 3*lagDuration)
}

// deletePrefix deletes every object, and may initialise another cluster. Every
// member must stop, and none may acknowledge a write that begins afterwards.
func (w *simulatedCluster) deletePrefix(ctx context.Context) {
	w.runClients(ctx, time.Second)
	w.mayGuardsFire, w.mayMembersStop, w.mayAnswersBeWrong = true, true, true
	w.recorder.addCount("mistake: "+w.scenario.Mistake.name, 1)
	for _, key := range w.bucket.ListKeys("") {
		w.bucket.Remove(key)
	}
	if w.DrawChance(0.5) {
		w.bucket.Set(cluster.IdentityKey, fmt.Appendf(nil, `{"cluster_id":"%d"}`, w.identity.ClusterID+1))
	}
	w.runClients(ctx, chooseOne(w.Random, 0, 2*time.Second))
	c := newClient(w, -1)
	for _, m := range w.members {
		proposal := command.Command{Put: c.newPut([]byte("key-0"))}
		c.nameOperation(&proposal)
		if m.process.call(ctx, c.newWrite(proposal)) {
			w.failf(propertyDetection, "%s acknowledged a write to a deleted prefix", m.process.name)
		}
	}
	w.waitUntil(ctx, propertyDetection, "all members stopped", func(context.Context) bool { return w.countRunningMembers() == 0 })
}

func (w *simulatedCluster) countRunningMembers() int {
	return len(slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m.process.hasFoundContradiction }))
}

func (w *simulatedCluster) storeRecord(position uint64) {
	w.storeRecordOf(1, registry.Record{IsStopped: true, WrittenAt: w.bucket.Now(), Progress: registry.Progress{AppliedPosition: position, DurablePosition: position}})
}

func (w *simulatedCluster) storeRecordOf(memberID uint64, record registry.Record) {
	record.FormatVersion, record.ClusterID, record.Member = 1, w.identity.ClusterID, registry.Member{ID: memberID, Name: "other"}
	body, err := json.Marshal(record)
	if err != nil {
		w.Fail(err)
	}
	w.bucket.Set(registry.FormatKey(memberID), body)
}

// storeWrongRecord requires the members to ignore one witness that the log does not confirm.
func (w *simulatedCluster) storeWrongRecord(ctx context.Context) {
	w.mayGuardsFire = true
	w.recorder.addCount("mistake: "+w.scenario.Mistake.name, 1)
	w.storeRecord(w.oracle.reference.getPosition() + chooseOne[uint64](w.Random, 1000, 1<<40))
	injectStoreOutage(w, nil, func() { w.runClients(ctx, lagDuration) })
	if len(w.members) > 1 {
		// A member must also start beside serving ones.
		w.checkProgress(ctx)
		injectRestart((*member).wipe)(w, w.members[0], func() {})
	}
	w.runClients(ctx, 3*lagDuration)
	w.checkProgress(ctx)
}

// ignoreCreateOnly requires every member to stop in time. Their answers until then may be wrong.
func (w *simulatedCluster) ignoreCreateOnly(ctx context.Context) {
	w.mayGuardsFire, w.mayMembersStop, w.mayAnswersBeWrong, w.bucket.IgnoresCreateOnly = true, true, true, true
	w.recorder.addCount("mistake: "+w.scenario.Mistake.name, 1)
	isLinked := w.scenario.HasPeers && !w.scenario.HasPermanentPeerFaults
	// The interval of a member's self-test was drawn for the group that it had then.
	deadline := w.Now() + time.Duration(len(w.members))*maxSelfTestInterval + maxConflictDelay
	for clientsEndAt := w.Now() + chooseOne(w.Random, 0, lagDuration); w.countRunningMembers() > 0; {
		if w.Now() < clientsEndAt {
			w.runClients(ctx, time.Second)
		} else {
			_ = w.Sleep(ctx, time.Second) // The context never ends.
		}
		overwrittenAt := w.oracle.firstOverwriteTime
		if w.Now() > deadline || isLinked && overwrittenAt != 0 && w.Now() > overwrittenAt+maxConflictDelay && w.countRunningMembers() == len(w.members) {
			w.failf(propertyDetection, "%d members run on a store that ignores create-only PUTs, and first overwrote an entry at %v", w.countRunningMembers(), overwrittenAt)
			return
		}
	}
}
