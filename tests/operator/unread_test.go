package operator_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestUnreadHistoryDoesNotBlockOtherUsers(t *testing.T) {
	f := startFixture(t, testcluster.Options{MemberCount: 1})
	// The history exceeds gRPC's largest window of 16 MiB.
	for range 30 {
		f.putKey(f.root, "/app/large", strings.Repeat("v", 1_000_000))
	}
	f.putKey(f.root, "/other/key", "value")
	for _, user := range []string{"deployer", "wide"} {
		process := testcluster.NewCommand(t, 10*commandTimeout, "history", "/app/large", "--show-values", "--endpoints", f.Members[0].Endpoint(), "--user", user+":"+password)
		output := testassert.RequireOK(process.StdoutPipe())(t)
		require.NoError(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() }) // The end of the test kills it.
		testassert.RequireOK(output.Read(make([]byte, 1)))(t)
	}
	assert.Contains(t, f.requireOutput("neighbor", "history", "/other/key"), "/other/key")
}
