package api

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// response is any etcd response message.
type response interface {
	GetHeader() *pb.ResponseHeader
}

// proposeRequest proposes the one command of a call, under the call's request ID.
func proposeRequest[Response response](ctx context.Context, s *Server, proposal command.Command) (none Response, err error) {
	if proposal.RequestID, err = parseRequestID(ctx); err != nil {
		return none, err
	}
	return proposeCommand[Response](ctx, s, proposal)
}

// proposeCommand proposes a valid command under the caller's identity. Apply
// decides on its permissions.
func proposeCommand[Response response](ctx context.Context, s *Server, proposal command.Command) (none Response, err error) {
	for isRetry := false; ; isRetry = true {
		if proposal.Identity, err = s.authorize(ctx, (*auth.State).CheckAuthenticated); err != nil {
			return none, err
		}
		result, err := s.backend.Propose(ctx, proposal)
		if err == nil {
			result, err = s.completeResult(ctx, proposal, result)
		}
		if err != nil {
			return none, err
		}
		if isRetry || !lacksIdentity(proposal, result) {
			response, err := getResponse[Response](result)
			if err == nil {
				s.completeHeader(response.GetHeader())
			}
			return response, err
		}
	}
}

// getResponse returns the response or the error of an applied command.
func getResponse[Response response](result state.Result) (none Response, err error) {
	if result.Err != nil {
		return none, result.Err
	}
	return result.Response.(Response), nil
}

// lacksIdentity reports whether a command was anonymous, perhaps only because
// this member had yet to apply AuthEnable.
func lacksIdentity(proposal command.Command, result state.Result) bool {
	return proposal.Identity.User == "" && errors.Is(result.Err, rpctypes.ErrGRPCUserEmpty)
}

// prepareRead waits until the state is as recent as the call demands, and
// returns the caller's identity.
func (s *Server) prepareRead(ctx context.Context, allowsStale bool) (auth.Identity, error) {
	minRevision, err := parseMinRevision(ctx)
	if err == nil && !allowsStale {
		err = s.backend.Barrier(ctx)
	}
	if err == nil && minRevision > s.state.Revision() {
		err = s.backend.WaitRevision(ctx, minRevision)
	}
	if err != nil {
		return auth.Identity{}, err
	}
	if allowsStale {
		return s.authorize(ctx, (*auth.State).CheckAuthenticated)
	}
	return s.authorizeLocally(ctx, (*auth.State).CheckAuthenticated)
}
