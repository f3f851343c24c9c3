package api

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	wire "github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state/command"
)

// A member that lags behind the log learns the result of a renewal so late that its
// client gives up. It therefore hedges: a peer proposes a copy, and returns its result.
const (
	minHedgeLag = 50 * time.Millisecond
	// minBacklogHedgeLag applies during a backlog of renewals. That makes the members lag in turn, and every member applies each hedge.
	minBacklogHedgeLag = time.Second
	// minHedgeDelay is the least time from a proposal to its hedge, and between its hedges.
	minHedgeDelay = 150 * time.Millisecond
	// hedgeLifetime keeps a peer that was paused from renewing a lease that is abandoned by then.
	// It covers the difference between two estimates of the store's time.
	hedgeLifetime = 4 * time.Second
	// maxServedHedges limits the renewals that a member has in the log for its peers.
	maxServedHedges = renewalWindow << maxWindowDoublings
)

// Peers connects the lease renewals of a Server to the other members. No method blocks.
type Peers interface {
	ListPeerIDs() []uint64
	// SendToPeer may lose the message.
	SendToPeer(memberID uint64, message []byte)
	// GetPeerSilence returns the time since the last message from any peer, or 0 before the first.
	GetPeerSilence() time.Duration
	// GetLag returns how long this member has known of its oldest unapplied entry.
	GetLag() time.Duration
	// GetApplyLag is GetLag for committed entries alone, so a stall of the store does not raise it.
	GetApplyLag() time.Duration
}

// renewalHedges is guarded by the mutex of its renewalQueue.
type renewalHedges struct {
	// proposed holds the renewals that wait for a result, by their sequence.
	proposed map[uint64]*renewal
	// hedged holds those of them that have a hedge. Each other one is in the hedgeQueue that getQueue selects.
	hedged map[uint64]*renewal
	// The queues are separate, so that a burst of long leases leaves hedges to the short ones.
	urgentQueue, otherQueue hedgeQueue
	// lastSequence starts at random, so that no result for an earlier Server matches.
	lastSequence uint64
	// preferredPeerID is the last peer that answered.
	preferredPeerID uint64
	answeredAt      time.Time
	// declinedAt has, by peer ID, the time of the last empty answer, which says that the peer lags too.
	declinedAt  map[uint64]time.Time
	servedCount atomic.Int64
	// areUnanswered is the last result of detectUnansweredHedges.
	areUnanswered atomic.Bool
}

type hedgeRequest struct {
	sequence uint64
	proposal command.Command
}

type hedgeResult struct {
	sequence      uint64
	revision, ttl int64
	err           error
}

func (r *renewal) newCommand() command.Command {
	return command.Command{Identity: r.identity, LeaseRenew: &pb.LeaseKeepAliveRequest{ID: r.id}}
}

func (r *renewal) getHedgeDelay() time.Duration { return max(r.allowedDelay, minHedgeDelay) }

func (h *renewalHedges) addProposed(r *renewal) {
	if h.proposed == nil {
		h.proposed, h.hedged, h.lastSequence = map[uint64]*renewal{}, map[uint64]*renewal{}, rand.Uint64()
	}
	h.lastSequence++
	r.sequence, r.nextHedgeAt, h.proposed[h.lastSequence] = h.lastSequence, r.proposedAt.Add(r.getHedgeDelay()), r
	heap.Push(h.getQueue(r), r)
}

func (h *renewalHedges) removeProposed(r *renewal) {
	delete(h.proposed, r.sequence)
	if r.hedgeCount > 0 {
		delete(h.hedged, r.sequence)
	} else {
		heap.Remove(h.getQueue(r), r.hedgeIndex)
	}
}

func (h *renewalHedges) getQueue(r *renewal) *hedgeQueue {
	if r.allowedDelay <= maxUrgentDelay {
		return &h.urgentQueue
	}
	return &h.otherQueue
}

