package interfaces

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
)

const (
	smallValueBytes = 100
	largeValueBytes = 1_000_000
	listedKeyCount  = 1000
	watcherCount    = 16
	// concurrentCallerCount is that of the variant which keeps the processes busy.
	concurrentCallerCount = 16
)

// operation makes one call on the keys of callerIndex, and reports whether its response was correct.
type operation func(b *testing.B, c caller, callerIndex int) (isCorrect bool)

type namedOperation struct {
	name string
	run  operation
}

func newValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	rand.Read(value)
	return value
}

func newPut(value []byte) operation {
	return func(b *testing.B, c caller, callerIndex int) bool {
		return assert.NoError(b, c.invoke(b.Context(), &pb.PutRequest{Key: fmt.Append(nil, "/written/", callerIndex), Value: value}, new(pb.PutResponse)))
	}
}

func newGet(request *pb.RangeRequest, expectedCount int, expectedValue []byte) operation {
	return func(b *testing.B, c caller, _ int) bool {
		var response pb.RangeResponse
		return assert.NoError(b, c.invoke(b.Context(), request, &response)) && len(response.Kvs) == expectedCount && bytes.Equal(response.Kvs[0].Value, expectedValue)
	}
}

// newTxn returns a transaction of one comparison and 100 puts.
func newTxn(value []byte) operation {
	return func(b *testing.B, c caller, callerIndex int) bool {
		request := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("/absent"), Target: pb.Compare_VERSION}}}
		for index := range 100 {
			put := &pb.PutRequest{Key: fmt.Append(nil, "/txn/", callerIndex, "/", index), Value: value}
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		var response pb.TxnResponse
		return assert.NoError(b, c.invoke(b.Context(), request, &response)) && response.Succeeded
	}
}

// prepareOperations writes the keys that the operations read.
func prepareOperations(b *testing.B, c caller) []namedOperation {
	small, large := newValue(smallValueBytes), newValue(largeValueBytes)
	values := map[string][]byte{"/small": small, "/large": large}
	for index := range listedKeyCount {
		values[fmt.Sprint("/listed/", index)] = small
	}
	for key, value := range values {
		require.NoError(b, c.invoke(b.Context(), &pb.PutRequest{Key: []byte(key), Value: value}, new(pb.PutResponse)))
	}
	return []namedOperation{
		{"get", newGet(&pb.RangeRequest{Key: []byte("/small")}, 1, small)},
		{"stale-get", newGet(&pb.RangeRequest{Key: []byte("/small"), Serializable: true}, 1, small)},
		{"stale-get-1MB", newGet(&pb.RangeRequest{Key: []byte("/large"), Serializable: true}, 1, large)},
		{"stale-list", newGet(&pb.RangeRequest{Key: []byte("/listed/"), RangeEnd: []byte("/listed0"), Serializable: true}, listedKeyCount, small)},
		{"put", newPut(small)},
		{"put-1MB", newPut(large)},
		{"txn", newTxn(small)},
	}
}

func readCPUTime(b *testing.B, pid int) time.Duration {
	const schedulerClock = 2 // The ID below is that of clock_getcpuclockid(3).
	var value unix.Timespec
	require.NoError(b, unix.ClockGettime(int32(^pid<<3|schedulerClock), &value))
	return time.Duration(value.Nano())
}

// measureCalls runs b.N calls on callerCount goroutines, and reports their latency and each process's CPU time.
func (d *deployment) measureCalls(b *testing.B, callerCount int, call func(callerIndex int) (isCorrect bool)) {
	pids := map[string]int{"member": d.member.PID(), "proxy": d.proxy.PID(), "caller": os.Getpid()}
	startTimes := map[string]time.Duration{}
	for name, pid := range pids {
		startTimes[name] = readCPUTime(b, pid)
	}
	latencies := make([]time.Duration, b.N)
	var callers sync.WaitGroup
	b.ResetTimer()
	for callerIndex := range callerCount {
		callers.Go(func() {
			for index := callerIndex; index < b.N && !b.Failed(); index += callerCount {
				start := time.Now()
				assert.True(b, call(callerIndex), "the response is incorrect")
				latencies[index] = time.Since(start)
			}
		})
	}
	callers.Wait()
	b.StopTimer()
	for name, pid := range pids {
		b.ReportMetric(float64((readCPUTime(b, pid)-startTimes[name]).Microseconds())/float64(b.N), name+"-cpu-us/op")
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
}

// measureEvents times a put until watcherCount connections have its event.
func (d *deployment) measureEvents(b *testing.B, interfaceName string, value []byte) {
	writer, put := d.newCaller(b, "grpc"), newPut(value)
	var receivers []func() int
	for range watcherCount {
		receivers = append(receivers, d.newCaller(b, interfaceName).watchKey(b, "/written/0"))
	}
	d.measureCalls(b, 1, func(int) bool {
		isWritten := put(b, writer, 0)
		var watchers sync.WaitGroup
		for _, receiveEvents := range receivers {
			watchers.Go(func() { assert.Equal(b, 1, receiveEvents()) })
		}
		watchers.Wait()
		return isWritten
	})
}

// BenchmarkInterfaces uses a store without latency, which would hide the cost of an interface.
func BenchmarkInterfaces(b *testing.B) {
	for _, security := range []string{"plain", "tls-auth"} {
		b.Run(security, func(b *testing.B) {
			d := startDeployment(b, security != "plain")
			callers := map[string][]caller{}
			for _, name := range interfaceNames {
				for range concurrentCallerCount {
					c := d.newCaller(b, name)
					require.NoError(b, c.invoke(b.Context(), &pb.RangeRequest{Key: []byte("/absent")}, new(pb.RangeResponse)))
					callers[name] = append(callers[name], c)
				}
			}
			for _, op := range prepareOperations(b, callers["grpc"][0]) {
				for _, callerCount := range []int{1, concurrentCallerCount} {
					for _, name := range interfaceNames {
						b.Run(fmt.Sprintf("%s/%d/%s", op.name, callerCount, name), func(b *testing.B) {
							d.measureCalls(b, callerCount, func(callerIndex int) bool { return op.run(b, callers[name][callerIndex], callerIndex) })
						})
					}
				}
			}
			for _, byteCount := range []int{smallValueBytes, largeValueBytes} {
				for _, name := range interfaceNames {
					b.Run(fmt.Sprintf("event-%dB/%d/%s", byteCount, watcherCount, name), func(b *testing.B) { d.measureEvents(b, name, newValue(byteCount)) })
				}
			}
		})
	}
}
