package simulation

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/testing/simulation/simnetwork"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	// FirstMirrorSeed and all further seeds keep the log in buckets of its own.
	FirstMirrorSeed = 20_000_000_000
	// FirstChainLossSeed begins the seeds whose only fault is the loss of a chain during a claim.
	FirstChainLossSeed = 30_000_000_000

	// logBucketCount includes a spare for a replacement.
	logBucketCount = 3
	// redundancyTimeout exceeds the longest time for which a bucket must work before it joins a chain.
	redundancyTimeout = 7 * time.Minute

	// suspendedClockRate is that of a suspended machine, whose timeouts do not expire.
	suspendedClockRate = 0.001

	propertyRedundancy property = "redundancy"
)

// addLogStores adds the faults of log stores to those that the seed has drawn.
func (s *scenario) addLogStores(random *rand.Rand) {
	if random.IntN(12) == 0 {
		s.addFollowers(random)
	}
	s.LogStoreCount, s.Mistake = chooseOne(random, 1, 2, 2, 2, 2, 2, 2, 2), mistake{}
	if s.LeaseFault != "" {
		s.MedianLatency /= 2 // The bounds on an expiry assume the duration of a claim, which now has two PUTs.
	}
	if s.LeaseFault != "" || s.HasMemorySnapshot {
		return // These exclude other faults.
	}
	if random.IntN(8) == 0 {
		s.HasOnlyBadLinks, s.MemberCount, s.LogStoreCount = true, max(s.MemberCount, 2), 2
		s.StoreFaults, s.NetworkFaults, s.TruncationFaultRate = simstore.Faults{}, simnetwork.Faults{}, 0
		s.Faults, s.MaxFaultDuration = []fault{{name: "bad link of the first member", inject: injectFirstMemberLink}}, 10*time.Second
		return
	}
	s.Duration = max(s.Duration, chooseOne(random, 16*time.Second, 40*time.Second))
	s.MaxFaultDuration, s.MaxThinkTime = max(s.MaxFaultDuration, 6*time.Second), max(s.MaxThinkTime, s.Duration/80)
	for _, candidate := range append([]fault{
		{name: "log store outage", inject: injectLogStoreOutage},
		{name: "log store refuses writes", inject: injectLogWriteOutage},
		{name: "bad link to a log store", inject: injectLogStoreLink},
		{name: "groups that each reach one log store", inject: injectLogStoreSplit},
		{name: "failover that one member misses", isExclusive: true, inject: injectMissedFailover},
		{name: "loss of a log store", inject: injectLogStoreLoss},
		newChainLossFault(),
		{name: "replacement of a log store", inject: injectLogStoreReplacement},
	}, listReuseFaults()...) {
		s.Faults = append(s.Faults, slices.Repeat([]fault{candidate}, chooseOne(random, 0, 1, 3))...)
	}
}

func newChainLossFault() fault {
	return fault{name: "loss of a chain during a claim", isExclusive: true, inject: injectChainLossDuringClaim}
}

// focusOnChainLoss returns a scenario without the faults that keep a chain needed, and without a truncation that would stop the claim.
func (s *scenario) focusOnChainLoss(random *rand.Rand) scenario {
	return scenario{
		MemberCount: chooseOne(random, 2, 3), FeatureVersion: s.FeatureVersion, ZoneCount: s.ZoneCount, HasPeers: random.IntN(2) == 0, LogStoreCount: 2,
		SegmentSize: 16, Checkpoints: checkpoint.Policy{Interval: time.Second}, LogRetention: time.Minute, LeasePeriods: s.LeasePeriods,
		MedianLatency: 5 * time.Millisecond, LatencySigma: s.LatencySigma, SplitLatency: s.SplitLatency, ListPageSize: s.ListPageSize,
		ClientCount: 4, KeyCount: s.KeyCount, MaxThinkTime: 200 * time.Millisecond,
		Duration: 3 * time.Second, Faults: []fault{newChainLossFault()}, MaxFaultInterval: 2 * time.Second,
	}
}

// logBucket is one log store.
type logBucket struct {
	*simstore.Bucket
	url    string
	budget *budgetChecker
	// writeOutcome, if set, is the outcome of every mutation.
	writeOutcome *simstore.Outcome
	// isInUse is set while a fault deletes the bucket, or has given it to another cluster.
	isInUse bool
	// reusedAt is nil unless another cluster has the bucket. It has the time at which that began, by the clock of each process that ran then.
	reusedAt map[*process]time.Duration
}

// removeSilently hides the deletion from the oracle.
func (b *logBucket) removeSilently(key string) {
	onMutation := b.OnMutation
	b.OnMutation = nil
	b.Remove(key)
	b.OnMutation = onMutation
}

