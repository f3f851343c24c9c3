package log

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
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
	return fmt.Sprintf("%v: %s is a tombstone", ErrTruncated, logformat.FormatKey(e.Position))
}

func (e *TombstoneError) Unwrap() error { return ErrTruncated }

// effects is the work that the protocol hands to its caller.
type effects struct {
	claims     []claimRequest
	fetches    []fetchRequest
	multicasts []multicast
	unicasts   []unicast
	prefetches []logformat.Batch
	checks     integrity.Requests
	delivery   Delivery
	// wakeAt is when step must run again, if no input comes first.
	wakeAt time.Duration
}

type multicast struct {
	receivers []*peerState
	message   message
}

type unicast struct {
	receiverID uint64
	message    message
}

// environment is what the protocol may know of the outside when it runs.
type environment struct {
	now time.Duration
	// storeTime is the estimate of the store's time, in Unix milliseconds.
	storeTime int64
	// consumerTime is storeTime as the consumer's log time.
	consumerTime int64
	// isConsumerFull stops the committed prefix until the consumer catches up.
	isConsumerFull bool
	// namesPredecessors selects entry format 2 for this member's claims.
	namesPredecessors bool
}

// protocol decides which requests and messages to send. It does no I/O, and
// only one task uses it. That task sets environment, passes inputs to the
// handle methods, and calls step.
type protocol struct {
	environment
	clusterID uint64
	tuning    Tuning
	logger    *slog.Logger
	random    *rand.Rand
	intake    *intake
	// incarnation distinguishes this Log's batches from all others.
	incarnation uint64
	// lastCutSequence belongs to the newest batch with a payload.
	lastCutSequence uint64

	// committed <= occupiedThrough <= frontier.
	// Every entry up to committed has been delivered.
	committed uint64
	// Every position up to occupiedThrough is occupied.
	occupiedThrough uint64
	// frontier is the highest position that the group must resolve. A foreign
	// entry further ahead does not move it, so the group leaves no holes below one.
	frontier uint64
	logTime  int64
	slots    map[uint64]*slot
	// decidedBytes is the size of the entries in slots.
	decidedBytes int
	// confirmedAt is when this member last learnt something from the store, directly or through a peer.
	confirmedAt time.Duration

	checker    *integrity.Checker
	pool       batchPool
	group      group
	health     storeHealth
	contention contention
	schedule   pacing.Schedule
	growth     growthMeter
	budget     budget
	opener     opener
	tailReader tailReader
	role       role
	upstream   upstream
	downstream downstream
	barriers   barriers
	relay      relay
	writes     writeProgress

	// members is the core of the group as of this step, or this member alone if it follows.
	members                          []*peerState
	lastHeartbeatAt, nextHeartbeatAt time.Duration
	isStraggler                      bool
	assemblyBuffer                   []byte
	payloadEncoder                   logformat.PayloadEncoder

	counters Counters
	effects  effects
	// failure stops the log.
	failure error
	// finalMessages are broadcast after a failure.
	finalMessages []message
}

func newProtocol(config Config, source rand.Source, intake *intake, incarnation uint64) *protocol {
	tuning := config.Tuning
	tuning.PutBudget = cmp.Or(tuning.PutBudget, DefaultPutBudget)
	tuning.CoreSize = cmp.Or(tuning.CoreSize, topology.DefaultCoreSize)
	p := &protocol{
		clusterID:       config.ClusterID,
		tuning:          tuning,
		random:          rand.New(source),
		intake:          intake,
		incarnation:     incarnation,
		committed:       config.Position,
		occupiedThrough: config.Position,
		frontier:        config.Position,
		slots:           map[uint64]*slot{},
		confirmedAt:     distantPast,
		pool:            batchPool{byID: map[logformat.BatchID]*pooledBatch{}},
		group:           group{self: peerState{Peer: Peer{ID: config.MemberID, Zone: config.Zone}, couldClaimAt: distantPast}, coreSize: tuning.CoreSize},
		health:          storeHealth{slowdown: 1},
		contention:      newContention(),
		opener:          opener{lastOpenAt: distantPast, pacedUntil: distantPast},
		tailReader:      tailReader{lastPollAt: distantPast, replay: replayWindow{size: initialReplayWindow, answeredSentAt: distantPast}},
		barriers:        barriers{lastEvidenceAt: distantPast, pacedUntil: distantPast},
		growth:          growthMeter{measuredAt: distantPast, largeEntryBytes: cmp.Or(tuning.LargeEntryBytes, defaultLargeEntryBytes)},
		relay:           relay{lastRequestAt: distantPast},
		nextHeartbeatAt: distantPast,
		logger:          config.Logger,
		writes:          newWriteProgress(),
	}
	p.checker = p.newChecker(config)
	p.members = p.group.listMembers(nil, 0)
	p.updatePlan()
	return p
}

