package identity

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func raiseFeatureVersion(t *testing.T, member *testcluster.Member) (string, error) {
	output, err := testcluster.NewCommand(t, requestTimeout, "settings", "--endpoints", member.Endpoint(), "--feature-version", strconv.Itoa(command.FeatureVersion)).CombinedOutput()
	return string(output), err
}

func TestFeatureVersionNeedsEveryLiveMember(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{UsePreviousRelease: true})
	upgraded := c.Members[0]
	upgraded.Upgrade()
	output, err := raiseFeatureVersion(t, upgraded)
	require.Error(t, err)
	assert.Contains(t, output, "unknown to these live members: member-1, member-2")
	waitForStatus(t, c, func(output string) bool {
		return strings.Contains(output, "the cluster has feature version 4; upgrade member-1, member-2, then run `tailrace settings --feature-version 5`")
	})
	assert.Less(t, readMetric(t, upgraded, "feature_version"), readMetric(t, upgraded, "max_feature_version"))

	// Members of both releases form one group.
	stopWriter := startWriter(t, upgraded, "key/")
	waitForGroupSize(t, 3, c.Members...)
	stopWriter()

	c.Members[1].Upgrade()
	output, err = raiseFeatureVersion(t, upgraded)
	require.Error(t, err)
	assert.Contains(t, output, "unknown to these live members: member-2 ")
	putValue(t, c.Members[2], "key", "value")

	c.Members[2].Stop()
	output, err = raiseFeatureVersion(t, upgraded)
	require.NoError(t, err, output)
	assert.Regexp(t, fmt.Sprint(`feature-version +`, command.FeatureVersion), output)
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
	member.Executable = testtool.BuildTailrace(t)
	member.Start()
	testassert.WaitUntil(t, "/readyz names the old member", func() bool {
		request := testassert.RequireOK(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+member.Address+"/readyz", nil))(t)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		body := string(testassert.RequireOK(io.ReadAll(response.Body))(t))
		require.Contains(t, body, "data_corruption failed: not checked")
		return strings.Contains(body, fmt.Sprintf("unknown to these members: [%q]", blocker.Name))
	})
	waitForLogLine(t, member, "waiting to raise the cluster's feature version")
}

func TestMemberRaisesOldClusterOnceOldMembersHaveStopped(t *testing.T) {
	t.Parallel()
	for _, release := range []string{testtool.FeatureVersion2Release, testtool.FeatureVersion3Release} {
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
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2, Release: testtool.FeatureVersion3Release})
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
	ctx, c := t.Context(), testcluster.Start(t, testcluster.Options{Release: testtool.FeatureVersion3Release, Faults: testcluster.NewReferenceFaults(t)})
	client := c.NewClient()
	testassert.RequireOK(client.UserAdd(ctx, "root", "root"))(t)
	testassert.RequireOK(client.UserGrantRole(ctx, "root", "root"))(t)
	testassert.RequireOK(client.AuthEnable(ctx))(t)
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
		raiseCount += strings.Count(member.ReadLog(), "raised the cluster's feature version")
		assert.NotContains(t, member.ReadLog(), "cannot raise")
	}
	assert.Equal(t, 1, raiseCount)
}
