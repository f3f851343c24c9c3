package watch

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// The cancel reasons are etcd's.
const (
	reasonEmptyRange  = "mvcc: watcher range is empty"
	reasonDuplicateID = "mvcc: duplicate watch ID provided on the WatchStream"
)

// watcherBytes is the memory of a watcher and its group, apart from their keys.
const watcherBytes = 384

// errNoMemory is Unavailable, because clients resume the watches of a failed stream, on any member.
var errNoMemory = status.Error(codes.Unavailable,
	"tailrace: this connection has used its share of the member's memory for watches; use more members, or raise --memory-mib")

// Connection is the client's side of a stream. The calls of its functions do not overlap, and end before Serve returns.
type Connection struct {
	// Requests carries the client's requests. Events continue after it is closed.
	Requests <-chan *pb.WatchRequest
	// Send writes one response. It may block for as long as the client does not read.
	Send func(*Response) error
	// Authorize, unless nil, is called for each create request. The text of its error is the cancel
	// reason, but Unavailable or a cancellation ends the stream.
	Authorize func(key, rangeEnd []byte) error
	// Identify, unless nil, is called once, after the first Authorize that succeeds. Hub.VisitWatchers omits a stream without it.
	Identify func() Owner
	// ProgressInterval is the period of progress notifications. Zero disables them.
	ProgressInterval time.Duration
	// FragmentBytes is the size at which the responses of watchers with the fragment option are split.
	FragmentBytes int
	// TracksPositions is for package client, which hides its effects. A watch from a future revision does not
	// suppress progress. One without a start revision first gets the events of the revision of its create
	// response or, if those are compacted or exceed maxCreationEventBytes, an empty response with revision 0.
	TracksPositions bool
	// ReportsCompaction is for package client. It sets compact_revision in the answers to progress requests, and enables Hub.ReportCompaction.
	ReportsCompaction bool
	// Access, unless nil, enables progress notifications before a loss of access ends the stream.
	Access AccessChecker
	// refusesLargeRevisions ends the stream with a LargeRevisionError, before it reads such a revision.
	refusesLargeRevisions bool
}

// stream is the set of watchers of one Connection. The holder of turn handles its requests and sends all
// of its responses, which orders each watcher's events after `created` and before `canceled`.
type stream struct {
	hub        *Hub
	connection Connection
	client     *budget.Client
	ctx        context.Context
	// owner is set before the first watcher enters the index, and then never changes.
	owner *Owner

	mutex sync.Mutex
	// ready lists the watchers whose pending span is not empty, each once.
	ready []*watcher

	wakeup chan struct{}
	// wakeupRevision is the last batch for which the dispatcher, its only user, woke the stream.
	wakeupRevision int64

	// turn guards the remaining fields. The stream's goroutine holds it except while it waits, and keeps it when it ends.
	// A fanOut may take it for one round.
	turn sync.Mutex
	// failure is the error of such a round, which ends the stream.
	failure error
	// skippedBatchCount is the number of further batches that a fanOut leaves to the stream's goroutine.
	skippedBatchCount int

	watchers map[int64]*watcher
	nextID   int64
	progress progressState
	// keyPeriod began before any replacement of the key of the stream's token. It is nil without Connection.Access.
	keyPeriod     *tokenKeyPeriod
	stopKeyWakeup func() bool
	// compactionPeriod is nil without Connection.ReportsCompaction.
	compactionPeriod     *compactionPeriod
	stopCompactionWakeup func() bool
	// sentRevision is the highest Revision of a sent response with events.
	sentRevision          int64
	hasIncompleteResponse bool
	// needsMemory is set once a large response has found the memory for responses full.
	needsMemory bool
	// The remaining fields are buffers that each round of delivery reuses.
	deliveries []delivery
	collector  collector
	response   Response
}

// Serve runs one stream until ctx ends, connection.Send or the store fails, or the Hub closes.
// It returns the cause.
func (h *Hub) Serve(ctx context.Context, connection Connection) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A select on the Hub's channel would make all streams contend for its lock at every wakeup.
	defer context.AfterFunc(h.lifetime, func() { cancel(rpctypes.ErrGRPCStopped) })()

	s := &stream{
		hub:        h,
		connection: connection,
		client:     budget.GetClient(ctx),
		ctx:        ctx,
		wakeup:     make(chan struct{}, 1),
		watchers:   make(map[int64]*watcher),
		collector:  collector{hub: h},
	}
	s.turn.Lock()
	h.streamCount.Add(1)
	defer s.close()
	err := s.run(ctx)
	s.sendFinalProgress(ctx, err)
	return err
}

func (s *stream) run(ctx context.Context) (err error) {
	for err == nil {
		if err = s.followKeyPeriod(); err == nil {
			err = s.waitForWork(ctx)
		}
		if err == nil {
			s.followCompactionPeriod()
			err = s.deliverRound(ctx)
		}
	}
	return err
}

// waitForWork releases turn until a round may be needed. It handles the request, if any, that has ended the wait.
func (s *stream) waitForWork(ctx context.Context) (err error) {
	var request *pb.WatchRequest
	requests, nextWindow, ticks := s.connection.Requests, s.progress.nextWindow, s.progress.ticks
	isOpen, hasTick := true, false
	s.turn.Unlock()
	select {
	case <-ctx.Done():
		err = context.Cause(ctx)
	case request, isOpen = <-requests:
	case <-s.wakeup:
	case <-nextWindow:
	case _, hasTick = <-ticks:
	}
	s.turn.Lock()
	if err = cmp.Or(s.failure, err); err != nil {
		return err
	}
	if s.progress.isPeriodElapsed = hasTick; !isOpen {
		s.connection.Requests = nil
	}
	return s.handleRequest(request)
}

