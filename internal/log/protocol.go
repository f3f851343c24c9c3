package log

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/log/topology"
)

const (
	// fetchWindow bounds how far above the committed prefix a position is fetched.
	fetchWindow = 256
	// peerWindow bounds how far above the committed prefix peer messages are kept.
	peerWindow = 1024

	distantPast   = time.Duration(math.MinInt64 / 4)
	distantFuture = time.Duration(math.MaxInt64 / 4)
)

// ErrTruncated reports that positions this member needs have been collected.
// It must restore from a checkpoint.
var ErrTruncated = errors.New("the log has been truncated past this member's position")

// TombstoneError is ErrTruncated for a position that holds an empty object.
type TombstoneError struct{ Position uint64 }

func (e *TombstoneError) Error() string {
	return fmt.Sprintf("%v: %s is a tombstone", ErrTruncated, logformat.FormatName(e.Position))
}

func (e *TombstoneError) Unwrap() error { return ErrTruncated }

// protocol decides which requests and messages to send. It does no I/O, and
// only one task uses it. That task sets environment, passes inputs to the
// handle methods, and calls step.
//
// Its own methods open, claim, fetch, decide and commit positions. The checks of the store (checker),
// the view of the peers (group), the followers (tree) and the reads (barriers) each own their state.
type protocol struct {
	stepContext
	window
	clusterID uint64
	tuning    Tuning
	intake    *intake
	// incarnation distinguishes this Log's batches from all others.
	incarnation uint64
	// No batch with a sequence up to cutThrough waits in the intake. Urgent batches above it may have been cut too.
	cutThrough uint64
	bodyLimit  bodyLimit

	logTime int64
	// decidedBytes is the size of the entries in slots.
	decidedBytes int
	// confirmedAt is when this member last learnt something from the store, directly or through a peer.
	confirmedAt time.Duration

	checker    *integrity.Checker
	pool       batchPool
	group      *group
	health     storeHealth
	contention contention
	schedule   pacing.Schedule
	growth     growthMeter
	budget     budget
	opener     opener
	tailReader tailReader
	tree       tree
	barriers   barriers
	relay      relay
	writes     writeProgress
	flow       flowControl

	assemblyBuffer []byte
	payloadEncoder logformat.PayloadEncoder
}

func newProtocol(config Config, source rand.Source, intake *intake, incarnation uint64) *protocol {
	tuning := config.Tuning
	tuning.PutBudget = cmp.Or(tuning.PutBudget, DefaultPutBudget)
	tuning.CoreSize = cmp.Or(tuning.CoreSize, topology.DefaultCoreSize)
	p := &protocol{
		clusterID:   config.ClusterID,
		tuning:      tuning,
		stepContext: stepContext{logger: config.Logger, random: rand.New(source)},
		intake:      intake,
		incarnation: incarnation,
		window:      window{committed: config.Position, occupiedThrough: config.Position, frontier: config.Position, slots: map[uint64]*slot{}},
		confirmedAt: distantPast,
		pool:        batchPool{byID: map[logformat.BatchID]*pooledBatch{}},
		health:      storeHealth{slowdown: 1, resumedAt: distantPast, throttledAt: distantPast},
		contention:  newContention(),
		opener:      opener{lastOpenAt: distantPast, pacedUntil: distantPast, overlapPacedUntil: distantPast, provenAt: distantPast},
		tailReader:  tailReader{lastPollAt: distantPast, replay: replayWindow{size: initialReplayWindow, answeredSentAt: distantPast, slowUntil: distantPast}},
		growth:      growthMeter{measuredAt: distantPast, largeEntryBytes: cmp.Or(tuning.LargeEntryBytes, defaultLargeEntryBytes)},
	}
	p.checker = p.newChecker(config)
	p.group = newGroup(&p.stepContext, Peer{ID: config.MemberID, Zone: config.Zone}, tuning.CoreSize)
	p.budget = budget{stepContext: &p.stepContext}
	p.writes = newWriteProgress(&p.stepContext, &p.health)
	p.relay = relay{stepContext: &p.stepContext, window: &p.window, checker: p.checker, health: &p.health, clusterID: p.clusterID, isReceiving: p.isReceiving, lastRequestAt: distantPast}
	p.barriers = barriers{
		stepContext: &p.stepContext, host: p, window: &p.window, checker: p.checker, health: &p.health, group: p.group, intake: intake,
		lastEvidenceAt: distantPast, pacedUntil: distantPast,
	}
	p.tree = tree{
		stepContext: &p.stepContext, host: p, window: &p.window, checker: p.checker, group: p.group, pool: &p.pool, relay: &p.relay, reads: &p.barriers,
		fixedFanOut: topology.FanOut{Core: tuning.FanOut, Follower: tuning.FanOut},
	}
	p.flow = flowControl{stepContext: &p.stepContext, group: p.group, tree: &p.tree, health: &p.health, sampledAt: distantPast}
	p.updatePlan()
	return p
}

