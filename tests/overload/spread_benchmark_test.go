package overload

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// startLoadBalancer forwards each connection to a random one of endpoints, and returns its own address.
func startLoadBalancer(b *testing.B, endpoints []string) string {
	listener := testassert.RequireOK(net.Listen("tcp", "127.0.0.1:0"))(b)
	b.Cleanup(func() { listener.Close() })
	forward := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(to, from)
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			for _, index := range rand.Perm(len(endpoints)) {
				if member, err := net.Dial("tcp", strings.TrimPrefix(endpoints[index], "http://")); err == nil {
					go forward(member, client)
					go forward(client, member)
					break
				}
			}
		}
	}()
	return listener.Addr().String()
}

// BenchmarkSpreadBehindLoadBalancer restarts one of three members behind a load balancer, with 300 stock
// clients that each put once a second. It reports that member's share of the puts as time passes.
func BenchmarkSpreadBehindLoadBalancer(b *testing.B) {
	const clientCount, sampleCount, sampleInterval = 300, 6, 30 * time.Second
	cluster := testcluster.Start(b, testcluster.Options{})
	address, restarted := startLoadBalancer(b, cluster.Endpoints()), cluster.Members[0]
	restartedID := testassert.RequireOK(restarted.NewClient().Get(b.Context(), "key"))(b).Header.MemberId
	restarted.Kill()
	var putCount, restartedCount, errorCount atomic.Int64
	for range clientCount {
		client := testcluster.NewClient(b, clientv3.Config{Endpoints: []string{address}})
		testassert.RequireOK(client.Get(b.Context(), "key"))(b)
		go func() {
			for ; b.Context().Err() == nil; time.Sleep(time.Second) {
				if response, err := client.Put(b.Context(), "key", "value"); err != nil {
					errorCount.Add(1)
				} else if putCount.Add(1); response.Header.MemberId == restartedID {
					restartedCount.Add(1)
				}
			}
		}()
	}
	restarted.Restart()
	for index := range sampleCount {
		time.Sleep(sampleInterval)
		b.ReportMetric(100*float64(restartedCount.Swap(0))/float64(putCount.Swap(0)), fmt.Sprintf("percent-until-%03.0fs", float64(index+1)*sampleInterval.Seconds()))
	}
	b.ReportMetric(float64(errorCount.Load()), "errors")
}
