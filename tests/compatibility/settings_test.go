package compatibility_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestSettingsFailsIfOldMemberIgnoresFlag(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, UsePreviousRelease: true})
	runSettings := func(flag string) (string, error) {
		output, err := testcluster.NewCommand(t, time.Minute, "settings", "--endpoints", c.Members[0].Address, flag).CombinedOutput()
		return string(output), err
	}
	for _, flag := range []string{"--recovery-window=24h", "--user-rate=app=5", "--prefix-quota=/jobs/=1GiB", "--max-txn-ops=500"} {
		output, err := runSettings(flag)
		require.Error(t, err, flag)
		require.Contains(t, output, "has ignored the settings", flag)
	}
	output, err := runSettings("--quota=1GiB")
	require.NoError(t, err, output)
}
