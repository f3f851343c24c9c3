package api

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state/command"
)

// maxRenewalAttempts limits the proposals for one request, each of which succeeded too late to promise a TTL.
const maxRenewalAttempts = 3

type leaseService struct {
	pb.UnsafeLeaseServer
	*Server
}

func newLeaseService(s *Server) *leaseService { return &leaseService{Server: s} }

func (s *Server) startRenewalQueue() {
	renewals := &renewalQueue{server: s, busyStreams: map[*renewalStream]struct{}{}, leaderStreams: map[*renewalStream]struct{}{}}
	s.renewals, renewals.grants.gates = renewals, s.admission
	s.backend.Leases().SetRenewalPath(s.listener.renewalPath)
	s.tasks.Go(func() { renewals.runStallMonitor(s.drainCtx) })
	s.tasks.Go(s.runStreamDelayReports)
}

func (s *leaseService) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	if err := command.ValidateLeaseGrant(request); err != nil {
		return nil, err
	}
	if err := s.waitForAdmission(ctx, admission.Demand{admission.Grants: 1}); err != nil {
		return nil, err
	}
	start := time.Now()
	response, err := proposeRequest[*pb.LeaseGrantResponse](ctx, s.Server, command.Command{LeaseGrant: request})
	if s.renewals.grants.finishGrant(response.GetID()); err != nil {
		return nil, err
	}
	s.backend.Leases().ObserveGrant(response.ID, budget.GetClient(ctx).Span)
	response.TTL = lease.AdjustTTL(response.TTL, time.Since(start))
	for attempt := 1; response.TTL == 0; attempt++ {
		if ctx.Err() != nil {
			return nil, rpctypes.ErrGRPCTimeout // No client waits for the TTL.
		}
		start = time.Now()
		renewed, err := proposeCommand[*pb.LeaseKeepAliveResponse](ctx, s.Server, command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: response.ID}})
		if errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			return s.setRemainingTTL(ctx, response)
		}
		if response.TTL = lease.AdjustTTL(renewed.GetTTL(), time.Since(start)); err != nil || renewed.TTL == 0 || response.TTL == 0 && attempt == maxRenewalAttempts {
			return nil, rpctypes.ErrGRPCTimeout // Any other error would deny that the grant applied.
		}
	}
	return response, nil
}

// setRemainingTTL completes a grant whose caller may not renew the lease, because another user has attached a key.
func (s *leaseService) setRemainingTTL(ctx context.Context, grant *pb.LeaseGrantResponse) (*pb.LeaseGrantResponse, error) {
	remaining, err := s.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: grant.ID})
	if grant.TTL = remaining.GetTTL(); err != nil || grant.TTL <= 0 {
		return nil, rpctypes.ErrGRPCTimeout
	}
	return grant, nil
}

func (s *leaseService) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return proposeRequest[*pb.LeaseRevokeResponse](ctx, s.Server, command.Command{LeaseRevoke: request})
}

func (s *leaseService) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	s.backend.Leases().WaitForAge(ctx, request.ID)
	identity, err := s.prepareRead(ctx, false)
	if err != nil {
		return nil, err
	}
	var response *pb.LeaseTimeToLiveResponse
	if err := runRead(ctx, func(maxBytes int64) (err error) {
		response, err = s.state.LeaseTimeToLive(s.withScanTurns(ctx), identity, request, maxBytes)
		return err
	}); err != nil {
		return nil, err
	}
	response.TTL = min(response.TTL, s.backend.Leases().GetRemainingTTL(request.ID))
	s.chargeRead(ctx, response)
	s.completeHeader(response.Header)
	return response, nil
}

func (s *leaseService) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	identity, err := s.prepareRead(ctx, false)
	if err != nil {
		return nil, err
	}
	var response *pb.LeaseLeasesResponse
	if err := runRead(ctx, func(maxBytes int64) (err error) {
		response, err = s.state.LeaseLeases(s.withScanTurns(ctx), identity, maxBytes)
		return err
	}); err != nil {
		return nil, err
	}
	s.chargeRead(ctx, response)
	s.completeHeader(response.Header)
	return response, nil
}
