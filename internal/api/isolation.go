package api

import (
	"context"
	"errors"
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// linkedPeerMemory is how long a lost peer still counts as linked. One that was lost earlier says nothing about a later outage.
	linkedPeerMemory = 15 * time.Second
	// minIsolation outlasts the dip in the size of a group while its followers change parents.
	minIsolation = 500 * time.Millisecond
	// Watch streams move after watchMoveDelay, because a short isolation is not worth creating all their watches again.
	// watchMoveInterval separates the attempts to move one that has returned to this member.
	watchMoveDelay    = 2 * time.Second
	watchMoveInterval = 30 * time.Second

	// A call that returns within its window after maxRefusalCount refusals has no other member. clientv3 waits
	// for up to 25 ms between two attempts of a call, and for up to 100 ms between two of a watch stream.
	maxRefusalCount  = 2
	callRetryWindow  = 250 * time.Millisecond
	watchRetryWindow = 2 * time.Second
	refusalTableSize = 1 << 16
	// refusalDelay replaces the wait for the store for a call without a deadline, whose attempts look like a series of equal calls.
	refusalDelay = time.Second

	// In each monitorInterval, up to maxReconnectCount refused clients whose connections are minReconnectAge old connect again.
	maxReconnectCount = 25
	minReconnectAge   = 5 * time.Second
)

// errIsolated has the text after which clientv3 sends even a write to its next endpoint. So only a call that has had no effect may get it.
var errIsolated = status.Error(codes.Unavailable, "there is no connection available")

// errRefusalDelayed asks the caller of checkCall for delayRefusal.
var errRefusalDelayed = errors.New("the refusal is delayed")

// isolation sends the calls of stock clients to other members while this one has lost both the store and most of
// its peers. It refuses single calls instead of closing connections, so that stale reads go on. See journal/isolated-members.md.
type isolation struct {
	// refusals is nil unless the member is isolated.
	refusals atomic.Pointer[refusalTable]
	// watchCtx ends when watch streams should move, and is then replaced.
	watchCtx       atomic.Pointer[context.Context]
	reconnectCount atomic.Int64
}

// isolationDetector compares the size of the group with that from before the loss of the store.
type isolationDetector struct {
	// maxSizes are the largest group sizes in the present and the previous linkedPeerMemory with the store.
	maxSizes  [2]int
	rotatedAt time.Time
	// connectedAt is the last time at which the member had the store, or half of its peers.
	connectedAt time.Time
}

func (d *isolationDetector) observeSample(now time.Time, isStoreReachable bool, groupSize int) (isIsolated bool) {
	if isStoreReachable && now.Sub(d.rotatedAt) >= linkedPeerMemory {
		d.maxSizes, d.rotatedAt = [2]int{0, d.maxSizes[0]}, now
	}
	d.maxSizes[0] = max(d.maxSizes[0], groupSize)
	if linkedCount := max(d.maxSizes[0], d.maxSizes[1]) - 1; isStoreReachable || 2*max(groupSize-1, 0) >= linkedCount {
		d.connectedAt = now
	}
	return now.Sub(d.connectedAt) >= minIsolation
}

func (s *Server) startIsolationMonitor() {
	var detector isolationDetector
	var moveAt time.Time
	moveWatches := s.isolation.renewWatchContext()
	s.tasks.Go(func() {
		wakeup.RunPeriodically(s.drainCtx, monitorInterval, func(now time.Time) {
			isIsolated := detector.observeSample(now, s.backend.IsStoreReachable(), s.backend.GetApplyProgress().MemberCount)
			if wasIsolated := s.isolation.refusals.Load() != nil; isIsolated && !wasIsolated {
				s.isolation.refusals.Store(&refusalTable{seed: maphash.MakeSeed(), createdAt: now})
				s.listener.logger.Warn("this member has lost the store and most of its peers; it sends calls that need the store to other members")
				moveAt = now.Add(watchMoveDelay)
			} else if wasIsolated && !isIsolated {
				s.isolation.refusals.Store(nil)
				s.listener.logger.Info("this member is no longer isolated")
			}
			if s.isolation.reconnectCount.Store(0); isIsolated && !now.Before(moveAt) {
				movePrevious := moveWatches
				moveWatches, moveAt = s.isolation.renewWatchContext(), now.Add(watchMoveInterval)
				movePrevious()
			}
		})
	})
}

func (i *isolation) renewWatchContext() context.CancelFunc {
	ctx, cancel := context.WithCancel(context.Background())
	i.watchCtx.Store(&ctx)
	return cancel
}