// step acts on all inputs since the previous step.
func (p *protocol) step() effects {
	p.effects.wakeAt = distantFuture
	p.commitPrefix()
	p.growth.update(p.now)
	p.releaseBarriers()
	p.runChecks()
	p.updateGroup()
	p.updateSchedule()

	hasRecords, requestedEpoch := p.intake.getDemand(p.now)
	p.trackWrites(hasRecords)
	if hasDemand := hasRecords || p.needsWriteProbe() || p.downstream.hasDemand(); p.role.isFollower {
		p.submitBatches(hasDemand)
	} else {
		p.openPosition(hasDemand, requestedEpoch)
	}
	p.resolvePositions()
	if p.schedule.IsActive() {
		p.pollForeignPositions()
	} else {
		p.followTail()
		p.probeTail(requestedEpoch)
	}
	p.checker.ScheduleConfirmations(p.health.getLatency.getHedgeDelay(), p.countGroupMembers() > 1)
	p.sendUpdate()
	p.checkInvariants()

	result := p.effects
	result.checks, p.effects = p.checker.TakeRequests(), effects{}
	return result
}

// isDue reports whether deadline has come, and otherwise arranges a step for it.
func (p *protocol) isDue(deadline time.Duration) bool {
	if deadline <= p.now {
		return true
	}
	p.scheduleStep(deadline)
	return false
}

// scheduleStep arranges a step at deadline, if that lies in the future.
func (p *protocol) scheduleStep(deadline time.Duration) {
	if deadline > p.now {
		p.effects.wakeAt = min(p.effects.wakeAt, deadline)
	}
}

// getSlot returns the slot of a position, or nil if the position is committed
// or too far ahead to track.
func (p *protocol) getSlot(position uint64) *slot {
	if position <= p.committed || position > p.committed+peerWindow {
		return nil
	}
	s := p.slots[position]
	if s == nil {
		s = &slot{position: position}
		p.slots[position] = s
	}
	return s
}

// markOccupied records that s holds an object, to be fetched after fetchDelay
// unless its entry becomes known.
func (p *protocol) markOccupied(s *slot, fetchDelay time.Duration) {
	if !s.isOccupied || p.now+fetchDelay < s.fetchAt {
		s.isOccupied, s.fetchAt = true, p.now+fetchDelay
	}
}

// skipOccupied returns the last position of the occupied run that follows position.
func (p *protocol) skipOccupied(position uint64) uint64 {
	for s := p.slots[position+1]; s != nil && s.isOccupied; s = p.slots[position+1] {
		position++
	}
	return position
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
		p.logger.Warn("a log object of another cluster counts as an empty entry", "key", logformat.FormatKey(s.position))
	}
	p.occupiedThrough = max(p.occupiedThrough, p.checker.ObserveEntry(s.entry))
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
		p.downstream.observeEntry(entry)
	}
	isForeign := p.isForeign(entry.ClaimantID)
	p.observeMarker(s, isForeign)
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
	// A follower passes its submissions down only once they have returned from the core.
	if isSubmitted := p.role.isFollower && batch.hasOrigin && batch.originID == p.group.self.ID; !isSubmitted {
		p.downstream.observeBatch(batch.Batch)
	}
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
		p.checker.Commit(s.position)
		p.observeCommit(s)
		p.logTime = max(p.logTime, s.entry.Timestamp)
		p.growth.observeEntry(s.entry)
		p.relay.addEntry(*s.entry)
		p.effects.delivery.Entries = append(p.effects.delivery.Entries, *s.entry)
	}
	p.occupiedThrough = p.skipOccupied(max(p.occupiedThrough, p.committed))
	p.frontier = p.skipOccupied(max(p.frontier, p.occupiedThrough))
	if p.committed/pruneEntryCount > previous/pruneEntryCount || p.now >= p.nextHeartbeatAt {
		p.pool.prune(p.committed, p.now)
	}
}
