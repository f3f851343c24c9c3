package operations_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// putWithClusterName sends one put from a new Go client that requires clusterName.
func putWithClusterName(t *testing.T, endpoint, clusterName string, timeout time.Duration) error {
	etcd := testassert.RequireOK(clientv3.New(clientv3.Config{
		Endpoints: []string{endpoint}, DialOptions: client.DialOptions(client.Options{ClusterName: clusterName}), Logger: zap.NewNop(),
	}))(t)
	defer etcd.Close()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := etcd.Put(ctx, "name/"+clusterName, "")
	return err
}

func TestClientsRequireClusterNameThatRestoreInherits(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	require.Equal(t, "dispatch", readSettings(t, source, "--cluster-name", "dispatch").ClusterName)
	path := saveBackup(t, source.NewClient())
	restored := restoreCluster(t, path, testcluster.Options{MemberCount: 1})
	require.NoError(t, putWithClusterName(t, restored.Endpoints()[0], "dispatch", time.Minute))

	copied := restoreCluster(t, path, testcluster.Options{MemberCount: 1}, "--cluster-name", "copy")
	proxyURL := "http://" + teststore.ReserveAddress(t)
	proxy := testcluster.NewCommand(t, 5*time.Minute, "proxy", "--endpoints", copied.Endpoints()[0], "--listen-client-urls", proxyURL, "--cluster-name", "copy")
	require.NoError(t, proxy.Start())
	t.Cleanup(func() { _, _ = proxy.Process.Kill(), proxy.Wait() })
	for _, endpoint := range []string{copied.Endpoints()[0], proxyURL} {
		require.NoError(t, putWithClusterName(t, endpoint, "copy", time.Minute))
		require.Error(t, putWithClusterName(t, endpoint, "dispatch", 3*time.Second))
	}
	assert.Zero(t, testassert.RequireOK(copied.NewClient().Get(t.Context(), "name/dispatch"))(t).Count)
}

func TestInitRefusesInvalidClusterName(t *testing.T) {
	t.Parallel()
	store := teststore.Start(t, teststore.Devstore)
	assert.Contains(t, requireFailure(t, store, "init", "--cluster-name", "two words"), "--cluster-name must be")
}
