package workload

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

const (
	probeInterval  = 250 * time.Millisecond
	windowSize     = 4 << 20
	maxMessageSize = 1<<31 - 1
)

// endpoint is one server with a control connection for probes, preload and final checks.
type endpoint struct {
	address string
	control *grpc.ClientConn
	isDown  atomic.Bool
	// failover is closed, and replaced, to move every client off this endpoint.
	failover atomic.Pointer[chan struct{}]
}

func newControlConnection(address string, tlsConfig *tls.Config, user *account, overrides ...grpc.DialOption) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if tlsConfig != nil {
		transport = credentials.NewTLS(tlsConfig)
	}
	return grpc.NewClient("passthrough:///"+address, append([]grpc.DialOption{
		grpc.WithTransportCredentials(transport), grpc.WithPerRPCCredentials(user), grpc.WithUnaryInterceptor(user.interceptCall),
		grpc.WithNoProxy(), grpc.WithDisableRetry(), grpc.WithIdleTimeout(0),
		// Fixed windows disable bandwidth probes, which cost a ping for each response.
		grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: probeInterval, Multiplier: 1, MaxDelay: probeInterval},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageSize)),
	}, overrides...)...)
}

func newEndpoint(address string, tlsConfig *tls.Config, root *account) (*endpoint, error) {
	control, err := newControlConnection(address, tlsConfig, root)
	if err != nil {
		return nil, fmt.Errorf("endpoint %q: %w", address, err)
	}
	e := &endpoint{address: address, control: control}
	e.failover.Store(new(make(chan struct{})))
	return e, nil
}

// probe sends a linearizable read.
func (e *endpoint) probe(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := pb.NewKVClient(e.control).Range(ctx, &pb.RangeRequest{Key: []byte("health")})
	return err
}

// monitorEndpoint moves the clients of an endpoint that fails a probe before and
// after another endpoint answers one, so a stall of the whole cluster moves none.
func (r *run) monitorEndpoint(ctx context.Context, e *endpoint) {
	isAnswering := func(e *endpoint) bool {
		err := e.probe(ctx, r.config.HangTimeout/2)
		return err == nil || status.Code(err) == codes.ResourceExhausted
	}
	for sequence := 0; sleepFor(ctx, probeInterval); sequence++ {
		if e.isDown.Store(!isAnswering(e)); !e.isDown.Load() {
			continue
		}
		if other := r.chooseEndpoint(e, sequence); other != e && isAnswering(other) && !isAnswering(e) {
			close(*e.failover.Swap(new(make(chan struct{}))))
		}
	}
}

// chooseEndpoint returns preferred unless it is down and another endpoint is
// up. Consecutive values of sequence spread evenly over the alternatives.
func (r *run) chooseEndpoint(preferred *endpoint, sequence int) *endpoint {
	if !preferred.isDown.Load() {
		return preferred
	}
	var alternatives []*endpoint
	for _, e := range r.endpoints {
		if !e.isDown.Load() {
			alternatives = append(alternatives, e)
		}
	}
	if len(alternatives) == 0 {
		return preferred
	}
	return alternatives[sequence%len(alternatives)]
}

// invokeControl sends an idempotent request on control connections, and
// retries it on successive endpoints until timeout.
func (r *run) invokeControl(ctx context.Context, sequence int, timeout time.Duration, method string, request, response any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ; ; sequence++ {
		e := r.chooseEndpoint(r.endpoints[sequence%len(r.endpoints)], sequence)
		attemptContext, cancelAttempt := context.WithTimeout(ctx, timeout/3)
		err := e.control.Invoke(attemptContext, method, request, response)
		cancelAttempt()
		if !isTransient(err) || !sleepFor(ctx, 10*retryDelay) {
			return err
		}
	}
}
