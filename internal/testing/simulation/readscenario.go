package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simnetwork"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	readersPerMember = 2
	// stoppedClockRate is the lowest rate that the scheduler supports.
	stoppedClockRate     = 0.01
	replayedMessageCount = 64
	maxReplayDelay       = 4 * time.Second
	replayedAnswerRate   = 0.5
)

// addBusyReaders makes every member spend its share of the GET budget, which is
// when members share their probes.
func (s *scenario) addBusyReaders(random *rand.Rand) {
	s.HasBusyReaders, s.Tuning.PutBudget = true, chooseOne(random, 30, 100)
	s.MedianLatency = max(s.MedianLatency, 30*time.Millisecond)
	if s.IsTruncationFocused {
		// A stopped clock breaks the assumptions of leases and of the other faults' checks.
		s.HasMemorySnapshot, s.Faults, s.TruncationFaultRate, s.Duration = true, nil, 0, 20*time.Second
		s.StoreFaults, s.NetworkFaults = simstore.Faults{}, simnetwork.Faults{}
		// The restored process must probe for a request before its first response or any heartbeat warns it.
		s.MemberCount, s.Tuning.PutBudget, s.MedianLatency = 3, 100, 50*time.Millisecond
		s.ClientCount, s.SplitLatency = 6, true
	}
}

// startBusyReaders also starts the restore from a memory snapshot.
func (w *simulatedCluster) startBusyReaders(ctx context.Context, group *scheduler.Group) {
	if !w.scenario.HasBusyReaders {
		return
	}
	for _, m := range w.members {
		for range readersPerMember {
			group.Go(func() error { return w.runBarriers(ctx, m) })
		}
	}
	if w.scenario.HasMemorySnapshot {
		group.Go(func() error { return w.injectMemorySnapshot(ctx) })
	}
}

func (w *simulatedCluster) runBarriers(ctx context.Context, m *member) error {
	passBarrier := func(ctx context.Context, g *generation) bool {
		start := w.checker.startRequest()
		if g.Barrier(ctx) == nil && !g.process.isCrashed.Load() {
			w.checker.checkBarrier(g, start)
		}
		return true
	}
	for {
		if err := w.Sleep(ctx, w.DrawDuration(0, w.scenario.MedianLatency/2)); err != nil {
			return err
		}
		callContext, cancel := w.WithTimeout(ctx, 4*w.scenario.MedianLatency)
		m.process.call(callContext, passBarrier)
		cancel()
	}
}

// injectMemorySnapshot stops the prober and its clock, deletes its pins as the original
// process would, and resumes it once the log that it trusts has been deleted.
func (w *simulatedCluster) injectMemorySnapshot(ctx context.Context) error {
	defer func() { w.hasRestoredSnapshot = true }()
	if err := w.Sleep(ctx, w.DrawDuration(3*time.Second, 5*time.Second)); err != nil {
		return err
	}
	target := w.members[0]
	for _, m := range w.members {
		if m.record.ID < target.record.ID {
			target = m
		}
	}
	process := target.process
	w.recorder.addCount("fault: memory snapshot", 1)
	w.recorder.tracef("fault: memory snapshot of %s", process.name)
	process.Pause()
	process.SetClockRate(stoppedClockRate)
	for _, sender := range w.members {
		w.network.CutLink(sender.record.ID, target.record.ID)
	}
	// The requests in flight end first, because the original would have waited for them.
	_ = w.Sleep(ctx, 3*time.Second) // The scenario outlasts the fault.
	for _, key := range process.pinKeys {
		w.bucket.Remove(key)
	}
	// A member notices only a gap in the store's dates that exceeds MaxClockStep.
	_ = w.Sleep(ctx, objectstore.MaxClockStep)

	// A false proof does harm only if its requester lags, and the restored process has no news of the log.
	others := slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m == target })
	w.network.CutLink(others[1].record.ID, others[0].record.ID)
	others[0].outage = simstore.OutageDropRequests
	_ = w.Sleep(ctx, w.DrawDuration(300*time.Millisecond, 900*time.Millisecond))
	w.network.RestoreLinks()
	w.network.CutLink(others[1].record.ID, others[0].record.ID)
	w.network.CutLink(others[1].record.ID, target.record.ID)
	w.network.Faults.Loss = 0.4
	process.SetClockRate(1)
	process.Resume()
	err := w.Sleep(ctx, 300*time.Millisecond)
	w.network.RestoreLinks()
	others[0].outage = simstore.OutageNone
	return err
}

// receivedMessage is a peer message that the network may deliver again.
type receivedMessage struct {
	senderID uint64
	data     []byte
}

func (p *process) recordMessage(senderID uint64, data []byte) {
	if p.simulatedCluster.scenario.HasBusyReaders {
		p.recentMessages = p.recentMessages[max(len(p.recentMessages)+1-replayedMessageCount, 0):]
		p.recentMessages = append(p.recentMessages, receivedMessage{senderID, slices.Clone(data)})
	}
}

// replayMessages delivers late duplicates of the last messages of previous to its successor p.
func (p *process) replayMessages(previous *process) {
	p.earlierMessages = previous.recentMessages
	for _, message := range previous.recentMessages {
		p.scheduleReplay(message, p.simulatedCluster.DrawDuration(0, maxReplayDelay))
	}
}

// replayAnswer follows a message of p to receiverID. While the faults last, it sometimes answers
// at once with a message that the previous process got from that member.
func (p *process) replayAnswer(receiverID uint64) {
	w := p.simulatedCluster
	if len(p.earlierMessages) == 0 || w.Now() >= w.scenario.Duration || !w.DrawChance(replayedAnswerRate) {
		return
	}
	if message := chooseOne(w.Random, p.earlierMessages...); message.senderID == receiverID {
		p.scheduleReplay(message, 0)
	}
}

func (p *process) scheduleReplay(message receivedMessage, delay time.Duration) {
	p.simulatedCluster.AfterFunc(delay, func() {
		if !p.isCrashed.Load() && p.generation != nil {
			p.generation.Log().Receive(message.senderID, message.data)
		}
	})
}
