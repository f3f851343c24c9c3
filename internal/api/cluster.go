package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/auth"
)

var errNoMembership = status.Error(codes.Unimplemented, "tailrace: there is no membership to change: "+
	"add a member by starting \"tailrace serve\" with the same --store, and remove one by stopping it")

type clusterService struct {
	pb.UnsafeClusterServer
	*Server
}

// MemberList needs a barrier only for its caller's access, because the member list is not in the log.
func (s *clusterService) MemberList(ctx context.Context, request *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	authorize := s.authorize
	if request.GetLinearizable() {
		authorize = s.authorizeDiagnostic
	}
	if _, err := authorize(ctx, (*auth.State).CheckAuthenticated); err != nil {
		return nil, err
	}
	return &pb.MemberListResponse{Header: s.newHeader(0), Members: s.backend.Members()}, nil
}

func (*clusterService) MemberAdd(context.Context, *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	return nil, errNoMembership
}

func (*clusterService) MemberRemove(context.Context, *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	return nil, errNoMembership
}

func (*clusterService) MemberUpdate(context.Context, *pb.MemberUpdateRequest) (*pb.MemberUpdateResponse, error) {
	return nil, errNoMembership
}

func (*clusterService) MemberPromote(context.Context, *pb.MemberPromoteRequest) (*pb.MemberPromoteResponse, error) {
	return nil, errNoMembership
}
