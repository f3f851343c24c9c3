package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

// serviceRetryDelay is the mean time for which a service waits after a failed step.
const serviceRetryDelay = time.Second

// The ways in which a service learns that it has lost its lease.
var (
	errRenewalEnded = errors.New("lease lost: the keep-alive channel closed")
	errKeyDeleted   = errors.New("lease lost: the registered key was deleted")
)

// service registers a key under a lease with the stock client, watches the key,
// and reads and rewrites it. After it loses the lease, it registers again.
type service struct {
	run    *run
	index  int // over all shards
	key    string
	random *rand.Rand

	etcd         *clientv3.Client
	isLoggedIn   atomic.Bool
	isRegistered bool
}

func (s *service) getRecorder(class class) *recorder { return &s.run.fleet.cohort.recorders[class] }

// serve runs until ctx ends. Registration is timed from intendedTime.
func (s *service) serve(ctx context.Context, intendedTime time.Duration) {
	// The client outlives ctx to revoke its lease, but a login in progress does not.
	clientContext, cancelClient := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelClient()
	stopCanceling := context.AfterFunc(ctx, cancelClient)
	if !s.retryStep(ctx, func(context.Context) (err error) {
		s.etcd, err = clientv3.New(s.newClientConfig(clientContext))
		return err
	}) {
		return
	}
	defer s.etcd.Close()
	stopCanceling()
	s.isLoggedIn.Store(true)

	for ctx.Err() == nil {
		var grant *clientv3.LeaseGrantResponse
		if !s.retryStep(ctx, func(ctx context.Context) (err error) {
			grant, err = s.etcd.Grant(ctx, int64(s.run.config.LeaseTTL.Seconds()))
			return err
		}) {
			return
		}
		if err := s.holdLease(ctx, grant.ID, intendedTime); ctx.Err() == nil {
			s.run.fleet.lostLeaseCount.Add(1)
			s.getRecorder(classLease).recordError(err.Error())
			continue
		}
		revokeContext, cancel := context.WithTimeout(clientContext, s.run.config.RequestTimeout)
		_, _ = s.etcd.Revoke(revokeContext, grant.ID) // Otherwise it expires by itself.
		cancel()
	}
}

func (s *service) newClientConfig(ctx context.Context) clientv3.Config {
	config, user := &s.run.config, s.run.config.newUserAccount(s.index)
	var endpoints []string
	for offset := range config.Endpoints {
		if config.Services.EndpointCount == 0 || offset < config.Services.EndpointCount {
			endpoints = append(endpoints, config.getScheme()+s.run.endpoints[(s.index+offset)%len(config.Endpoints)].address)
		}
	}
	return clientv3.Config{
		Context: ctx, Endpoints: endpoints, TLS: config.TLS, Username: user.name, Password: user.password, Logger: zap.NewNop(),
		DialTimeout: config.Services.DialTimeout, DialKeepAliveTime: config.Services.KeepAliveTime, DialKeepAliveTimeout: config.Services.KeepAliveTimeout,
		// The interceptors only observe. They see the logins and retries that clientv3 hides from its caller.
		DialOptions: []grpc.DialOption{grpc.WithNoProxy(), grpc.WithChainUnaryInterceptor(s.observeCall), grpc.WithChainStreamInterceptor(s.observeStream)},
	}
}

// retryStep repeats one step of the registration until it succeeds, and reports false if ctx ends first.
func (s *service) retryStep(ctx context.Context, step func(context.Context) error) bool {
	for {
		stepContext, cancel := context.WithTimeout(ctx, s.run.config.RequestTimeout)
		err := step(stepContext)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		s.getRecorder(classRegister).recordError(classifyError(err))
		if !sleepFor(ctx, serviceRetryDelay/2+rand.N(serviceRetryDelay)) {
			return false
		}
	}
}

