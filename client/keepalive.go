package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// keepAliveStream continues on another member when its own has lost the store. An error could not do that: clientv3
// sends no renewal while the other members are checked, and without the check its next login would hide an outage.
type keepAliveStream struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	open   func(context.Context) (movableStream, error)
	// checkCtx, unless nil, is that of the checks of the other members since the last response. Only RecvMsg uses both.
	checkCtx   context.Context
	stopChecks context.CancelFunc

	// sendMutex is held while requests are sent, which can wait for flow control.
	sendMutex    sync.Mutex
	isSendClosed bool

	mutex   sync.Mutex
	current movableStream
	// pending has the unanswered requests. A member answers each once, and in order.
	pending []any
}

func openKeepAliveStream(ctx context.Context, open func(context.Context) (movableStream, error)) (_ grpc.ClientStream, err error) {
	s := &keepAliveStream{open: open}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	if s.current, err = s.openNext(); err != nil {
		s.cancel(nil)
		return nil, err
	}
	return s, nil
}

func (s *keepAliveStream) openNext() (movableStream, error) {
	next, err := s.open(s.ctx)
	context.AfterFunc(next.ctx, func() {
		if errors.Is(context.Cause(next.ctx), errMemberUnhealthy) {
			s.cancel(nil)
		}
	})
	return next, err
}

func (s *keepAliveStream) getCurrent() movableStream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

func (s *keepAliveStream) Context() context.Context     { return s.ctx }
func (s *keepAliveStream) Header() (metadata.MD, error) { return s.getCurrent().Header() }
func (s *keepAliveStream) Trailer() metadata.MD         { return s.getCurrent().Trailer() }

func (s *keepAliveStream) CloseSend() error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.isSendClosed = true
	return s.getCurrent().CloseSend()
}

func (s *keepAliveStream) SendMsg(request any) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.mutex.Lock()
	s.pending = append(s.pending, request)
	s.mutex.Unlock()
	if err := s.getCurrent().SendMsg(request); !errors.Is(err, io.EOF) || s.ctx.Err() != nil {
		return err
	}
	return nil // RecvMsg repeats the request, or returns the cause.
}

func (s *keepAliveStream) RecvMsg(response any) error {
	for {
		current := s.getCurrent()
		err := current.RecvMsg(response)
		if err == nil {
			if s.checkCtx != nil {
				s.stopChecks()
				s.checkCtx = nil
			}
			s.mutex.Lock()
			s.pending = s.pending[min(1, len(s.pending)):]
			s.mutex.Unlock()
			return nil
		}
		if cause := context.Cause(s.ctx); errors.Is(cause, rpctypes.ErrGRPCNoLeader) {
			return cause
		}
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) || !s.moveStream(current) {
			s.cancel(nil)
			return err
		}
	}
}

// moveStream tries no member twice in quick succession, because ErrGRPCNoLeader marks each as failed.
func (s *keepAliveStream) moveStream(failed movableStream) (hasMoved bool) {
	conn := failed.selected.conn.Load()
	if conn == nil || !slices.ContainsFunc(conn.picker.Load().rankMembers(time.Now()), func(status healthStatus) bool { return status.rank < failedRank }) {
		return false
	}
	// The next member may be silent, and so never report an outage. A further move does not end the check, which may take longer than each stream.
	if s.checkCtx == nil {
		s.checkCtx, s.stopChecks = context.WithCancel(s.ctx)
	}
	checkCtx := s.checkCtx
	go func() {
		if !failed.hasOtherMemberWithStore(checkCtx) && checkCtx.Err() == nil {
			s.cancel(rpctypes.ErrGRPCNoLeader)
		}
	}()
	next, err := s.openNext()
	if err != nil {
		return false
	}
	s.sendMutex.Lock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = next
	go s.repeatRequests(next, s.pending)
	return true
}

// repeatRequests releases sendMutex. It runs beside RecvMsg, because a member that cannot send stops reading.
func (s *keepAliveStream) repeatRequests(stream movableStream, requests []any) {
	defer s.sendMutex.Unlock()
	for _, request := range requests {
		if stream.SendMsg(request) != nil {
			return // RecvMsg returns the cause.
		}
	}
	if s.isSendClosed {
		_ = stream.CloseSend() // It always returns nil.
	}
}
