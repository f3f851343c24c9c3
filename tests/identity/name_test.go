package identity

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const duplicateMessage = "another running member has the same --name"

func startUnderName(c *testcluster.Cluster, name string) *testcluster.Member {
	member := c.AddStoppedMember()
	member.ServeFlags = append(member.ServeFlags, "--name", name)
	member.Restart()
	return member
}

func getMemberID(t *testing.T, member *testcluster.Member) uint64 {
	t.Helper()
	response, err := member.NewClient().Status(t.Context(), member.Endpoint())
	require.NoError(t, err)
	return response.Header.MemberId
}

// requireDistinctMembers checks that original and duplicate work as two members, and that both warn.
func requireDistinctMembers(t *testing.T, c *testcluster.Cluster, original, duplicate *testcluster.Member) {
	waitForLogLine(t, duplicate, duplicateMessage)
	waitForLogLine(t, original, duplicateMessage)
	waitForGroupSize(t, len(c.Members), c.Members...)
	for _, member := range c.Members {
		client := member.NewClient()
		testassert.WaitUntil(t, member.Name+" lists every member", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			response, err := client.MemberList(ctx)
			if err != nil {
				return false
			}
			urls := map[string]bool{}
			for _, listed := range response.Members {
				urls[listed.ClientURLs[0]] = true
			}
			return len(urls) == len(c.Members)
		})
	}
	assert.Equal(t, registry.DeriveMemberID(original.Name), getMemberID(t, original))
	assert.NotEqual(t, getMemberID(t, original), getMemberID(t, duplicate))
}

func TestSecondMemberWithOneNameGetsOwnID(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	original := c.Members[0]
	duplicate := startUnderName(c, original.Name)
	startWriter(t, c.Members[1], "key/")
	requireDistinctMembers(t, c, original, duplicate)
}

func TestReplacementYieldsItsIDWhenPausedMemberResumes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	original := c.Members[0]
	original.Pause()
	replacement := startUnderName(c, original.Name)
	assert.Equal(t, registry.DeriveMemberID(original.Name), getMemberID(t, replacement))
	stopWriter := startWriter(t, replacement, "key/")
	original.Resume()
	requireDistinctMembers(t, c, original, replacement)
	keys := stopWriter()
	values := readValues(t, original)
	for _, key := range keys {
		require.Contains(t, values, key)
	}
}

func TestReplacementOfDeadMemberKeepsItsID(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	dead, survivor := c.Members[0], c.Members[1]
	dead.Kill()
	replacement := startUnderName(c, dead.Name)
	waitForGroupSize(t, 2, survivor, replacement)
	assert.Equal(t, registry.DeriveMemberID(dead.Name), getMemberID(t, replacement))
	assert.NotContains(t, replacement.ReadLog(), duplicateMessage)
}
