package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestEmptyMemberRefusesMovedPrefixWithOnlyItsRootObjects(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 1, SegmentSize: segmentSize})}
	ctx, client := t.Context(), f.NewClient()
	// The move counts an entry as committed only if a later one says so.
	for range 3 {
		testassert.RequireOK(client.Put(ctx, "key", "old"))(t)
	}
	f.moveCluster(devcluster.StoreURL, secondStoreURL)
	testassert.WaitUntil(t, "a write", func() bool { _, err := client.Put(ctx, "key", "new"); return err == nil })
	source := f.Store.Open(t, devcluster.StoreURL)
	for _, object := range testassert.RequireOK(source.List(ctx, "", 0))(t) {
		if object.Key != "cluster.json" && object.Key != "move.json" {
			require.NoError(t, source.Delete(ctx, object.Key))
		}
	}
	added := f.AddMember()
	require.Error(t, added.WaitExit())
	require.Contains(t, added.ReadLog(), secondStoreURL)
}
