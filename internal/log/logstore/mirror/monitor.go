package mirror

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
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
		s.repeatTask(pollInterval, s.readLayout)
		s.repeatTask(checkInterval, s.newChainProposer())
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
		isUnreachable := b.isUnreachable()
		s.mutex.Lock()
		now := s.tasks.Now()
		if isUnreachable || now-b.marker.sentAt > watchPeriod {
			b.failedAt = now
		}
		isWriteLate := b.writes.isOverdue(now, tickInterval, 1)
		isDue := now-b.marker.sentAt >= checkInterval || !isUnreachable && (isWriteLate || b.checks.isOverdue(now, tickInterval, 1))
		s.mutex.Unlock()
		if isDue {
			s.startRequest(func(ctx context.Context) {
				if b.readMarker(ctx) == nil && isWriteLate {
					_ = b.probeWrites(ctx) // b.writes has the result.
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
			if readAt, wasRead := readTimes[c]; c.getSole() == nil && (!wasRead || s.tasks.Now()-readAt >= pollInterval || slices.ContainsFunc(c.links, link.hasFailed)) {
				readTimes[c] = s.tasks.Now()
				_ = s.main.Do(s.ctx, registerPrefix, c.readRegister)
			}
		}
	}
}

// findSurvivor returns the index of the only bucket of a mirrored chain that works for this process, or -1.
func (c *chain) findSurvivor() int {
	if c.getSole() != nil || c.getHead().hasFailed() == c.getTail().hasFailed() {
		return -1
	}
	return slices.IndexFunc(c.links, func(l link) bool {
		return !l.hasFailed() && c.store.tasks.Now()-l.getMarker().readAt < maxFailureTimeout
	})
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
			c.setSurvivor(index)
		}
		return
	}
	// The reports may be about the bucket's new marker, in a later chain.
	isAgreed := failed.isLost() && c.isClosed() || s.collectReports(func() bool { return c.findSurvivor() == index }, func(r reports, minCount int) bool {
		return r[failed.url].countLead() >= 0 && r[failed.url].failedCount >= minCount &&
			// Of two groups of equal size that each reach one bucket, the head's continues.
			(r[failed.url].countLead() > 0 || index == 0 && r[survivor.url].countLead() == 0)
	})
	if isAgreed {
		_ = s.main.Do(s.ctx, registerPrefix, func(ctx context.Context) error {
			if c.findSurvivor() != index {
				return nil
			}
			if err := survivor.confirmMarker(ctx, checkAtOnce); err != nil {
				return err
			}
			return c.proposeSurvivor(ctx, index)
		})
	}
}

// readLayout finds a replacement of the log stores.
func (s *Store) readLayout() {
	body, err := s.main.Get(s.ctx, cluster.IdentityKey)
	if err != nil {
		return // Package logstore handles a missing object.
	}
	layout, err := cluster.DecodeLogLayout(body, s.config.Identity.ClusterID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && layout.Generation > s.layout.Generation {
		s.layout = layout
	}
}

// newChainProposer begins a new chain once the last one differs from the layout, and all buckets of the layout work.
func (s *Store) newChainProposer() func() {
	var pacer proposalPacer
	return func() {
		last, layout := s.getLastChain(), s.getLayout()
		if slices.Equal(last.listActiveURLs(), layout.ListURLs()) || layout.Generation < last.Generation {
			pacer = proposalPacer{}
		} else if s.nextPosition.Load() != 0 && len(s.listOpenChains()) == 1 && s.haveRecovered(layout) && pacer.isDue(s.tasks.Now()) {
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
		// A new marker in the survivor would continue a log whose end is lost.
		id, err := s.getBucket(url).ensureMarker(ctx, !slices.Contains(last.listActiveURLs(), url))
		if err != nil {
			return err
		}
		buckets[index] = cluster.LogBucket{URL: url, ID: id}
	}
	for c, lastSegment := s.getLastRoute(); c == last; c, lastSegment = s.getLastRoute() {
		if err := s.createRoute(ctx, lastSegment+1, cluster.Chain{FirstSegment: lastSegment + 1, Head: buckets[0], Tail: buckets[1], Generation: layout.Generation}); err != nil {
			return err
		}
	}
	s.logger.Info("the log continues in a new chain", "log_stores", s.getLastChain().listActiveURLs(), "position", s.GetBoundary())
	return nil
}

// ensureMarker returns the ID in the bucket's marker. If mayCreate, a bucket that was emptied gets a new one.
func (b *bucket) ensureMarker(ctx context.Context, mayCreate bool) (uint64, error) {
	s := b.store
	err := b.readMarker(ctx)
	if err == nil && b.getMarker().id == 0 && mayCreate {
		marker := cluster.LogMarker{ClusterID: s.config.Identity.ClusterID, StoreURL: s.config.Identity.Log.StoreURL, BucketID: max(s.tasks.Uint64(), 1)}
		if err = b.sendRequest(ctx, &b.writes, func(ctx context.Context, store objectstore.Store) error {
			return store.Create(ctx, cluster.IdentityKey, marker.Encode())
		}); isAnswer(err) {
			err = b.readMarker(ctx)
		}
	}
	id := b.getMarker().id
	if err == nil && id == 0 {
		err = errors.New(b.url + " does not belong to this cluster")
	}
	return id, err
}
