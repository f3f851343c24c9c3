package proxy_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/nilvane/tailrace/internal/proxy"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var proxyCount = flag.Int("proxies", 1500, "the number of proxies of BenchmarkIdleProxies, each of which takes 10 descriptors")

// sumMetric adds up all series of all members whose name matches pattern.
func sumMetric(b *testing.B, c *testcluster.Cluster, pattern string) (sum float64) {
	for _, member := range c.Members {
		response := testassert.RequireOK(http.Get(member.Endpoint() + "/metrics"))(b) //nolint:bodyclose // The next lines close it.
		text := testassert.RequireOK(io.ReadAll(response.Body))(b)
		require.NoError(b, response.Body.Close())
		for _, match := range regexp.MustCompile(`(?m)^`+pattern+` (\S+)$`).FindAllSubmatch(text, -1) {
			sum += testassert.RequireOK(strconv.ParseFloat(string(match[1]), 64))(b)
		}
	}
	return sum
}

// BenchmarkIdleProxies reports the CPU time that seven members spend on proxies with 14 silent watch streams each.
func BenchmarkIdleProxies(b *testing.B) {
	const streamCount, settlingTime, duration = 14, 45 * time.Second, 20 * time.Second
	slog.SetDefault(slog.New(slog.DiscardHandler))
	c := testcluster.Start(b, testcluster.Options{MemberCount: 7, Faults: testcluster.NewReferenceFaults(b), ServeFlags: []string{"--memory-mib", "4096"}})
	writer := c.NewClient()
	measureCores := func() float64 {
		before := sumMetric(b, c, "process_cpu_seconds_total")
		runOpenLoop(b, int(duration/(10*time.Millisecond)), 10*time.Millisecond, func(int) error {
			_, err := writer.Put(b.Context(), "other", "value")
			return err
		})
		return (sumMetric(b, c, "process_cpu_seconds_total") - before) / duration.Seconds()
	}
	baseCores, directory := measureCores(), b.TempDir()

	ctx, cancel := context.WithCancel(b.Context())
	var proxies sync.WaitGroup
	defer proxies.Wait()
	defer cancel()
	var starts sync.WaitGroup
	for index := range *proxyCount {
		config := proxy.DefaultConfig()
		config.Endpoints, config.ListenURLs = c.Endpoints(), []string{"unix://" + filepath.Join(directory, fmt.Sprint(index))}
		proxies.Go(func() { assert.NoError(b, proxy.Run(ctx, config)) })
		conn := testassert.RequireOK(grpc.NewClient(config.ListenURLs[0], grpc.WithTransportCredentials(insecure.NewCredentials())))(b)
		context.AfterFunc(ctx, func() { conn.Close() })
		for range streamCount {
			starts.Go(func() { assert.NoError(b, startSilentWatch(ctx, conn)) })
		}
		time.Sleep(10 * time.Millisecond)
	}
	starts.Wait()
	time.Sleep(settlingTime)
	cores := measureCores() - baseCores
	require.EqualValues(b, *proxyCount*streamCount, sumMetric(b, c, "etcd_debugging_mvcc_watcher_total"))
	b.ReportMetric(cores, "cores")
	b.ReportMetric(cores*4000/float64(*proxyCount), "cores/4000-proxies")
}

func startSilentWatch(ctx context.Context, conn *grpc.ClientConn) error {
	stream, err := pb.NewWatchClient(conn).Watch(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("silent")}}}); err != nil {
		return err
	}
	_, err = stream.Recv()
	return err
}
