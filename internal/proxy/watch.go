package proxy

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/client"
)

const (
	// streamWatchID marks a refused create request, and a progress response for the whole stream.
	streamWatchID     = -1
	reasonDuplicateID = "mvcc: duplicate watch ID provided on the WatchStream"
	// reasonSuspended marks the entry of a backlog that replaces the dropped responses of a watch. It has the revision of their first event.
	reasonSuspended = "tailrace: the caller does not read its responses"
	// progressInterval is how often the proxy asks for progress itself, so that an idle watch does not resume at a compacted revision.
	progressInterval = 5 * time.Second
	// progressRetryDelay follows a progress response from a member that lags behind the caller.
	progressRetryDelay = 20 * time.Millisecond
	// stallTimeout is how long a caller may leave a response unread before the proxy buffers the following ones.
	// Unsent responses hold memory on the member that all callers share.
	stallTimeout = time.Second
	// maxBacklogBytes limits that buffer. Beyond it, a watch that gets an event is canceled on the member, and resumes once the caller reads.
	maxBacklogBytes = 2 * streamWindowBytes
	// decodedOverheadBytes covers the structs of a response with its header, or of an event with its key-value pairs.
	decodedOverheadBytes = 320
)

var (
	progressRequest = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}

	errOverlapCompacted = status.Error(codes.Unavailable, "tailrace: the revision before a resumed watch was compacted")
)

// watcher is one watch of a caller.
type watcher struct {
	request *pb.WatchCreateRequest
	// id is the caller's name for the watch. upstreamID is the members', which is never used again.
	id, upstreamID int64
	// nextRevision is the first revision that the caller lacks.
	nextRevision      int64
	lastEventRevision int64
	// callerRevision is where clientv3 would resume, if it has had no progress notification.
	callerRevision int64
	// creationRevision is that of the create response, until the caller has its events (watchPositionsKey). It is otherwise 0.
	creationRevision int64
	// resumesWithOverlap makes a resumed watch start one revision early, because
	// a member answers no progress request while a watch starts in the future.
	resumesWithOverlap bool
	// earlyRevision, unless 0, replaces a nextRevision that is far in the future, for the same reason.
	earlyRevision int64
	// isResuming lasts from a move until the new member reports that the watch has caught up.
	isResuming bool
	// isCompacted is set for a watch that has ended, but keeps its ID until the caller cancels it.
	isCompacted bool
	// priorCompaction preceded the create request.
	priorCompaction *compaction
}

// pendingRequest is a request that waits for its own response, or for those of earlier requests.
type pendingRequest struct {
	*pb.WatchRequest
	upstreamID int64
	// minRevision is the highest revision that the caller may have seen before the request, in the cluster with clusterID.
	minRevision     int64
	clusterID       uint64
	priorCompaction *compaction
}

// watchStream makes a sequence of members look like one. Only its handler's goroutine uses it.
type watchStream struct {
	proxy  *proxy
	call   forwardedCall
	origin *downstream[pb.WatchRequest]
	// tracksPositions is set if the caller has requested watchPositionsKey.
	tracksPositions bool

	byID, byUpstreamID     map[int64]*watcher
	nextID, lastUpstreamID int64
	pending                []pendingRequest
	// header is that of the latest response.
	header *pb.ResponseHeader
	// compactedRevision is the highest that a member has reported (watchCompactionKey).
	compactedRevision int64
	// progressCount of the caller's progress requests wait for a response at minProgressRevision or later.
	progressCount       int
	minProgressRevision int64
	progressTimer       *time.Timer
	newBarriers         chan progressBarrier
	barriers            []progressBarrier

	// These belong to the present member.
	member     *upstream[pb.WatchRequest, pb.WatchResponse]
	stallTimer *time.Timer
	// backlog precedes member.responses. bufferResponses owns it from the expiry of stallTimer until it receives from stallEnded.
	backlog    []*pb.WatchResponse
	stallEnded chan struct{}
	// futureWatches have yet to be created again at their earlyRevision, and suspendedWatches at their nextRevision.
	futureWatches, suspendedWatches []*watcher
	// resumingCount create responses, for existing watches, precede those for pending.
	resumingCount int
	// fragments are held until the last one, so that a failure never splits a revision.
	fragments []*pb.WatchResponse
}

