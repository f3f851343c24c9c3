package workload

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
)

// acquireFunction waits for the lock, and returns the function that releases it.
type acquireFunction func(ctx context.Context) (release func(context.Context) error, err error)

// runWaiters gives each waiter a lease that outlasts the run, and makes it take the lock again and again.
func (r *run) runWaiters(ctx context.Context, newAcquire func(connection *grpc.ClientConn, stock *clientv3.Client, leaseID int64) acquireFunction) {
	connections, stockClients := map[*client]*grpc.ClientConn{}, map[*client]*clientv3.Client{}
	for _, c := range r.clients {
		connection, err := newControlConnection(c.primary.address, r.config.TLS, c.account)
		if err != nil {
			operation{client: c}.startStep(classLock).recordResult(err)
			return
		}
		defer connection.Close()
		stock := clientv3.NewCtxClient(ctx, clientv3.WithZapLogger(zap.NewNop()))
		stock.KV, stock.Watcher = clientv3.NewKVFromKVClient(pb.NewKVClient(connection), stock), clientv3.NewWatchFromWatchClient(pb.NewWatchClient(connection), stock)
		stock.Lease = clientv3.NewLeaseFromLeaseClient(pb.NewLeaseClient(connection), stock, r.config.RequestTimeout)
		defer stock.Close()
		connections[c], stockClients[c] = connection, stock
	}
	var holderCount atomic.Int64
	r.runConcurrently(ctx, func(ctx context.Context, o operation, _ *rand.Rand) {
		var granted pb.LeaseGrantResponse
		step, grant := o.startStep(classLease), &pb.LeaseGrantRequest{TTL: int64((r.config.WarmUp + r.config.Duration + r.config.RequestTimeout) / time.Second)}
		cleanupContext := context.WithoutCancel(ctx)
		if !step.recordResult(o.client.invokeWrite(cleanupContext, pb.Lease_LeaseGrant_FullMethodName, grant, &granted)) {
			return
		}
		// The lease expires if this fails.
		defer o.client.invoke(cleanupContext, pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: granted.ID}, &pb.LeaseRevokeResponse{}) //nolint:errcheck
		for acquire := newAcquire(connections[o.client], stockClients[o.client], granted.ID); ctx.Err() == nil; {
			step = o.startStep(classLock)
			release, err := acquire(ctx)
			if err == nil {
				r.checker.checkCount("holders of the lock", holderCount.Add(1), 1)
				sleepFor(ctx, r.config.LockHoldTime)
				holderCount.Add(-1)
				err = release(ctx)
			}
			if ctx.Err() == nil && !step.recordResult(err) {
				sleepFor(ctx, 5*retryDelay)
			}
		}
	})
}

func (r *run) getLockName() string { return r.config.Prefix + "lock" }

func (r *run) runLockWaiters(ctx context.Context) {
	r.runWaiters(ctx, func(connection *grpc.ClientConn, _ *clientv3.Client, leaseID int64) acquireFunction {
		locks := concurrencypb.NewLockClient(connection)
		return func(ctx context.Context) (func(context.Context) error, error) {
			held, err := locks.Lock(ctx, &concurrencypb.LockRequest{Name: []byte(r.getLockName()), Lease: leaseID})
			return func(ctx context.Context) error {
				_, err := locks.Unlock(ctx, &concurrencypb.UnlockRequest{Key: held.Key})
				return err
			}, err
		}
	})
}

func (r *run) runMutexWaiters(ctx context.Context) {
	r.runWaiters(ctx, func(_ *grpc.ClientConn, stock *clientv3.Client, leaseID int64) acquireFunction {
		session, sessionErr := concurrency.NewSession(stock, concurrency.WithLease(clientv3.LeaseID(leaseID)))
		return func(ctx context.Context) (func(context.Context) error, error) {
			if sessionErr != nil {
				return nil, sessionErr
			}
			mutex := concurrency.NewMutex(session, r.getLockName())
			return mutex.Unlock, mutex.Lock(ctx)
		}
	})
}
