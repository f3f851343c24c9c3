package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
)

const (
	// mainTimeout bounds the first attempt of a request to the cluster's own prefix. It is short, because a failover waits for several.
	mainTimeout = 300 * time.Millisecond
	// requestTimeout only frees the connection of a request that nothing waits for.
	requestTimeout = 10 * time.Second

	tickInterval = 100 * time.Millisecond
	// checkInterval separates the checks of a bucket, except while it may be failing.
	checkInterval = 500 * time.Millisecond
	// watchPeriod is how long after its last request a closed chain may still fail over.
	watchPeriod = 10 * time.Second
	// pollInterval separates the reads of cluster.json, and those of a register whose buckets both work.
	pollInterval = 5 * time.Second
	// A proposal that the reports reject is repeated after a delay that doubles up to maxProposalDelay.
	minProposalDelay = 500 * time.Millisecond
	maxProposalDelay = 16 * time.Second
	// A bucket must work for minRecoveryTime before it joins a chain, and twice as long for each further failover within failoverMemory.
	minRecoveryTime = 5 * time.Second
	maxRecoveryTime = 5 * time.Minute
	failoverMemory  = 15 * time.Minute
)

func (s *Store) startMonitor() {
	s.repeatTask(tickInterval, s.checkBuckets)
	s.repeatTask(checkInterval, s.reportLoss)
	s.repeatTask(tickInterval, s.newRegisterPoller())
	s.repeatTask(tickInterval, s.newFailoverProposer())
	if s.config.Role != RoleReader {
		s.tasks.Go(s.runRouting)
	}
	if s.config.Role == RoleMember {
		s.repeatTask(reportPollInterval, s.newReporter())
		s.repeatTask(pollInterval, func() { _ = s.main.Do(s.ctx, cluster.IdentityKey, s.readLayout) })
		s.repeatTask(checkInterval, s.newChainProposer())
		s.repeatTask(checkInterval, s.findDispensableChains)
	}
}

// repeatTask calls task until s.ctx ends. The requests of the tasks fail only then, or are repeated by the next call.
func (s *Store) repeatTask(interval time.Duration, task func()) {
	s.tasks.Go(func() {
		for task(); s.tasks.Sleep(s.ctx, interval) == nil; {
			task()
		}
	})
}

func (s *Store) startRequest(send func(context.Context)) {
	s.tasks.Go(func() {
		ctx, cancel := s.tasks.WithTimeout(s.ctx, requestTimeout)
		defer cancel()
		send(ctx)
	})
}

// listWatchedChains returns the open chains and those in use, the newest first.
func (s *Store) listWatchedChains() (watched []*chain) {
	open := s.listOpenChains()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range slices.Backward(s.chains) {
		// Until the routes are read, the initial chain only seems to be open.
		if s.hasReadRoutes.Load() && slices.Contains(open, c) || s.tasks.Now()-c.usedAt < watchPeriod {
			watched = append(watched, c)
		}
	}
	return watched
}

// listWatchedBuckets returns the buckets of the watched chains and of the layout.
func (s *Store) listWatchedBuckets() (watched []*bucket) {
	urls := s.getLayout().ListURLs()
	for _, c := range s.listWatchedChains() {
		for _, l := range c.links {
			urls = append(urls, l.url)
		}
	}
	slices.Sort(urls)
	for _, url := range slices.Compact(urls) {
		watched = append(watched, s.getBucket(url))
	}
	return watched
}

// checkBuckets starts the checks that are due.
func (s *Store) checkBuckets() {
	for _, b := range s.listWatchedBuckets() {
		b.startTestIfDue(nil)
		isUnreachable := b.isUnreachable()
		// A limit of a bucket in use does not keep the other one out of the next chain.
		isUnfit := b.getCondition() != conditionWorking && !slices.Contains(s.getLastChain().listActiveURLs(), b.url)
		s.mutex.Lock()
		now := s.tasks.Now()
		if isUnreachable || isUnfit || now-b.marker.sentAt > watchPeriod {
			b.failedAt = now
		}
		isWriteLate := b.writes.isOverdue(now, tickInterval, 1)
		isDue := now-b.marker.sentAt >= checkInterval || !isUnreachable && (isWriteLate || b.checks.isOverdue(now, tickInterval, 1))
		s.mutex.Unlock()
		if isDue {
			s.startRequest(func(ctx context.Context) {
				if b.readMarker(ctx) == nil && isWriteLate && b.getMarker().id != 0 {
					_, _ = b.probeWrites(ctx, 0, false) // b.writes has the result.
				}
			})
		}
	}
}

