package api

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	latencySampleCount = 128
	minLatencySamples  = 4
	// latencySampleLifetime ends a refusal that prevents new samples.
	latencySampleLifetime = time.Minute
	// maxUsualLatency separates the store's usual latency from a stall, which predicts nothing.
	maxUsualLatency = time.Second
)

// writeLatencies holds the latency of one write of each recent batch.
type writeLatencies struct {
	mutex     sync.Mutex
	samples   [latencySampleCount]latencySample
	nextIndex int
}

type latencySample struct {
	endedAt time.Time
	latency time.Duration
}

func (w *writeLatencies) addSample(startedAt, endedAt time.Time) {
	if latency := endedAt.Sub(startedAt); latency < maxUsualLatency {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.samples[w.nextIndex], w.nextIndex = latencySample{endedAt, latency}, (w.nextIndex+1)%latencySampleCount
	}
}

// isBelowPercentile reports whether fewer than percentile percent of the recent writes ended within timeout.
func (w *writeLatencies) isBelowPercentile(timeout time.Duration, percentile int, now time.Time) bool {
	if timeout >= maxUsualLatency {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var recentCount, inTimeCount int
	for _, sample := range w.samples {
		if now.Sub(sample.endedAt) < latencySampleLifetime {
			recentCount++
			if sample.latency <= timeout {
				inTimeCount++
			}
		}
	}
	return recentCount >= minLatencySamples && 100*inTimeCount < percentile*recentCount
}

// isLateAcquisition reports whether request acquires a client-side lock, and
// would probably commit after its deadline. Such a client owns the lock without
// knowing it, so the member does not start the write (journal/lock-service.md).
// Other writes are exempt, because their late commit blocks nobody.
func (s *Server) isLateAcquisition(ctx context.Context, request *pb.TxnRequest) bool {
	if !createsLeasedKey(request) {
		return false
	}
	deadline, hasDeadline := ctx.Deadline()
	now := time.Now()
	return hasDeadline && s.writeLatencies.isBelowPercentile(deadline.Sub(now), s.config.LockDeadlinePercentile, now)
}

// createsLeasedKey recognizes the transactions of clientv3's Mutex and Election:
// if a key is absent, put it with a lease.
func createsLeasedKey(request *pb.TxnRequest) bool {
	if len(request.Compare) != 1 {
		return false
	}
	compare := request.Compare[0]
	requiresAbsence := (compare.Target == pb.Compare_CREATE || compare.Target == pb.Compare_VERSION) &&
		compare.Result == pb.Compare_EQUAL && compare.GetCreateRevision() == 0 && compare.GetVersion() == 0
	return requiresAbsence && slices.ContainsFunc(request.Success, func(operation *pb.RequestOp) bool {
		put := operation.GetRequestPut()
		return put.GetLease() != 0 && bytes.Equal(put.Key, compare.Key)
	})
}

// waitForDeadline fails a call at its deadline, because clientv3 repeats one that times out earlier.
func waitForDeadline(ctx context.Context) (response, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}
