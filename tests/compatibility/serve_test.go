package compatibility_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	// At youngAge the responses to request IDs are still stored.
	youngAge = time.Second
	// At silentAge the fixture's members count as silent, and no checkpoint is due.
	silentAge = 3 * time.Minute
	oldAge    = 20 * 365 * 24 * time.Hour
)

// startOnFixture does not wait for the writers of a fixture, one of which was killed.
func startOnFixture(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	options.ServeFlags = append(options.ServeFlags, "--assume-old-members-stopped")
	return testcluster.Start(t, options)
}

// checkContents returns root's client.
func (f fixture) checkContents(t *testing.T, c *testcluster.Cluster) *clientv3.Client {
	root := newUserClient(t, c, "root", rootPassword)
	// A member raises an old cluster, and a restore creates a new one.
	expected, identity := f.Contents, testassert.RequireOK(cluster.Load(t.Context(), c.Store.Open(t, devcluster.StoreURL)))(t)
	expected.Settings.FeatureVersion = max(expected.Settings.FeatureVersion, command.MinServingFeatureVersion, identity.InitialSettings.FeatureVersion)
	assert.Equal(t, expected, readContents(t, root))
	for name, password := range f.Passwords {
		_, err := newUserClient(t, c, name, password).Put(t.Context(), "forbidden", "")
		assert.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
	}
	return root
}

// checkRequestIDs repeats each request, which must have no effect.
func (f fixture) checkRequestIDs(t *testing.T, root *clientv3.Client, hasResponses bool) {
	for _, repeated := range f.Requests {
		response, err := root.Put(client.WithRequestID(t.Context(), repeated.ID), repeated.Key, "")
		switch {
		case hasResponses:
			require.NoError(t, err)
			assert.Equal(t, repeated.Revision, response.Header.Revision)
		case repeated.IsUUIDv7:
			assert.ErrorContains(t, err, "an earlier attempt may have taken effect")
		default:
			assert.ErrorContains(t, err, "request was processed")
		}
		assert.EqualValues(t, 1, testassert.RequireOK(root.Get(t.Context(), repeated.Key))(t).Kvs[0].Version)
	}
}

func (f fixture) checkCluster(t *testing.T, c *testcluster.Cluster, age time.Duration) {
	root := f.checkContents(t, c)
	assert.Equal(t, f.History, readHistory(t, root))
	// The age clock stands still while no member runs.
	f.checkRequestIDs(t, root, age == youngAge || f.Contents.Settings.FeatureVersion >= command.FeatureAgeClock)
	assert.Equal(t, f.History.Revision+1, testassert.RequireOK(root.Put(t.Context(), "new", ""))(t).Header.Revision)
}

func TestEmptyMemberServesBucket(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f fixture) {
		for _, age := range []time.Duration{youngAge, oldAge} {
			f.checkCluster(t, startOnFixture(t, testcluster.Options{MemberCount: 1, InitializedStore: f.loadBucket(t, age)}), age)
		}
	})
}

func TestMemberResumesFromDataDirectory(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f fixture) {
		c := startOnFixture(t, testcluster.Options{MemberCount: 1, InitializedStore: f.loadBucket(t, oldAge)})
		member := c.Members[0]
		member.Wipe()
		logOffset := len(member.ReadLog())
		require.NoError(t, os.CopyFS(member.DataDirectory, f.openArchive(t, dataDirectoryName)))
		member.Restart()
		f.checkCluster(t, c, oldAge)
		assert.Contains(t, member.ReadLog()[:logOffset], "restored a checkpoint")
		assert.NotContains(t, member.ReadLog()[logOffset:], "restored a checkpoint")
	})
}

func TestAuthorContinuesInterruptedUpload(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f fixture) {
		if f.InterruptedCheckpointID == 0 {
			t.Skip("the fixture has no interrupted upload")
		}
		c := startOnFixture(t, testcluster.Options{
			MemberCount: 1, InitializedStore: f.loadBucket(t, silentAge), ServeFlags: []string{"--data-dir", f.extractDataDirectory(t)},
		})
		member, reader := c.Members[0], newBucketReader(t, c.Store)
		testassert.WaitUntil(t, "the progress record is deleted", func() bool { return len(reader.listProgressKeys()) == 0 })
		require.Equal(t, f.InterruptedCheckpointID, testassert.RequireOK(reader.ListVerified(t.Context()))(t)[0])
		// This needs the saved hash of the previous checkpoint, whose position is below the data directory's.
		testassert.WaitUntil(t, "the oldest checkpoint is dropped", func() bool { return len(testassert.RequireOK(reader.ListVerified(t.Context()))(t)) == 2 })

		member.ServeFlags = nil // The default data directory is empty.
		member.Restart()
		assert.Regexp(t, fmt.Sprintf(`restored a checkpoint.*checkpoint_id\D+%d\b`, f.InterruptedCheckpointID), member.ReadLog())
		f.checkContents(t, c)
	})
}

func TestBackupRestores(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f fixture) {
		server := f.startStore(t, oldAge)
		output, err := testcluster.NewCommand(t, hangTimeout,
			"restore", f.getPath(backupName), "--start-revision", "1000000", "--store", devcluster.StoreURL, "--s3-endpoint", server.Endpoint).CombinedOutput()
		require.NoError(t, err, string(output))
		root := f.checkContents(t, startOnFixture(t, testcluster.Options{MemberCount: 1, InitializedStore: server}))
		f.checkRequestIDs(t, root, false)
		assert.Greater(t, testassert.RequireOK(root.Put(t.Context(), "new", ""))(t).Header.Revision, f.History.Revision)
	})
}