// newRegisterPoller finds the failovers that other processes have decided.
func (s *Store) newRegisterPoller() func() {
	readTimes := map[*chain]time.Duration{}
	return func() {
		for _, c := range s.listWatchedChains() {
			if readAt, wasRead := readTimes[c]; c.getSole() == nil && (!wasRead || s.tasks.Now()-readAt >= pollInterval || slices.ContainsFunc(c.links, link.hasFailed) || c.findSurvivor() >= 0) {
				readTimes[c] = s.tasks.Now()
				_ = s.main.Do(s.ctx, registerPrefix, c.readRegister)
			}
		}
	}
}

// findSurvivor returns the index of the bucket of a mirrored chain that works better than the other for this process, or -1.
func (c *chain) findSurvivor() int {
	if c.getSole() != nil {
		return -1
	}
	index, head, tail := headIndex, c.getHead().getCondition(), c.getTail().getCondition()
	if tail < head {
		index = tailIndex
	}
	if head == tail || c.store.tasks.Now()-c.links[index].getMarker().readAt >= maxFailureTimeout {
		return -1
	}
	return index
}

// proposalPacer delays the repetition of a proposal that has had no effect. The zero value allows one at once.
type proposalPacer struct{ delay, dueAt time.Duration }

func (p *proposalPacer) isDue(now time.Duration) bool { return p.delay == 0 || now >= p.dueAt }

func (p *proposalPacer) postpone(now time.Duration) {
	p.delay = min(max(2*p.delay, minProposalDelay), maxProposalDelay)
	p.dueAt = now + p.delay
}

// newFailoverProposer names a survivor once the members' reports agree with this process that the other bucket has failed.
func (s *Store) newFailoverProposer() func() {
	var pacer proposalPacer
	return func() {
		chains := slices.DeleteFunc(s.listWatchedChains(), func(c *chain) bool { return c.findSurvivor() < 0 })
		if len(chains) == 0 {
			pacer = proposalPacer{}
		} else if pacer.isDue(s.tasks.Now()) {
			for _, c := range chains {
				s.failOver(c)
			}
			pacer.postpone(s.tasks.Now())
		}
	}
}

func (s *Store) failOver(c *chain) {
	index := c.findSurvivor()
	if index < 0 {
		return
	}
	survivor, failed := c.links[index], c.links[1-index]
	if s.config.Role == RoleReader {
		// Running members choose first.
		if s.tasks.Sleep(s.ctx, reportDelay) == nil && s.main.Do(s.ctx, registerPrefix, c.readRegister) == nil && c.findSurvivor() == index {
			s.logger.Warn("no member has chosen a survivor, so the last entries that this command reads may differ from the cluster's", "failed_log_store", failed.url)
			c.setSurvivor(index, 0)
		}
		return
	}
	// The reports may be about the bucket's new marker, in a later chain.
	isAgreed := failed.isLost() && c.isClosed() || s.collectReports(func() bool { return c.findSurvivor() == index }, func(r reports, minCount int) bool {
		return r[failed.url].countLead() >= 0 && r[failed.url].failedCount >= minCount &&
			// Of two groups of equal size that each reach one bucket, the head's continues.
			(r[failed.url].countLead() > 0 || index == headIndex && r[survivor.url].countLead() == 0)
	})
	if isAgreed {
		mirroredEnd := c.findCommittedEnd()
		_ = s.main.Do(s.ctx, registerPrefix, func(ctx context.Context) error {
			if c.findSurvivor() != index {
				return nil
			}
			if err := survivor.confirmMarker(ctx, checkAtOnce); err != nil {
				return err
			}
			return c.proposeSurvivor(ctx, index, mirroredEnd)
		})
	}
}

// findCommittedEnd returns a position below which all of the chain is committed.
func (c *chain) findCommittedEnd() uint64 {
	s := c.store
	if c.isClosed() && (s.nextPosition.Load() == 0 || slices.Contains(s.listOpenChains(), c)) {
		// This member may be replaying a chain that the others have left.
		if isDispensable, _ := s.IsDispensable(s.ctx, c.FirstSegment*s.config.Identity.SegmentSize); isDispensable { // It fails only once s.ctx has ended.
			return wholeChain
		}
	}
	return s.nextPosition.Load()
}

