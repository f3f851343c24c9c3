package operations_test

import (
	"context"
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRotateKeysEndsOldTokensAndLinksWhileClientsGoOn(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	anonymous := c.Members[0].NewClient()
	enableAuth(t, anonymous)
	app := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{c.Members[0].Endpoint()}, Username: "app", Password: "app-password"})
	token := testassert.RequireOK(anonymous.Authenticate(ctx, "app", "app-password"))(t).Token
	lease := testassert.RequireOK(app.Grant(ctx, 600))(t).ID
	events := app.Watch(ctx, "app/key", clientv3.WithCreatedNotify())
	<-events
	arguments := []string{"rotate-keys", "--endpoints", c.Members[1].Address, "--user"}
	assert.Contains(t, requireFailure(t, c.Store, append(arguments, "app:app-password")...), "permission denied")

	assert.Contains(t, requireSuccess(t, c.Store, append(arguments, rootUser)...), "Replaced the peer CA and the token key")
	_, err := pb.NewKVClient(anonymous.ActiveConnection()).Range(metadata.AppendToOutgoingContext(ctx, "token", token), &pb.RangeRequest{Key: []byte("app/key")})
	require.ErrorIs(t, err, rpctypes.ErrGRPCInvalidAuthToken)
	testassert.RequireOK(app.Put(ctx, "app/key", "", clientv3.WithLease(lease)))(t)
	testassert.RequireOK(app.KeepAliveOnce(ctx, lease))(t)
	require.Len(t, (<-events).Events, 1)

	for _, member := range c.Members {
		waitForMatch(t, `(?s)the peer CA was replaced.*peer connected`, member.ReadLog)
	}
	// This one has only the new CA.
	added := c.AddMember()
	added.WaitReady()
	waitForMatch(t, "^3$", func() string {
		peers := map[string]bool{}
		for _, match := range regexp.MustCompile(`peer connected" peer.id=(\w+)`).FindAllStringSubmatch(added.ReadLog(), -1) {
			peers[match[1]] = true
		}
		return fmt.Sprint(len(peers))
	})
	requireSuccess(t, c.Store, "verify")
}

func TestRotateKeysWithoutAuthentication(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	arguments := []string{"rotate-keys", "--endpoints", c.Members[0].Address}
	assert.Contains(t, requireSuccess(t, c.Store, arguments...), "There is no token key")
}
