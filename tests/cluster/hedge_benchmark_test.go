package cluster_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// BenchmarkClientBesideFault times 200 open-loop puts a second to five members, one of
// which has a fault from the third second on.
func BenchmarkClientBesideFault(b *testing.B) {
	const putInterval, warmUpCount, putCount = 5 * time.Millisecond, 600, 2600
	faults := map[string]func(member *testcluster.Member, putIndex int){
		"none": func(*testcluster.Member, int) {},
		"paused": func(member *testcluster.Member, putIndex int) {
			if putIndex == warmUpCount {
				member.Pause()
			}
		},
		"paused-150ms-in-500": func(member *testcluster.Member, putIndex int) {
			switch putIndex % 100 {
			case 0:
				member.Pause()
			case 30:
				member.Resume()
			}
		},
	}
	for _, faultName := range []string{"none", "paused", "paused-150ms-in-500"} {
		for _, mode := range []string{"hedged", "unhedged"} {
			b.Run(faultName+"/"+mode, func(b *testing.B) {
				c := testcluster.Start(b, testcluster.Options{MemberCount: 5, Faults: testcluster.NewReferenceFaults(b)})
				options := client.DialOptions(client.Options{DisableHedging: mode == "unhedged"})
				etcd := testcluster.NewClient(b, clientv3.Config{Endpoints: c.Endpoints(), DialOptions: options})
				testassert.RequireOK(etcd.Put(b.Context(), "key", "value"))(b)
				latencies := make([]time.Duration, putCount)
				var puts sync.WaitGroup
				for index, dueTime := 0, time.Now(); index < putCount; index, dueTime = index+1, dueTime.Add(putInterval) {
					time.Sleep(time.Until(dueTime))
					if index >= warmUpCount {
						faults[faultName](c.Members[0], index)
					}
					puts.Go(func() {
						if _, err := etcd.Put(b.Context(), "key", "value"); err != nil {
							b.Error(err)
						}
						latencies[index] = time.Since(dueTime)
					})
				}
				puts.Wait()
				measured := slices.Sorted(slices.Values(latencies[warmUpCount:]))
				for unit, index := range map[string]int{"p50-ms": len(measured) / 2, "p99-ms": len(measured) * 99 / 100, "max-ms": len(measured) - 1} {
					b.ReportMetric(float64(measured[index].Milliseconds()), unit)
				}
			})
		}
	}
}
