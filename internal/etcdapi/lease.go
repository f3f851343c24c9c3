package etcdapi

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/lease"
)

// maxPendingRenewals limits the renewals in flight on one stream.
const maxPendingRenewals = 4096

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

// renewal is one keep-alive request in flight.
type renewal struct {
	start    time.Time
	done     chan struct{} // closed once response or err is set
	response *pb.LeaseKeepAliveResponse
	err      error
}

// LeaseKeepAlive proposes renewals as they arrive and answers them in order, so
// that the leases of one stream share a store round trip.
func (s *leaseService) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	var proposals sync.WaitGroup
	defer proposals.Wait()
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	requests := receiveRequests(ctx, cancel, stream.Recv)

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
			if !isOpen {
				requests = nil
				continue
			}
			next := &renewal{start: time.Now(), done: make(chan struct{})}
			pending = append(pending, next)
			proposals.Go(func() {
				defer close(next.done)
				next.response, next.err = proposeCommand[*pb.LeaseKeepAliveResponse](ctx, s.Server, command.Command{LeaseRenew: request})
			})
		case <-oldestDone:
			if err := pending[0].sendResponse(stream); err != nil {
				return err
			}
			pending = pending[1:]
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (r *renewal) sendResponse(stream pb.Lease_LeaseKeepAliveServer) error {
	if r.err != nil {
		return r.err
	}
	if r.response.TTL > 0 {
		r.response.TTL = lease.AdjustTTL(r.response.TTL, time.Since(r.start))
	}
	return stream.Send(r.response)
}

// receiveRequests forwards a stream's requests, so that its handler can wait
// for other things too. It closes the channel when the client half-closes, and
// calls fail after any other error.
func receiveRequests[Request any](ctx context.Context, fail context.CancelCauseFunc, receive func() (Request, error)) <-chan Request {
	requests := make(chan Request)
	go func() {
		for {
			request, err := receive()
			if errors.Is(err, io.EOF) {
				close(requests)
				return
			}
			if err != nil {
				fail(err)
				return
			}
			select {
			case requests <- request:
			case <-ctx.Done():
				return
			}
		}
	}()
	return requests
}
