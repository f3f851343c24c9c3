package identity

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func raiseFeatureVersion(t *testing.T, member *testcluster.Member) (string, error) {
	output, err := testcluster.NewCommand(t, requestTimeout, "settings", "--endpoints", member.Endpoint(), "--feature-version", "3").CombinedOutput()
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
	assert.Regexp(t, `feature-version +3`, output)
}
