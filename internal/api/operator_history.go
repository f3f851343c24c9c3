package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	fieldcodec "github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// maxSendTimeInSlot is how long a caller that does not read keeps others waiting. Its call never takes a slot
// again, because it holds memory for which a call in a slot may wait.
const maxSendTimeInSlot = time.Second

var errPageFull = errors.New("the page is full")

// runArchiveCall runs an authorized call of the Archive.
func (s *operatorService) runArchiveCall(ctx context.Context, isOperator bool, run func(yieldSlot func()) error) error {
	if s.archive == nil {
		return errNoArchive
	}
	slots := s.userSlots
	if isOperator {
		slots = s.operatorSlots
	}
	return slots.runInSlot(ctx, s.getCaller(ctx).Client, run)
}

// guardedSender is the only way out for the data of an Archive stream. A replay can be ahead of
// this member's state, so each message waits for a barrier and a new check of the caller.
type guardedSender struct {
	server    *Server
	stream    grpc.ServerStream
	access    keyAccess
	yieldSlot func()
	mutex     sync.Mutex
}

// runArchiveStream authorizes the call of stream, and runs it.
func (s *operatorService) runArchiveStream(stream grpc.ServerStream, access keyAccess, run func(context.Context, *guardedSender) error) error {
	ctx := stream.Context()
	if len(access.keys.Key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	if err := s.waitForRate(ctx); err != nil {
		return err
	}
	access, err := s.authorizeKeys(ctx, access)
	if err != nil {
		return err
	}
	return s.runArchiveCall(ctx, access.needsGrant, func(yieldSlot func()) error {
		return runChunkedRead(ctx, chunkBytes, func() error {
			return run(s.withScanTurns(ctx), &guardedSender{server: s.Server, stream: stream, access: access, yieldSlot: yieldSlot})
		})
	})
}

func (g *guardedSender) sendMessage(message proto.Message) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	ctx := g.stream.Context()
	if _, err := g.server.authorizeAfterBarrier(ctx, g.server.newKeyCheck(g.access)); err != nil {
		return err
	}
	g.server.admission.NewMeter(g.server.getCaller(ctx)).Pay(ctx, int64(proto.Size(message)))
	defer time.AfterFunc(maxSendTimeInSlot, g.yieldSlot).Stop()
	return g.stream.SendMsg(message)
}

// sendNotice sends nothing without the grant, because a notice may name objects and addresses.
func (g *guardedSender) sendNotice(message proto.Message) {
	if g.access.needsGrant {
		_ = g.sendMessage(message) // The next message with data fails too.
	}
}

// changeCursor counts the changes of one revision that precede a point in the list.
type changeCursor struct{ revision, changeCount int64 }

func (c *changeCursor) advance(revision int64) {
	if revision != c.revision {
		*c = changeCursor{revision: revision}
	}
	c.changeCount++
}

func (s *operatorService) ListChanges(request *adminpb.ChangesRequest, stream grpc.ServerStreamingServer[adminpb.ChangesResponse]) error {
	var start changeCursor
	if err := adminpb.ParsePageToken(request.PageToken, func(r *fieldcodec.Reader) { start = changeCursor{r.ReadInt(), r.ReadInt()} }); err != nil {
		return err
	}
	if request.SinceDate < 0 || request.UntilDate < 0 || request.UntilDate != 0 && request.UntilDate < request.SinceDate || start.revision < 0 {
		return status.Errorf(codes.InvalidArgument, "tailrace: since_date %d and until_date %d must be in order, and not negative", request.SinceDate, request.UntilDate)
	}
	access := keyAccess{
		keys: keyrange.Range{Key: request.Key, End: request.RangeEnd}, revealsValues: request.IncludeValues,
		needsGrant: request.User != "" || request.OlderChanges == adminpb.ChangesRequest_REPLAY,
	}
	return s.runArchiveStream(stream, access, func(ctx context.Context, sender *guardedSender) error {
		page := changePage{sender: sender, start: start, limit: int64(request.Limit), pending: &adminpb.ChangesResponse{}}
		query := ChangeQuery{
			Request: request, FirstRevision: start.revision, IncludesAuthors: sender.access.needsGrant, Visit: page.addChange,
			ReportOmission: func(revision int64) { page.pending.OmittedRevision = revision },
		}
		err := s.archive.ListChanges(ctx, query, func(notice *adminpb.Notice) { sender.sendNotice(&adminpb.ChangesResponse{Notice: notice}) })
		if err != nil && !errors.Is(err, errPageFull) {
			return err
		}
		return page.flush()
	})
}

