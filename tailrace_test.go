package tailrace_test

import (
	"context"
	"log/slog"
	"math"
	"net"
	"net/url"
	"os"
	"reflect"
	"runtime"
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/nilvane/tailrace"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func connectClient(t testing.TB, endpoints []string) *clientv3.Client {
	etcd := testassert.RequireOK(clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()}))(t)
	t.Cleanup(func() { etcd.Close() })
	return etcd
}

func TestWipedMemberRestartsInSameProcess(t *testing.T) {
	cluster := tailrace.StartTestCluster(t, tailrace.TestClusterOptions{MemberCount: 2})
	stopped, config := cluster.Members[1], cluster.Configs[1]
	require.NoError(t, stopped.Stop())
	require.NoError(t, stopped.Stop())
	<-stopped.Done()
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	testassert.RequireOK(connectClient(t, cluster.Members[0].ClientURLs()).Put(t.Context(), "key", "value"))(t)

	startCtx, cancel := context.WithCancel(t.Context())
	cluster.Members[1] = testassert.RequireOK(tailrace.Start(startCtx, config))(t)
	cancel() // The context limits only the start.
	response := testassert.RequireOK(connectClient(t, cluster.Members[1].ClientURLs()).Get(t.Context(), "key", clientv3.WithSerializable()))(t)
	require.Len(t, response.Kvs, 1)
	require.Equal(t, "value", string(response.Kvs[0].Value))
}

func TestTestClustersAreIndependent(t *testing.T) {
	first := connectClient(t, tailrace.StartTestCluster(t, tailrace.TestClusterOptions{}).Endpoints())
	second := connectClient(t, tailrace.StartTestCluster(t, tailrace.TestClusterOptions{
		Configure: func(_ int, config *tailrace.Config) { config.Name = "configured" },
	}).Endpoints())
	testassert.RequireOK(first.Put(t.Context(), "key", "value"))(t)
	require.Empty(t, testassert.RequireOK(second.Get(t.Context(), "key"))(t).Kvs)
	require.Equal(t, "configured", testassert.RequireOK(second.MemberList(t.Context()))(t).Members[0].Name)
}

func TestStartReportsBadConfig(t *testing.T) {
	cluster := tailrace.StartTestCluster(t, tailrace.TestClusterOptions{})
	for expectedMessage, breakConfig := range map[string]func(*tailrace.Config){
		"--data-dir is required": func(config *tailrace.Config) { config.DataDirectory = "" },
		"not initialised":        func(config *tailrace.Config) { config.Store.URL += "-other" },
		"--listen-client-urls":   func(config *tailrace.Config) { config.API.ListenURLs = cluster.Endpoints() },
		"--data-dir":             func(config *tailrace.Config) { config.DataDirectory = cluster.Configs[0].DataDirectory },
	} {
		config := cluster.Configs[0]
		config.DataDirectory = t.TempDir()
		breakConfig(&config)
		_, err := tailrace.Start(t.Context(), config)
		assert.ErrorContains(t, err, expectedMessage)
	}
	require.ErrorIs(t, tailrace.Initialize(t.Context(), cluster.Configs[0].Store), tailrace.ErrAlreadyInitialized)
	testassert.RequireOK(connectClient(t, cluster.Endpoints()).Put(t.Context(), "key", "value"))(t)
}

func TestCanceledStartReturnsDuringStoreOutage(t *testing.T) {
	silentStore := testassert.RequireOK(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer silentStore.Close()
	config := tailrace.StartTestCluster(t, tailrace.TestClusterOptions{}).Configs[0]
	config.Store.Endpoint, config.DataDirectory = (&url.URL{Scheme: "http", Host: silentStore.Addr().String()}).String(), t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		if conn, err := silentStore.Accept(); err == nil {
			conn.Close()
		}
	}()
	_, err := tailrace.Start(ctx, config)
	require.ErrorIs(t, err, context.Canceled)
}

type processState struct {
	gcPercent, memoryLimit uint64
	processorCount         int
	logger                 *slog.Logger
	metricCount            int
}

func readProcessState(t *testing.T) processState {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	families := testassert.RequireOK(prometheus.DefaultGatherer.Gather())(t)
	return processState{samples[0].Value.Uint64(), samples[1].Value.Uint64(), runtime.GOMAXPROCS(0), slog.Default(), len(families)}
}

func TestMemberChangesNoProcessState(t *testing.T) {
	before := readProcessState(t)
	require.True(t, before.memoryLimit == math.MaxInt64 || os.Getenv("GOMEMLIMIT") != "", "an earlier test's member has set the memory limit")
	testassert.RequireOK(connectClient(t, tailrace.StartTestCluster(t, tailrace.TestClusterOptions{}).Endpoints()).Put(t.Context(), "key", "value"))(t)
	require.Equal(t, before, readProcessState(t))

	// A duplicate in the global registry panics, and these names are common or etcd's.
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		return assert.NotContains(t, []protoreflect.FullName{"tailracepb", "v3lockpb", "v3electionpb"}, file.Package())
	})
}

// listProductGoroutines returns the stacks of the goroutines that run code of the internal packages.
func listProductGoroutines() (stacks []string) {
	buffer := make([]byte, 16<<20)
	for stack := range strings.SplitSeq(string(buffer[:runtime.Stack(buffer, true)]), "\n\n") {
		if strings.Contains(stack, "tailrace/internal/") || strings.Contains(stack, "cockroachdb/pebble") {
			stacks = append(stacks, stack)
		}
	}
	return stacks
}

func TestStoppedClusterLeavesNoGoroutine(t *testing.T) {
	t.Run("cluster", TestServiceRegistration)
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.Empty(t, listProductGoroutines()) }, time.Minute, 10*time.Millisecond)
}

func TestEveryFieldHasFlag(t *testing.T) {
	config := tailrace.DefaultConfig()
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	config.AddFlags(flags)
	flagCount := 0
	flags.VisitAll(func(*pflag.Flag) { flagCount++ })
	fieldCount := reflect.TypeFor[tailrace.Config]().NumField() + reflect.TypeFor[tailrace.APIConfig]().NumField()
	require.Equal(t, fieldCount-len([]string{"Store", "Logger", "API"}), flagCount)
}

// BenchmarkStartTestCluster reports the time from the call to the first acknowledged write, and to the end of the cleanup.
func BenchmarkStartTestCluster(b *testing.B) {
	for name, memberCount := range map[string]int{"1 member": 1, "3 members": 3, "7 members": 7} {
		b.Run(name, func(b *testing.B) {
			startTime := time.Now()
			b.Cleanup(func() { b.Logf("stopped after %v", time.Since(startTime)) })
			for b.Loop() {
				cluster := tailrace.StartTestCluster(b, tailrace.TestClusterOptions{MemberCount: memberCount})
				testassert.RequireOK(connectClient(b, cluster.Endpoints()).Put(b.Context(), "key", "value"))(b)
			}
		})
	}
}

func TestStopClosesStoreConnections(t *testing.T) {
	countConnections := func() int {
		stacks := make([]byte, 8<<20)
		return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), "net/http.(*persistConn).writeLoop(")
	}
	cluster := tailrace.StartTestCluster(t, tailrace.TestClusterOptions{})
	require.Positive(t, countConnections())
	require.NoError(t, cluster.Members[0].Stop())
	require.Eventually(t, func() bool { return countConnections() == 0 }, 10*time.Second, 50*time.Millisecond)
}
