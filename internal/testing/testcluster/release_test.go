package testcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpgradeReplacesThePreviousRelease(t *testing.T) {
	t.Parallel()
	c := Start(t, Options{MemberCount: 1, UsePreviousRelease: true})
	member := c.Members[0]
	_, err := member.NewClient().Put(t.Context(), "key", "value")
	require.NoError(t, err)
	previousExecutable := member.Executable
	member.Upgrade()
	require.NotEqual(t, previousExecutable, member.Executable)
	response, err := member.NewClient().Get(t.Context(), "key")
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
}
