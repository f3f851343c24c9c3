package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// TestMoveDuringTheDownload has no member with all data, so the values must come from the target.
func TestMoveDuringTheDownload(t *testing.T) {
	f := startPartialFixture(t, 2)
	for _, member := range f.Members {
		member.Wipe()
	}
	for _, member := range f.Members {
		member.Start()
	}
	f.WaitReady()
	output, err := testcluster.NewCommand(t, waitTimeout, "move", "--yes",
		"--from", devcluster.StoreURL, "--store", devcluster.StoreURL+"-moved", "--s3-endpoint", f.Store.Endpoint).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, member := range f.Members {
		testassert.WaitUntil(t, member.Name+" follows", func() bool { return strings.Contains(member.ReadLog(), "the cluster has moved") })
	}
	source := f.Store.Open(t, devcluster.StoreURL)
	for _, object := range testassert.RequireOK(source.List(t.Context(), "", 0))(t) {
		require.NoError(t, source.Delete(t.Context(), object.Key))
	}
	for _, member := range f.Members {
		member.WaitReady()
		f.requireLargeValues(member, largeValueCount/2, 10)
		require.NotContains(t, member.ReadLog(), wholeMessage)
	}
	f.finishDownloads(f.Members...)
}