// step acts on all inputs since the previous step.
func (p *protocol) step() effects {
	p.effects.wakeAt = distantFuture
	p.commitPrefix()
	p.growth.update(p.now)
	p.barriers.releaseBarriers()
	p.runChecks()
	p.updateFlowControl()
	p.updateGroup()
	p.updateSchedule()
	p.updateReplayTurn()

	waiting := p.intake.pollDemand(p.computeIntakeLimits(), p.now)
	requestedEpoch := waiting.requestedEpoch
	p.writes.trackWrites(waiting.hasUrgentRecords || waiting.hasBulkRecords)
	if hasDemand := p.hasSendableRecords(waiting) || p.needsWriteProbe() || p.frontier < p.boundary || p.tree.hasSubmissions(); p.tree.isFollower() {
		p.tree.submitBatches(hasDemand)
	} else {
		p.openPosition(hasDemand || p.barriers.needsPosition(requestedEpoch), requestedEpoch)
	}
	p.resolvePositions()
	if p.schedule.IsActive() {
		p.pollForeignPositions()
	} else {
		p.followTail()
		p.barriers.probeTail(requestedEpoch)
	}
	p.probeStalledPosition()
	p.checker.ScheduleConfirmations(p.health.getLatency.getHedgeDelay(), p.tree.countGroupMembers() > 1)
	p.scheduleOriginCheck()
	p.tree.sendUpdate()
	p.checkInvariants()

	result := p.effects
	result.checks, p.effects = p.checker.TakeRequests(), effects{}
	return result
}

// markOccupied records that s holds an object, to be fetched after fetchDelay
// unless its entry becomes known. A nonzero fetchDelay waits for messages, so the queues extend it.
func (p *protocol) markOccupied(s *slot, fetchDelay time.Duration) {
	if !s.isOccupied || p.now+fetchDelay < s.fetchAt {
		s.isOccupied, s.fetchAt, s.awaitsMessages = true, p.now+fetchDelay, fetchDelay > 0
	}
}

// decide records the entry of s. The caller has it from the store under a pin,
// or from a peer that has; a position is written once, so all members agree.
func (p *protocol) decide(s *slot, entry logformat.Entry) {
	p.assert(s.entry == nil && entry.Position == s.position, "a position is decided once, with an entry of its own", s.position)
	if s.announcement != nil && s.announcement.checksum != entry.Checksum {
		p.checker.SuspectConflict(s.position)
	}
	s.entry, s.announcement = &entry, nil
	p.decidedBytes += logformat.EstimateEncodedBytes(entry.Batches)
	p.observeRace(s)
	if entry.IsStray() {
		p.logger.Warn("a log object of another cluster counts as an empty entry", "key", logformat.FormatName(s.position))
	}
	p.observeOccupied(p.checker.ObserveEntry(s.entry))
	if s.isOpen {
		p.checker.ObserveRaceEnd(s.position, s.openedAt, time.Duration(p.storeTime-entry.Timestamp)*time.Millisecond)
	}
	p.markOccupied(s, 0)
	p.confirmedAt = p.now
	for index, batch := range entry.Batches {
		pooled := p.pool.byID[batch.ID]
		if pooled == nil {
			pooled = &pooledBatch{Batch: batch, createdAt: p.now}
			p.addToPool(pooled)
		}
		entry.Batches[index].IsOwn = p.checkOwnership(batch, pooled)
		if entry.Batches[index].IsOwn {
			// The batch was cut after its epoch was sealed, so the position was vacant then.
			p.barriers.addProof(pooled.barrierEpoch, s.position-1)
			p.checker.ObserveVacancy(s.position, pooled.createdAt)
		}
		pooled.isDecided, pooled.target = true, max(pooled.target, s.position)
	}
	if p.checker.CanRelay() {
		p.tree.observeEntry(entry)
	}
	isForeign := p.isForeign(entry.ClaimantID)
	p.observeScheduleHint(s, isForeign)
	switch {
	case isForeign, p.isWonByClone(s):
		p.contention.observeForeignEntry(entry.ClaimantID, p.now)
		if !isForeign {
			p.contention.observeCloneEntry(s.entry, p.now)
		}
		p.markLost(s)
	case s.isHole:
		p.contention.observeHole()
	case s.isOpen:
		p.contention.observeWin()
	}
}

func (p *protocol) addToPool(batch *pooledBatch) {
	p.pool.add(batch)
	p.dropIfOversized(batch)
	p.tree.observeBatch(batch)
	if len(batch.Payload) > 0 {
		p.effects.prefetches = append(p.effects.prefetches, batch.Batch)
	}
}

// commitPrefix delivers decided entries in order. An entry above a vacant
// position waits, so nothing is applied or acknowledged ahead of a hole.
func (p *protocol) commitPrefix() {
	previous := p.committed
	for !p.isConsumerFull {
		s := p.slots[p.committed+1]
		if s == nil || s.entry == nil || !p.checker.CanCommit(s.entry) {
			break
		}
		delete(p.slots, s.position)
		p.tailReader.releaseResponses(s)
		p.decidedBytes -= logformat.EstimateEncodedBytes(s.entry.Batches)
		p.committed = s.position
		p.checker.Commit(s.entry)
		p.observeCommit(s)
		p.releaseWindow(s)
		p.logTime = max(p.logTime, s.entry.Timestamp)
		p.growth.observeEntry(s.entry)
		p.relay.addEntry(*s.entry)
		p.effects.delivery.Entries = append(p.effects.delivery.Entries, *s.entry)
	}
	p.occupiedThrough = p.skipOccupied(max(p.occupiedThrough, p.committed))
	p.frontier = p.skipOccupied(max(p.frontier, p.occupiedThrough))
	if p.committed/pruneEntryCount > previous/pruneEntryCount || p.now >= p.group.nextHeartbeatAt {
		p.pool.prune(p.committed, p.now)
	}
}
