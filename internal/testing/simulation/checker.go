package simulation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// property is what a violation names. The numbers are those of the promises in docs/contributing.md.
type property string

const (
	propertyDurability   property = "promise 1 (durability)"
	propertyAgreement    property = "promise 2 (agreement)"
	propertyFreshReads   property = "promise 3 (fresh reads)"
	propertyAtMostOnce   property = "promise 4 (one winner, at most once)"
	propertyNoGuesses    property = "promise 5 (no answer without the store)"
	propertyLeaseSafety  property = "lease safety"
	propertyNoFalseAlarm property = "no guard fires without a mistake"
	propertyDetection    property = "a broken store is noticed"
	propertyProgress     property = "progress"
)

// requestStart is the state of the simulatedCluster when a member received a request.
type requestStart struct {
	time           time.Duration
	position       uint64
	totalClockJump time.Duration
	// committed is the member's own position, for a write.
	committed uint64
}

// storeContact is when a request that could reach the store was last sent, and
// when a response last arrived.
type storeContact struct{ requestTime, responseTime time.Duration }

// checker compares what members do with the oracle, at the moment they do it.
type checker struct {
	simulatedCluster *simulatedCluster
	// exposedRevision is the highest revision that any client was told.
	exposedRevision int64
	// lastContact covers all processes.
	lastContact storeContact
	hashes      map[uint64]uint64
	// valueRevisions holds the revision at which a member stored each value. Values are unique.
	valueRevisions map[string]int64
	// comparisons holds, by its value, the revision of a key that each compare-and-swap
	// expects, and winners the value that replaced that revision.
	comparisons map[string]keyVersion
	winners     map[keyVersion]string

	leases *leaseChecker
}

func newChecker(w *simulatedCluster) *checker {
	return &checker{
		simulatedCluster: w, hashes: map[uint64]uint64{}, valueRevisions: map[string]int64{},
		comparisons: map[string]keyVersion{}, winners: map[keyVersion]string{},
		leases: newLeaseChecker(w),
	}
}

func (c *checker) observeResponse(p *process) {
	now := c.simulatedCluster.Now()
	c.leases.observeStoreSilence(c.lastContact.responseTime, now)
	p.lastContact.responseTime, c.lastContact.responseTime = now, now
}

func (c *checker) startRequest() requestStart {
	return requestStart{time: c.simulatedCluster.Now(), position: c.simulatedCluster.oracle.reference.getPosition(), totalClockJump: c.leases.totalClockJump}
}

// checkOpenedState checks a state that came from the disk or from a checkpoint.
func (c *checker) checkOpenedState(g *generation) {
	machine := g.State()
	c.simulatedCluster.recorder.tracef("%s: opened position %d", g.process.name, machine.Position())
	c.checkHash(g, machine.Position(), machine.Hash())
	c.checkRevision(g)
}

func (c *checker) checkHash(g *generation, position, hash uint64) {
	if expected, isKnown := c.hashes[position]; isKnown && hash != expected {
		c.simulatedCluster.failf(propertyAgreement, "%s has hash %x at position %d, and another member had %x", g.process.name, hash, position, expected)
	}
	c.hashes[position] = hash
}

func (c *checker) checkRevision(g *generation) {
	reference, position := c.simulatedCluster.oracle.reference, g.State().Position()
	if position > reference.getPosition() {
		c.simulatedCluster.failf(propertyDurability, "%s is at position %d, but position %d is vacant", g.process.name, position, reference.getPosition()+1)
	} else if actual, expected := g.State().Revision(), reference.revisions[position]; actual != expected {
		c.simulatedCluster.failf(propertyAgreement, "%s has revision %d at position %d, expected %d", g.process.name, actual, position, expected)
	}
}

// checkApplied checks one call of Apply: its input, and the events that watches would get.
func (c *checker) checkApplied(g *generation, entries []state.Entry, applied state.Applied) {
	w, name := c.simulatedCluster, g.process.name
	for _, entry := range entries {
		expected, exists := w.oracle.entries[entry.Position]
		isSameBatch := func(x, y state.Batch) bool { return x.Incarnation == y.Incarnation && x.Sequence == y.Sequence }
		if !exists {
			w.failf(propertyDurability, "%s applied position %d, which is vacant", name, entry.Position)
		} else if entry.Timestamp != expected.Timestamp || !slices.EqualFunc(entry.Batches, expected.Batches, isSameBatch) {
			w.failf(propertyAgreement, "%s applied an entry at position %d that is not the first one stored there", name, entry.Position)
		}
	}
	var events []keyVersion
	for _, event := range applied.Events {
		if event.IsGap {
			events = append(events, c.readGapEvents(g, entries[0].Position, event.Kv.ModRevision)...)
			continue
		}
		if event.RangeEnd != nil {
			events = append(events, c.expandRangeEvent(g, event)...)
			continue
		}
		change := convertKeyValue(event.Kv)
		if change.version > 0 {
			c.checkStoredValue(name, change)
		}
		events = append(events, change)
	}
	c.checkRevision(g)
	reference, first, last := w.oracle.reference, entries[0].Position, entries[len(entries)-1].Position
	if last > reference.getPosition() {
		return
	}
	if expected := slices.Concat(reference.changes[reference.revisions[first-1]+1 : reference.revisions[last]+1]...); !slices.Equal(events, expected) {
		w.failf(propertyAgreement, "%s has events %v for positions %d to %d, expected %v", name, events, first, last, expected)
	}
	c.checkAges(g, last)
	for index, entry := range entries {
		c.checkHash(g, entry.Position, applied.Hashes[index])
	}
}

