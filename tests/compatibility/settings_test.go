package compatibility_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

func TestSettingsFailsIfOldMemberIgnoresFlag(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, Release: testtool.FeatureVersion4Release})
	runSettings := func(flag string) (string, error) {
		output, err := testcluster.NewCommand(t, time.Minute, "settings", "--endpoints", c.Members[0].Address, flag).CombinedOutput()
		return string(output), err
	}
	output, err := runSettings("--cluster-name=production")
	require.Error(t, err)
	require.Contains(t, output, "has ignored the settings")
	output, err = runSettings("--quota=1GiB")
	require.NoError(t, err, output)
}