func (s *stream) close() {
	if s.stopKeyWakeup != nil {
		s.stopKeyWakeup()
	}
	if s.stopCompactionWakeup != nil {
		s.stopCompactionWakeup()
	}
	for _, w := range s.watchers {
		s.stopWatcher(w)
		s.client.Streams.Release(int64(w.chargedBytes))
	}
	s.hub.streamCount.Add(-1)
}

// handleRequest ignores an unknown request and the cancellation of an unknown ID, as etcd does.
func (s *stream) handleRequest(request *pb.WatchRequest) error {
	switch {
	case request.GetCreateRequest() != nil:
		return s.createWatcher(request.GetCreateRequest())
	case request.GetCancelRequest() != nil:
		return s.cancelWatcher(request.GetCancelRequest().WatchId)
	case request.GetProgressRequest() != nil && len(s.watchers) > 0:
		s.progress.requestCount++
		s.progress.minRevision = s.hub.store.Revision()
	}
	return nil
}

// createWatcher starts a watch without a start revision after the revision in its `created`
// response. That is the store's revision, not the dispatcher's, which may be lower: the watch
// replays nothing that this member has acknowledged, and any write that it misses is visible to a
// read at that revision.
func (s *stream) createWatcher(request *pb.WatchCreateRequest) error {
	keys := newKeyRange(request.Key, request.RangeEnd)
	if request.StartRevision < 0 {
		return s.refuse(rpctypes.ErrCompacted.Error())
	}
	if s.connection.Authorize != nil {
		switch err := s.connection.Authorize([]byte(keys.start), request.RangeEnd); {
		case status.Code(err) == codes.Unavailable, errors.Is(err, context.Canceled):
			return err // Clients resume the watches of a failed stream, but never a refused one.
		case err != nil:
			return s.refuse(err.Error())
		}
	}
	if s.owner == nil && s.connection.Identify != nil {
		s.owner = new(s.connection.Identify())
	}
	if keys.isEmpty() {
		return s.refuse(reasonEmptyRange)
	}
	id := request.WatchId
	if id == 0 {
		id = s.allocateID()
	} else if s.watchers[id] != nil {
		return s.refuse(reasonDuplicateID)
	}

	compactedRevision := s.hub.store.CompactedRevision()
	revision := s.hub.store.Revision()
	w := &watcher{id: id, stream: s, startRevision: request.StartRevision, options: parseWatcherOptions(request, compactedRevision)}
	if !w.options.hasExplicitStart && s.connection.TracksPositions {
		w.startRevision, w.options.startsAtCreation = revision, true
	} else if !w.options.hasExplicitStart {
		w.startRevision = revision + 1
	}
	if w.chargedBytes = int32(watcherBytes + len(keys.start) + len(keys.end)); !s.client.Streams.TryCharge(int64(w.chargedBytes)) {
		return errNoMemory
	}
	w.minResumeRevision = cmp.Or(request.StartRevision, revision)
	s.watchers[id] = w
	s.hub.addWatcher(w, keys)
	s.progress.minRevision = revision
	s.progress.maxStartRevision = max(s.progress.maxStartRevision, request.StartRevision)
	if w.options.progressNotify && s.progress.ticks == nil && s.connection.ProgressInterval > 0 {
		// The jitter spreads out the notifications of streams that were opened together.
		s.progress.ticks = time.Tick(s.connection.ProgressInterval + rand.N(s.connection.ProgressInterval/10+1))
	}

	if err := s.send(Response{Revision: revision, watchID: id, created: true}); err != nil {
		return err
	}
	// The window may still hold compacted revisions, but the outcome must not depend on that.
	if w.startRevision < compactedRevision && !w.options.isResumed && (s.connection.Access == nil || !s.connection.Access.MayBeResuming()) {
		return s.stopCompactedWatcher(w)
	}
	return nil
}

func (s *stream) allocateID() int64 {
	for s.watchers[s.nextID] != nil {
		s.nextID++
	}
	s.nextID++
	return s.nextID - 1
}

func (s *stream) refuse(reason string) error {
	return s.send(Response{
		Revision:     s.hub.store.Revision(),
		watchID:      invalidWatchID,
		created:      true,
		canceled:     true,
		cancelReason: strings.ToValidUTF8(reason, "?"),
	})
}

func (s *stream) cancelWatcher(id int64) error {
	w := s.watchers[id]
	if w == nil {
		return nil
	}
	s.stopWatcher(w)
	delete(s.watchers, id)
	s.client.Streams.Release(int64(w.chargedBytes))
	return s.send(Response{Revision: s.hub.store.Revision(), watchID: id, canceled: true})
}

// stopCompactedWatcher keeps the ID in use until the client cancels it, and leaves the header's
// revision at 0, both as in etcd.
func (s *stream) stopCompactedWatcher(w *watcher) error {
	s.stopWatcher(w)
	return s.send(Response{watchID: w.id, canceled: true, compactRevision: s.hub.store.CompactedRevision()})
}

func (s *stream) stopWatcher(w *watcher) {
	if !w.isStopped {
		w.isStopped = true
		s.hub.removeWatcher(w)
	}
}

func (s *stream) send(response Response) error {
	s.response = response
	err := s.connection.Send(&s.response)
	s.response = Response{}
	if err == nil && len(response.events) > 0 {
		s.sentRevision, s.hasIncompleteResponse = max(s.sentRevision, response.Revision), response.fragment || response.part.hasNext
	}
	return err
}
