package workload

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/nilvane/tailrace/internal/testing/testcert"
)

func newTestConfig(addresses []string) Config {
	config := NewReferenceConfig()
	config.Endpoints, config.Seed = addresses, 1
	config.WarmUp, config.Duration, config.KeyCount, config.ValueSize = 0, time.Second, 64, 100
	config.ReadRate, config.StaleReadRate, config.WriteRate, config.EventRate = 300, 30, 300, 1000
	config.ClientCount, config.LeaseCount, config.WatchCount, config.LockCount = 4, 6, 24, 1
	config.LockShare, config.LockHoldTime = 0.2, 100*time.Millisecond
	config.LeaseTTL, config.RequestTimeout, config.HangTimeout = time.Minute, 30*time.Second, 30*time.Second
	return config
}

func runWorkload(t *testing.T, config Config) Summary {
	report, err := Run(t.Context(), config, io.Discard)
	require.NoError(t, err)
	return report.Summary
}

// setupListener calls onSetup when the progress output reports that setup is complete.
type setupListener struct{ onSetup func() }

func (l setupListener) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("setup:")) {
		l.onSetup()
	}
	return len(line), nil
}

func TestCorrectServerPassesEveryCheck(t *testing.T) {
	t.Parallel()
	_, addresses := startFakeCluster(t, 2, "")
	summary := runWorkload(t, newTestConfig(addresses))
	assert.Empty(t, summary.Violations.Examples)
	for _, name := range []string{"put", "cas", "delete", "lock", "get", "range", "stale-read", "watch"} {
		assert.Positive(t, summary.Classes[name].Count, name)
		assert.Empty(t, summary.Classes[name].ErrorCounts, name)
	}
	assert.InEpsilon(t, 300, summary.Classes[nameRead].Count, 0.25)
	assert.Contains(t, summary.FormatTable(), "HashKV: equal on 2 of 2 endpoints")
}

func TestRunUsesTLS(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	_, addresses := startFakeCluster(t, 2, "", grpc.Creds(credentials.NewServerTLSFromCert(&authority.Issue(t, "member").Certificate)))
	config := newTestConfig([]string{addresses[0], "https://" + addresses[1]})
	config.TLS = authority.NewClientConfig(nil)
	summary := runWorkload(t, config)
	assert.Positive(t, summary.Classes["write"].Count)
	assert.Empty(t, summary.Violations.Examples)
}

func TestEachDefectIsDetected(t *testing.T) {
	t.Parallel()
	for defect, expectedKind := range map[defect]string{
		defectCorruptValue: violationCorruptValue, defectLostWrite: violationKeyHistory, defectLostKey: violationLostKey,
		defectOldRevision: violationRevisionOrder, defectIgnoredCompare: violationLock, defectSkippedEvent: violationWatchGap,
		defectSilentWatch: violationWatchGap, defectRepeatedEvent: violationWatchOrder, defectLostLease: violationLeaseLost,
		defectDivergedHash: violationHashMismatch, defectWrongCount: violationCount,
	} {
		t.Run(string(defect), func(t *testing.T) {
			t.Parallel()
			_, addresses := startFakeCluster(t, 2, defect)
			summary := runWorkload(t, newTestConfig(addresses))
			assert.Contains(t, summary.Violations.Counts, expectedKind)
			assert.False(t, summary.IsSustained)
		})
	}
}

func TestWatchesResumeAfterMassReconnect(t *testing.T) {
	t.Parallel()
	for _, defect := range []defect{"", defectResumeAtHead} {
		_, addresses := startFakeCluster(t, 2, defect)
		config := newTestConfig(addresses)
		config.SinglePrefix, config.WriteRate, config.Duration, config.ReconnectAt = true, 1000, 2*time.Second, time.Second/2
		config.WatchCount = 8
		summary := runWorkload(t, config)
		assert.Equal(t, defect != "", summary.Violations.Counts[violationWatchGap] > 0, "defect %q: %v", defect, summary.Violations.Examples)
		assert.EqualValues(t, 2, summary.Classes["reconnect"].Count)
		assert.Less(t, summary.Groups[groupUndisturbed][nameRead].Count, summary.Classes[nameRead].Count)
	}
}

func TestClientsLeaveFailedEndpoint(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*fakeMember){
		"stopped": func(m *fakeMember) { m.server.Stop() },
		"hanging": func(m *fakeMember) { m.isHanging.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members, addresses := startFakeCluster(t, 2, "")
			config := newTestConfig(addresses)
			config.HangTimeout, config.CheckHashes = 2*time.Second, false
			report, err := Run(t.Context(), config, setupListener{func() { injectFault(members[1]) }})
			require.NoError(t, err)
			assert.Empty(t, report.Summary.Violations.Examples)
			moved := report.Summary.Groups[addresses[1]]
			assert.Positive(t, moved[nameRead].Count)
			assert.Empty(t, moved[nameRead].ErrorCounts)
			assert.Empty(t, moved["watch"].ErrorCounts)
		})
	}
}

