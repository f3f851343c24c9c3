package api

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/gateway"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

type maintenanceService struct {
	pb.UnimplementedMaintenanceServer
	*Server
}

func (s *maintenanceService) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	if _, err := s.authorize(ctx, (*auth.State).CheckAuthenticated); err != nil {
		return nil, err
	}
	header, position := s.newCurrentHeader(), s.state.Position()
	// The two sizes are equal because no space waits for a defragmentation. etcdctl divides by them.
	size := max(s.state.UsedBytes(), 1)
	response := &pb.StatusResponse{
		Header: header, Version: gateway.EtcdVersion, StorageVersion: gateway.EtcdClusterVersion,
		DbSize: size, DbSizeInUse: size, DbSizeQuota: s.state.Settings().QuotaBytes,
		RaftIndex: position, RaftAppliedIndex: position, RaftTerm: header.RaftTerm,
		DowngradeInfo: &pb.DowngradeInfo{},
	}
	if s.backend.IsStoreReachable() {
		// Clients expect a listed member. The lowest ID is the same on all members.
		response.Leader = s.memberID
		for _, member := range s.backend.Members() {
			response.Leader = min(response.Leader, member.ID)
		}
	} else {
		response.Errors = append(response.Errors, rpctypes.ErrNoLeader.Error())
	}
	for _, alarm := range s.state.Alarms() {
		response.Errors = append(response.Errors, alarm.String())
	}
	return response, nil
}

func (s *maintenanceService) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action != pb.AlarmRequest_GET {
		if _, err := s.authorize(ctx, (*auth.State).CheckAdmin); err != nil {
			return nil, err
		}
		return proposeRequest[*pb.AlarmResponse](ctx, s.Server, command.Command{Alarm: request})
	}
	if _, err := s.prepareRead(ctx, false); err != nil {
		return nil, err
	}
	alarms := slices.DeleteFunc(slices.Clone(s.state.Alarms()), func(alarm *pb.AlarmMember) bool {
		return request.Alarm != pb.AlarmType_NONE && alarm.Alarm != request.Alarm
	})
	return &pb.AlarmResponse{Header: s.newCurrentHeader(), Alarms: alarms}, nil
}

// Hash returns the state machine's running hash, which agrees across members
// at equal log positions.
func (s *maintenanceService) Hash(ctx context.Context, _ *pb.HashRequest) (*pb.HashResponse, error) {
	if _, err := s.authorizeAfterBarrier(ctx, (*auth.State).CheckAdmin); err != nil {
		return nil, err
	}
	return &pb.HashResponse{Header: s.newCurrentHeader(), Hash: uint32(s.state.Hash())}, nil
}

func (s *maintenanceService) HashKV(ctx context.Context, request *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	if _, err := s.authorizeAfterBarrier(ctx, (*auth.State).CheckAdmin); err != nil {
		return nil, err
	}
	if err := s.waitForWholeState(ctx); err != nil {
		return nil, err
	}
	view, err := s.state.Store().NewView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	stats, revision := view.Stats(), request.Revision
	if revision <= 0 {
		revision = stats.Revision
	}
	hash, err := view.HashKV(ctx, revision)
	if err != nil {
		return nil, err
	}
	return &pb.HashKVResponse{Header: s.newHeader(stats.Revision), Hash: hash, HashRevision: revision, CompactRevision: stats.CompactedRevision}, nil
}

// Defragment does nothing: the storage engine reclaims space by itself.
func (s *maintenanceService) Defragment(ctx context.Context, _ *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	if _, err := s.authorizeDiagnostic(ctx, (*auth.State).CheckAdmin); err != nil {
		return nil, err
	}
	return &pb.DefragmentResponse{Header: s.newCurrentHeader()}, nil
}

// MoveLeader does nothing: any member can stop without a handover.
func (s *maintenanceService) MoveLeader(ctx context.Context, _ *pb.MoveLeaderRequest) (*pb.MoveLeaderResponse, error) {
	if _, err := s.authorizeDiagnostic(ctx, (*auth.State).CheckAdmin); err != nil {
		return nil, err
	}
	return &pb.MoveLeaderResponse{Header: s.newCurrentHeader()}, nil
}

func (*maintenanceService) Downgrade(context.Context, *pb.DowngradeRequest) (*pb.DowngradeResponse, error) {
	return nil, status.Error(codes.Unimplemented, "tailrace: Downgrade changes etcd's storage version, which has no equivalent here")
}
