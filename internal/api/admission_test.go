package api

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// queueModel is a bottleneck behind a rateLimit, in simulated time.
type queueModel struct {
	limit    *rateLimit
	now      time.Time
	capacity float64 // calls per second
	// queue holds the admission time of each waiting call.
	queue []time.Time
}

func newQueueModel() *queueModel {
	return &queueModel{limit: newRateLimit(minCallsPerSecond), now: time.Now(), capacity: 20_000}
}

// offerLoad returns the admitted share of the calls, and the longest delay in seconds.
func (m *queueModel) offerLoad(rate float64, duration time.Duration) (admittedShare, maxDelay float64) {
	var offeredCount, admittedCount float64
	for range duration / probeInterval {
		for range int(rate * probeInterval.Seconds()) {
			if offeredCount++; m.limit.admit() {
				admittedCount++
				m.queue = append(m.queue, m.now)
			}
		}
		m.queue, m.now = m.queue[min(len(m.queue), int(m.capacity*probeInterval.Seconds())):], m.now.Add(probeInterval)
		var age time.Duration
		if len(m.queue) > 0 {
			age = m.now.Sub(m.queue[0])
		}
		maxDelay = max(maxDelay, age.Seconds())
		m.limit.observeDelay(m.now, queueDelay{age, maxLinkDelay})
	}
	return admittedCount / offeredCount, maxDelay
}

func TestRateLimitFollowsCapacity(t *testing.T) {
	m := newQueueModel()
	share, _ := m.offerLoad(0.95*m.capacity, 5*time.Second)
	require.InDelta(t, 1, share, 0)

	m.offerLoad(2*m.capacity, 5*time.Second)
	share, delay := m.offerLoad(2*m.capacity, 20*time.Second)
	require.InDelta(t, 0.5, share, 0.05)
	require.Less(t, delay, 0.5)

	m.offerLoad(0.8*m.capacity, 3*time.Second)
	share, _ = m.offerLoad(0.95*m.capacity, 5*time.Second)
	require.InDelta(t, 1, share, 0)
}

func TestRateLimitEndsWithLoad(t *testing.T) {
	m := newQueueModel()
	m.offerLoad(2*m.capacity, 5*time.Second)
	m.offerLoad(0, time.Second)
	share, _ := m.offerLoad(20*m.capacity, probeInterval)
	require.InDelta(t, 1, share, 0)
}

func TestRateLimitIgnoresBurstsPausesAndLowRates(t *testing.T) {
	for name, disturb := range map[string]func(*queueModel){
		"burst": func(m *queueModel) { m.offerLoad(3*m.capacity, adjustInterval) },
		"pause": func(m *queueModel) {
			m.now = m.now.Add(time.Minute)
			m.limit.observeDelay(m.now, queueDelay{time.Minute, maxLinkDelay})
		},
		"outage": func(m *queueModel) {
			for index := range 100 {
				m.now = m.now.Add(probeInterval)
				m.limit.observeDelay(m.now, queueDelay{time.Duration(index) * probeInterval, maxLinkDelay})
			}
		},
	} {
		m := newQueueModel()
		m.offerLoad(m.capacity/2, time.Second)
		disturb(m)
		share, _ := m.offerLoad(m.capacity/2, time.Second)
		require.InDelta(t, 1, share, 0, name)
	}
}

func TestApplyDelayIsAgeOfOldestUnappliedCommit(t *testing.T) {
	var monitor applyMonitor
	start := time.Now()
	for second, step := range []struct {
		committed, applied uint64
		delay              time.Duration
		isKnown            bool
	}{
		{5, 5, 0, true}, {7, 6, 0, true}, {9, 6, time.Second, false}, {11, 8, time.Second, true}, {11, 8, 2 * time.Second, true},
		{11, 11, 0, true}, {11, 11, 0, true},
	} {
		delay, isKnown := monitor.measureDelay(start.Add(time.Duration(second)*time.Second), step.committed, step.applied)
		require.Equal(t, step.delay, delay, second)
		require.Equal(t, step.isKnown, isKnown, second)
	}
}

func TestWriteLimitSparesReads(t *testing.T) {
	f := startFixture(t)
	kv := pb.NewKVClient(f.dial())
	testassert.RequireOK(kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("key")}))(t)
	f.server.drain() // It ends the probe, which would lift the limit.
	f.server.tasks.Wait()
	f.server.admission.writes.lastAdmitted.Store(0)
	require.ErrorIs(t, getError(kv.Put(t.Context(), &pb.PutRequest{Key: []byte("key")})), rpctypes.ErrGRPCRequestTooManyRequests)
	require.Empty(t, testassert.RequireOK(kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("key")}))(t).Kvs)
	require.Zero(t, f.server.admission.count.Load())
}

func TestDelayProbeSamplesUntilCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sampleCount := 0
	testassert.RequireOK(newDelayProbe())(t).run(ctx, func(delay time.Duration) {
		require.GreaterOrEqual(t, delay, time.Duration(0))
		if sampleCount++; sampleCount == 3 {
			cancel()
		}
	})
	require.Equal(t, 3, sampleCount)
}