// createLogStores does what `tailrace init --log-store` does.
func (w *simulatedCluster) createLogStores() {
	w.chains = newChainOracle(w)
	var buckets [logBucketCount]cluster.LogBucket
	for index := range buckets {
		b := &logBucket{Bucket: simstore.NewBucket(w.Simulation), url: fmt.Sprint("s3://log-", index), budget: newBudgetChecker()}
		b.DrawLatency = func() time.Duration { return w.bucket.DrawLatency() }
		b.SplitLatency, b.ListPageSize = w.scenario.SplitLatency, w.scenario.ListPageSize
		if index < w.scenario.LogStoreCount {
			buckets[index] = cluster.LogBucket{URL: b.url, ID: uint64(index + 1)}
			b.Set(cluster.IdentityKey, cluster.LogMarker{ClusterID: w.identity.ClusterID, StoreURL: "s3://main", BucketID: buckets[index].ID}.Encode())
		}
		b.OnMutation = func(mutation simstore.Mutation) { w.chains.observeLogMutation(b, mutation) }
		w.logBuckets = append(w.logBuckets, b)
	}
	w.storeLayout(cluster.LogLayout{
		StoreURL: "s3://main", HeadURL: buckets[0].URL, TailURL: buckets[1].URL, InitialChain: cluster.Chain{Head: buckets[0], Tail: buckets[1]}, LastInitialSegment: 1,
	})
	w.bucket.OnMutation = w.chains.observeMainMutation
}

func (w *simulatedCluster) storeLayout(layout cluster.LogLayout) {
	w.identity.Log = layout
	body, _ := json.Marshal(layout) // These fields always encode.
	w.bucket.Set(cluster.IdentityKey, fmt.Appendf(nil, `{"cluster_id":"%d","log":%s}`, w.identity.ClusterID, body))
}

func (w *simulatedCluster) getLogBucket(url string) *logBucket {
	return w.logBuckets[slices.IndexFunc(w.logBuckets, func(b *logBucket) bool { return b.url == url })]
}

// chooseLogBucket returns one of the buckets of the layout.
func (w *simulatedCluster) chooseLogBucket() *logBucket {
	return w.getLogBucket(chooseOne(w.Random, w.identity.Log.ListURLs()...))
}

// openLogBucket implements mirror.Opener.
func (p *process) openLogBucket(_ context.Context, url string) (mirror.Bucket, error) {
	w, b := p.simulatedCluster, p.simulatedCluster.getLogBucket(url)
	if p.logClients[url] == nil {
		client := b.NewClient(p)
		client.Link, client.OnResponse = p.store.Link, p.store.OnResponse
		client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if _, isEntry := logformat.ParseKey(key); isEntry && operation == simstore.OperationCreate && p.member.onClaim != nil {
				p.member.onClaim()
			}
			b.checkRequestToReusedBucket(p, operation, key)
			b.Faults, client.Outage = w.bucket.Faults, cmp.Or(p.member.outage, p.member.logOutages[url])
			return p.chooseOutcome(operation, key, b.budget, cmp.Or(client.Outage, b.Outage), cmp.Or(b.writeOutcome, p.member.writeOutcome))
		}
		p.logClients[url] = client
	}
	return p.logClients[url], nil
}

func injectLogStoreOutage(w *simulatedCluster, _ *member, wait func()) {
	b := w.chooseLogBucket()
	b.Outage = w.drawOutage()
	wait()
	b.Outage = simstore.OutageNone
}

func injectLogWriteOutage(w *simulatedCluster, _ *member, wait func()) {
	b := w.chooseLogBucket()
	b.writeOutcome = w.drawWriteOutcome()
	wait()
	b.writeOutcome = nil
}

func injectLogStoreLink(w *simulatedCluster, target *member, wait func()) {
	url := w.chooseLogBucket().url
	target.logOutages[url] = w.drawOutage()
	wait()
	delete(target.logOutages, url)
}

func injectFirstMemberLink(w *simulatedCluster, _ *member, wait func()) {
	injectLogStoreLink(w, w.members[0], wait)
}

func injectLogStoreSplit(w *simulatedCluster, target *member, wait func()) {
	for _, m := range w.members {
		m.logOutages[w.chooseLogBucket().url] = w.drawOutage()
	}
	injectPartition(w, target, wait)
	for _, m := range w.members {
		clear(m.logOutages)
	}
}

// injectMissedFailover has the other members lose a bucket that target still reaches, and delays target's reads of the register.
func injectMissedFailover(w *simulatedCluster, target *member, wait func()) {
	url := w.chooseLogBucket().url
	for _, m := range w.members {
		if m != target {
			m.logOutages[url] = w.drawOutage()
			w.network.CutLink(m.record.ID, target.record.ID)
			w.network.CutLink(target.record.ID, m.record.ID)
		}
	}
	target.missesFailovers = true
	_ = w.Sleep(context.Background(), 3*time.Second) // The context never ends.
	wait()
	target.missesFailovers = false
	w.network.RestoreLinks()
	for _, m := range w.members {
		delete(m.logOutages, url)
	}
}