func (q *renewalQueue) needsHedges(lag time.Duration) bool {
	return lag >= minBacklogHedgeLag || lag >= minHedgeLag && !q.hasBacklog()
}

// sendHedges asks one more peer for each renewal that is overdue, within its hedgeBudget.
func (q *renewalQueue) sendHedges() {
	peers := q.server.peers
	lag := peers.GetLag()
	if !q.needsHedges(lag) {
		return
	}
	for peerID, requests := range q.takeHedges(peers.ListPeerIDs()) {
		for chunk := range slices.Chunk(requests, renewalWindow) {
			w := wire.Writer(newPeerMessage(topicHedgeRequests))
			w.WriteInt(int64(lag))
			w.WriteInt(q.server.backend.Leases().GetLogStatus().StoreTime)
			wire.WriteList(&w, chunk, func(w *wire.Writer, request hedgeRequest) {
				w.WriteUint(request.sequence)
				w.WriteBytes(command.Encode(request.proposal))
			})
			peers.SendToPeer(peerID, w)
		}
	}
}

// detectUnansweredHedges looks for a renewal that has outlasted a round of hedges in which no peer
// answered any. The timeout of that renewal ends the condition, so that new streams try the peers again.
func (q *renewalQueue) detectUnansweredHedges() {
	peerIDs := q.server.peers.ListPeerIDs()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, r := range q.hedges.hedged {
		if r.hedgeCount > len(peerIDs) && q.hedges.answeredAt.Before(r.proposedAt) {
			q.hedges.areUnanswered.Store(!q.hedges.haveAllDeclined(peerIDs))
			return
		}
	}
	q.hedges.areUnanswered.Store(false)
}

// haveAllDeclined reports a lag that all members share. Ending the streams would then only discard their renewals.
func (h *renewalHedges) haveAllDeclined(peerIDs []uint64) bool {
	return len(peerIDs) > 0 && !slices.ContainsFunc(peerIDs, func(peerID uint64) bool { return time.Since(h.declinedAt[peerID]) > hedgeLifetime })
}

