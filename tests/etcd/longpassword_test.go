package etcd_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestLongPasswordIsInvalidArgument(t *testing.T) {
	t.Parallel()
	addUser := func(endpoint string) *status.Status {
		_, err := pb.NewAuthClient(dial(t, endpoint)).UserAdd(t.Context(), &pb.AuthUserAddRequest{Name: "user", Password: strings.Repeat("p", 73)})
		require.Error(t, err)
		return status.Convert(err)
	}
	etcdStatus, tailraceStatus := addUser(startEtcd(t)), addUser(startTailrace(t).Endpoints()[0])
	assert.Equal(t, codes.Unknown, etcdStatus.Code())
	assert.Equal(t, codes.InvalidArgument, tailraceStatus.Code())
	assert.Contains(t, tailraceStatus.Message(), etcdStatus.Message())
}
