package resources

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestLeakedLeasesStopAtTheLimitOfTheMemory(t *testing.T) {
	t.Parallel()
	const leaseLimit = 128 << 10
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1, ServeFlags: []string{"--memory-mib", "256", "--cache-mib", "64"}})
	client := cluster.NewClient()
	firstCtx := metadata.AppendToOutgoingContext(t.Context(), "tailrace-request-id", "first")
	first := testassert.RequireOK(client.Grant(firstCtx, 86400))(t)
	var grantedCount atomic.Int64
	var callers errgroup.Group
	for range 500 {
		callers.Go(func() error {
			for grantedCount.Load() < leaseLimit {
				if _, err := client.Grant(t.Context(), 86400); err == nil {
					grantedCount.Add(1)
				} else if !strings.Contains(err.Error(), "too many requests") {
					return err
				}
			}
			return nil
		})
	}
	require.ErrorContains(t, callers.Wait(), "raise --memory-mib")
	require.Greater(t, grantedCount.Load(), int64(leaseLimit*3/4))
	require.Equal(t, first.ID, testassert.RequireOK(client.Grant(firstCtx, 86400))(t).ID, "a retry gets its first response")
	secondCtx := metadata.AppendToOutgoingContext(t.Context(), "tailrace-request-id", "second")
	_, err := client.Grant(secondCtx, 86400)
	require.ErrorContains(t, err, "raise --memory-mib")
	session := testassert.RequireOK(client.Grant(t.Context(), 60))(t)
	testassert.RequireOK(client.Put(t.Context(), "key", "value", clientv3.WithLease(session.ID)))(t)

	cluster.Members[0].Stop()
	cluster.Members[0].ServeFlags = []string{"--memory-mib", "512"}
	cluster.Members[0].Restart()
	testassert.RequireOK(client.Grant(t.Context(), 86400))(t)
	_, err = client.Grant(secondCtx, 86400)
	require.ErrorContains(t, err, "raise --memory-mib", "the refusal holds for a delayed attempt")
}

func TestQuotaAlarmLiftsOnAnIdleLog(t *testing.T) {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.QuotaBytes, settings.HistoryRetention = mebibyte, time.Second
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1, Settings: settings}).Members[0]
	client := member.NewClient()
	testassert.RequireOK(client.Put(t.Context(), "key", newValue(mebibyte)))(t)
	require.EqualValues(t, 1, readMetric(t, member, "alarms"))
	testassert.RequireOK(client.Delete(t.Context(), "key"))(t)
	testassert.WaitUntil(t, "the alarm lifts", func() bool { return readMetric(t, member, "alarms") == 0 })
}

func TestLogLineOfAPrefixQuotaHasItsFigures(t *testing.T) {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.PrefixQuotas = settings.PrefixQuotas.Update(map[string]int64{"a/": 1000})
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1, Settings: settings}).Members[0]
	for _, key := range []string{"other", "a/key"} {
		testassert.RequireOK(member.NewClient().Put(t.Context(), key, newValue(1000)))(t)
	}
	waitForLog(t, member, "the quota of a prefix is exhausted")
	require.Contains(t, member.ReadLog(), "quota_bytes=1000\n")
}
