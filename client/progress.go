package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	progressInterval = 5 * time.Second
	// progressTimeout is how long a stream that could move to balance the load waits for progress.
	progressTimeout = 500 * time.Millisecond
	// watchPositionsKey asks for progress beside a watch from a future revision, and for the events that a watch from
	// revision 0 has at the revision of its create response. Members from release 0.3 confirm it in the response metadata.
	watchPositionsKey = "tailrace-watch-positions"
	// watchCompactionKey asks for progress after each compaction. All progress for the whole stream then has the compacted revision.
	watchCompactionKey = "tailrace-watch-compaction"
)

// ResumedWatchFilter marks the create request of a watch that has left another stream. A member accepts its start
// at a compacted revision if its memory shows no event for it before the compaction. Other servers ignore the value.
const ResumedWatchFilter pb.WatchCreateRequest_FilterType = 1000

var progressRequest = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}

var errClusterChanged = status.Error(codes.Unavailable, "tailrace: the cluster ID has changed, so the watches resume on another stream")

// failedStreams has each failed *progressStream by its streamOwner, until the next stream opens or the context ends.
var failedStreams sync.Map

// streamOwner is the same for the successive streams of one group of clientv3's watches, which has its own context.
type streamOwner struct {
	conn *grpc.ClientConn
	done <-chan struct{}
}

// resumeRequest is the part of a create request that determines its events.
type resumeRequest struct {
	key, rangeEnd, filters string
	startRevision          int64
	hasPrevKV              bool
}

// watchPosition is the request with which clientv3 would resume a watch, which has no event from there through emptyRevision.
// That holds for any watch with an equal request, so a new watch that is taken for a resumed one skips nothing.
//
// clientv3 resumes a watch from revision 0 at the revision of its create response, which can have events for it. Unless
// the member sends those (watchPositionsKey), the watch has no position before its first event or visible progress.
type watchPosition struct {
	resumeRequest
	emptyRevision int64
	// clusterID is the cluster that has reported emptyRevision.
	clusterID uint64
	// hiddenRevision is that of the create response, on the stream that created a watch from revision 0.
	hiddenRevision int64
	// startEvents are those of startRevision, and the one exception to emptyRevision. The stream repeats them if it raises the start.
	startEvents []*mvccpb.Event
	// hasProgressNotify is set if the caller has requested progress notifications for the watch.
	hasProgressNotify bool
}

func (p *watchPosition) getResumeRevision() int64 {
	if len(p.startEvents) > 0 {
		return max(p.startRevision+1, p.emptyRevision)
	}
	return max(p.startRevision, p.emptyRevision)
}

func (p *watchPosition) advanceTo(revision int64) {
	if revision >= p.startRevision {
		p.startRevision, p.startEvents = revision+1, nil
	}
}

// progressStream lets idle watches resume at a recent revision. clientv3 resumes a watch at its last event, and
// ends it if that revision is compacted. The stream requests progress, hides those responses from its
// caller, and raises the start revision of each resumed watch past the revisions that they have proved empty.
type progressStream struct {
	grpc.ClientStream
	ownerCtx  context.Context
	owner     streamOwner
	cancel    context.CancelCauseFunc
	placement *watchPlacement
	// showsCreationEvents is set if the caller has requested watchPositionsKey itself, as the proxy does for a Go client.
	showsCreationEvents bool
	// showsCompaction is the same for watchCompactionKey.
	showsCompaction bool
	// sendMutex is held while a request is sent, which can wait for flow control.
	sendMutex    sync.Mutex
	isSendClosed bool
	progressed   chan struct{}

	mutex sync.Mutex
	// inherited has the watches of the previous stream until they resume, and pending the unanswered create requests.
	inherited map[resumeRequest][]watchPosition
	pending   []watchPosition
	byID      map[int64]*watchPosition
	// resumedAt is when the stream was opened, or a watch from inherited was last requested.
	resumedAt time.Time
	// tracksPositions is set once the member has confirmed watchPositionsKey.
	tracksPositions bool
	// replay, unless nil, is the next response. Only RecvMsg uses it.
	replay *pb.WatchResponse
	// The counts are those of unanswered progress requests. Members drop some, so responses cannot be matched to them.
	ownRequestCount, callerRequestCount int
	callerRequestTime                   time.Time
	hasClusterChanged                   bool
	// stopCleanup is set once the stream is in failedStreams.
	stopCleanup func() bool
}

