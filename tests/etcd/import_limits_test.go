package etcd_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/ops/migrate"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestExportReadsManyLeasesOfDistantEtcd(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	client := source.NewClient()
	require.NoError(t, scheduler.ForEach(t.Context(), scheduler.System{}, 1000, 32, func(ctx context.Context, _ int) error {
		_, err := client.Grant(ctx, 1000)
		return err
	}))
	output, err := runExport(t, source.Endpoints()[0], startEtcdWithHook(t, func(_ context.Context, request any) error {
		if _, isRead := request.(*pb.LeaseTimeToLiveRequest); isRead {
			time.Sleep(2 * time.Second)
		}
		return nil
	}))
	require.NoError(t, err, output)
}

func TestImportOfOutdatedFileRepeatsNoRevision(t *testing.T) {
	t.Parallel()
	ctx, path := t.Context(), filepath.Join(t.TempDir(), "snapshot")
	etcd := migrate.Etcd{Client: connectAs(t, "", startEtcd(t)), Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, etcd.SaveSnapshot(ctx, path))
	var issuedRevision int64
	for range 5 {
		issuedRevision = testassert.RequireOK(etcd.Client.Put(ctx, "key", ""))(t).Header.Revision
	}
	store := teststore.Start(t, teststore.Devstore)
	for _, flags := range [][]string{nil, {"--no-later-writes", "--ignore-later-writes"}} {
		output, err := testcluster.NewCommand(t, requestTimeout, append([]string{"import", path, "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint}, flags...)...).CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), "give either --no-later-writes")
	}
	revision := testassert.RequireOK(connectAs(t, "", loadCluster(t, "import", path, "--ignore-later-writes")).Put(ctx, "key", ""))(t).Header.Revision
	assert.Greater(t, revision, issuedRevision)
}