func (p *proxy) serveWatch(call forwardedCall, stream grpc.ServerStream) (err error) {
	s := &watchStream{
		proxy: p, call: call, origin: startDownstream[pb.WatchRequest](call.ctx, stream),
		byID: map[int64]*watcher{}, byUpstreamID: map[int64]*watcher{}, progressTimer: time.NewTimer(p.getProgressDelay()),
		newBarriers: make(chan progressBarrier, maxQueuedBarrierCount), stallEnded: make(chan struct{}),
	}
	defer s.progressTimer.Stop()
	if err := s.confirmPositions(); err != nil {
		return err
	}
	if s.needsFinalProgress() {
		s.call.ctx = metadata.AppendToOutgoingContext(s.call.ctx, watchCompactionKey, "true")
		defer func() { s.sendFinalProgress(err) }()
	}
	p.watchStreams.Store(s, nil)
	defer p.watchStreams.Delete(s)
	return runResumable(p, s.call, pb.Watch_Watch_FullMethodName, s.serveMember)
}

func (s *watchStream) serveMember(member *upstream[pb.WatchRequest, pb.WatchResponse]) (err error) {
	s.resumeWatches(member)
	for err == nil {
		if len(s.backlog) > 0 {
			response := s.backlog[0]
			s.backlog[0], s.backlog = nil, s.backlog[1:]
			err = s.handleResponse(response)
			continue
		}
		select {
		case request, isOpen := <-s.origin.getRequests(len(s.pending)):
			if isOpen {
				err = s.handleRequest(request)
			} else {
				err = s.origin.finishRequests()
			}
		case response, isOpen := <-member.responses:
			if !isOpen {
				return member.err
			}
			err = s.handleResponse(response)
		case barrier := <-s.newBarriers:
			if s.barriers = append(s.barriers, barrier); s.passBarriers() {
				member.sendRequest(progressRequest)
			}
		case <-s.progressTimer.C:
			s.progressTimer.Reset(s.proxy.getProgressDelay())
			member.sendRequest(progressRequest)
		}
	}
	return err
}

func (s *watchStream) sendResponse(response *pb.WatchResponse) error {
	s.stallTimer.Reset(stallTimeout)
	err := s.origin.sendResponse(response)
	if !s.stallTimer.Stop() {
		s.stallEnded <- struct{}{}
	}
	return err
}

func estimateDecodedSize(response *pb.WatchResponse) int {
	return proto.Size(response) + decodedOverheadBytes*(1+len(response.Events))
}

// bufferResponses runs while sendResponse is blocked.
func (s *watchStream) bufferResponses() {
	byteCount := 0
	for _, response := range s.backlog {
		byteCount += estimateDecodedSize(response)
	}
	isSuspended := map[int64]bool{}
	for responses := s.member.responses; ; {
		select {
		case <-s.stallEnded:
			return
		case response, isOpen := <-responses:
			switch {
			case !isOpen:
				responses = nil
			case isSuspended[response.WatchId]:
			// The number of responses without a watch's events is limited by the requests and watches.
			case byteCount <= maxBacklogBytes, response.Created, response.Canceled, response.WatchId == streamWatchID, isOmissionResponse(response):
				s.backlog, byteCount = append(s.backlog, response), byteCount+estimateDecodedSize(response)
			case len(response.Events) > 0:
				isSuspended[response.WatchId] = true
				s.sendCancelRequest(response.WatchId)
				firstEvent := &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: response.Events[0].Kv.ModRevision}}
				s.backlog = append(s.backlog, &pb.WatchResponse{
					Header: response.Header, WatchId: response.WatchId, CancelReason: reasonSuspended, Events: []*mvccpb.Event{firstEvent},
				})
			}
		}
	}
}

func (s *watchStream) resumeWatches(member *upstream[pb.WatchRequest, pb.WatchResponse]) {
	s.member, s.resumingCount, s.fragments, s.futureWatches, s.suspendedWatches, s.backlog = member, 0, nil, nil, nil, nil
	s.stallTimer = time.AfterFunc(stallTimeout, s.bufferResponses)
	s.stallTimer.Stop()
	for _, w := range s.byID {
		if w.isCompacted {
			continue
		}
		startRevision := w.nextRevision
		if w.resumesWithOverlap {
			startRevision--
		}
		s.sendCreateRequest(w.request, w.upstreamID, cmp.Or(w.earlyRevision, startRevision), client.ResumedWatchFilter)
		w.isResuming = true
		s.resumingCount++
	}
	for _, request := range s.pending {
		if create := request.GetCreateRequest(); create != nil {
			s.sendCreateRequest(create, request.upstreamID, create.StartRevision)
		}
	}
	if s.progressCount > 0 {
		member.sendRequest(progressRequest)
	}
}

