package lock

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/watch"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// The codes and texts are etcd's.
var (
	ErrLeaderKeyMissing = status.Error(codes.Unknown, `"leader" field must be provided`)
	ErrNotLeader        = status.Error(codes.Unknown, "election: not leader")
	ErrNoLeader         = status.Error(codes.Unknown, "election: no leader")
)

// Campaign is Lock with a key that carries a value.
func (s *Service) Campaign(ctx context.Context, request *concurrencypb.CampaignRequest) (*concurrencypb.CampaignResponse, error) {
	owner, header, err := s.acquireOwnership(ctx, request.Name, request.Lease, request.Value)
	if err != nil {
		return nil, err
	}
	leader := &concurrencypb.LeaderKey{Name: request.Name, Key: owner.Key, Rev: owner.CreateRevision, Lease: owner.Lease}
	return &concurrencypb.CampaignResponse{Header: header, Leader: leader}, nil
}

// Proclaim replaces the leader's value.
func (s *Service) Proclaim(ctx context.Context, request *concurrencypb.ProclaimRequest) (*concurrencypb.ProclaimResponse, error) {
	put := &pb.PutRequest{Key: request.Leader.GetKey(), Value: request.Value, Lease: request.Leader.GetLease()}
	put.IgnoreLease = put.Lease == 0 // Without a lease, the leader would outlive its caller.
	response, err := s.executeIfLeader(ctx, request.Leader, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return nil, ErrNotLeader
	}
	return &concurrencypb.ProclaimResponse{Header: response.Header}, nil
}

// Resign deletes the caller's key, if that is still the one that it has won with.
func (s *Service) Resign(ctx context.Context, request *concurrencypb.ResignRequest) (*concurrencypb.ResignResponse, error) {
	response, err := s.executeIfLeader(ctx, request.Leader, newDeleteOperation(request.Leader.GetKey()))
	if err != nil {
		return nil, err
	}
	return &concurrencypb.ResignResponse{Header: response.Header}, nil
}

func (s *Service) executeIfLeader(ctx context.Context, leader *concurrencypb.LeaderKey, operation *pb.RequestOp) (*pb.TxnResponse, error) {
	if leader == nil {
		return nil, ErrLeaderKeyMissing
	}
	isLeader := &pb.Compare{Key: leader.Key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: leader.Rev}}
	return s.config.Server.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{isLeader}, Success: []*pb.RequestOp{operation}})
}

// Leader returns the leader's key.
func (s *Service) Leader(ctx context.Context, request *concurrencypb.LeaderRequest) (*concurrencypb.LeaderResponse, error) {
	tracker, err := s.startLeaderReads(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	defer s.releaseTracker(tracker)
	response, err := s.readLeader(ctx, tracker, 0)
	if err == nil && response.Kv == nil {
		return nil, ErrNoLeader
	}
	return response, err
}

// startLeaderReads passes a barrier. releaseTracker follows unless it fails.
func (s *Service) startLeaderReads(ctx context.Context, name []byte) (*candidateTracker, error) {
	candidates := getCandidateRange(name)
	err := s.config.Server.PassBarrier(ctx)
	if err == nil {
		err = s.config.Server.AuthorizeRead(ctx, candidates)
	}
	if err != nil {
		return nil, err
	}
	return s.acquireTracker(candidates), nil
}

// readLeader reads at revision, which must have changed a candidate, or at the
// current one if that is 0. The response has no Kv if there is no leader.
func (s *Service) readLeader(ctx context.Context, tracker *candidateTracker, revision int64) (*concurrencypb.LeaderResponse, error) {
	leader, err := tracker.findOwner(ctx, revision)
	if err != nil {
		return nil, err
	}
	// Both reads share one reservation.
	read := func(machine *state.Machine, ctx context.Context, identity auth.Identity, scan *pb.RangeRequest, maxBytes int64) (*pb.RangeResponse, error) {
		// The tracker may lag behind the current revision, but a leader remains one while its key exists.
		if leader != (candidate{}) {
			response, err := machine.RangeContext(ctx, identity, &pb.RangeRequest{Key: []byte(leader.key), Revision: revision}, maxBytes)
			if err != nil || len(response.Kvs) > 0 && response.Kvs[0].CreateRevision == leader.createRevision {
				return response, err
			}
		}
		response, err := machine.RangeContext(ctx, identity, scan, maxBytes)
		s.candidates.examinedCount.Add(response.GetCount())
		return response, err
	}
	response, err := s.config.Server.ReadRange(ctx, &pb.RangeRequest{
		Key: tracker.keys.Key, RangeEnd: tracker.keys.End, Revision: revision,
		SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, Limit: 1,
	}, read)
	if err != nil {
		return nil, err
	}
	result := &concurrencypb.LeaderResponse{Header: s.config.Server.NewHeader(cmp.Or(revision, response.Header.Revision))}
	if len(response.Kvs) > 0 {
		result.Kv = response.Kvs[0]
	}
	return result, nil
}

// Observe skips no leader and no proclamation unless that is compacted. It
// watches only the leader's key, so other candidates cost it nothing.
func (s *Service) Observe(request *concurrencypb.LeaderRequest, stream concurrencypb.Election_ObserveServer) error {
	ctx := stream.Context()
	tracker, err := s.startLeaderReads(ctx, request.Name)
	if err != nil {
		return err
	}
	defer s.releaseTracker(tracker)
	var sent *mvccpb.KeyValue
	sendLeader := func(response *concurrencypb.LeaderResponse) error {
		if response.Kv.ModRevision == sent.GetModRevision() && bytes.Equal(response.Kv.Key, sent.Key) {
			return nil
		}
		if err := s.config.Server.AuthorizeRead(ctx, tracker.keys); err != nil {
			return err
		}
		sent = response.Kv
		return stream.Send(response)
	}
	for revision := int64(0); ; {
		if revision, err = s.observeOwnership(ctx, tracker, revision, sendLeader); errors.Is(err, rpctypes.ErrGRPCCompacted) {
			revision = 0
		} else if err != nil {
			return err
		}
	}
}

// observeOwnership sends the leader at revision and its proclamations, and returns the revision at which the leader changes.
func (s *Service) observeOwnership(
	ctx context.Context, tracker *candidateTracker, revision int64, send func(*concurrencypb.LeaderResponse) error,
) (endRevision int64, err error) {
	first, err := s.readLeader(ctx, tracker, revision)
	if err != nil {
		return 0, err
	}
	request := &pb.WatchCreateRequest{Key: tracker.keys.Key, RangeEnd: tracker.keys.End, StartRevision: first.Header.Revision + 1}
	if first.Kv != nil {
		request.Key, request.RangeEnd = first.Kv.Key, nil
		if err := send(first); err != nil {
			return 0, err
		}
	}
	for {
		events, err := s.config.Hub.WaitForEvents(ctx, request)
		if large := (watch.LargeRevisionError{}); errors.As(err, &large) {
			return large.Revision, nil
		} else if err != nil {
			return 0, err
		}
		s.candidates.examinedCount.Add(int64(len(events)))
		for _, event := range events {
			if first.Kv == nil || event.Type == mvccpb.Event_DELETE {
				return event.Kv.ModRevision, nil
			}
			if err := send(&concurrencypb.LeaderResponse{Header: s.config.Server.NewHeader(event.Kv.ModRevision), Kv: event.Kv}); err != nil {
				return 0, err
			}
			request.StartRevision = event.Kv.ModRevision + 1
		}
	}
}
