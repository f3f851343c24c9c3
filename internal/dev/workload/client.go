package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/dev/workload/transport"
)

const (
	retryDelay = 20 * time.Millisecond
	// deadlineCheckInterval is how often the calls of a disconnected client check their deadlines.
	deadlineCheckInterval = 100 * time.Millisecond
	// rebalanceWindow spreads the return of clients to a recovered endpoint.
	rebalanceWindow = 10 * time.Second
	requestIDHeader = "tailrace-request-id"
)

// client is one connection with its leases and watches. It uses its primary
// endpoint whenever that is up.
type client struct {
	run     *run
	index   int
	primary *endpoint
	cohort  *cohort
	account *account

	session   atomic.Pointer[session] // nil while disconnected
	reconnect chan struct{}           // nil unless the client takes part in the mass reconnect
	isReady   atomic.Bool             // every watch has been created once

	// wakeup is nil unless a call waits for the next session.
	wakeupMutex sync.Mutex
	wakeup      chan struct{}

	leases        []lease
	watchGroups   []keyGroup
	watches       []watch
	watchProgress watermark
}

// session is one connection to one endpoint.
type session struct {
	connection *transport.Conn
	endpoint   *endpoint
	failover   <-chan struct{}
	// staleRevision is the highest revision of a stale read on this connection.
	staleRevision watermark
}

func (c *client) getRecorder(class class) *recorder { return &c.cohort.recorders[class] }

// connect returns a session, or nil once ctx is done. As gRPC's pick_first does with a shuffled
// list, it tries the other endpoints in random order, and backs off only after all have failed.
func (c *client) connect(ctx context.Context) *session {
	for round := 1; ctx.Err() == nil; round++ {
		endpoints := slices.Clone(c.run.endpoints)
		rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
		primaryIndex := slices.Index(endpoints, c.primary)
		endpoints[0], endpoints[primaryIndex] = c.primary, endpoints[0]
		isDown := func(e *endpoint) bool { return e.isDown.Load() }
		if available := slices.DeleteFunc(slices.Clone(endpoints), isDown); len(available) > 0 {
			endpoints = available
		}
		for _, e := range endpoints {
			if session := c.openSession(ctx, e); session != nil {
				return session
			}
		}
		sleepFor(ctx, time.Duration(min(round, 10))*retryDelay)
	}
	return nil
}

// setSession takes nil for a disconnection.
func (c *client) setSession(next *session) {
	if c.session.Store(next); next != nil {
		c.wakeWaitingCalls()
	}
}

func (c *client) wakeWaitingCalls() {
	c.wakeupMutex.Lock()
	defer c.wakeupMutex.Unlock()
	if c.wakeup != nil {
		close(c.wakeup)
		c.wakeup = nil
	}
}

// waitForRetry returns when a call that has failed on previous, or has found no session, should try again. It reports false if ctx is done.
// Tens of thousands of calls wait while a zone's clients move, so those of a client share one channel and one timer.
func (c *client) waitForRetry(ctx context.Context, previous *session) bool {
	c.wakeupMutex.Lock()
	if current := c.session.Load(); current != nil && !current.hasEnded() {
		c.wakeupMutex.Unlock()
		return current != previous && ctx.Err() == nil || sleepFor(ctx, retryDelay)
	}
	if c.wakeup == nil {
		c.wakeup = make(chan struct{})
		time.AfterFunc(deadlineCheckInterval, c.wakeWaitingCalls)
	}
	wakeup := c.wakeup
	c.wakeupMutex.Unlock()
	<-wakeup
	return ctx.Err() == nil
}

func (s *session) hasEnded() bool {
	select {
	case <-s.connection.Done():
		return true
	default:
		return false
	}
}

// openSession returns nil if e does not accept a connection.
func (c *client) openSession(ctx context.Context, e *endpoint) *session {
	failover := *e.failover.Load()
	ctx, cancel := context.WithTimeout(ctx, c.run.config.HangTimeout)
	defer cancel()
	connection, err := c.run.dialer.Dial(ctx, e.address)
	if err != nil {
		if errors.Is(err, syscall.ECONNREFUSED) {
			e.isDown.Store(true) // A stock client keeps a connection to each endpoint, and so knows this without a dial.
		}
		return nil
	}
	return &session{connection: connection, endpoint: e, failover: failover}
}

// logIn gets the first token. It retries, because members check few passwords a second.
func (c *client) logIn(ctx context.Context, initial *session) error {
	for c.account.password != "" {
		if err := c.replaceToken(ctx, initial, time.Now().Add(setupTimeout), ""); !isTransient(err) || isDisconnection(err) || !sleepFor(ctx, 10*retryDelay) {
			return err
		}
	}
	return nil
}

// verifyToken sends a read, which replaces an expired token. A stream cannot do so by itself.
func (c *client) verifyToken(ctx context.Context) bool {
	if c.account.password == "" {
		return true
	}
	request := &pb.RangeRequest{Key: []byte(c.run.config.Prefix), Serializable: true}
	_, err := c.invoke(ctx, pb.KV_Range_FullMethodName, request, &pb.RangeResponse{})
	return err == nil || isRefusal(err)
}

