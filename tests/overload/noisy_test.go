package overload

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/workload"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// Each noisy client of `tailrace bench` runs at a small size. The benchmarks measure the latency beside it.
func TestNoisyClientsAreDelayedAndNobodyIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	light := cluster.Members[0].NewClient()
	events := light.Watch(t.Context(), "light", clientv3.WithCreatedNotify())
	require.True(t, (<-events).Created)
	value := string(make([]byte, 100<<10))
	for _, noisy := range workload.NoisyScenarios {
		config := noisy.NewConfig()
		config.Endpoints, config.ClientCount = []string{cluster.Members[0].Address, cluster.Members[1].Address}, 2
		config.Duration, config.Concurrency, config.KeyCount = time.Second, max(config.Concurrency/50, 2), min(config.KeyCount, 5000)
		var report *workload.Report
		result := make(chan error, 1)
		go func() {
			var err error
			report, err = workload.Run(t.Context(), config, io.Discard)
			result <- err
		}()
		for len(result) == 0 {
			revision := testassert.RequireOK(light.Put(t.Context(), "light", value))(t).Header.Revision
			require.Len(t, testassert.RequireOK(light.Get(t.Context(), "light"))(t).Kvs, 1)
			require.Equal(t, revision, (<-events).Events[0].Kv.ModRevision)
			time.Sleep(200 * time.Millisecond)
		}
		require.NoError(t, <-result, noisy.Scenario)
		require.Empty(t, report.Summary.CountErrors(), noisy.Scenario)
		require.Zero(t, report.Summary.CountWrongAnswers(), noisy.Scenario)
	}
}