// holdLease registers under leaseID and sends requests until ctx ends or the lease is lost, and returns the cause.
func (s *service) holdLease(ctx context.Context, leaseID clientv3.LeaseID, intendedTime time.Duration) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	renewed, watching := make(chan struct{}), make(chan struct{})
	tasks.Go(func() {
		s.renewLease(ctx, leaseID, sync.OnceFunc(func() { close(renewed) }))
		cancel(errRenewalEnded)
	})
	var revision int64
	if !s.retryStep(ctx, func(ctx context.Context) (err error) {
		revision, err = s.putKey(ctx, leaseID, s.run.clock.getTime())
		return err
	}) {
		return context.Cause(ctx)
	}
	startRevision := revision + 1
	tasks.Go(func() {
		s.watchKey(ctx, startRevision, sync.OnceFunc(func() { close(watching) }))
		cancel(errKeyDeleted)
	})
	for _, step := range []chan struct{}{renewed, watching} {
		select {
		case <-step:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if !s.isRegistered {
		s.isRegistered = true
		s.getRecorder(classRegister).recordResult(intendedTime, nil)
		s.run.fleet.lastRegistration.raiseTo(int64(s.run.clock.getTime() - s.run.getMeasurementStart()))
		s.run.fleet.registeredCount.Add(1)
	}
	s.sendRequests(ctx, leaseID, revision)
	cancel(errKeyDeleted)
	return context.Cause(ctx)
}

// renewLease returns when ctx ends or the client gives the lease up.
func (s *service) renewLease(ctx context.Context, leaseID clientv3.LeaseID, onRenewed func()) {
	responses, _ := s.etcd.KeepAlive(ctx, leaseID) // After an error, the channel is closed.
	for range responses {
		s.getRecorder(classLease).untimedCount.Add(1)
		onRenewed()
	}
}

// watchKey returns when ctx ends or the key is deleted. It reopens a watch that the client ends.
func (s *service) watchKey(ctx context.Context, nextRevision int64, onCreated func()) {
	recorder, checker := s.getRecorder(classWatch), s.run.checker
	for {
		failure := errorWatchCanceled
		for response := range s.etcd.Watch(ctx, s.key, clientv3.WithRev(nextRevision), clientv3.WithCreatedNotify()) {
			if response.CompactRevision != 0 {
				failure, nextRevision = errorWatchCompacted, response.CompactRevision
			} else if response.Created && response.Err() == nil {
				onCreated()
			}
			for _, event := range response.Events {
				if event.Type == mvccpb.Event_DELETE {
					return
				}
				if event.Kv.ModRevision < nextRevision {
					checker.reportViolation(violationWatchOrder, "watch on %q received revision %d after revision %d", s.key, event.Kv.ModRevision, nextRevision-1)
				}
				nextRevision = event.Kv.ModRevision + 1
				if header, ok := checker.checkValue(event.Kv); ok {
					recorder.recordResult(header.sendTime, nil)
				}
			}
		}
		if ctx.Err() != nil {
			return
		}
		recorder.recordError(failure)
		sleepFor(ctx, serviceRetryDelay)
	}
}

func (s *service) putKey(ctx context.Context, leaseID clientv3.LeaseID, intendedTime time.Duration) (revision int64, err error) {
	const valueSize = 100
	floor := s.run.checker.revision.Load()
	value := encodeValue(s.random, []byte(s.key), valueSize, s.run.writerID, intendedTime)
	response, err := s.etcd.Put(ctx, s.key, string(value), clientv3.WithLease(leaseID))
	if err != nil {
		return 0, err
	}
	s.run.checker.checkRevision(floor, response.Header.GetRevision(), true)
	return response.Header.GetRevision(), nil
}

// getKey returns errKeyDeleted if the key is absent. writtenRevision is that of the last acknowledged put.
func (s *service) getKey(ctx context.Context, writtenRevision int64) error {
	checker := s.run.checker
	floor := checker.revision.Load()
	response, err := s.etcd.Get(ctx, s.key)
	if err != nil {
		return err
	}
	checker.checkRevision(floor, response.Header.GetRevision(), false)
	if len(response.Kvs) == 0 {
		return errKeyDeleted
	}
	if _, ok := checker.checkValue(response.Kvs[0]); ok && response.Kvs[0].ModRevision < writtenRevision {
		checker.reportViolation(violationKeyHistory, "key %q has mod revision %d after a put at revision %d", s.key, response.Kvs[0].ModRevision, writtenRevision)
	}
	return nil
}

// sendRequests sends the service's share of the rates, one request at a time,
// until ctx ends or a response shows that the lease is gone.
func (s *service) sendRequests(ctx context.Context, leaseID clientv3.LeaseID, writtenRevision int64) {
	config := &s.run.config
	totalRate := config.WriteRate + config.ReadRate
	for due := s.run.clock.getTime(); ; {
		// The bound also covers a rate of 0.
		due += time.Duration(min(s.random.ExpFloat64()*float64(config.ClientCount)/totalRate, 2*config.Duration.Seconds()) * float64(time.Second))
		if !sleepFor(ctx, due-s.run.clock.getTime()) {
			return
		}
		requestContext, cancel := context.WithTimeout(ctx, config.RequestTimeout)
		class := classGet
		var err error
		if s.random.Float64()*totalRate < config.WriteRate {
			var revision int64
			revision, err = s.putKey(requestContext, leaseID, due)
			class, writtenRevision = classPut, max(writtenRevision, revision)
		} else {
			err = s.getKey(requestContext, writtenRevision)
		}
		cancel()
		if ctx.Err() != nil || errors.Is(err, errKeyDeleted) || errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return
		}
		s.getRecorder(class).recordResult(due, err)
	}
}

func (s *service) observeError(err error) error {
	if isRefusal(err) && s.isLoggedIn.Load() {
		s.run.fleet.refusalCount.Add(1)
	}
	return err
}

func (s *service) observeCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	sendTime := s.run.clock.getTime()
	err := invoke(ctx, method, request, response, connection, options...)
	if method == pb.Auth_Authenticate_FullMethodName && !errors.Is(ctx.Err(), context.Canceled) {
		s.getRecorder(classLogin).recordResult(sendTime, err)
	}
	return s.observeError(err)
}

func (s *service) observeStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil {
		return nil, s.observeError(err)
	}
	return observedStream{stream, s}, nil
}

type observedStream struct {
	grpc.ClientStream
	service *service
}

func (o observedStream) RecvMsg(message any) error {
	return o.service.observeError(o.ClientStream.RecvMsg(message))
}