// takeHedges tries the peers in turn, and doubles the delay after each round.
func (q *renewalQueue) takeHedges(peerIDs []uint64) (requestsByPeerID map[uint64][]hedgeRequest) {
	if len(peerIDs) == 0 {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	firstIndex := slices.Index(peerIDs, q.hedges.preferredPeerID)
	if firstIndex < 0 {
		firstIndex = int(q.server.memberID % uint64(len(peerIDs)))
	}
	requestsByPeerID, now := map[uint64][]hedgeRequest{}, time.Now()
	addHedge := func(r *renewal) {
		peerID := peerIDs[(firstIndex+r.hedgeCount)%len(peerIDs)]
		requestsByPeerID[peerID] = append(requestsByPeerID[peerID], hedgeRequest{r.sequence, r.newCommand()})
		r.hedgeCount++
		r.nextHedgeAt, q.hedges.hedged[r.sequence] = now.Add(r.getHedgeDelay()<<(r.hedgeCount/len(peerIDs))), r
	}
	for _, r := range q.hedges.hedged {
		if !now.Before(r.nextHedgeAt) {
			addHedge(r)
		}
	}
	for _, queue := range []*hedgeQueue{&q.hedges.urgentQueue, &q.hedges.otherQueue} {
		for r := queue.takeOverdue(now); r != nil; r = queue.takeOverdue(now) {
			addHedge(r)
		}
	}
	return requestsByPeerID
}

// receiveHedgeRequests serves a peer only if this member lags much less. It ignores an invalid payload.
func (q *renewalQueue) receiveHedgeRequests(peerID uint64, payload []byte) {
	r, backend := wire.NewReader(payload), q.server.backend
	peerLag, sentAt := time.Duration(r.ReadInt()), r.ReadInt()
	if 2*q.server.peers.GetLag() > peerLag {
		q.sendHedgeResults(peerID, nil)
		return
	}
	if !backend.IsStoreReachable() || backend.Leases().GetLogStatus().StoreTime-sentAt > hedgeLifetime.Milliseconds() {
		return
	}
	requests := wire.ReadList(r, func() hedgeRequest {
		sequence := r.ReadUint()
		proposal, err := command.Decode(r.ReadBytes())
		if err != nil {
			r.Fail(err)
		}
		return hedgeRequest{sequence, proposal}
	})
	if r.Finish() != nil || slices.ContainsFunc(requests, func(request hedgeRequest) bool { return request.proposal.Kind() != command.KindLeaseRenew }) {
		return
	}
	count := int64(len(requests))
	if q.hedges.servedCount.Add(count) > maxServedHedges {
		q.hedges.servedCount.Add(-count)
		return
	}
	go func() {
		defer q.hedges.servedCount.Add(-count)
		if results := q.proposeHedges(requests); len(results) > 0 {
			q.sendHedgeResults(peerID, results)
		}
	}()
}

func (q *renewalQueue) sendHedgeResults(peerID uint64, results []hedgeResult) {
	w := wire.Writer(newPeerMessage(topicHedgeResults))
	wire.WriteList(&w, results, writeHedgeResult)
	q.server.peers.SendToPeer(peerID, w)
}

func writeHedgeResult(w *wire.Writer, result hedgeResult) {
	w.WriteUint(result.sequence)
	w.WriteInt(result.revision)
	w.WriteInt(result.ttl)
	w.WriteUint(uint64(status.Code(result.err)))
	w.WriteString(status.Convert(result.err).Message())
}

// proposeHedges returns the results of those requests that were applied.
func (q *renewalQueue) proposeHedges(requests []hedgeRequest) (results []hedgeResult) {
	var pendings []replica.Pending
	var resultIndexes []int
	for _, request := range requests {
		// It is never confirmed, because the client's next renewal depends on the peer.
		q.server.backend.Leases().BeginRenewal(request.proposal.LeaseRenew.ID)
		q.server.backend.Leases().EndRenewal(request.proposal.LeaseRenew.ID)
		pending, resultIndex, err := q.server.backend.StartProposal(request.proposal)
		if err != nil {
			break
		}
		pendings, resultIndexes = append(pendings, pending), append(resultIndexes, resultIndex)
	}
	for index, pending := range pendings {
		if applied, err := pending.Wait(q.server.abortCtx); err == nil {
			response, err := getResponse[*pb.LeaseKeepAliveResponse](applied[resultIndexes[index]])
			results = append(results, hedgeResult{requests[index].sequence, response.GetHeader().GetRevision(), response.GetTTL(), err})
		}
	}
	return results
}

// receiveHedgeResults ignores an invalid payload.
func (q *renewalQueue) receiveHedgeResults(peerID uint64, payload []byte) {
	r := wire.NewReader(payload)
	results := wire.ReadList(r, func() hedgeResult {
		return hedgeResult{r.ReadUint(), r.ReadInt(), r.ReadInt(), status.Error(codes.Code(r.ReadUint()), r.ReadString())}
	})
	if r.Finish() != nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(results) == 0 {
		if q.hedges.declinedAt == nil {
			q.hedges.declinedAt = map[uint64]time.Time{}
		}
		q.hedges.declinedAt[peerID] = time.Now()
	}
	for _, result := range results {
		if hedged := q.hedges.proposed[result.sequence]; hedged != nil {
			q.hedges.preferredPeerID, q.hedges.answeredAt = peerID, time.Now()
			q.hedges.getQueue(hedged).budget.refundCharge()
			q.removeProposed(hedged)
			hedged.stream.hedgedCount.Add(1)
			q.finishRenewal(hedged, &pb.LeaseKeepAliveResponse{Header: &pb.ResponseHeader{Revision: result.revision}, ID: hedged.id, TTL: result.ttl}, result.err, false)
		}
	}
}