func TestArrivalsAboveMaxInFlightAreErrors(t *testing.T) {
	t.Parallel()
	members, addresses := startFakeCluster(t, 1, "")
	config := newTestConfig(addresses)
	config.MaxInFlight, config.WriteRate, config.StaleReadRate, config.RangeShare = 4, 0, 0, 0
	config.RequestTimeout, config.CheckHashes = 3*time.Second, false
	report, err := Run(t.Context(), config, setupListener{func() { members[0].isHanging.Store(true) }})
	require.NoError(t, err)
	errorCounts := report.Summary.Classes[nameRead].ErrorCounts
	assert.Contains(t, errorCounts, errorTimeout)
	assert.Greater(t, errorCounts[errorDropped], uint64(200))
	assert.False(t, report.Summary.IsSustained)
}

func TestRefusalsAreTimedAndRemainErrors(t *testing.T) {
	t.Parallel()
	members, addresses := startFakeCluster(t, 1, "")
	config := newTestConfig(addresses)
	config.WriteRate, config.StaleReadRate, config.CheckHashes = 0, 0, false
	report, err := Run(t.Context(), config, setupListener{func() { members[0].isRefusing.Store(true) }})
	require.NoError(t, err)
	refusals := report.Summary.Classes["refusal"]
	assert.Positive(t, refusals.P99)
	assert.Equal(t, map[string]uint64{"etcdserver: too many requests": refusals.Count}, report.Summary.Classes[nameRead].ErrorCounts)
}

func TestSetupRetriesRefusedGrants(t *testing.T) {
	t.Parallel()
	members, addresses := startFakeCluster(t, 1, "")
	members[0].refusedGrantCount = 3
	assert.Empty(t, runWorkload(t, newTestConfig(addresses)).Violations.Examples)
	assert.Zero(t, members[0].refusedGrantCount)
}

func TestExpiryScenario(t *testing.T) {
	t.Parallel()
	for _, defect := range []defect{"", defectEarlyExpiry} {
		t.Run(string(defect), func(t *testing.T) {
			t.Parallel()
			_, addresses := startFakeCluster(t, 1, defect)
			config := newTestConfig(addresses)
			config.Scale, config.ExpiringLeaseCount = 0, 5
			config.LeaseTTL, config.ExpireAt, config.Duration = 3*time.Second, 3*time.Second, 4*time.Second
			summary := runWorkload(t, config)
			assert.EqualValues(t, 5, summary.Classes["expiry"].Count)
			assert.Equal(t, defect != "", summary.Violations.Counts[violationLeaseLost] > 0)
		})
	}
}

func TestSlowRequestDoesNotHideEarlyExpiry(t *testing.T) {
	t.Parallel()
	var putCount atomic.Int64
	_, addresses := startFakeCluster(t, 1, defectEarlyExpiry, grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if put, isPut := request.(*pb.PutRequest); isPut && put.Lease != 0 && putCount.Add(1) == 5 {
			time.Sleep(10 * time.Second)
		}
		return handler(ctx, request)
	}))
	config := newTestConfig(addresses)
	config.Scale, config.ExpiringLeaseCount = 0, 5
	config.LeaseTTL, config.ExpireAt, config.Duration = 10*time.Second, 10*time.Second, 11*time.Second
	assert.Positive(t, runWorkload(t, config).Violations.Counts[violationLeaseLost])
}

func TestClosedLoopScenarios(t *testing.T) {
	t.Parallel()
	for scenario, expectedClass := range map[Scenario]string{
		ScenarioSequential: "get", ScenarioLargeValues: "get", ScenarioPaging: "range",
		ScenarioUnlimitedRanges: "large", ScenarioDeletePrefix: "large",
	} {
		t.Run(string(scenario), func(t *testing.T) {
			t.Parallel()
			_, addresses := startFakeCluster(t, 1, "")
			config := newTestConfig(addresses)
			config.Scenario, config.ClientCount, config.WatchCount, config.KeyCount = scenario, 1, 0, 2500
			summary := runWorkload(t, config)
			assert.Empty(t, summary.Violations.Examples)
			assert.Positive(t, summary.Classes[expectedClass].Count)
		})
	}
}

func TestPreloadIsShardedAndResumable(t *testing.T) {
	t.Parallel()
	members, addresses := startFakeCluster(t, 1, "")
	config := newTestConfig(addresses)
	config.KeyCount, config.ShardCount = 8001, 2
	require.NoError(t, Preload(t.Context(), config, io.Discard))
	assert.Equal(t, 4001, members[0].countKeys("/bench/data/"))
	config.ShardCount = 1
	require.NoError(t, Preload(t.Context(), config, io.Discard))
	assert.Equal(t, 8001, members[0].countKeys("/bench/data/"))
	assert.Equal(t, 8001+members[0].countKeys("/bench/preloaded/"), members[0].writeCount)
}

func TestRunRefusesPastStartTime(t *testing.T) {
	t.Parallel()
	_, addresses := startFakeCluster(t, 1, "")
	config := newTestConfig(addresses)
	config.StartTime = time.Now()
	_, err := Run(t.Context(), config, io.Discard)
	assert.ErrorContains(t, err, "after start-time")
}

func TestValidateNamesEachBadSetting(t *testing.T) {
	config := NewReferenceConfig()
	require.NoError(t, config.Validate())
	config.Endpoints, config.Prefix, config.Skew, config.BurstAt = []string{"https://host:1"}, "", -1, time.Hour
	problems := config.Validate().Error()
	assert.Len(t, strings.Split(problems, "\n"), 4)
	for _, expected := range []string{`endpoint "https://host:1"`, `prefix ""`, "skew is -1", "burst-at is 1h"} {
		assert.Contains(t, problems, expected)
	}
}