// readGapEvents reads the events from firstPosition through lastRevision as a watch does after a gap
// event. If the history is compacted, damaged or not yet downloaded, it returns the expected ones.
func (c *checker) readGapEvents(g *generation, firstPosition uint64, lastRevision int64) (events []keyVersion) {
	reference := c.simulatedCluster.oracle.reference
	if firstPosition > reference.getPosition() || lastRevision >= int64(len(reference.changes)) {
		return nil // checkRevision reports it.
	}
	c.simulatedCluster.recorder.addCount("apply: gap event", 1)
	query := mvcc.EventQuery{Key: []byte{0}, End: []byte{0}, FromRevision: reference.revisions[firstPosition-1] + 1, ToRevision: lastRevision, ReportsRemoteValues: true}
	for query.FromRevision <= lastRevision {
		result, err := g.State().Store().ReadEvents(query)
		if errors.Is(err, mvcc.ErrCompacted) || errors.Is(err, mvcc.ErrStorage) || errors.As(err, new(*mvcc.RemoteValuesError)) {
			return append(events, slices.Concat(reference.changes[query.FromRevision:lastRevision+1]...)...)
		} else if err != nil {
			return events
		}
		for _, event := range result.Events {
			events = append(events, convertKeyValue(event.Kv))
		}
		query.FromRevision = result.NextRevision
	}
	return events
}

// expandRangeEvent lists the DELETE events of a deferred deletion. If the same
// call of Apply has compacted them, a watch gets none, so it returns the expected ones.
func (c *checker) expandRangeEvent(g *generation, event mvcc.Event) (events []keyVersion) {
	c.simulatedCluster.recorder.addCount("apply: deferred deletion", 1)
	revision := event.Kv.ModRevision
	err := g.State().Store().ScanDeletedKeys(event, mvcc.Query{End: []byte{0}, KeysOnly: true}, func(deleted *mvccpb.KeyValue) bool {
		events = append(events, keyVersion{key: string(deleted.Key), modRevision: revision})
		return true
	})
	if changes := c.simulatedCluster.oracle.reference.changes; err != nil && revision < int64(len(changes)) {
		if errors.Is(err, mvcc.ErrStorage) || revision < g.State().Store().CompactedRevision() {
			return changes[revision]
		}
	}
	return events
}

func (c *checker) checkStoredValue(processName string, stored keyVersion) {
	if first := cmp.Or(c.valueRevisions[stored.value], stored.modRevision); first != stored.modRevision {
		c.simulatedCluster.failf(propertyAtMostOnce, "%s stored %.12q at revision %d, which was stored at revision %d", processName, stored.value, stored.modRevision, first)
	}
	c.valueRevisions[stored.value] = stored.modRevision
	// Revision 0 means that the key is absent, which it can be more than once.
	if replaced := c.comparisons[stored.value]; replaced.modRevision != 0 {
		if winner := cmp.Or(c.winners[replaced], stored.value); winner != stored.value {
			c.simulatedCluster.failf(propertyAtMostOnce, "%.12q and %.12q both replaced revision %d of %s", winner, stored.value, replaced.modRevision, replaced.key)
		}
		c.winners[replaced] = stored.value
	}
}

// checkStoreWasUsed checks that an answer rests on a request to the store, and a
// response from it, after start. A member with peers may use theirs.
func (c *checker) checkStoreWasUsed(g *generation, start requestStart) {
	contact := g.process.lastContact
	if c.simulatedCluster.scenario.HasPeers {
		contact = c.lastContact
	}
	if min(contact.requestTime, contact.responseTime) < start.time {
		c.simulatedCluster.failf(propertyNoGuesses, "%s answered a request from %v, but the last request to the store was at %v and the last response at %v",
			g.process.name, start.time, contact.requestTime, contact.responseTime)
	}
}

