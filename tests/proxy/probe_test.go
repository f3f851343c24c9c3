package proxy_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestProbeConfirmsOnlyRequestedAddressesOfMembers(t *testing.T) {
	const addressesKey = "tailrace-addresses"
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	conn := c.Members[0].NewClient().ActiveConnection()
	ctx = metadata.AppendToOutgoingContext(ctx, addressesKey, "other.invalid:1,"+c.Members[1].Address)
	var fields metadata.MD
	testassert.WaitUntil(t, "the member lists the other one", func() bool {
		require.NoError(t, conn.Invoke(ctx, "/tailrace.Member/Probe", new(emptypb.Empty), new(pb.ResponseHeader), grpc.Header(&fields)))
		return len(fields[addressesKey]) > 0
	})
	require.Equal(t, []string{c.Members[1].Address}, fields[addressesKey])
}
