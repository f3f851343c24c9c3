package workload

import (
	"cmp"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const testPassword = "secret"

func startAuthenticatedCluster(t *testing.T, userCount int) *testcluster.Cluster {
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	config := newTestConfig(cluster.Endpoints())
	config.Password, config.UserCount = testPassword, userCount
	for range 2 { // The second call finds everything in place.
		require.NoError(t, EnableAuthentication(t.Context(), config, "/bench", io.Discard))
	}
	return cluster
}

func newRootClient(t *testing.T, cluster *testcluster.Cluster) *clientv3.Client {
	return testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints(), Username: rootName, Password: testPassword})
}

func TestClientsLogInAgainWhenTokensAreRevoked(t *testing.T) {
	t.Parallel()
	cluster := startAuthenticatedCluster(t, 2)
	config := newTestConfig(cluster.Endpoints())
	_, err := Run(t.Context(), config, io.Discard)
	require.ErrorContains(t, err, "user name is empty")
	config.Password, config.UserCount = testPassword, 3
	_, err = Run(t.Context(), config, io.Discard)
	require.ErrorContains(t, err, "log in as bench-2")

	config.UserCount = 2
	root, user := newRootClient(t, cluster), config.newUserAccount(1)
	report, err := Run(t.Context(), config, setupListener{func() {
		_, err := root.UserChangePassword(t.Context(), user.name, user.password)
		assert.NoError(t, err)
	}})
	require.NoError(t, err)
	assert.Empty(t, report.Summary.Violations.Examples)
	for _, name := range []string{nameWrite, nameRead, "watch"} {
		assert.Positive(t, report.Summary.Classes[name].Count, name)
		assert.Empty(t, report.Summary.Classes[name].ErrorCounts, name)
	}
	assert.Contains(t, report.Summary.HashCheck, "equal on 2 of 2")
}

func TestServicesSurviveKillAndCountLostLease(t *testing.T) {
	t.Parallel()
	const serviceCount = 4
	cluster := startAuthenticatedCluster(t, serviceCount)
	config := NewServicesConfig()
	config.Endpoints, config.Password, config.UserCount, config.ClientCount = cluster.Endpoints(), testPassword, serviceCount, serviceCount
	config.Duration, config.LeaseTTL, config.RequestTimeout, config.Services.DialTimeout = time.Hour, time.Minute, 30*time.Second, 30*time.Second
	config.WriteRate, config.ReadRate = 20, 20
	stopRun := startRun(t, config)

	root := newRootClient(t, cluster)
	// A second version of its key shows that a service has completed its registration.
	waitForRegistrations := func(minRevision int64) (response *clientv3.GetResponse) {
		require.Eventually(t, func() (isComplete bool) {
			var err error
			response, err = root.Get(t.Context(), config.Prefix, clientv3.WithPrefix(), clientv3.WithMinModRev(minRevision))
			isComplete = err == nil && len(response.Kvs) == serviceCount
			for index := 0; isComplete && index < serviceCount; index++ {
				isComplete = response.Kvs[index].Version > 2
			}
			return isComplete
		}, time.Minute, 50*time.Millisecond)
		return response
	}
	registered := waitForRegistrations(0)
	revoked, err := root.Revoke(t.Context(), clientv3.LeaseID(registered.Kvs[0].Lease))
	require.NoError(t, err)
	cluster.Members[0].Restart()
	waitForRegistrations(revoked.Header.Revision)

	summary := stopRun()
	assert.Empty(t, summary.Violations.Examples)
	assert.Equal(t, serviceCount, summary.Services.RegisteredCount)
	assert.Positive(t, summary.Services.LastRegistration)
	assert.EqualValues(t, 1, summary.Services.LostLeaseCount)
	assert.GreaterOrEqual(t, summary.Classes["login"].Count, uint64(3*serviceCount))
	assert.Contains(t, summary.FormatTable(), "services: 4 of 4 registered")
	assert.False(t, summary.IsSustained)
}

func TestWritesInFlightSurviveGracefulStop(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2, Faults: testcluster.NewReferenceFaults(t)})
	config := newTestConfig(cluster.Endpoints())
	config.Duration, config.CheckHashes = time.Hour, false
	stopRun := startRun(t, config)
	survivor := cluster.Members[1].NewClient()
	waitForWrites := func(writeCount int64) {
		var firstRevision int64
		require.Eventually(t, func() bool {
			response, err := survivor.Get(t.Context(), "absent")
			if err != nil {
				return false
			}
			firstRevision = cmp.Or(firstRevision, response.Header.Revision)
			return response.Header.Revision >= firstRevision+writeCount
		}, time.Minute, 50*time.Millisecond)
	}
	waitForWrites(100)
	cluster.Members[0].Stop()
	waitForWrites(100)

	summary := stopRun()
	assert.Empty(t, summary.Violations.Examples)
	assert.Positive(t, summary.DisconnectCount)
	assert.Empty(t, summary.Classes[nameWrite].ErrorCounts)
	assert.Empty(t, summary.Classes[nameRead].ErrorCounts)
}
