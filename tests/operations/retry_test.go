package operations_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRetryGetsFirstResponseAfterLimitsAreLowered(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	etcd := c.NewClient()
	newTxn := func(putCount, valueBytes int) clientv3.Op {
		var puts []clientv3.Op
		for index := range putCount {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(index), strings.Repeat("x", valueBytes)))
		}
		return clientv3.OpTxn(nil, puts, nil)
	}
	writes := map[string]struct {
		operation clientv3.Op
		refusal   error
	}{
		"large put":       {clientv3.OpPut("key", strings.Repeat("x", 1<<20)), status.Error(codes.ResourceExhausted, "grpc: received message larger than max (1048585 vs. 526336)")},
		"large txn":       {newTxn(4, 1<<10), rpctypes.ErrRequestTooLarge},
		"many operations": {newTxn(20, 1), rpctypes.ErrTooManyOps},
	}
	for name, write := range writes {
		testassert.RequireOK(etcd.Do(client.WithRequestID(t.Context(), name), write.operation))(t)
	}
	revision := testassert.RequireOK(etcd.Get(t.Context(), "0"))(t).Header.Revision
	readSettings(t, c, "--max-txn-ops", "10", "--max-request-bytes", "2048")
	for name, write := range writes {
		testassert.RequireOK(etcd.Do(client.WithRequestID(t.Context(), name), write.operation))(t)
		for _, requestID := range []string{"", "new " + name} {
			_, err := etcd.Do(client.WithRequestID(t.Context(), requestID), write.operation)
			require.ErrorIs(t, err, write.refusal, name)
		}
	}
	require.Equal(t, revision, testassert.RequireOK(etcd.Get(t.Context(), "0"))(t).Header.Revision)

	c.Members[0].Stop()
	c.Members[0].Restart()
	for name, write := range writes {
		testassert.RequireOK(c.NewClient().Do(client.WithRequestID(t.Context(), name), write.operation))(t)
	}
}
