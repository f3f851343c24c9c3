package api

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// lockServer implements lock.Server.
type lockServer struct{ *kvService }

func (s *Server) newLockService() *lock.Service {
	return lock.NewService(lock.Config{
		Server: lockServer{&kvService{Server: s}}, Log: s.backend, State: s.state, Hub: s.hub,
		Cleanups: &s.listener.lockCleanups, Tasks: &s.tasks, DrainCtx: s.drainCtx, AbortCtx: s.abortCtx,
	})
}

func (s lockServer) ProposeAsCaller(ctx context.Context, proposal command.Command) (lock.Response, error) {
	return proposeCommand[response](ctx, s.Server, proposal)
}

func (s lockServer) ProposeWithoutToken(ctx context.Context, proposal command.Command) (lock.Response, error) {
	result, err := s.backend.Propose(ctx, proposal)
	if err == nil {
		result, err = s.completeResult(ctx, proposal, time.Now(), result)
	}
	if err != nil {
		return nil, err
	}
	return getResponse[response](result)
}

func (lockServer) IsProvisionalRefusal(err error) bool { return isProvisionalRefusal(err) }

func (lockServer) NewProvisionalRefusal(cause error) error { return newProvisionalRefusal(cause) }

func (s lockServer) PassBarrier(ctx context.Context) error {
	_, err := s.prepareRead(ctx, false)
	return err
}

func (s lockServer) ReadRange(ctx context.Context, request *pb.RangeRequest, read lock.RangeReader) (*pb.RangeResponse, error) {
	return readState(ctx, s.Server, request, true, read)
}

func (s lockServer) AuthorizeRead(ctx context.Context, keys keyrange.Range) error {
	_, err := s.authorize(ctx, func(authState *auth.State, identity auth.Identity) error {
		return authState.CheckRead(identity, keys.Key, keys.End)
	})
	return err
}

func (s lockServer) GetUser(ctx context.Context) string { return s.getCaller(ctx).Client.User }

func (lockServer) ParseRequestID(ctx context.Context) (string, error) { return parseRequestID(ctx) }

func (s lockServer) NewHeader(revision int64) *pb.ResponseHeader { return s.newHeader(revision) }
