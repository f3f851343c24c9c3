package proxy

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/base/wakeup"
)

const (
	// maxPendingRequests limits the requests of one stream that wait in the proxy. Flow control holds back the rest.
	maxPendingRequests = 1024
	// A caller gets the error once maxResumeCount streams in a row have each failed within stableStreamAge.
	maxResumeCount  = 20
	stableStreamAge = 5 * time.Second
	resumeDelayUnit = 10 * time.Millisecond
)

// errNoReachableMember differs from ErrGRPCNoLeader, after which clientv3 ends its watches instead of resuming them.
var errNoReachableMember = status.Error(codes.Unavailable, "tailrace: the proxy reaches no member")

// upstream is a stream to one member. Its sender never blocks, because a
// member that cannot send its responses stops reading requests.
type upstream[Request, Response any] struct {
	stream grpc.ClientStream
	// responses is closed when the stream ends, and err is then set.
	responses chan *Response
	err       error

	mutex    sync.Mutex
	requests []*Request
	wakeup   chan struct{}
	// dequeued is notified when the sender has taken requests.
	dequeued chan struct{}
}

// countQueued returns the number of requests that wait because the member does not read.
func (u *upstream[Request, Response]) countQueued() int {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return len(u.requests)
}

func (u *upstream[Request, Response]) sendRequest(request *Request) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.requests = append(u.requests, request)
	wakeup.Notify(u.wakeup)
}

func (u *upstream[Request, Response]) runSender(ctx context.Context, stream grpc.ClientStream) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-u.wakeup:
		}
		u.mutex.Lock()
		requests := u.requests
		u.requests = nil
		u.mutex.Unlock()
		wakeup.Notify(u.dequeued)
		for _, request := range requests {
			if stream.SendMsg(request) != nil {
				return // RecvMsg returns the cause.
			}
		}
	}
}

func (u *upstream[Request, Response]) runReceiver(ctx context.Context, stream grpc.ClientStream) {
	defer close(u.responses)
	for {
		response := new(Response)
		if err := stream.RecvMsg(response); err != nil {
			// A stopping member can end a stream within a message, or reset it.
			if code := status.Code(err); ctx.Err() == nil && (code == codes.Internal || code == codes.Canceled || errors.Is(err, io.EOF)) {
				err = status.Errorf(codes.Unavailable, "tailrace: the member ended the stream: %v", err)
			}
			u.err = err
			return
		}
		select {
		case u.responses <- response:
		case <-ctx.Done():
			u.err = ctx.Err()
			return
		}
	}
}

// runResumable calls serve with a new upstream each time that the previous one has become unavailable.
func runResumable[Request, Response any](p *proxy, call forwardedCall, methodName string, serve func(*upstream[Request, Response]) error) error {
	var noLeaderCount int64
	for resumeCount := 0; ; resumeCount++ {
		startTime := time.Now()
		err := runUpstream(p, call, methodName, serve)
		if time.Since(startTime) > stableStreamAge {
			resumeCount, noLeaderCount = 0, 0
		}
		if final, isFinal := errors.AsType[finalError](err); isFinal {
			return final.error
		}
		if errors.Is(err, adminpb.ErrTokenKeyReplaced) {
			return err
		}
		// One member without the store is hidden, but an outage of the store is not.
		if errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			noLeaderCount++
		}
		if status.Code(err) != codes.Unavailable || resumeCount >= maxResumeCount || noLeaderCount >= p.members.count.Load() {
			return err
		}
		sleep(call.ctx, rand.N(time.Duration(resumeCount)*resumeDelayUnit+1))
	}
}

// finalError ends the caller's stream, whatever its code.
type finalError struct{ error }

func runUpstream[Request, Response any](p *proxy, call forwardedCall, methodName string, serve func(*upstream[Request, Response]) error) error {
	ctx, cancel := context.WithCancel(call.ctx)
	defer cancel()
	stopTimeout := time.AfterFunc(leaderTimeout, cancel).Stop
	stream, err := p.conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, methodName)
	if !stopTimeout() {
		if call.requiresLeader {
			return finalError{rpctypes.ErrGRPCNoLeader}
		}
		return finalError{errNoReachableMember}
	}
	if err != nil {
		return err
	}
	u := &upstream[Request, Response]{stream: stream, responses: make(chan *Response), wakeup: make(chan struct{}, 1), dequeued: make(chan struct{}, 1)}
	go u.runSender(ctx, stream)
	go u.runReceiver(ctx, stream)
	return serve(u)
}

// downstream is the stream of a caller.
type downstream[Request any] struct {
	grpc.ServerStream
	// requests is closed when the caller has no more, and err is then nil unless the stream has failed.
	requests chan *Request
	err      error
}

func startDownstream[Request any](ctx context.Context, stream grpc.ServerStream) *downstream[Request] {
	requests := make(chan *Request)
	d := &downstream[Request]{ServerStream: stream, requests: requests}
	go func() {
		defer close(requests)
		for {
			request := new(Request)
			if err := stream.RecvMsg(request); err != nil {
				if !errors.Is(err, io.EOF) {
					d.err = finalError{err}
				}
				return
			}
			select {
			case requests <- request:
			case <-ctx.Done():
				return
			}
		}
	}()
	return d
}

// getRequests returns nil while pendingCount is at its limit, and after finishRequests.
func (d *downstream[Request]) getRequests(pendingCount int) <-chan *Request {
	if pendingCount >= maxPendingRequests {
		return nil
	}
	return d.requests
}

// finishRequests follows the close of requests.
func (d *downstream[Request]) finishRequests() error {
	d.requests = nil
	return d.err
}

func (d *downstream[Request]) sendResponse(response any) error {
	if err := d.SendMsg(response); err != nil {
		return finalError{err}
	}
	return nil
}