// changePage sends the changes that follow start, up to limit of them unless that is 0.
type changePage struct {
	sender            *guardedSender
	start, cursor     changeCursor
	limit, addedCount int64
	pending           *adminpb.ChangesResponse
	pendingBytes      int
}

func (p *changePage) addChange(change *adminpb.Change) error {
	if p.limit != 0 && p.addedCount == p.limit {
		p.pending.NextPageToken = adminpb.FormatChangesToken(p.cursor.revision, p.cursor.changeCount)
		return errPageFull
	}
	if p.cursor.advance(change.Revision); change.Revision < p.start.revision || change.Revision == p.start.revision && p.cursor.changeCount <= p.start.changeCount {
		return nil
	}
	change.User = formatName(change.User)
	p.pending.Changes, p.addedCount = append(p.pending.Changes, change), p.addedCount+1
	if p.pendingBytes += proto.Size(change); p.pendingBytes < maxPageBytes {
		return nil
	}
	return p.flush()
}

func (p *changePage) flush() error {
	message := p.pending
	p.pending, p.pendingBytes, message.Header = &adminpb.ChangesResponse{}, 0, p.sender.server.newCurrentHeader()
	return p.sender.sendMessage(message)
}

func (s *operatorService) FindRevision(ctx context.Context, request *adminpb.RevisionRequest) (*adminpb.RevisionResponse, error) {
	identity, err := s.authorizeAfterBarrier(ctx, (*auth.State).CheckUser)
	if err != nil {
		return nil, err
	} else if request.Date <= 0 {
		return nil, status.Errorf(codes.InvalidArgument, "tailrace: date must be positive, not %d", request.Date)
	}
	response := &adminpb.RevisionResponse{Header: s.newCurrentHeader()}
	return response, s.runArchiveCall(ctx, s.checkOperator(s.state.Auth(), identity) == nil, func(func()) (err error) {
		response.Revision, err = s.archive.FindRevision(ctx, request.Date)
		return err
	})
}

func (s *operatorService) ReplayKeys(request *adminpb.ReplayRequest, stream grpc.ServerStreamingServer[adminpb.ReplayResponse]) error {
	access := keyAccess{keys: keyrange.Range{Key: request.Key, End: request.RangeEnd}, needsGrant: true, revealsValues: true}
	return s.runArchiveStream(stream, access, func(ctx context.Context, sender *guardedSender) error {
		if min(request.Revision, request.Date, request.BaseRevision) < 0 || (request.Revision == 0) == (request.Date == 0) {
			return status.Errorf(codes.InvalidArgument, "tailrace: exactly one of revision %d and date %d must be positive, and base_revision %d not negative",
				request.Revision, request.Date, request.BaseRevision)
		}
		var pending *adminpb.ReplayResponse
		pendingBytes := 0
		if err := s.archive.ReplayKeys(ctx, request, func(revision int64, keyValue *mvccpb.KeyValue) (err error) {
			if keyValue == nil || pendingBytes >= maxPageBytes {
				if pending != nil {
					err = sender.sendMessage(pending)
				}
				pending, pendingBytes = &adminpb.ReplayResponse{Header: s.newCurrentHeader(), Revision: revision}, 0
			}
			if keyValue != nil {
				pending.Kvs, pendingBytes = append(pending.Kvs, keyValue), pendingBytes+proto.Size(keyValue)
			}
			return err
		}, func(notice *adminpb.Notice) { sender.sendNotice(&adminpb.ReplayResponse{Notice: notice}) }); err != nil {
			return err
		}
		return sender.sendMessage(pending)
	})
}
