package etcdapi

import (
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/etcdapi/concurrencypb"
	"github.com/nilvane/tailrace/internal/state"
)

// The codes and texts are etcd's.
var (
	errLeaderKeyMissing  = status.Error(codes.Unknown, `"leader" field must be provided`)
	errNotElectionLeader = status.Error(codes.Unknown, "election: not leader")
	errNoElectionLeader  = status.Error(codes.Unknown, "election: no leader")
)

// electionService is a lock whose key carries a value. See lockService.
type electionService struct{ *Server }

func (s *electionService) Campaign(ctx context.Context, request *concurrencypb.CampaignRequest) (*concurrencypb.CampaignResponse, error) {
	owner, header, err := s.acquireOwnership(ctx, request.Name, request.Lease, request.Value)
	if err != nil {
		return nil, err
	}
	leader := &concurrencypb.LeaderKey{Name: request.Name, Key: owner.Key, Rev: owner.CreateRevision, Lease: owner.Lease}
	return &concurrencypb.CampaignResponse{Header: header, Leader: leader}, nil
}

func (s *electionService) Proclaim(ctx context.Context, request *concurrencypb.ProclaimRequest) (*concurrencypb.ProclaimResponse, error) {
	put := &pb.PutRequest{Key: request.Leader.GetKey(), Value: request.Value, Lease: request.Leader.GetLease()}
	response, err := s.executeIfLeader(ctx, request.Leader, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return nil, errNotElectionLeader
	}
	return &concurrencypb.ProclaimResponse{Header: response.Header}, nil
}

func (s *electionService) Resign(ctx context.Context, request *concurrencypb.ResignRequest) (*concurrencypb.ResignResponse, error) {
	response, err := s.executeIfLeader(ctx, request.Leader, newDeleteOperation(request.Leader.GetKey()))
	if err != nil {
		return nil, err
	}
	return &concurrencypb.ResignResponse{Header: response.Header}, nil
}

func (s *electionService) executeIfLeader(ctx context.Context, leader *concurrencypb.LeaderKey, operation *pb.RequestOp) (*pb.TxnResponse, error) {
	if leader == nil {
		return nil, errLeaderKeyMissing
	}
	isLeader := &pb.Compare{Key: leader.Key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: leader.Rev}}
	return (&kvService{Server: s.Server}).Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{isLeader}, Success: []*pb.RequestOp{operation}})
}

func (s *electionService) Leader(ctx context.Context, request *concurrencypb.LeaderRequest) (*concurrencypb.LeaderResponse, error) {
	response, err := readState(ctx, s.Server, newCandidateQuery(request.Name, pb.RangeRequest_ASCEND), false, (*state.Machine).RangeContext)
	if err != nil {
		return nil, err
	}
	if len(response.Kvs) == 0 {
		return nil, errNoElectionLeader
	}
	return &concurrencypb.LeaderResponse{Header: response.Header, Kv: response.Kvs[0]}, nil
}

// Observe reads the leader at each revision that changes a candidate, so that
// it skips no proclamation unless that is compacted.
func (s *electionService) Observe(request *concurrencypb.LeaderRequest, stream concurrencypb.Election_ObserveServer) error {
	ctx := stream.Context()
	if err := s.backend.Barrier(ctx); err != nil {
		return err
	}
	query := newCandidateQuery(request.Name, pb.RangeRequest_ASCEND)
	var sentRevision int64
	observeChange := func() error {
		response, err := s.readCandidates(ctx, query)
		if err != nil {
			return err
		}
		revision := cmp.Or(query.Revision, response.Header.Revision)
		if len(response.Kvs) > 0 && response.Kvs[0].ModRevision != sentRevision {
			sentRevision = response.Kvs[0].ModRevision
			if err := stream.Send(&concurrencypb.LeaderResponse{Header: s.newHeader(revision), Kv: response.Kvs[0]}); err != nil {
				return err
			}
		}
		events, err := s.hub.WaitForEvents(ctx, &pb.WatchCreateRequest{Key: query.Key, RangeEnd: query.RangeEnd, StartRevision: revision + 1})
		if err == nil {
			query.Revision = events[0].Kv.ModRevision
		}
		return err
	}
	for {
		if err := observeChange(); errors.Is(err, rpctypes.ErrGRPCCompacted) {
			query.Revision = 0
		} else if err != nil {
			return err
		}
	}
}
