package proxy_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestCallerWithOnlyStreamsFailsOver(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	direct := c.NewClient()
	enableAuth(ctx, t, direct)
	token := testassert.RequireOK(direct.Authenticate(ctx, "app", password))(t).Token
	proxy := c.StartProxy(c.Endpoints()[:1])
	renewals := testassert.RequireOK(pb.NewLeaseClient(proxy.NewClient().ActiveConnection()).LeaseKeepAlive(metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)))(t)
	renewLease := func() {
		require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
		testassert.RequireOK(renewals.Recv())(t)
	}
	testassert.WaitUntil(t, "the proxy knows both members", func() bool {
		renewLease()
		return strings.Contains(proxy.ReadLog(), "endpoints=2")
	})
	c.Members[0].Kill()
	renewLease()
}

// The certificates name 127.0.0.1 as they would a Kubernetes Service, and the members advertise another host.
func TestDiscoveredMemberNeedsCertificateOfItsOwnOrConfiguredHost(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 3})
	authority := testcert.NewAuthority(t)
	var endpoints []string
	for index, issuer := range []*testcert.Certificate{authority, authority, testcert.NewAuthority(t)} {
		member, server, endpoint := c.Members[index], issuer.Issue(t, "member"), "https://"+teststore.ReserveAddress(t)
		member.ServeFlags = append(member.ServeFlags, "--listen-client-urls", endpoint, "--advertise-client-urls", strings.Replace(endpoint, "127.0.0.1", "localhost", 1),
			"--cert-file", server.CertificateFile, "--key-file", server.KeyFile)
		member.Stop()
		member.Restart()
		endpoints = append(endpoints, endpoint)
	}
	proxy := c.StartProxy(endpoints[:1], "--cacert", authority.CertificateFile)
	waitForAnswerFrom(ctx, t, c, proxy.NewClient(), c.Members[1])
	testassert.WaitUntil(t, "the proxy logs why it cannot use the third member", func() bool {
		return strings.Contains(proxy.ReadLog(), "certificate signed by unknown authority")
	})
}
