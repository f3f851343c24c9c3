package resources

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/replica/registry"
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
	// An earlier date in the peer's record replaces the 85 s for which that record counts.
	store, key := cluster.Store.Open(t, devcluster.StoreURL), registry.FormatKey(registry.DeriveMemberID(cluster.Members[1].Name))
	var record registry.Record
	require.NoError(t, json.Unmarshal(testassert.RequireOK(store.Get(t.Context(), key))(t), &record))
	record.WrittenAt, record.PositionChecksum = record.WrittenAt.Add(-2*time.Minute), 0
	require.NoError(t, store.Put(t.Context(), key, testassert.RequireOK(json.Marshal(record))(t)))
	time.Sleep(25 * time.Second) // An alarm that nobody lifts compacts after 10 s.

	log := short.ReadLog()
	require.NotContains(t, log, "compacted the history")
	require.NotContains(t, log, "puts and lease grants are refused")
}
