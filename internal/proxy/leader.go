package proxy

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
)

// waitForLeader fails a call with "hasleader" if no member is reachable within leaderTimeout.
func (p *proxy) waitForLeader(call forwardedCall) error {
	if !call.requiresLeader {
		return nil
	}
	ctx, cancel := context.WithTimeout(call.ctx, leaderTimeout)
	defer cancel()
	if p.waitForConnection(ctx) != nil && call.ctx.Err() == nil {
		return rpctypes.ErrGRPCNoLeader
	}
	return nil
}

// invokeCandidacy ends a Lock or Campaign call with "hasleader" whenever no member has been reachable for leaderTimeout.
// Other writes must not end like that once they are sent, because ErrGRPCNoLeader says that they had no effect.
func (p *proxy) invokeCandidacy(call forwardedCall, invoke func(forwardedCall) error) error {
	if !call.requiresLeader {
		return invoke(call)
	}
	ctx, cancel := context.WithCancelCause(call.ctx)
	defer cancel(nil)
	call.ctx = ctx
	go func() {
		for ctx.Err() == nil && p.conn.WaitForStateChange(ctx, connectivity.Ready) {
			if err := p.waitForLeader(call); err != nil {
				cancel(err)
			}
		}
	}()
	err := invoke(call)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, rpctypes.ErrGRPCNoLeader) {
		return cause
	}
	return err
}

// openServerStream limits the wait for a member. cancel ends call.ctx.
func (p *proxy) openServerStream(call forwardedCall, cancel func(), methodName string) (grpc.ClientStream, error) {
	stopTimeout, timeoutErr := func() bool { return true }, errNoReachableMember
	if _, hasDeadline := call.ctx.Deadline(); call.requiresLeader {
		stopTimeout, timeoutErr = time.AfterFunc(leaderTimeout, cancel).Stop, rpctypes.ErrGRPCNoLeader
	} else if !hasDeadline && methodName != concurrencypb.Election_Observe_FullMethodName {
		stopTimeout = time.AfterFunc(defaultCallTimeout, cancel).Stop
	}
	stream, err := p.conn.NewStream(call.ctx, &grpc.StreamDesc{ServerStreams: true}, methodName)
	if !stopTimeout() {
		return nil, timeoutErr
	}
	return stream, err
}
