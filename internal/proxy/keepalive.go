package proxy

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errUnexpectedResponse = status.Error(codes.Internal, "tailrace: a member sent a response that matches no request")

// serveKeepAlive answers each request once and in order, as a member does. A renewal is
// safe to repeat, so a new member gets all those that the previous one has not answered.
//
// It stops reading only while the member does. The member merges repeats, bounds the unanswered
// requests, and delays expiry for those that it has not read, but it cannot see a queue in the proxy.
func (p *proxy) serveKeepAlive(call forwardedCall, stream grpc.ServerStream) error {
	origin := startDownstream[pb.LeaseKeepAliveRequest](call.ctx, stream)
	var pending []*pb.LeaseKeepAliveRequest
	// waitingSince is the time of the last response, or of the first request after it.
	var waitingSince time.Time
	return runResumable(p, call, pb.Lease_LeaseKeepAlive_FullMethodName, func(member *upstream[pb.LeaseKeepAliveRequest, pb.LeaseKeepAliveResponse]) error {
		for _, request := range pending {
			member.sendRequest(request)
		}
		for origin.requests != nil || len(pending) > 0 {
			select {
			case <-member.dequeued:
			case request, isOpen := <-origin.getRequests(member.countQueued()):
				if isOpen {
					if pending = append(pending, request); len(pending) == 1 {
						waitingSince = time.Now()
					}
					member.sendRequest(request)
				} else if err := origin.finishRequests(); err != nil {
					return err
				}
			case response, isOpen := <-member.responses:
				if !isOpen && len(pending) > 0 && time.Since(waitingSince) >= defaultCallTimeout {
					return finalError{member.err}
				}
				if !isOpen {
					return member.err
				}
				if len(pending) == 0 {
					return errUnexpectedResponse
				}
				pending, waitingSince = pending[1:], time.Now()
				p.members.offerToken(call.token)
				if err := origin.sendResponse(response); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