func (s *watchStream) sendCreateRequest(original *pb.WatchCreateRequest, upstreamID, startRevision int64, filters ...pb.WatchCreateRequest_FilterType) {
	create := proto.CloneOf(original)
	create.WatchId, create.StartRevision, create.Filters = upstreamID, startRevision, append(create.Filters, filters...)
	s.member.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
}

func (s *watchStream) sendCancelRequest(upstreamID int64) {
	s.member.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: upstreamID}}})
}

func (s *watchStream) handleRequest(request *pb.WatchRequest) error {
	s.lastUpstreamID++
	minRevision, clusterID := s.proxy.revisions.GetHighestWithCluster()
	s.pending = append(s.pending, pendingRequest{request, s.lastUpstreamID, minRevision, clusterID, s.proxy.lastCompaction.Load()})
	if create := request.GetCreateRequest(); create != nil {
		s.sendCreateRequest(create, s.lastUpstreamID, create.StartRevision)
	}
	return s.runLocalRequests()
}

// runLocalRequests runs the pending requests before the first create request.
func (s *watchStream) runLocalRequests() error {
	for len(s.pending) > 0 && s.pending[0].GetCreateRequest() == nil {
		request := s.takePending()
		if request.GetProgressRequest() != nil && len(s.byID) > 0 {
			s.progressCount, s.minProgressRevision = s.progressCount+1, request.minRevision
			s.member.sendRequest(progressRequest)
		}
		if w := s.byID[request.GetCancelRequest().GetWatchId()]; w != nil && request.GetCancelRequest() != nil {
			delete(s.byID, w.id)
			delete(s.byUpstreamID, w.upstreamID)
			s.sendCancelRequest(w.upstreamID)
			if err := s.sendResponse(&pb.WatchResponse{Header: s.newHeader(request.minRevision), WatchId: w.id, Canceled: true}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *watchStream) takePending() pendingRequest {
	request := s.pending[0]
	s.pending[0], s.pending = pendingRequest{}, s.pending[1:]
	if request.clusterID != 0 && request.clusterID != s.header.GetClusterId() {
		request.minRevision = 0 // The stream's cluster may never reach it.
	}
	return request
}

func (s *watchStream) newHeader(revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: s.header.GetClusterId(), MemberId: s.header.GetMemberId(), RaftTerm: s.header.GetRaftTerm(), Revision: revision}
}

func (s *watchStream) handleResponse(response *pb.WatchResponse) error {
	if s.header != nil && s.header.ClusterId != response.Header.GetClusterId() {
		return status.Error(codes.FailedPrecondition, "tailrace: the endpoints now belong to another cluster, in which this stream's watches cannot resume")
	}
	s.header = response.Header
	switch w := s.byUpstreamID[response.WatchId]; {
	case response.Created && s.resumingCount > 0:
		if s.resumingCount--; response.Canceled {
			// The caller's token may have expired. It gets a new one, or the refusal, when it opens another stream.
			return finalError{status.Errorf(codes.Unavailable, "tailrace: a watch could not resume on another member: %s", response.CancelReason)}
		}
	case response.Created:
		return s.finishCreation(response)
	case response.WatchId == streamWatchID:
		return s.handleProgress(response)
	case w == nil: // The caller has cancelled it.
	case response.CancelReason == reasonSuspended:
		first := response
		if len(s.fragments) > 0 {
			first = s.fragments[0]
		}
		w.advanceTo(first.Events[0].Kv.ModRevision - 1)
		s.replaceUpstreamID(w)
		s.suspendedWatches = append(s.suspendedWatches, w)
		s.restartSuspendedWatches()
		if err := s.omitCreationEvents(w); err != nil {
			return err
		}
	case response.Canceled:
		// An event in the overlap makes a member refuse a watch that it would accept by client.ResumedWatchFilter.
		mayResumeWithoutOverlap := response.CompactRevision <= w.nextRevision || w.isResuming && w.lastEventRevision == w.nextRevision-1
		if (w.resumesWithOverlap || w.earlyRevision != 0) && response.CompactRevision != 0 && mayResumeWithoutOverlap {
			for _, other := range s.byID {
				other.resumesWithOverlap = other.resumesWithOverlap && other.nextRevision > response.CompactRevision
				other.advanceEarlyRevision(response.CompactRevision)
				if !other.resumesWithOverlap {
					if err := s.omitCreationEvents(other); err != nil {
						return err
					}
				}
			}
			return errOverlapCompacted
		}
		// The watch may have missed nothing. Clients handle the end of a stream with its member, but
		// not all of them expect a watch that was up to date to be canceled: Patroni 3.0 would wait for good.
		// clientv3 does, and would resume the other watches of an ended stream without the positions that the proxy has.
		if w.isResuming && response.CompactRevision != 0 && !s.needsFinalProgress() {
			return finalError{status.Errorf(codes.Unavailable,
				"tailrace: a watch could not resume at revision %d on another member, because the history is compacted at %d", w.nextRevision, response.CompactRevision)}
		}
		w.isCompacted, response.WatchId = true, w.id
		return s.sendResponse(response)
	case w.priorCompaction.coversStart(w.request) && w.priorCompaction.coversFirstEvent(response):
		s.sendCancelRequest(w.upstreamID)
		s.replaceUpstreamID(w)
		w.isCompacted = true
		return s.sendResponse(&pb.WatchResponse{Header: s.newHeader(0), WatchId: w.id, Canceled: true, CompactRevision: w.priorCompaction.revision})
	case response.Fragment:
		s.fragments = append(s.fragments, response)
		return nil
	case len(response.Events) > 0:
		return s.deliverEvents(w, response)
	case isOmissionResponse(response):
		return s.omitCreationEvents(w)
	case response.Header.GetRevision() >= w.nextRevision-1:
		w.advanceTo(response.Header.GetRevision())
		response.WatchId = w.id
		return s.sendResponse(response)
	}
	s.fragments = nil
	return nil
}

// finishCreation assigns the caller's watch ID as a member would.
func (s *watchStream) finishCreation(response *pb.WatchResponse) error {
	if len(s.pending) == 0 {
		return errUnexpectedResponse
	}
	request := s.takePending()
	w := &watcher{request: request.GetCreateRequest(), upstreamID: request.upstreamID, priorCompaction: request.priorCompaction}
	w.id, w.nextRevision = w.request.WatchId, w.request.StartRevision
	switch {
	case response.Canceled:
		if s.call.token == "" && response.CancelReason == rpctypes.ErrGRPCInvalidAuthToken.Error() {
			response.CancelReason = rpctypes.ErrGRPCUserEmpty.Error()
		}
	case w.id != 0 && s.byID[w.id] != nil:
		s.sendCancelRequest(w.upstreamID)
		response.WatchId, response.Canceled, response.CancelReason = streamWatchID, true, reasonDuplicateID
	default:
		if w.id == 0 {
			for s.byID[s.nextID] != nil {
				s.nextID++
			}
			w.id, s.nextID = s.nextID, s.nextID+1
		}
		// A member that lags must not replay what the caller has already seen through another one.
		if w.nextRevision == 0 {
			response.Header = s.newHeader(max(response.Header.GetRevision(), request.minRevision))
			w.advanceTo(response.Header.Revision)
			w.lastEventRevision = response.Header.Revision // It may have an event in the range.
			if s.tracksPositions {
				w.creationRevision = response.Header.Revision
			}
		}
		if revision := response.Header.GetRevision(); w.nextRevision > revision+1 {
			w.earlyRevision, s.futureWatches = revision, append(s.futureWatches, w)
		}
		w.callerRevision = cmp.Or(w.request.StartRevision, response.Header.GetRevision())
		s.byID[w.id], s.byUpstreamID[w.upstreamID], response.WatchId = w, w, w.id
	}
	if err := s.sendResponse(response); err != nil {
		return err
	}
	if w.creationRevision != 0 && !s.hasMemberConfirmedPositions() {
		if err := s.omitCreationEvents(w); err != nil {
			return err
		}
	}
	if err := s.runLocalRequests(); err != nil {
		return err
	}
	if len(s.pending) == 0 {
		s.restartFutureWatches()
	}
	s.restartSuspendedWatches()
	return nil
}

func (s *watchStream) replaceUpstreamID(w *watcher) {
	delete(s.byUpstreamID, w.upstreamID)
	s.lastUpstreamID++
	w.upstreamID, s.byUpstreamID[s.lastUpstreamID] = s.lastUpstreamID, w
}

// restartSuspendedWatches waits for pending to be empty, as restartFutureWatches does.
func (s *watchStream) restartSuspendedWatches() {
	if len(s.pending) > 0 {
		return
	}
	for _, w := range s.suspendedWatches {
		if s.byUpstreamID[w.upstreamID] == w {
			s.sendCreateRequest(w.request, w.upstreamID, cmp.Or(w.earlyRevision, w.nextRevision))
			s.resumingCount++
		}
	}
	s.suspendedWatches = nil
}

// restartFutureWatches needs pending to be empty, because the responses are counted in resumingCount.
func (s *watchStream) restartFutureWatches() {
	for _, w := range s.futureWatches {
		if s.byUpstreamID[w.upstreamID] != w || w.earlyRevision == 0 || w.isCompacted || slices.Contains(s.suspendedWatches, w) {
			continue
		}
		s.sendCancelRequest(w.upstreamID)
		s.replaceUpstreamID(w)
		s.sendCreateRequest(w.request, w.upstreamID, w.earlyRevision)
		s.resumingCount++
	}
	s.futureWatches = nil
}

func (w *watcher) advanceEarlyRevision(revision int64) {
	if revision >= w.nextRevision {
		w.earlyRevision = 0
	} else if w.earlyRevision != 0 {
		w.earlyRevision = max(w.earlyRevision, revision)
	}
}

// advanceTo records that the caller has every event through revision.
func (w *watcher) advanceTo(revision int64) {
	w.advanceEarlyRevision(revision)
	if revision >= w.creationRevision {
		w.creationRevision = 0
	}
	if revision >= w.nextRevision {
		w.nextRevision, w.resumesWithOverlap = revision+1, true
	}
}

func (s *watchStream) deliverEvents(w *watcher, last *pb.WatchResponse) error {
	lastRevision := last.Events[len(last.Events)-1].Kv.ModRevision
	s.fragments = append(s.fragments, last)
	if err := s.sendCreationEvents(w, s.fragments); err != nil {
		return err
	}
	for _, response := range s.fragments {
		response.WatchId = w.id
		response.Events = slices.DeleteFunc(response.Events, func(event *mvccpb.Event) bool { return event.Kv.ModRevision < w.nextRevision })
		if len(response.Events) == 0 {
			continue
		}
		w.callerRevision = lastRevision + 1
		if err := s.sendResponse(response); err != nil {
			return err
		}
	}
	s.fragments, w.lastEventRevision = nil, lastRevision
	w.advanceTo(lastRevision)
	return nil
}

func (s *watchStream) handleProgress(response *pb.WatchResponse) error {
	// clientv3 would end its watches as compacted if the field reached it.
	s.compactedRevision, response.CompactRevision = max(s.compactedRevision, response.CompactRevision), 0
	// The response says nothing about a watch that is being created again.
	if s.resumingCount > 0 || len(s.suspendedWatches) > 0 {
		s.progressTimer.Reset(progressRetryDelay)
		return nil
	}
	revision, isBehind := response.Header.GetRevision(), response.Header.GetRevision() < s.minProgressRevision
	for _, w := range s.byID {
		w.advanceTo(revision)
		w.isResuming = false
		if w.earlyRevision != 0 && max(revision, s.minProgressRevision) < w.nextRevision-1 {
			if s.tracksPositions {
				continue
			}
			s.progressCount = 0 // A member drops the caller's requests too.
		}
		// Clients resume after the revision, so an earlier one would make them repeat events.
		isBehind = isBehind || !w.isCompacted && revision < w.nextRevision-1
	}
	if s.passBarriers() {
		s.progressTimer.Reset(progressRetryDelay)
	}
	if isBehind && s.progressCount > 0 {
		s.progressTimer.Reset(progressRetryDelay)
		return nil
	}
	for ; s.progressCount > 0; s.progressCount-- {
		if err := s.sendResponse(response); err != nil {
			return err
		}
	}
	return nil
}

// getProgressDelay ends at the same time for all streams, so that their requests and responses share packets.
func (p *proxy) getProgressDelay() time.Duration {
	return progressInterval - time.Since(p.progressEpoch)%progressInterval
}