// maintainSession keeps the client connected until ctx is done, starting with current.
func (c *client) maintainSession(ctx context.Context, current *session) {
	onResumed := func() { c.isReady.Store(true) }
	for current != nil {
		c.setSession(current)
		next := c.serveSession(ctx, current, sync.OnceFunc(onResumed))
		disconnectTime := c.run.clock.getTime()
		onResumed = func() {
			c.isReady.Store(true)
			c.getRecorder(classReconnect).recordResult(disconnectTime, nil)
		}
		if next == nil {
			next = c.connect(ctx)
		}
		current = next
	}
}

// serveSession runs the streams of current until it ends, and closes it. It
// returns the next session if the client moved back to its primary endpoint.
func (c *client) serveSession(ctx context.Context, current *session, onResumed func()) (next *session) {
	streamContext, cancel := context.WithCancel(ctx)
	var streams sync.WaitGroup
	defer streams.Wait()
	defer cancel()
	keepOpen := func(serveStream func()) {
		streams.Go(func() {
			for isOpen := true; isOpen; isOpen = sleepFor(streamContext, 5*retryDelay) {
				if c.verifyToken(streamContext) {
					serveStream()
				}
			}
		})
	}
	if len(c.leases) > 0 {
		keepOpen(func() { c.streamRenewals(streamContext, current) })
	}
	if len(c.watches) > 0 {
		keepOpen(func() { c.streamWatches(streamContext, current, onResumed) })
	} else {
		onResumed()
	}

	next = c.waitForSessionEnd(streamContext, current)
	c.setSession(next)
	if ctx.Err() == nil && c.run.clock.measurementStart.Load() != 0 {
		c.cohort.disconnectCount.Add(1)
	}
	if next == nil && !current.connection.IsDraining() {
		current.connection.Close()
		return nil
	}
	c.run.background.Go(func() { // Requests in flight complete on the old connection.
		sleepFor(ctx, c.run.config.RequestTimeout)
		current.connection.Close()
	})
	return next
}

func (c *client) waitForSessionEnd(ctx context.Context, current *session) (next *session) {
	for next == nil {
		var rebalance <-chan time.Time
		if current.endpoint != c.primary {
			rebalance = time.After(rebalanceWindow/2 + rand.N(rebalanceWindow))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-current.connection.Done():
			return nil
		case <-current.failover:
			return nil
		case <-c.reconnect:
			return nil
		case <-rebalance:
			if !c.primary.isDown.Load() {
				next = c.openSession(ctx, c.primary)
			}
		}
	}
	return next
}

// replaceToken logs in on current.
func (c *client) replaceToken(ctx context.Context, current *session, deadline time.Time, rejectedToken string) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return c.account.replaceToken(ctx, rejectedToken, func(request, response proto.Message) error {
		return current.connection.Call(ctx, pb.Auth_Authenticate_FullMethodName, deadline, request, response)
	})
}

func newTokenHeader(token string) transport.Header {
	return transport.Header{Name: rpctypes.TokenFieldNameGRPC, Value: token}
}

func (c *client) openStream(ctx context.Context, current *session, method string) (*transport.Stream, error) {
	return current.connection.OpenStream(ctx, method, time.Now().Add(c.run.config.RequestTimeout), newTokenHeader(c.account.getToken()))
}

// invoke sends an idempotent request within the request timeout, and returns
// the session that answered. After a disconnection it sends it again.
func (c *client) invoke(ctx context.Context, method string, request, response proto.Message) (*session, error) {
	return c.completeCall(ctx, c.newCall(method, request, response), attempt{})
}

// invokeWrite sends a write, which only a request ID makes safe to retry.
func (c *client) invokeWrite(ctx context.Context, method string, request, response proto.Message) error {
	write := c.newCall(method, request, response)
	if write.isIdempotent = c.run.config.UseRequestIDs; write.isIdempotent {
		write.requestID = uuid.Must(uuid.NewV7()).String()
	}
	_, err := c.completeCall(ctx, write, attempt{})
	return err
}

// unaryCall is what all attempts of a call share.
type unaryCall struct {
	method, requestID string
	request, response proto.Message
	deadline          time.Time
	isIdempotent      bool
}

// attempt is one transmission of a call. The zero value is none.
type attempt struct {
	session *session
	token   string
	err     error
}

func (c *client) newCall(method string, request, response proto.Message) unaryCall {
	return unaryCall{method: method, request: request, response: response, deadline: time.Now().Add(c.run.config.RequestTimeout), isIdempotent: true}
}

// completeCall continues after last until call has a final result, and returns the session that gave it.
func (c *client) completeCall(ctx context.Context, call unaryCall, last attempt) (*session, error) {
	for ; ; last = (attempt{}) {
		if current := c.session.Load(); last.session == nil && current != nil {
			last = attempt{session: current, token: c.account.getToken()}
			last.err = current.connection.Call(ctx, call.method, call.deadline, call.request, call.response,
				newTokenHeader(last.token), transport.Header{Name: requestIDHeader, Value: call.requestID})
		}
		if err := last.err; last.session != nil {
			canRepeat := call.isIdempotent || errors.Is(err, transport.ErrNotProcessed)
			if c.account.needsLogin(err) {
				if err, canRepeat = c.replaceToken(ctx, last.session, call.deadline, last.token), true; err == nil {
					continue
				}
			}
			if !canRepeat || !isDisconnection(err) {
				return last.session, err
			}
		}
		if !c.waitForRetry(ctx, last.session) {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
		if time.Now().After(call.deadline) {
			return nil, status.FromContextError(context.DeadlineExceeded).Err()
		}
	}
}

// sleepFor reports false if ctx is done first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	return scheduler.System{}.Sleep(ctx, duration) == nil
}
