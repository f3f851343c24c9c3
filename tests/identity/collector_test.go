package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// A segment of four positions fills in less time than one store request takes.
func TestCollectorCatchesUpWithSmallestSegments(t *testing.T) {
	t.Parallel()
	distribution, err := latency.Parse("uniform:59ms-61ms")
	require.NoError(t, err)
	c := startTruncatingCluster(t, testcluster.Options{MemberCount: 2, SegmentSize: 4, Faults: &devstore.Faults{Latency: distribution}})
	member := c.Members[0]
	for _, keyPrefix := range "abcdefghijklmnop" {
		startWriter(t, member, string(keyPrefix))
	}
	waitForPositions(t, member, 1500)
	testassert.WaitUntil(t, "most of the log is deleted", func() bool {
		return float64(len(listObjects(t, c, logformat.KeyPrefix))) < readMetric(t, member, "log_committed_position")/2
	})
}
