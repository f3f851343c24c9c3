package simulation

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simadmission"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// FirstCappedSeed and the further seeds below FirstDownloadSeed limit the bandwidth of each member.
const FirstCappedSeed = 2_000_000_000

const propertyRecovery property = "overload ends with its cause"

const (
	// overloadRecoveryTime after an overload, the latency must be normal again.
	overloadRecoveryTime = 5 * time.Second
	// Groups that cannot hear each other learn of each other's queues only from their entries.
	unlinkedRecoveryTime = 20 * time.Second
	latencySampleTime    = 3 * time.Second
	bulkWritesPerSecond  = 30
	bulkWriteTimeout     = 5 * time.Second
)

// overloadTriggers take turns by seed, so that any four consecutive seeds cover them all.
var overloadTriggers = [...]string{"burst", "store outage", "slow links", "one slow link"}

// capLinks keeps the faults, so they also meet full queues.
func (s *scenario) capLinks(seed uint64, random *rand.Rand) {
	s.OverloadTrigger = overloadTriggers[seed%uint64(len(overloadTriggers))]
	if random.IntN(2) == 0 {
		s.addFollowers(random)
	}
	s.LinkRate = chooseOne[simlink.Rate](random, 10, 20, 40) * simlink.Mbps
	// With less, the pins or the request budget would limit the log before the links do.
	s.SegmentSize, s.Tuning.PutBudget = 64, 0
	if !s.IsTruncationFocused {
		s.LogRetention = max(s.LogRetention, 10*time.Second) // A restore would hide the recovery of the links.
	}
	if len(s.Faults) > 0 && !s.HasMemorySnapshot {
		s.Faults = append(s.Faults, fault{name: "bandwidth drop", inject: injectBandwidthDrop})
	}
}

func (m *member) getLink() *simlink.Link {
	return m.simulatedCluster.network.GetMemberLink(m.record.ID)
}

func (w *simulatedCluster) setLinkRates(rate simlink.Rate) {
	for _, m := range w.members {
		m.getLink().SetRate(rate)
	}
}

func injectBandwidthDrop(w *simulatedCluster, target *member, wait func()) {
	rate := w.scenario.LinkRate
	reduced := rate / chooseOne[simlink.Rate](w.Random, 10, 50)
	rates := chooseOne(w.Random, [2]simlink.Rate{reduced, reduced}, [2]simlink.Rate{rate, reduced}, [2]simlink.Rate{reduced, rate})
	target.getLink().SetRates(rates[0], rates[1])
	wait()
	target.getLink().SetRate(rate)
}

// bulkLoad is an open-loop load of transactions whose comparison fails, so that they grow only the log.
type bulkLoad struct {
	*client
	writeBytes int
	// sample receives the latencies of the writes that start while it is set.
	sample *[]time.Duration
	gates  map[*generation]*simadmission.Gate
}

func (l *bulkLoad) offerWrites(ctx context.Context, group *scheduler.Group) error {
	w := l.simulatedCluster
	for {
		if err := w.Sleep(ctx, w.DrawDuration(0, 2*time.Second/bulkWritesPerSecond)); err != nil {
			return err
		}
		group.Go(func() error { l.sendWrite(ctx); return nil })
	}
}

func (l *bulkLoad) sendWrite(ctx context.Context) {
	w, key := l.simulatedCluster, []byte("key-0")
	padding := make([]byte, 0, l.writeBytes+8)
	for len(padding) < l.writeBytes {
		padding = binary.LittleEndian.AppendUint64(padding, w.Uint64())
	}
	proposal := command.Command{Txn: &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: -1}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: padding}}}},
	}}
	l.nameOperation(&proposal)
	write := l.admitWrite(ctx, len(padding), l.newWrite(proposal))
	ctx, cancel := w.WithTimeout(ctx, bulkWriteTimeout)
	defer cancel()
	startTime, sample, index := w.Now(), l.sample, 0
	if sample != nil {
		index, *sample = len(*sample), append(*sample, bulkWriteTimeout)
	}
	if chooseOne(w.Random, w.members...).process.call(ctx, write) && sample != nil {
		(*sample)[index] = w.Now() - startTime
	}
}

