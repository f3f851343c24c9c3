package api

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/base/budget"
)

const (
	// A call that releases a resource skips admission if it gets an exemption. That lasts for
	// the call and at least minExemptionTime, which bounds both the calls in flight and their rate.
	maxExemptionsPerClient = 16
	maxExemptions          = 1024
	minExemptionTime       = time.Second
	// maxExemptCommandBytes keeps an exemption from covering a large write.
	maxExemptCommandBytes = 8 << 10
)

// priorityByPath holds the gRPC and JSON paths of the calls that keep or release a lease, a lock or a leadership.
var priorityByPath = func() map[string]budget.Priority {
	priorities := map[string]budget.Priority{}
	add := func(priority budget.Priority, grpcPath, jsonSuffix string) {
		priorities[grpcPath], priorities["/v3/"+jsonSuffix], priorities["/v3beta/"+jsonSuffix] = priority, priority, priority
	}
	add(budget.PriorityLogin, pb.Auth_Authenticate_FullMethodName, "auth/authenticate")
	add(budget.PriorityRenewal, pb.Lease_LeaseKeepAlive_FullMethodName, "lease/keepalive")
	add(budget.PriorityHigh, pb.Lease_LeaseRevoke_FullMethodName, "lease/revoke")
	add(budget.PriorityHigh, pb.Lease_LeaseRevoke_FullMethodName, "kv/lease/revoke")
	add(budget.PriorityHigh, concurrencypb.Lock_Unlock_FullMethodName, "lock/unlock")
	add(budget.PriorityHigh, concurrencypb.Election_Resign_FullMethodName, "election/resign")
	return priorities
}()

// exemptKey marks the context of a call that holds an exemption.
type exemptKey struct{}

// exemptionTable counts the exemptions from admission. Its zero value is ready for concurrent use.
type exemptionTable struct {
	mutex         sync.Mutex
	totalCount    int
	countByClient map[admission.Client]int
}

func (t *exemptionTable) tryAcquire(client admission.Client) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The second half is for clients that have none.
	if count := t.countByClient[client]; t.totalCount == maxExemptions || count == maxExemptionsPerClient || count > 0 && t.totalCount >= maxExemptions/2 {
		return false
	}
	if t.countByClient == nil {
		t.countByClient = map[admission.Client]int{}
	}
	t.totalCount++
	t.countByClient[client]++
	return true
}

func (t *exemptionTable) release(client admission.Client) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.totalCount--
	if t.countByClient[client]--; t.countByClient[client] == 0 {
		delete(t.countByClient, client)
	}
}

// wrapRelease lets a call that releases a resource pass the calls that wait, which may be waiting for that resource.
func (s *Server) wrapRelease(handler grpc.MethodHandler) grpc.MethodHandler {
	var exemptions exemptionTable
	admit := s.limitRate(s.wrapShortCall(handler, admission.StoreSlots))
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		client, startedAt := s.getCaller(ctx).Client, time.Now()
		if !exemptions.tryAcquire(client) {
			return admit(service, ctx, decode, nil)
		}
		defer func() { time.AfterFunc(minExemptionTime-time.Since(startedAt), func() { exemptions.release(client) }) }()
		if err := s.checkLeader(ctx); err != nil {
			return nil, err
		}
		s.mustWaitForRate(ctx) // The call counts toward a rate that has room for it.
		return handler(service, context.WithValue(markAdmitted(ctx), exemptKey{}, true), decode, nil)
	}
}

// limitWaiters keeps the calls that wait for a lock or a leadership from taking all streams of
// their connection. Its client could otherwise not even send the call that they wait for.
func (s *Server) limitWaiters(handler grpc.MethodHandler) grpc.MethodHandler {
	maxWaiterCount := int64(max(s.config.getMaxStreams()*7/8, 1))
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		waiterCount := &budget.GetClient(ctx).LockWaiterCount
		defer waiterCount.Add(-1)
		if waiterCount.Add(1) > maxWaiterCount {
			return nil, errTooManyRequests
		}
		return handler(service, ctx, decode, nil)
	}
}
