package proxy_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// clientv3 logs in whenever it opens a watch stream, also to resume one.
func TestLoginDuringStoreOutageEndsNoWatch(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	enableAuth(ctx, t, c.NewClient())
	watches, clients := map[string]chan clientv3.WatchResponse{}, map[string]*clientv3.Client{}
	for name, config := range map[string]clientv3.Config{
		"plain":        {Endpoints: c.Endpoints()},
		"proxy":        {Endpoints: []string{c.StartProxy(c.Endpoints()).Endpoint()}},
		"interceptors": {Endpoints: c.Endpoints(), DialOptions: client.DialOptions(client.Options{MaxAttempts: 1, AttemptTimeout: 5 * time.Second})},
	} {
		// On a slow machine, the single attempt of the interceptors can time out.
		config.Username, config.Password, config.Logger = "app", password, zap.NewNop()
		testassert.WaitUntil(t, name+" has logged in", func() bool {
			etcd, err := clientv3.New(config)
			clients[name] = etcd
			return err == nil
		})
		t.Cleanup(func() { _ = clients[name].Close() }) // It returns the cancellation of its own context.
	}
	c.CutFromStore(devstore.FailureTimeout)
	for name, etcd := range clients {
		firstResponse := make(chan clientv3.WatchResponse, 1)
		watches[name] = firstResponse
		go func() { firstResponse <- <-etcd.Watch(ctx, "key", clientv3.WithRev(1)) }()
	}
	// The second failure comes a whole timeout after the first, so the logins of the watches have failed too.
	for range 2 {
		_, err := clients["plain"].Authenticate(ctx, "app", password)
		require.Equal(t, codes.Unavailable, status.Code(err), err)
	}
	c.HealStore()
	testassert.WaitUntil(t, "a put succeeds", func() bool {
		_, err := clients["plain"].Put(ctx, "key", "after")
		return err == nil
	})
	for name, firstResponse := range watches {
		response := <-firstResponse
		require.NoError(t, response.Err(), name)
		require.NotEmpty(t, response.Events, name)
	}
}
