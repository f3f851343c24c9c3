package watch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	benchmarkPrefixCount = 10_000
	benchmarkBatchSize   = 900 // 10 ms of writes at ten times the reference load
)

var benchmarkValue = strings.Repeat("v", 1000)

func formatBenchmarkKey(index int) string {
	return fmt.Sprintf("/fleet/%05d/%d", index%benchmarkPrefixCount, index/benchmarkPrefixCount)
}

// newMixedRequest watches a prefix for one index in ten, and otherwise a key.
func newMixedRequest(index int) *pb.WatchCreateRequest {
	if index%10 != 0 {
		return &pb.WatchCreateRequest{Key: []byte(formatBenchmarkKey(index))}
	}
	prefix := fmt.Sprintf("/fleet/%05d", index/10%benchmarkPrefixCount)
	return &pb.WatchCreateRequest{Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0")}
}

// streamGroup is a set of streams that encode their responses and discard them.
type streamGroup struct {
	requests []chan *pb.WatchRequest
	progress sync.WaitGroup
	close    func()
}

func startStreamGroup(hub *Hub, streamCount, watcherCount int, newRequest func(index int) *pb.WatchCreateRequest) *streamGroup {
	ctx, cancel := context.WithCancel(context.Background())
	var servers, creators sync.WaitGroup
	f := &streamGroup{close: func() { cancel(); servers.Wait() }}
	send := func(response *Response) error {
		response.Encode(&pb.ResponseHeader{Revision: response.Revision})
		if response.watchID == invalidWatchID {
			f.progress.Done()
		}
		return ctx.Err()
	}
	for streamIndex := range streamCount {
		requests := make(chan *pb.WatchRequest)
		f.requests = append(f.requests, requests)
		servers.Go(func() { _ = hub.Serve(ctx, Connection{Requests: requests, Send: send}) })
		creators.Go(func() {
			for index := streamIndex; index < watcherCount; index += streamCount {
				requests <- newCreateRequest(newRequest(index))
			}
		})
	}
	creators.Wait()
	f.waitForDelivery()
	return f
}

func (f *streamGroup) waitForDelivery() {
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	f.progress.Add(len(f.requests))
	for _, requests := range f.requests {
		requests <- request
	}
	f.progress.Wait()
}

func (f *fixture) commitRandomPuts(putCount, keyCount int) []mvcc.Event {
	transactions := make([][]write, putCount)
	for index := range transactions {
		transactions[index] = []write{{formatBenchmarkKey(rand.IntN(keyCount)), benchmarkValue}}
	}
	return f.commit(transactions...)
}

// BenchmarkFanOut measures the time from Publish until every stream has sent the batch and one
// progress response.
func BenchmarkFanOut(b *testing.B) {
	newPrefixRequest := func(int) *pb.WatchCreateRequest {
		return &pb.WatchCreateRequest{Key: []byte("/fleet/"), RangeEnd: []byte("/fleet0"), PrevKv: true}
	}
	for _, load := range []struct {
		name                                 string
		streamCount, watcherCount, batchSize int
		newRequest                           func(int) *pb.WatchCreateRequest
	}{
		{"36k_watches", 570, 36_000, benchmarkBatchSize, newMixedRequest},
		{"1M_watches", 4000, 1_000_000, benchmarkBatchSize, newMixedRequest},
		{"10k_on_one_prefix", 4000, 10_000, 10, newPrefixRequest},
	} {
		b.Run(load.name, func(b *testing.B) {
			f := newFixture(b, Options{})
			clients := startStreamGroup(f.hub, load.streamCount, load.watcherCount, load.newRequest)
			defer clients.close()
			for b.Loop() {
				b.StopTimer()
				events := f.commitRandomPuts(load.batchSize, load.watcherCount)
				b.StartTimer()
				f.hub.Publish(events)
				clients.waitForDelivery()
			}
			b.ReportMetric(float64(f.hub.GetStatistics().SentEventCount)/b.Elapsed().Seconds(), "events/s")
		})
	}
}

// BenchmarkResume measures one member's share of half of the reference clients reconnecting.
func BenchmarkResume(b *testing.B) {
	f := newFixture(b, Options{})
	for range 300 {
		f.hub.Publish(f.commitRandomPuts(benchmarkBatchSize, 500_000))
		f.waitForDispatch()
	}
	for _, revisionCount := range []int64{30_000, 250_000} {
		b.Run(fmt.Sprintf("%d_revisions_behind", revisionCount), func(b *testing.B) {
			for b.Loop() {
				startStreamGroup(f.hub, 290, 18_000, func(index int) *pb.WatchCreateRequest {
					request := newMixedRequest(index)
					request.StartRevision = f.store.Revision() - revisionCount
					return request
				}).close()
			}
		})
	}
}

func BenchmarkWatcherMemory(b *testing.B) {
	const watcherCount = 1_000_000
	measureHeap := func() float64 {
		runtime.GC()
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	for b.Loop() {
		f := newFixture(b, Options{})
		before := measureHeap()
		clients := startStreamGroup(f.hub, 4000, watcherCount, newMixedRequest)
		b.ReportMetric((measureHeap()-before)/watcherCount, "B/watch")
		clients.close()
	}
}

// BenchmarkCatchUp measures watchers of one prefix that resume from slightly different revisions in the history.
func BenchmarkCatchUp(b *testing.B) {
	const batchCount = 334 // 300,000 events.
	for _, load := range []struct {
		name         string
		watcherCount int
		prefix       string
	}{
		{"50_watchers_of_all_events", 50, "/fleet"},
		{"6000_watchers_of_40000_idle_keys", 6000, "/idle"},
	} {
		b.Run(load.name, func(b *testing.B) {
			f := newFixtureWithStore(b, Options{}, mvcc.Options{Directory: b.TempDir()})
			for index := range 40_000 {
				f.apply(write{fmt.Sprint("/idle/", index), "value"})
			}
			startRevision := f.store.Revision() + 1
			for range batchCount {
				f.hub.Publish(f.commitRandomPuts(benchmarkBatchSize, 500_000))
				f.waitForDispatch()
			}
			for b.Loop() {
				b.StopTimer()
				runtime.GC()
				b.StartTimer()
				startStreamGroup(f.hub, load.watcherCount, load.watcherCount, func(int) *pb.WatchCreateRequest {
					return &pb.WatchCreateRequest{Key: []byte(load.prefix + "/"), RangeEnd: []byte(load.prefix + "0"), StartRevision: startRevision + rand.Int64N(1000)}
				}).close()
			}
			b.ReportMetric(float64(f.hub.GetStatistics().HistoryReadCount)/float64(b.N), "reads/op")
		})
	}
}
