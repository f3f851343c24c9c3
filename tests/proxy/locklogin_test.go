package proxy_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestLockOfGoClientFailsOverAfterItsTokenHasEnded(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	admin := c.Members[1].NewClient()
	testassert.RequireOK(admin.UserAdd(ctx, "root", "password"))(t)
	testassert.RequireOK(admin.UserGrantRole(ctx, "root", "root"))(t)
	testassert.RequireOK(admin.Put(ctx, "lock/owner", ""))(t)
	testassert.RequireOK(admin.AuthEnable(ctx))(t)
	admin = testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints()[1:], Username: "root", Password: "password"})
	etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints()[:1], Username: "root", Password: "password", DialOptions: client.DialOptions(client.Options{})})
	candidates, result := admin.Watch(ctx, "lock/", clientv3.WithPrefix()), make(chan error, 1)
	go func() {
		_, err := concurrencypb.NewLockClient(etcd.ActiveConnection()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock")})
		result <- err
	}()
	queued := (<-candidates).Events[0].Kv
	testassert.RequireOK(admin.UserChangePassword(ctx, "root", "password"))(t) // This ends the token without a wait for its expiry.
	etcd.SetEndpoints(c.Endpoints()...)
	c.Members[0].Kill()
	testassert.RequireOK(admin.Delete(ctx, "lock/owner"))(t)
	require.NoError(t, <-result)
	keys := testassert.RequireOK(admin.Get(ctx, "lock/", clientv3.WithPrefix()))(t).Kvs
	require.Len(t, keys, 1)
	require.Equal(t, queued.CreateRevision, keys[0].CreateRevision)
}
