package api

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
)

// response is any etcd response message.
type response interface {
	GetHeader() *pb.ResponseHeader
}

// getResponse returns the response or the error of an applied command.
func getResponse[Response response](result state.Result) (none Response, err error) {
	if result.Err != nil {
		return none, result.Err
	}
	return result.Response.(Response), nil
}

// prepareRead waits until the state is as recent as the call demands, and
// returns the caller's identity.
func (s *Server) prepareRead(ctx context.Context, allowsStale bool) (auth.Identity, error) {
	minRevision, err := parseMinRevision(ctx)
	if err == nil && !allowsStale {
		err = s.backend.Barrier(ctx)
	}
	if err != nil {
		return auth.Identity{}, err
	}
	return s.completeReadPreparation(ctx, minRevision, !allowsStale)
}

// completeReadPreparation is the part of prepareRead that follows the barrier, if the call needs one.
func (s *Server) completeReadPreparation(ctx context.Context, minRevision int64, hasPassedBarrier bool) (auth.Identity, error) {
	if minRevision > s.state.Revision() {
		if err := s.backend.WaitRevision(ctx, minRevision); err != nil {
			return auth.Identity{}, err
		}
	}
	if hasPassedBarrier {
		return s.authorizeLocally(ctx, (*auth.State).CheckAuthenticated)
	}
	return s.authorize(ctx, (*auth.State).CheckAuthenticated)
}