// readLayout makes one attempt to find a replacement of the log stores. Package logstore handles a prefix that is no longer the cluster's.
func (s *Store) readLayout(ctx context.Context) error {
	body, err := s.Store.Get(ctx, cluster.IdentityKey)
	if err != nil {
		return err
	}
	if err := s.config.Identity.GetIncarnation().CheckObject(body); err != nil {
		return fmt.Errorf("%s %w", cluster.IdentityKey, err)
	}
	layout, err := cluster.DecodeLogLayout(body, s.config.Identity.ClusterID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && layout.Generation > s.layout.Generation {
		s.layout = layout
	}
	return err
}

// newChainProposer begins a new chain once the last one differs from the layout, and all buckets of the layout work.
//
// A layout that reverts an earlier one also gets its own chain. Until that exists, a late route can still begin one in the withdrawn buckets.
func (s *Store) newChainProposer() func() {
	var pacer proposalPacer
	samples := map[*bucket]contentSample{}
	return func() {
		last, layout := s.getLastChain(), s.getLayout()
		areMarked := s.adoptBuckets(layout, last, samples)
		if layout.Generation < last.Generation || layout.Generation == last.Generation && slices.Equal(last.listActiveURLs(), layout.ListURLs()) {
			pacer = proposalPacer{}
		} else if areMarked && s.nextPosition.Load() != 0 && len(s.listOpenChains()) == 1 && s.haveRecovered(layout) && pacer.isDue(s.tasks.Now()) {
			if err := s.beginChain(last, layout); err != nil && s.ctx.Err() == nil {
				s.logger.Warn("cannot continue the log in all of its log stores", "log_stores", layout.ListURLs(), "error", err)
			}
			pacer.postpone(s.tasks.Now())
		}
	}
}

// haveRecovered reports whether each bucket of layout has worked for long enough that it is unlikely to fail again soon.
func (s *Store) haveRecovered(layout cluster.LogLayout) bool {
	var buckets []*bucket
	for _, url := range layout.ListURLs() {
		buckets = append(buckets, s.getBucket(url))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, recoveryTime := s.tasks.Now(), minRecoveryTime/2
	for _, c := range s.chains {
		if now-c.failedOverAt < failoverMemory {
			recoveryTime = min(2*recoveryTime, maxRecoveryTime)
		}
	}
	return !slices.ContainsFunc(buckets, func(b *bucket) bool { return now-b.failedAt < max(recoveryTime, minRecoveryTime) })
}

// beginChain creates the next route with the buckets of layout, unless another chain has followed last.
func (s *Store) beginChain(last *chain, layout cluster.LogLayout) error {
	ctx, cancel := s.tasks.WithTimeout(s.ctx, 3*requestTimeout)
	defer cancel()
	if err := s.readLastRoute(ctx); err != nil || last.isClosed() {
		return err
	}
	if !s.collectReports(func() bool { return !last.isClosed() }, func(r reports, minCount int) bool {
		return !slices.ContainsFunc(layout.ListURLs(), func(url string) bool { return r[url].countLead() >= 0 || r[url].workingCount < minCount })
	}) {
		return nil
	}
	var buckets [cluster.MaxLogStoreCount]cluster.LogBucket
	for index, url := range layout.ListURLs() {
		b := s.getBucket(url)
		if err := b.readMarker(ctx); err != nil {
			return err
		}
		if buckets[index] = (cluster.LogBucket{URL: url, ID: b.getMarker().id}); buckets[index].ID == 0 {
			return errors.New(url + " does not belong to this cluster")
		}
	}
	for c, lastSegment := s.getLastRoute(); c == last; c, lastSegment = s.getLastRoute() {
		if err := s.readLayout(ctx); err != nil || s.getLayout() != layout {
			return err
		}
		if err := s.createRoute(ctx, lastSegment+1, cluster.Chain{FirstSegment: lastSegment + 1, Head: buckets[0], Tail: buckets[1], Generation: layout.Generation}); err != nil {
			return err
		}
	}
	s.logger.Info("the log continues in a new chain", "log_stores", s.getLastChain().listActiveURLs(), "position", s.GetBoundary())
	return nil
}
