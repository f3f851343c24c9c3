package etcd_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func TestLongPasswordFailsAsInEtcd(t *testing.T) {
	t.Parallel()
	addUser := func(endpoint string) string {
		_, err := pb.NewAuthClient(dial(t, endpoint)).UserAdd(t.Context(), &pb.AuthUserAddRequest{Name: "user", Password: strings.Repeat("p", 73)})
		require.Error(t, err)
		return err.Error()
	}
	assert.Equal(knownbug.ExpectFailure(t, "16.11"), addUser(startEtcd(t)), addUser(startTailrace(t).Endpoints()[0]))
}