func newProgressStream(ownerCtx context.Context, conn *grpc.ClientConn, stream grpc.ClientStream, cancel context.CancelCauseFunc, placement *watchPlacement) *progressStream {
	s := &progressStream{
		ClientStream: stream, ownerCtx: ownerCtx, owner: streamOwner{conn, ownerCtx.Done()}, cancel: cancel, placement: placement,
		progressed: make(chan struct{}, 1), byID: map[int64]*watchPosition{}, resumedAt: time.Now(),
	}
	outgoing, _ := metadata.FromOutgoingContext(ownerCtx)
	s.showsCreationEvents, s.showsCompaction = len(outgoing[watchPositionsKey]) > 0, len(outgoing[watchCompactionKey]) > 0
	if previous, exists := failedStreams.LoadAndDelete(s.owner); exists {
		s.inherited = previous.(*progressStream).takePositions()
	}
	return s
}

func (s *progressStream) takePositions() map[resumeRequest][]watchPosition {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopCleanup()
	all := slices.Clone(s.pending)
	for _, positions := range s.inherited {
		all = append(all, positions...)
	}
	for _, position := range s.byID {
		all = append(all, *position)
	}
	positions := map[resumeRequest][]watchPosition{}
	for _, position := range all {
		if position.startRevision > 0 && !s.hasClusterChanged {
			positions[position.resumeRequest] = append(positions[position.resumeRequest], position)
		}
	}
	return positions
}

func (s *progressStream) SendMsg(message any) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if request, isRequest := message.(*pb.WatchRequest); isRequest {
		message = s.observeRequest(request)
	}
	return s.ClientStream.SendMsg(message)
}

func (s *progressStream) CloseSend() error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.isSendClosed = true
	return s.ClientStream.CloseSend()
}

// observeRequest returns the request to send.
func (s *progressStream) observeRequest(request *pb.WatchRequest) *pb.WatchRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.GetProgressRequest() != nil {
		s.callerRequestCount, s.callerRequestTime = s.callerRequestCount+1, time.Now()
	}
	create := request.GetCreateRequest()
	if create == nil {
		return request
	}
	position := watchPosition{resumeRequest: resumeRequest{string(create.Key), string(create.RangeEnd), fmt.Sprint(create.Filters), create.StartRevision, create.PrevKv}}
	if positions := s.inherited[position.resumeRequest]; len(positions) > 0 {
		s.inherited[position.resumeRequest], position = positions[1:], positions[0]
		position.hiddenRevision, request, s.resumedAt = 0, proto.CloneOf(request), time.Now()
		create = request.GetCreateRequest()
		create.StartRevision, create.Filters = position.getResumeRevision(), append(create.Filters, ResumedWatchFilter)
	}
	position.hasProgressNotify = create.ProgressNotify
	s.pending = append(s.pending, position)
	return request
}

func (s *progressStream) RecvMsg(message any) error {
	response, isResponse := message.(*pb.WatchResponse)
	if isResponse && s.takeReplay(response) {
		s.observeResponse(response)
		return nil
	}
	for {
		if err := s.ClientStream.RecvMsg(message); err != nil {
			s.recordFailure()
			return err
		}
		if isResponse && s.detectClusterChange(response) {
			s.cancel(errClusterChanged)
			s.recordFailure()
			return errClusterChanged
		}
		if !isResponse || s.observeResponse(response) {
			return nil
		}
	}
}

func (s *progressStream) takeReplay(response *pb.WatchResponse) bool {
	if s.replay == nil {
		return false
	}
	response.Reset()
	proto.Merge(response, s.replay)
	s.replay = nil
	return true
}

// detectClusterChange reports whether a start revision was raised because of progress in another cluster.
func (s *progressStream) detectClusterChange(response *pb.WatchResponse) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if response.Created && len(s.pending) > 0 && s.pending[0].emptyRevision > 0 && s.pending[0].clusterID != response.Header.GetClusterId() {
		s.hasClusterChanged = true
	}
	return s.hasClusterChanged
}

func (s *progressStream) recordFailure() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.owner.done != nil && s.stopCleanup == nil {
		failedStreams.Store(s.owner, s)
		s.stopCleanup = context.AfterFunc(s.ownerCtx, func() { failedStreams.Delete(s.owner) })
	}
}

