package resources

import (
	"crypto/tls"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2/hpack"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestStockClientsBeyondTheLimitKeepTheirStreams(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, member := range cluster.Members {
		restartAfter(t, member, "ulimit -n 512")
	}
	limit := int(readLoggedNumber(t, cluster.Members[0], `max_connections=(\d+)`))
	clients := make([]*clientv3.Client, limit*119/100)
	watchers := make([]clientv3.WatchChan, len(clients))
	var starts sync.WaitGroup
	for index := range clients {
		clients[index] = cluster.NewClient()
		starts.Go(func() {
			watchers[index] = clients[index].Watch(t.Context(), "key", clientv3.WithCreatedNotify())
			assert.True(t, (<-watchers[index]).Created)
		})
	}
	starts.Wait()
	for _, client := range clients {
		testassert.RequireOK(client.Put(t.Context(), "other", "value"))(t)
	}
	testassert.RequireOK(clients[0].Put(t.Context(), "key", "value"))(t)
	for _, watcher := range watchers {
		require.Len(t, (<-watcher).Events, 1)
	}
	for _, member := range cluster.Members {
		require.Positive(t, readMetric(t, member, "client_connection_trials_total"))
		require.Less(t, readMetric(t, member, "client_connections_evicted_total"), float64(len(clients)))
	}
}

// readLoggedNumber returns the group of the last match of pattern.
func readLoggedNumber(t testing.TB, member *testcluster.Member, pattern string) float64 {
	matches := regexp.MustCompile(pattern).FindAllStringSubmatch(member.ReadLog(), -1)
	require.NotEmpty(t, matches, pattern)
	return testassert.RequireOK(strconv.ParseFloat(matches[len(matches)-1][1], 64))(t)
}

// BenchmarkIdleConnections reports what a connection costs after it has filled its header table and sent a large request.
func BenchmarkIdleConnections(b *testing.B) {
	const connectionCount, callCount, idleTime = 12_000, 80, 10 * time.Second
	for _, usesTLS := range []bool{false, true} {
		b.Run(fmt.Sprintf("tls=%v", usesTLS), func(b *testing.B) {
			authority := testcert.NewAuthority(b)
			certificate := authority.Issue(b, "server")
			member := testcluster.Start(b, testcluster.Options{MemberCount: 1, ServeFlags: []string{
				"--memory-mib", "8192", "--listen-client-urls", "https://127.0.0.1:0", "--cert-file", certificate.CertificateFile, "--key-file", certificate.KeyFile,
			}}).Members[0]
			restartAfter(b, member, "export GOGC=10") // Garbage would hide the connections.
			dial := func() (net.Conn, error) { return net.Dial("tcp", member.Address) }
			if usesTLS {
				config := authority.NewClientConfig(nil)
				config.NextProtos = []string{"h2"}
				address := fmt.Sprintf("127.0.0.1:%.0f", readLoggedNumber(b, member, `serving clients.*https://127.0.0.1:(\d+)`))
				dial = func() (net.Conn, error) { return tls.Dial("tcp", address, config) }
			}
			request := encodeMessage(b, &pb.RangeRequest{Key: []byte("key"), Serializable: true})
			largeRequest := encodeMessage(b, &pb.RangeRequest{Key: make([]byte, 2*frameBytes), Serializable: true})
			residentBytes := readResidentBytes(b, member)
			for range connectionCount {
				c := startStalled(b, testassert.RequireOK(dial())(b))
				for index := range callCount {
					c.openStream(pb.KV_Range_FullMethodName, hpack.HeaderField{Name: "grpc-timeout", Value: fmt.Sprintf("%du", 59_000_000+index)})
					c.sendData(request, true)
				}
				c.openStream(pb.KV_Range_FullMethodName)
				c.sendData(largeRequest, true)
				c.waitForServer()
			}
			require.GreaterOrEqual(b, readMetric(b, member, "client_connections"), float64(connectionCount))
			seconds := readAnyMetric(b, member, "process_cpu_seconds_total")
			time.Sleep(idleTime)
			b.ReportMetric((readAnyMetric(b, member, "process_cpu_seconds_total")-seconds)/idleTime.Seconds(), "idle-cores")
			b.ReportMetric((readResidentBytes(b, member)-residentBytes)/connectionCount, "resident-B/connection")
			b.ReportMetric(readAnyMetric(b, member, "go_goroutines"), "goroutines")
		})
	}
}

func readResidentBytes(t testing.TB, member *testcluster.Member) float64 {
	return readAnyMetric(t, member, "process_resident_memory_bytes")
}
