package compatibility_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// The deleted range holds keys and lease attachments of both releases.
func TestRaisedFeatureVersionDefersLargeDeletion(t *testing.T) {
	const prefix, addedKeyCount = "checkpointed/", 10_000
	forEachFixture(t, func(t *testing.T, f fixture) {
		if f.Contents.Settings.FeatureVersion >= command.FeatureDeferredDeletion {
			t.Skip("the fixture already has deferred deletions")
		}
		ctx, server := t.Context(), f.loadBucket(t, youngAge)
		reader := newBucketReader(t, server)
		follower := reader.openNewestCheckpoint()
		c := testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: server, ServeFlags: []string{"--data-dir", f.extractDataDirectory(t)}})
		root := f.checkContents(t, c)
		putKeys(t, root, prefix, addedKeyCount, clientv3.LeaseID(f.Contents.Leases[0].ID))
		expectedHistory := readHistory(t, root)
		expectedHistory.Revision++
		for _, deleted := range testassert.RequireOK(root.Get(ctx, prefix, clientv3.WithPrefix()))(t).Kvs {
			expectedHistory.Events = append(expectedHistory.Events, keyValue{Key: convertKeyValue(deleted).Key, ModRevision: expectedHistory.Revision})
		}
		expected := f.Contents
		expected.Settings.FeatureVersion = command.MinServingFeatureVersion
		expected.Keys = slices.DeleteFunc(slices.Clone(expected.Keys), func(stored keyValue) bool { return strings.HasPrefix(stored.Key, `"`+prefix) })
		expected.Leases = slices.Clone(expected.Leases)
		for index, stored := range expected.Leases {
			if strings.HasPrefix(stored.Keys[0], prefix) {
				expected.Leases[index].Keys = nil
			}
		}

		deletedCount := testassert.RequireOK(root.Delete(ctx, prefix, clientv3.WithPrefix()))(t).Deleted
		assert.EqualValues(t, addedKeyCount+len(f.Contents.Keys)-len(expected.Keys), deletedCount)
		assert.Equal(t, expected, readContents(t, root))
		require.True(t, reader.waitForDeletions(follower)[command.KindDeletionStep], "the deletion was not deferred")

		// The member first restores a checkpoint of the old release, and then one of its own.
		member, oldID := c.Members[0], follower.Catalog().GetNewest().ID
		member.ServeFlags = []string{"--checkpoint-interval", "500ms"}
		for range 2 {
			member.Wipe()
			member.Restart()
			root = newUserClient(t, c, "root", rootPassword)
			assert.Equal(t, expected, readContents(t, root))
			assert.Equal(t, expectedHistory, readHistory(t, root))
			testassert.WaitUntil(t, "a new checkpoint is verified", func() bool { return testassert.RequireOK(reader.ListVerified(ctx))(t)[0] > oldID })
		}
	})
}
