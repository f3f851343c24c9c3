package proxy_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// runOpenLoop returns the sorted latencies of callCount calls, counted from their intended start.
func runOpenLoop(b *testing.B, callCount int, interval time.Duration, call func(index int) error) []time.Duration {
	latencies := make([]time.Duration, callCount)
	var calls sync.WaitGroup
	for index, dueTime := 0, time.Now(); index < callCount; index, dueTime = index+1, dueTime.Add(interval) {
		time.Sleep(time.Until(dueTime))
		calls.Go(func() {
			if err := call(index); err != nil {
				b.Error(err)
			}
			latencies[index] = time.Since(dueTime)
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	return latencies
}

func reportMilliseconds(b *testing.B, duration time.Duration, name string) {
	b.ReportMetric(duration.Seconds()*1000, name+"-ms")
}

// BenchmarkProxyCost compares stale reads, which have no store latency to hide the proxy's. The proxy
// also serves 100 connections with 10 watches each, and 500 puts of 1,000 bytes a second.
func BenchmarkProxyCost(b *testing.B) {
	c := testcluster.Start(b, testcluster.Options{MemberCount: 7, Faults: testcluster.NewReferenceFaults(b)})
	proxy, value := c.StartProxy(c.Endpoints()), strings.Repeat("v", 1000)
	for connectionIndex := range 100 {
		etcd := proxy.NewClient()
		for watchIndex := range 10 {
			watch := etcd.Watch(b.Context(), fmt.Sprint("key", 10*connectionIndex+watchIndex))
			go func() {
				for response := range watch {
					_ = response
				}
			}()
		}
	}
	writer, clients := proxy.NewClient(), map[string]*clientv3.Client{"direct": c.NewClient(), "proxy": proxy.NewClient()}
	var load sync.WaitGroup
	load.Go(func() {
		runOpenLoop(b, 5000, 2*time.Millisecond, func(index int) error {
			_, err := writer.Put(b.Context(), fmt.Sprint("key", index%1000), value)
			return err
		})
	})
	for name, etcd := range clients {
		load.Go(func() {
			latencies := runOpenLoop(b, 10_000, time.Millisecond, func(index int) error {
				_, err := etcd.Get(b.Context(), fmt.Sprint("key", index%1000), clientv3.WithSerializable())
				return err
			})
			reportMilliseconds(b, latencies[len(latencies)/2], name+"-p50")
			reportMilliseconds(b, latencies[len(latencies)*99/100], name+"-p99")
		})
	}
	load.Wait()
	status := testassert.RequireOK(os.ReadFile(fmt.Sprintf("/proc/%d/status", proxy.PID())))(b)
	for field, unit := range map[string]string{"VmHWM": "peak-RSS-MiB", "RssAnon": "anonymous-MiB"} {
		kibibytes := testassert.RequireOK(strconv.ParseFloat(string(regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(status)[1]), 64))(b)
		b.ReportMetric(kibibytes/1024, unit)
	}
}

// BenchmarkProxyBesideFault times 1,000 puts a second and their events. After two seconds, the watch's member fails.
func BenchmarkProxyBesideFault(b *testing.B) {
	const putCount, faultIndex = 5000, 2000
	for _, name := range []string{"kill", "pause"} {
		b.Run(name, func(b *testing.B) {
			c := testcluster.Start(b, testcluster.Options{MemberCount: 7, Faults: testcluster.NewReferenceFaults(b)})
			etcd, startTime := c.StartProxy(c.Endpoints()).NewClient(), time.Now()
			watch := etcd.Watch(b.Context(), "key", clientv3.WithCreatedNotify())
			faulty, slowestEvent := findMember(c, (<-watch).Header), make(chan time.Duration)
			go func() {
				var slowest time.Duration
				for eventCount := 0; eventCount < putCount; {
					for _, event := range (<-watch).Events {
						sentAfter, _ := time.ParseDuration(string(event.Kv.Value))
						slowest, eventCount = max(slowest, time.Since(startTime)-sentAfter), eventCount+1
					}
				}
				slowestEvent <- slowest
			}()
			latencies := runOpenLoop(b, putCount, time.Millisecond, func(index int) error {
				if index == faultIndex {
					defer memberFaults[name](c, faulty)
				}
				_, err := etcd.Put(b.Context(), "key", time.Since(startTime).String())
				return err
			})
			reportMilliseconds(b, latencies[putCount*99/100], "put-p99")
			reportMilliseconds(b, latencies[putCount-1], "put-max")
			reportMilliseconds(b, <-slowestEvent, "event-max")
		})
	}
}