// admitWrite passes write through the gate LogSpace of package admission. The gates work until loadCtx ends.
func (l *bulkLoad) admitWrite(loadCtx context.Context, byteCount int, write handler) handler {
	return func(ctx context.Context, g *generation) bool {
		if l.gates[g] == nil {
			l.gates[g] = simadmission.StartGate(loadCtx, g.process, g.Log().GetIntakeLevel, func() bool { return g.Log().Status().IsCongested })
		}
		decided, isAdmitted := g.process.NewLatch(), false
		l.gates[g].Enqueue(byteCount, func(refusal error) {
			isAdmitted = refusal == nil
			decided.Open()
		})
		return decided.Wait(loadCtx) == nil && isAdmitted && write(ctx, g)
	}
}

// measureLatency returns the 90th percentile, because a sample has only about 90 writes.
func (l *bulkLoad) measureLatency(ctx context.Context) time.Duration {
	var latencies []time.Duration
	w := l.simulatedCluster
	l.sample = &latencies
	_ = w.Sleep(ctx, latencySampleTime) // ctx outlasts the check.
	l.sample = nil
	for end := w.Now() + bulkWriteTimeout; w.Now() < end && slices.Contains(latencies, bulkWriteTimeout); {
		_ = w.Sleep(ctx, retryDelay)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*9/10]
}

// checkRecoveryFromOverload requires the latency of a load that the links carry to be normal again after an overload.
func (w *simulatedCluster) checkRecoveryFromOverload(ctx context.Context) {
	rate := w.scenario.LinkRate
	if rate == simlink.Unlimited {
		return
	}
	ctx, cancel := w.WithCancel(ctx)
	group, ctx := scheduler.NewGroup(ctx, w)
	// A member that sends each byte to every peer and to the store uses a quarter of its link.
	normalBytes := int(rate) / bulkWritesPerSecond / len(w.members) / 4
	load := &bulkLoad{client: newClient(w, -2), writeBytes: normalBytes, gates: map[*generation]*simadmission.Gate{}}
	group.Go(func() error { return load.offerWrites(ctx, group) })
	normalLatency := load.measureLatency(ctx)

	trigger, duration := w.scenario.OverloadTrigger, w.DrawDuration(time.Second, 6*time.Second)
	w.recorder.addCount("overload: "+trigger, 1)
	w.recorder.tracef("overload: %s for %v", trigger, duration)
	wait := func() { _ = w.Sleep(ctx, duration) } // ctx outlasts the check.
	switch trigger {
	case "burst":
		load.writeBytes = 20 * normalBytes
		wait()
		load.writeBytes = normalBytes
	case "store outage":
		w.bucket.Outage = w.drawOutage()
		wait()
		w.bucket.Outage = simstore.OutageNone
	case "slow links":
		w.setLinkRates(rate / 20)
		wait()
		w.setLinkRates(rate)
	case "one slow link":
		injectBandwidthDrop(w, chooseOne(w.Random, w.members...), wait)
	}

	endTime, recoveryTime := w.Now(), overloadRecoveryTime
	if len(w.members) > 1 && (!w.scenario.HasPeers || w.scenario.HasPermanentPeerFaults) {
		recoveryTime = unlinkedRecoveryTime
	}
	for _ = w.Sleep(ctx, overloadRecoveryTime); ; {
		elapsed, latency := w.Now()-endTime, load.measureLatency(ctx)
		if latency <= min(2*normalLatency+100*time.Millisecond, bulkWriteTimeout/2) {
			break
		}
		if elapsed >= recoveryTime {
			w.failf(propertyRecovery, "%v after %q of %v, the write p90 is %v; before, it was %v", elapsed, trigger, duration, latency, normalLatency)
			break
		}
		w.recorder.addCount("overload: slow recovery without peer links (11.26)", 1)
	}
	cancel()
	_ = group.Wait() // The tasks return only the error of ctx.
}
