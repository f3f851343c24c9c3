package proxy_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const password = "test password"

func enableAuth(ctx context.Context, t *testing.T, etcd *clientv3.Client) {
	for _, name := range []string{"root", "app"} {
		testassert.RequireOK(etcd.RoleAdd(ctx, name))(t)
		testassert.RequireOK(etcd.UserAdd(ctx, name, password))(t)
		testassert.RequireOK(etcd.UserGrantRole(ctx, name, name))(t)
	}
	testassert.RequireOK(etcd.RoleGrantPermission(ctx, "app", "key", "", clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	testassert.RequireOK(etcd.AuthEnable(ctx))(t)
}

func postJSON(ctx context.Context, t *testing.T, client *http.Client, url, body string, header http.Header) string {
	request := testassert.RequireOK(http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body)))(t)
	request.Header = header
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return string(testassert.RequireOK(io.ReadAll(response.Body))(t))
}

func TestCallersNeverGetRightsOfCertificate(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	authority, member, endpoint := testcert.NewAuthority(t), c.Members[0], "https://"+teststore.ReserveAddress(t)
	server, root := authority.Issue(t, "member"), authority.Issue(t, "root")
	member.ServeFlags = append(member.ServeFlags, "--listen-client-urls", endpoint, "--client-cert-auth",
		"--trusted-ca-file", authority.CertificateFile, "--cert-file", server.CertificateFile, "--key-file", server.KeyFile)
	member.Stop()
	member.Restart()
	flags := []string{"--cacert", authority.CertificateFile, "--cert", root.CertificateFile, "--key", root.KeyFile}
	sharing := c.StartProxy([]string{endpoint}, append(flags, "--share-certificate")...)
	enableAuth(ctx, t, sharing.NewClient())
	proxy := c.StartProxy([]string{endpoint}, flags...)

	for _, each := range []*testcluster.Proxy{proxy, sharing} {
		_, err := each.NewClient().Put(ctx, "key", "value")
		require.ErrorIs(t, err, rpctypes.ErrUserEmpty)
		response := <-each.NewClient().Watch(ctx, "key")
		require.ErrorContains(t, response.Err(), "user name is empty")
		for _, header := range []http.Header{{}, {"Authorization": {"Bearer "}}, {"Grpc-Metadata-Token": {""}}} {
			require.NotContains(t, postJSON(ctx, t, http.DefaultClient, each.Endpoint()+"/v3/auth/user/list", "{}", header), "users")
		}
	}
	app := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{proxy.Endpoint()}, Username: "app", Password: password})
	testassert.RequireOK(app.Put(ctx, "key", "value"))(t)
	_, err := app.Put(ctx, "other", "value")
	require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)

	anonymous := proxy.NewClient()
	openStream := testassert.RequireOK(pb.NewWatchClient(anonymous.ActiveConnection()).Watch(ctx))(t)
	testassert.RequireOK(testcluster.NewClient(t, clientv3.Config{Endpoints: []string{endpoint}, TLS: authority.NewClientConfig(root)}).AuthDisable(ctx))(t)
	_, err = anonymous.Get(ctx, "key")
	require.ErrorContains(t, err, "--share-certificate")
	// Recv returns the cause of a failed Send.
	_ = openStream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}})
	response, err := openStream.Recv()
	require.Contains(t, fmt.Sprint(response.GetCancelReason(), err), "--share-certificate")
}

func TestProxyFollowsMemberListWithAuthentication(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	enableAuth(ctx, t, c.NewClient())
	app := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{c.StartProxy(c.Endpoints()).Endpoint()}, Username: "app", Password: password})
	waitForAnswerFrom(ctx, t, c, app, c.AddMember())
}

func TestUnixSocketServesGRPCAndJSONAfterKill(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	path := filepath.Join(t.TempDir(), "s")
	proxy := c.StartProxy(c.Endpoints(), "--listen-client-urls", "unix://"+path)
	proxy.Kill()
	proxy.Start()
	client := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	}}}
	for range 2 {
		header := http.Header{"Grpc-Metadata-Tailrace-Request-Id": {"chosen"}}
		require.Contains(t, postJSON(ctx, t, client, "http://localhost/v3/kv/put", `{"key":"a2V5","value":"Yg=="}`, header), `"revision":"2"`)
	}
	require.Contains(t, postJSON(ctx, t, client, "http://localhost/v3/lease/keepalive", `{"ID":"7"}`, http.Header{}), `"ID":"7"`)
	etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{"unix://" + path}})
	require.EqualValues(t, 1, testassert.RequireOK(etcd.Get(ctx, "key"))(t).Kvs[0].Version)
}

func TestBadFlagsAreRefused(t *testing.T) {
	t.Parallel()
	own, member := "http://"+teststore.ReserveAddress(t), teststore.ReserveAddress(t)
	for expected, flags := range map[string][]string{
		"--endpoints is empty":        {},
		"with a loopback HOST":        {"--endpoints", member, "--listen-client-urls", "http://0.0.0.0:0"},
		"all be http or all be https": {"--endpoints", "http://" + member + ",https://" + member},
		"is not of the form":          {"--endpoints", "127.0.0.1"},
		"the proxy's own address":     {"--endpoints", own},
		"must be set together":        {"--endpoints", member, "--cert", "file"},
	} {
		output, err := testcluster.NewCommand(t, time.Minute, append([]string{"proxy", "--listen-client-urls", own}, flags...)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
}