// observeResponse reports whether the caller gets response.
func (s *progressStream) observeResponse(response *pb.WatchResponse) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch position, revision := s.byID[response.WatchId], response.Header.GetRevision(); {
	case response.Created && len(s.pending) > 0:
		position, s.pending = new(s.pending[0]), s.pending[1:]
		if !response.Canceled {
			s.observeCreation(response, position)
		}
	case response.Canceled:
		delete(s.byID, response.WatchId)
	case response.WatchId == streamWatchID:
		mayBeReport := response.CompactRevision != 0 && !s.showsCompaction
		if mayBeReport {
			response.CompactRevision = 0 // clientv3 would end its watches.
		}
		return s.observeProgress(response.Header.GetClusterId(), revision, mayBeReport)
	case position == nil, response.Fragment:
	case position.hiddenRevision != 0 && revision == 0: // The member cannot send the events of hiddenRevision.
		position.startRevision = 0
		return s.showsCreationEvents
	case len(response.Events) > 0 && position.hiddenRevision != 0 && response.Events[0].Kv.GetModRevision() == position.hiddenRevision:
		position.startEvents = response.Events
		position.clusterID, position.emptyRevision = response.Header.GetClusterId(), max(position.emptyRevision, position.hiddenRevision)
		return s.showsCreationEvents
	case len(response.Events) == 0 && s.tracksPositions && !position.hasProgressNotify: // The server is about to end the stream.
		position.clusterID, position.emptyRevision = response.Header.GetClusterId(), max(position.emptyRevision, revision)
		return false
	default:
		if count := len(response.Events); count > 0 {
			revision = response.Events[count-1].Kv.GetModRevision()
		}
		position.advanceTo(revision)
	}
	return true
}

func (s *progressStream) observeCreation(response *pb.WatchResponse, position *watchPosition) {
	s.byID[response.WatchId] = position
	if !s.tracksPositions {
		fields, _ := s.Header() // The response has followed the header.
		s.tracksPositions = len(fields[watchPositionsKey]) > 0
	}
	if position.startRevision == 0 && s.tracksPositions {
		position.startRevision, position.hiddenRevision = response.Header.GetRevision(), response.Header.GetRevision()
	} else if len(position.startEvents) > 0 {
		s.replay = &pb.WatchResponse{Header: proto.CloneOf(response.Header), WatchId: response.WatchId, Events: position.startEvents}
		s.replay.Header.Revision = position.startRevision
	}
}

// observeProgress takes mayBeReport if the member may have sent the progress for watchCompactionKey, without a request.
func (s *progressStream) observeProgress(clusterID uint64, revision int64, mayBeReport bool) (isForCaller bool) {
	isForCaller = s.callerRequestCount > 0 || s.ownRequestCount == 0 && !mayBeReport || time.Since(s.callerRequestTime) < progressInterval
	if s.callerRequestCount > 0 {
		s.callerRequestCount--
	} else {
		s.ownRequestCount = max(s.ownRequestCount-1, 0)
	}
	// clientv3 would move a watch from a future revision before its start.
	for _, position := range s.byID {
		if s.tracksPositions && max(position.startRevision, position.emptyRevision) > revision+1 {
			isForCaller = false
		}
	}
	hasAllPositions := true
	for _, position := range s.byID {
		position.clusterID, position.emptyRevision = clusterID, max(position.emptyRevision, revision)
		if isForCaller {
			position.advanceTo(revision)
		}
		hasAllPositions = hasAllPositions && position.startRevision > 0
	}
	if hasAllPositions {
		s.placement.observeProgress()
	}
	if len(s.pending) == 0 {
		notify(s.progressed)
	}
	return isForCaller
}

func (s *progressStream) runProgressRequests(ctx context.Context) {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		s.mutex.Lock()
		// clientv3 resumes one watch at a time, so none is pending between two of them.
		if len(s.pending) == 0 && time.Since(s.resumedAt) > maxResumeAge {
			s.inherited = nil // The rest were canceled.
		}
		isDue := time.Since(s.callerRequestTime) >= progressInterval
		s.mutex.Unlock()
		if isDue {
			s.requestProgress()
		}
	}
}

// requestProgress does nothing on a stream without watches.
func (s *progressStream) requestProgress() (hasWatches bool) {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.mutex.Lock()
	hasWatches = len(s.byID) > 0
	isSent := hasWatches && !s.isSendClosed
	if isSent {
		s.ownRequestCount++
	}
	s.mutex.Unlock()
	if isSent {
		_ = s.ClientStream.SendMsg(progressRequest) // RecvMsg returns the cause of a failure.
	}
	return hasWatches
}

// refreshProgress reports whether every watch with a position would now resume at the member's current revision.
func (s *progressStream) refreshProgress(ctx context.Context) bool {
	select {
	case <-s.progressed:
	default:
	}
	if !s.requestProgress() {
		return true
	}
	select {
	case <-s.progressed:
		return true
	case <-ctx.Done():
	case <-time.After(progressTimeout):
	}
	return false
}