// checkCall returns errIsolated or errRefusalDelayed for a call that should go to another member. It precedes every effect of that call.
// request is nil for a method that always needs the store.
func (i *isolation) checkCall(ctx context.Context, request any) error {
	if i.refusals.Load() == nil {
		return nil
	}
	switch request := request.(type) {
	case *pb.RangeRequest:
		if request.Serializable {
			return nil
		}
	case *pb.TxnRequest:
		if command.IsReadOnlyTxn(request) && command.IsSerializableTxn(request) {
			return nil
		}
	}
	isRepeated, err := i.refuseUnlessRepeated(ctx, request, callRetryWindow)
	if _, hasDeadline := ctx.Deadline(); isRepeated && !hasDeadline && !requiresLeader(ctx) {
		return errRefusalDelayed
	}
	return err
}

func delayRefusal(ctx context.Context) (response, error) {
	select {
	case <-ctx.Done():
	case <-time.After(refusalDelay):
	}
	return nil, errIsolated
}

func (i *isolation) refuseUnlessRepeated(ctx context.Context, request any, window time.Duration) (isRepeated bool, err error) {
	// Package client selects members itself, and an earlier attempt under a request ID may have had an effect.
	refusals := i.refusals.Load()
	if refusals == nil || transport.IsExemptFromShedding(ctx) || getMetadata(ctx, requestIDKey) != "" {
		return false, nil
	}
	key := callKey{client: budget.GetClient(ctx), window: window}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		key.deadlineMillis = deadline.UnixMilli()
	}
	if message, isMessage := request.(proto.Message); isMessage {
		encoded, _ := proto.Marshal(message) // It has just been decoded.
		key.requestHash = maphash.Bytes(refusals.seed, encoded)
	}
	if !refusals.addRefusal(time.Now(), key) {
		return true, nil
	}
	// A load balancer then selects another member.
	if i.reconnectCount.Load() < maxReconnectCount && transport.ShedConnection(ctx, time.Now().Add(-minReconnectAge)) {
		i.reconnectCount.Add(1)
	}
	return false, errIsolated
}

// wrapUnary applies checkCall to the methods outside the KV service that always need the store.
func (i *isolation) wrapUnary(path string, handler grpc.MethodHandler) grpc.MethodHandler {
	switch strings.Split(path, "/")[1] {
	case pb.Lease_ServiceDesc.ServiceName, concurrencypb.Lock_ServiceDesc.ServiceName, concurrencypb.Election_ServiceDesc.ServiceName:
	default:
		if path != pb.Auth_Authenticate_FullMethodName && path != pb.KV_Compact_FullMethodName {
			return handler
		}
	}
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if err := i.checkCall(ctx, nil); errors.Is(err, errRefusalDelayed) {
			return delayRefusal(ctx)
		} else if err != nil {
			return nil, err
		}
		return handler(service, ctx, decode, nil)
	}
}

// runWatchCall is runLongCall for a watch stream. It moves only those of clientv3, which resumes them without an error.
func (s *Server) runWatchCall(parent context.Context, run func(context.Context) error) error {
	if getMetadata(parent, rpctypes.MetadataClientAPIVersionKey) == "" {
		return s.runLongCall(parent, run)
	}
	watchCtx := *s.isolation.watchCtx.Load()
	if _, err := s.isolation.refuseUnlessRepeated(parent, nil, watchRetryWindow); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	defer context.AfterFunc(watchCtx, func() {
		if !transport.IsExemptFromShedding(parent) {
			cancel(errIsolated)
		}
	})()
	return s.runLongCall(ctx, run)
}

// callKey is equal for the attempts of one call on one connection, unless their delays in the network differ.
type callKey struct {
	client         *budget.Client
	window         time.Duration
	deadlineMillis int64
	requestHash    uint64
}

// refusalTable counts the recent refusals of each call. A collision costs that call a further one.
type refusalTable struct {
	seed      maphash.Seed
	createdAt time.Time

	mutex   sync.Mutex
	entries [refusalTableSize]struct {
		hash      uint64
		refusedAt time.Duration
		count     int
	}
}

// addRefusal reports false once a call has had maxRefusalCount. Further attempts would only multiply the load.
func (t *refusalTable) addRefusal(now time.Time, key callKey) bool {
	hash, elapsed := maphash.Comparable(t.seed, key), now.Sub(t.createdAt)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := &t.entries[hash%refusalTableSize]
	if entry.hash != hash || elapsed-entry.refusedAt > key.window {
		entry.hash, entry.count = hash, 0
	}
	entry.refusedAt, entry.count = elapsed, (entry.count+1)%(maxRefusalCount+1)
	return entry.count > 0
}