// injectLogStoreLoss empties a bucket at once, or during an outage.
func injectLogStoreLoss(w *simulatedCluster, _ *member, wait func()) {
	b := chooseOne(w.Random, w.logBuckets...)
	if w.chains.emptyIfRedundant(b) && w.DrawChance(0.5) {
		b.Outage = w.drawOutage()
		wait()
		b.Outage = simstore.OutageNone
	}
}

// injectChainLossDuringClaim suspends target between the two PUTs of a claim, until the others have lost the head and left its chain.
// It then empties the tail, or deletes only that chain's entries, as an operator's deletion does before it reaches the marker.
func injectChainLossDuringClaim(w *simulatedCluster, target *member, _ func()) {
	ctx, cancel := w.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	hasClaimed := w.NewSignal()
	target.onClaim = hasClaimed.Notify
	err := hasClaimed.Wait(ctx, scheduler.NoTimeout)
	target.onClaim = nil
	chain, paused := w.chains.getLast(), target.process
	if err != nil || len(w.members) == 1 || slices.ContainsFunc(w.members, func(m *member) bool { return m != target && m.isFaulted }) ||
		chain.Tail.URL == "" || chain.survivor.URL != "" {
		return
	}
	w.recorder.addCount("fault: clock rate", 1)
	paused.SetClockRate(suspendedClockRate)
	paused.Pause()
	defer paused.Resume()
	defer paused.SetClockRate(1)
	waitUntil := func(isDone func() bool) bool {
		for !isDone() && w.Sleep(ctx, retryDelay) == nil {
			continue
		}
		return isDone()
	}
	// The claim is in flight, so only the others lose the head.
	others := slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m == target })
	for _, m := range others {
		m.logOutages[chain.Head.URL] = simstore.OutageRefuse
	}
	waitUntil(func() bool { return chain.survivor.URL != "" })
	for _, m := range others {
		delete(m.logOutages, chain.Head.URL)
	}
	tail := w.getLogBucket(chain.Tail.URL)
	if !waitUntil(func() bool { return !w.chains.isNeeded(chain) }) {
		return
	}
	if w.DrawChance(0.5) {
		if w.chains.emptyIfRedundant(tail) {
			w.recorder.addCount("mirror: chain lost during a claim", 1)
			// The response to the copy must precede the reads that show the loss.
			target.slowReadsUntil = w.Now() + 10*w.scenario.MedianLatency
		}
		return
	}
	// Against a deletion of single entries, one bucket relies on this timeout too.
	_ = w.Sleep(context.Background(), integrity.TailTimeout) // The context never ends.
	paused.JumpClock(integrity.TailTimeout + time.Second)
	w.checker.leases.totalClockJump += integrity.TailTimeout + time.Second
	w.chains.deleteDispensableEntries(tail)
}

// injectLogStoreReplacement does what `tailrace log-stores` does.
func injectLogStoreReplacement(w *simulatedCluster, _ *member, _ func()) {
	layout, order := w.identity.Log, w.Random.Perm(logBucketCount)
	layout.HeadURL, layout.TailURL, layout.Generation = w.logBuckets[order[0]].url, w.logBuckets[order[1]].url, layout.Generation+1
	w.storeLayout(layout)
}

// checkRedundancy requires the log to return to all buckets of the layout, with checkpoints that make the earlier chains dispensable.
func (w *simulatedCluster) checkRedundancy(ctx context.Context) {
	w.waitWithTimeout(ctx, redundancyTimeout, propertyRedundancy, "the log was redundant again", func(context.Context) bool {
		w.removeCopiedStrays()
		last := w.chains.getLast()
		return last.survivor.URL == "" && last.Head.URL == w.identity.Log.HeadURL && last.Tail.URL == w.identity.Log.TailURL && w.chains.countIntactCopies(last, nil) == len(w.identity.Log.ListURLs()) &&
			w.chains.checkpointedPosition >= last.FirstSegment*w.scenario.SegmentSize
	})
}

// removeCopiedStrays does what members ask of the operator if a late copy of another cluster's entry lands in an emptied bucket.
func (w *simulatedCluster) removeCopiedStrays() {
	for _, b := range w.logBuckets {
		if _, hasMarker := b.Lookup(cluster.IdentityKey); hasMarker {
			continue
		}
		for _, chain := range w.chains.chains {
			for position, stray := range chain.tailStrays {
				if object, _ := b.Lookup(logformat.FormatKey(position)); slices.Equal(object, stray) {
					b.removeSilently(logformat.FormatKey(position))
				}
			}
		}
	}
}

// loseLogStore follows checkRedundancy while no member runs. The bucket may stay unreachable.
func (w *simulatedCluster) loseLogStore() {
	b := chooseOne(w.Random, w.logBuckets...)
	if w.scenario.HasOnlyBadLinks || !w.chains.emptyIfRedundant(b) {
		return
	}
	w.recorder.addCount("fault: loss of a log store while no member runs", 1)
	b.Outage = chooseOne(w.Random, simstore.OutageNone, w.drawOutage())
}
