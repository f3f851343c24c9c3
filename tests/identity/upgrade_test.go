package identity

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func raiseFeatureVersion(t *testing.T, member *testcluster.Member) (string, error) {
	output, err := testcluster.NewCommand(t, requestTimeout, "settings", "--endpoints", member.Endpoint(), "--feature-version", strconv.Itoa(command.FeatureVersion)).CombinedOutput()
	return string(output), err
}

// TestUpgradeFromRelease03PassesThePreviousRelease also shows that an early member of this build harms no other.
func TestUpgradeFromRelease03PassesThePreviousRelease(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: testtool.FeatureVersion4Release})
	replaceWithPrevious := func(member *testcluster.Member) {
		member.Stop()
		member.Executable = testtool.BuildPreviousRelease(t)
		member.Restart()
	}
	upgraded, previous, old := c.Members[0], c.Members[1], c.Members[2]
	replaceWithPrevious(previous)
	upgraded.Stop()
	startBlockedMember(t, upgraded, old)
	output, err := raiseFeatureVersion(t, previous)
	require.Error(t, err)
	assert.Contains(t, output, "unknown to these live members: member-2 ")
	waitForStatus(t, c, func(output string) bool {
		return strings.Contains(output, "the cluster has feature version 4; upgrade member-2, then run `tailrace settings --feature-version 5`")
	})
	putValue(t, old, "old", "value")
	putValue(t, previous, "previous", "value")
	require.False(t, upgraded.IsReady())

	replaceWithPrevious(old)
	upgraded.WaitReady()
	stopWriter := startWriter(t, upgraded, "key/")
	waitForGroupSize(t, 3, c.Members...)
	stopWriter()
	for _, member := range c.Members {
		values := readValues(t, member)
		assert.Equal(t, "valuevalue", values["old"]+values["previous"])
		assert.EqualValues(t, command.FeatureVersion, readMetric(t, member, "feature_version"))
	}
	waitForStatus(t, c, func(output string) bool { return !strings.Contains(output, "Upgrade") })
}

func waitForStatus(t *testing.T, c *testcluster.Cluster, isExpected func(output string) bool) {
	t.Helper()
	testassert.WaitUntil(t, "status describes the upgrade", func() bool {
		status := testcluster.NewCommand(t, requestTimeout, "status", "--store", devcluster.StoreURL, "--s3-endpoint", c.Store.Endpoint)
		return isExpected(string(testassert.RequireOK(status.Output())(t)))
	})
}

// startBlockedMember starts the stopped member with this build, and returns once /readyz and its log name blocker.
func startBlockedMember(t *testing.T, member, blocker *testcluster.Member) {
	t.Helper()
	startWaitingMember(t, member, fmt.Sprintf("unknown to these members: [%q]", blocker.Name))
}

func startWaitingMember(t *testing.T, member *testcluster.Member, reason string) {
	t.Helper()
	member.Executable = testtool.BuildTailrace(t)
	member.Start()
	testassert.WaitUntil(t, "/readyz has the reason", func() bool {
		request := testassert.RequireOK(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+member.Address+"/readyz", nil))(t)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		body := string(testassert.RequireOK(io.ReadAll(response.Body))(t))
		require.Contains(t, body, "data_corruption failed: not checked")
		return strings.Contains(body, reason)
	})
	waitForLogLine(t, member, "waiting to raise the cluster's feature version")
}

func TestMemberRaisesOldClusterOnceOldMembersHaveStopped(t *testing.T) {
	t.Parallel()
	for _, release := range []string{testtool.FeatureVersion2Release, testtool.FeatureVersion3Release, testtool.FeatureVersion4Release} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{MemberCount: 2, Release: release})
			upgraded, old := c.Members[0], c.Members[1]
			upgraded.Stop()
			startBlockedMember(t, upgraded, old)
			putValue(t, old, "key", "written beside a waiting member")
			require.False(t, upgraded.IsReady())

			old.Stop()
			upgraded.WaitReady()
			assert.EqualValues(t, command.MinServingFeatureVersion, readMetric(t, upgraded, "feature_version"))
			assert.Equal(t, "written beside a waiting member", readValues(t, upgraded)["key"])
			old.Start()
			require.Error(t, old.WaitExit())
		})
	}
}

func TestOverrideSkipsTheWaitForAKilledOldMember(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2, Release: testtool.FeatureVersion4Release})
	upgraded, killed := c.Members[0], c.Members[1]
	putValue(t, killed, "key", "value")
	killed.Kill()
	upgraded.Stop()
	startBlockedMember(t, upgraded, killed)
	upgraded.Stop()
	upgraded.ServeFlags = append(upgraded.ServeFlags, "--assume-old-members-stopped")
	upgraded.Restart()
	assert.Equal(t, 1, strings.Count(upgraded.ReadLog(), "waiting to raise"))
	assert.Equal(t, "value", readValues(t, upgraded)["key"])
}

func TestMembersThatStartTogetherRaiseAnAuthenticatedCluster(t *testing.T) {
	t.Parallel()
	for _, release := range []string{testtool.FeatureVersion3Release, testtool.FeatureVersion4Release} {
		t.Run(release, func(t *testing.T) { testConcurrentRaises(t, release) })
	}
}

func testConcurrentRaises(t *testing.T, release string) {
	t.Parallel()
	ctx, c := t.Context(), testcluster.Start(t, testcluster.Options{Release: release, Faults: testcluster.NewReferenceFaults(t)})
	etcd := c.NewClient()
	testassert.RequireOK(etcd.UserAdd(ctx, "root", "root"))(t)
	testassert.RequireOK(etcd.UserGrantRole(ctx, "root", "root"))(t)
	testassert.RequireOK(etcd.AuthEnable(ctx))(t)
	for _, member := range c.Members {
		member.Stop()
		member.Executable = testtool.BuildTailrace(t)
	}
	for _, member := range c.Members {
		member.Start()
	}
	c.WaitReady()
	raiseCount := 0
	for _, member := range c.Members {
		raiseCount += strings.Count(member.ReadLog(), fmt.Sprint("new_version=", command.FeatureVersion))
		assert.NotContains(t, member.ReadLog(), "cannot raise")
	}
	assert.Equal(t, 1, raiseCount)
}

// Apply refuses the raise of a log whose date was far ahead at feature version 2, so the waiting member must correct the date.
func TestMemberRaisesLogWhoseDateIsAhead(t *testing.T) {
	t.Parallel()
	for _, release := range []string{testtool.FeatureVersion2Release, testtool.FeatureVersion4Release} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{MemberCount: 1, Release: release, Faults: &devstore.Faults{DateOffset: 48 * time.Hour}})
			member := c.Members[0]
			putValue(t, member, "key", "value")
			member.Stop()
			member.Executable = testtool.BuildTailrace(t)
			if release == testtool.FeatureVersion2Release {
				startWaitingMember(t, member, "the log's date is ahead")
				member.Stop()
			}
			c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DateOffset = 0 })
			member.Restart()
			assert.Equal(t, "value", readValues(t, member)["key"])
			// Feature version 2 does not track the request IDs that it evicts, so UUIDv7s are refused for 10 more minutes.
			if release != testtool.FeatureVersion2Release {
				requestID := testassert.RequireOK(uuid.NewV7())(t).String()
				testassert.RequireOK(member.NewClient().Put(client.WithRequestID(t.Context(), requestID), "key", "new"))(t)
			}
		})
	}
}
