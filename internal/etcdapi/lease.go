package etcdapi

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/lease"
)

const (
	// maxPendingRenewals limits the renewals in flight on one stream.
	maxPendingRenewals = 4096
	maxRenewalAttempts = 3
)

type leaseService struct {
	pb.UnsafeLeaseServer
	*Server
}

func (s *leaseService) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	if err := command.ValidateLeaseGrant(request); err != nil {
		return nil, err
	}
	start := time.Now()
	response, err := proposeRequest[*pb.LeaseGrantResponse](ctx, s.Server, command.Command{LeaseGrant: request})
	if err != nil {
		return nil, err
	}
	response.TTL = lease.AdjustTTL(response.TTL, time.Since(start))
	for attempt := 1; response.TTL == 0; attempt++ {
		extension := newRenewal(&pb.LeaseKeepAliveRequest{ID: response.ID}, attempt)
		extension.propose(ctx, s.Server)
		if extension.err != nil || extension.response.TTL == 0 {
			return nil, rpctypes.ErrGRPCTimeout // Any other error would deny that the grant applied.
		}
		response.TTL = extension.getTTL()
	}
	return response, nil
}

func (s *leaseService) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return proposeRequest[*pb.LeaseRevokeResponse](ctx, s.Server, command.Command{LeaseRevoke: request})
}

func (s *leaseService) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	identity, err := s.prepareRead(ctx, false)
	if err != nil {
		return nil, err
	}
	response, err := s.state.LeaseTimeToLive(identity, request)
	if err != nil {
		return nil, err
	}
	if remaining, found := s.backend.Leases().GetRemainingTTL(request.ID); found && response.TTL >= 0 {
		response.TTL = remaining
	}
	s.completeHeader(response.Header)
	return response, nil
}

func (s *leaseService) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	identity, err := s.prepareRead(ctx, false)
	if err != nil {
		return nil, err
	}
	response, err := s.state.LeaseLeases(identity)
	if err != nil {
		return nil, err
	}
	s.completeHeader(response.Header)
	return response, nil
}

// renewal is one attempt to renew a lease.
type renewal struct {
	request *pb.LeaseKeepAliveRequest
	// attempt counts from 1.
	attempt  int
	start    time.Time
	done     chan struct{} // closed once response or err is set
	response *pb.LeaseKeepAliveResponse
	err      error
}

func newRenewal(request *pb.LeaseKeepAliveRequest, attempt int) *renewal {
	return &renewal{request: request, attempt: attempt, start: time.Now(), done: make(chan struct{})}
}

func (r *renewal) propose(ctx context.Context, server *Server) {
	defer close(r.done)
	if r.attempt > maxRenewalAttempts {
		r.err = rpctypes.ErrGRPCTimeout
		return
	}
	r.response, r.err = proposeCommand[*pb.LeaseKeepAliveResponse](ctx, server, command.Command{LeaseRenew: r.request})
}

// getTTL returns the TTL that a successful renewal can promise from now on.
func (r *renewal) getTTL() int64 { return lease.AdjustTTL(r.response.TTL, time.Since(r.start)) }

// needsRetry reports whether the renewal has succeeded, but so late that it
// promises nothing. A TTL of 0 would tell the client that its lease is gone.
func (r *renewal) needsRetry() bool {
	select {
	case <-r.done:
		return r.err == nil && r.response.TTL > 0 && r.getTTL() == 0
	default:
		return false
	}
}

// LeaseKeepAlive proposes renewals as they arrive and answers them in order, so
// that the leases of one stream share a store round trip.
func (s *leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	var proposals sync.WaitGroup
	defer proposals.Wait()
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	requests := receiveRequests(ctx, cancel, stream.Recv)
	startRenewal := func(request *pb.LeaseKeepAliveRequest, attempt int) *renewal {
		started := newRenewal(request, attempt)
		proposals.Go(func() { started.propose(ctx, s.Server) })
		return started
	}

	var pending []*renewal
	for requests != nil || len(pending) > 0 {
		admitted := requests
		if len(pending) >= maxPendingRenewals {
			admitted = nil
		}
		var oldestDone <-chan struct{}
		if len(pending) > 0 {
			oldestDone = pending[0].done
		}
		select {
		case request, isOpen := <-admitted:
			if isOpen {
				pending = append(pending, startRenewal(request, 1))
			} else {
				requests = nil
			}
		case <-oldestDone:
			oldest := pending[0]
			if oldest.err != nil {
				return oldest.err
			}
			if ttl := oldest.getTTL(); ttl > 0 || oldest.response.TTL == 0 {
				oldest.response.TTL, pending = ttl, pending[1:]
				if err := stream.Send(oldest.response); err != nil {
					return err
				}
				continue
			}
			for index, late := range pending {
				if late.needsRetry() {
					pending[index] = startRenewal(late.request, late.attempt+1)
				}
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
