package resources

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestPeerWithSpaceButNoStorePreventsTheAlarm(t *testing.T) {
	cluster := startOnSmallDisks(t, testcluster.Options{MemberCount: 2})
	short := cluster.Members[0]
	fillDisk(t, short, 70*mebibyte)
	testassert.WaitUntil(t, "the member is short", func() bool { return readMetric(t, short, "disk_short") > 0 })
	cluster.CutFromStore(devstore.FailureReset, cluster.Members[1])
	waitForPut(t, short.NewClient())
	time.Sleep(95 * time.Second) // The peer's record counts for up to 85 s.

	log := short.ReadLog()
	require.NotContains(t, log, "compacted the history")
	assert.Zero(knownbug.ExpectFailure(t, "4.24", knownbug.Intermittent), strings.Count(log, "puts and lease grants are refused"))
}
