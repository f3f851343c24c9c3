package proxy_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRefusalForSpaceIsDefiniteOnlyIfItHolds(t *testing.T) {
	ctx, settings := startTest(t), command.DefaultSettings()
	settings.QuotaBytes = 1 << 20
	settings.PrefixQuotas = settings.PrefixQuotas.Update(map[string]int64{"a/": 1000})
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, Settings: settings})
	direct, proxied := c.NewClient(), c.StartProxy(c.Endpoints()).NewClient()
	testassert.RequireOK(direct.Put(ctx, "a/large", strings.Repeat("x", 2000)))(t)
	putUnderID := func(etcd *clientv3.Client, index int) error {
		_, err := pb.NewKVClient(etcd.ActiveConnection()).Put(client.WithRequestID(ctx, fmt.Sprint("order-", index)), &pb.PutRequest{Key: []byte("a/key")})
		return err
	}
	// The quota has room for the records of 17 refusals.
	const firstUnrecordedIndex = 17
	for index := range firstUnrecordedIndex {
		require.Equal(t, codes.ResourceExhausted, status.Code(putUnderID(proxied, index)))
	}
	for _, etcd := range []*clientv3.Client{direct, proxied} {
		err := putUnderID(etcd, firstUnrecordedIndex)
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.ErrorContains(t, err, "has used its quota")
		_, err = etcd.Put(ctx, "a/key", "")
		require.Equal(t, codes.ResourceExhausted, status.Code(err), "a caller without a request ID")
	}

	revision := testassert.RequireOK(direct.Delete(ctx, "a/large"))(t).Header.Revision
	testassert.RequireOK(direct.Compact(ctx, revision, clientv3.WithCompactPhysical()))(t)
	require.NoError(t, putUnderID(proxied, firstUnrecordedIndex))
	require.Equal(t, codes.ResourceExhausted, status.Code(putUnderID(proxied, firstUnrecordedIndex-1)))
}