// checkWrite checks the answer to a command.
func (c *checker) checkWrite(g *generation, start requestStart, proposal command.Command, result state.Result) {
	w, name := c.simulatedCluster, proposal.Identity.User
	c.checkStoreWasUsed(g, start)
	if errors.Is(result.Err, state.ErrRequestIDTooOld) || errors.Is(result.Err, state.ErrRequestIDInFuture) {
		// A wrong date has moved log time. The reference decides whether that was a refusal, in checkApplied.
		w.recorder.addCount("answer: request ID outside the window", 1)
		return
	}
	expected, isCommitted := w.oracle.reference.effects[name]
	if !isCommitted {
		w.failf(propertyDurability, "%s acknowledged %s, which is not in the committed prefix", g.process.name, name)
		return
	}
	if status.Code(result.Err) == codes.AlreadyExists {
		if w.recorder.addCount("answer: response evicted", 1); w.oracle.reference.hasAgeClock && len(w.oracle.reference.evictedBuckets) == 0 {
			w.failf(propertyDates, "%s has evicted the response of %s within %v", g.process.name, name, w.Now())
		}
		return
	}
	if proposal.LeaseGrant != nil && errors.Is(result.Err, rpctypes.ErrGRPCLeaseNotFound) && w.oracle.reference.leases[proposal.LeaseGrant.ID] == 0 {
		w.recorder.addCount("answer: repeated grant of an ended lease", 1)
		return
	}
	actual := effect{revision: expected.revision}
	if response, hasHeader := result.Response.(interface{ GetHeader() *pb.ResponseHeader }); hasHeader {
		actual = effect{revision: response.GetHeader().GetRevision(), isSuccess: true}
	}
	switch response := result.Response.(type) {
	case *pb.TxnResponse:
		if actual.isSuccess = response.Succeeded; !actual.isSuccess {
			w.recorder.addCount("answer: failed comparison", 1)
		}
	case *pb.LeaseGrantResponse:
		c.leases.recordPromise(start, response.ID, response.TTL)
	case *pb.LeaseKeepAliveResponse:
		actual.isSuccess = response.TTL > 0
		c.leases.recordPromise(start, response.ID, response.TTL)
	}
	if actual != expected {
		w.failf(propertyAgreement, "%s answered %s with %+v (error %v), expected %+v", g.process.name, name, actual, result.Err, expected)
	}
	c.exposedRevision = max(c.exposedRevision, actual.revision)
}

// checkTimedOutWrite requires a member to report itself unhealthy once a write has
// timed out with nothing committed. A clock that jumps can end the wait at once.
func (c *checker) checkTimedOutWrite(g *generation, start requestStart) {
	if c.simulatedCluster.oracle.reference.getPosition() != start.position || g.GetCommittedPosition() != start.committed || c.leases.totalClockJump != start.totalClockJump {
		return
	}
	c.simulatedCluster.recorder.addCount("answer: write timed out with nothing committed", 1)
	if g.IsStoreReachable() {
		c.simulatedCluster.failf(propertyDetection, "%s is healthy, but has committed nothing since its write at %v", g.process.name, start.time)
	}
}

// checkBarrier is stricter than the promise: it requires every entry that any
// member could have acknowledged when the read began.
func (c *checker) checkBarrier(g *generation, start requestStart) {
	c.checkStoreWasUsed(g, start)
	if position := g.State().Position(); position < start.position {
		c.simulatedCluster.failf(propertyFreshReads, "%s passed a barrier at position %d, but position %d had committed before the read began at %v",
			g.process.name, position, start.position, start.time)
	}
}

// checkRange checks the answer to a read of all keys. shownRevision is g.minimumRevision when the read opened its view.
func (c *checker) checkRange(g *generation, request *pb.RangeRequest, minimumRevision, shownRevision int64, response *pb.RangeResponse, err error) {
	w, name := c.simulatedCluster, g.process.name
	switch {
	case errors.Is(err, rpctypes.ErrGRPCCompacted) && request.Revision > 0 && request.Revision < w.oracle.reference.compactedRevision:
		return
	case errors.Is(err, mvcc.ErrStorage) && g.process.member.wasDiskDamaged:
		w.recorder.addCount("answer: storage error", 1)
		return
	case err != nil:
		w.failf(propertyAgreement, "%s failed to read revision %d: %v", name, request.Revision, err)
		return
	}
	revision := response.Header.Revision
	if revision < minimumRevision {
		w.failf(propertyFreshReads, "%s read revision %d, below the client's minimum %d", name, revision, minimumRevision)
	}
	if revision < shownRevision {
		w.failf(propertyAgreement, "%s shows revision %d after revision %d", name, revision, shownRevision)
	}
	g.minimumRevision, c.exposedRevision = max(g.minimumRevision, revision), max(c.exposedRevision, revision)

	var actual []keyVersion
	for _, kv := range response.Kvs {
		actual = append(actual, convertKeyValue(kv))
	}
	revision = cmp.Or(request.Revision, revision)
	if expected := w.oracle.reference.listVersions(revision); !slices.Equal(actual, expected) || response.Count != int64(len(expected)) {
		w.failf(propertyAgreement, "%s read %v with count %d at revision %d, expected %v", name, actual, response.Count, revision, expected)
	}
}
