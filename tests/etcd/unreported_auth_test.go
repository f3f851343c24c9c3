package etcd_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestImportsNoticeNewUsersWithoutAuthStatus(t *testing.T) {
	t.Parallel()
	var userCreator atomic.Pointer[clientv3.Client]
	var addedCount atomic.Int64
	source := startEtcdWithHook(t, func(_ context.Context, request any) error {
		if _, isAuthStatus := request.(*pb.AuthStatusRequest); !isAuthStatus {
			return nil
		}
		if client := userCreator.Load(); client != nil {
			_, err := client.UserAdd(t.Context(), fmt.Sprint("user-", addedCount.Add(1)), "password")
			assert.NoError(t, err)
		}
		return status.Error(codes.Unimplemented, "as in etcd 3.4")
	})
	client := connectAs(t, "", source)
	testassert.RequireOK(client.UserAdd(t.Context(), "first", "password"))(t)
	userCreator.Store(client)

	store := teststore.Start(t, teststore.Devstore)
	output, err := testcluster.NewCommand(t, 2*requestTimeout, "import", "--endpoints", source, "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint).CombinedOutput()
	assert.Error(t, err)
	assert.Contains(t, string(output), "users or roles")

	follower := testcluster.StartFollower(t, nil, "--endpoints", source)
	follower.RequestCutOver()
	follower.WaitForOutput("refusing the cut-over")
	userCreator.Store(nil)
	follower.FinishCutOver()
	assert.Contains(t, follower.ReadOutput(), fmt.Sprintf(" %d users", addedCount.Load()+1))
}
