package proxy_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestProxyAndToolsFollowTheCAFile(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	member, endpoint, caFile := c.Members[0], "https://"+teststore.ReserveAddress(t), filepath.Join(t.TempDir(), "ca.pem")
	replaceAuthority := func() {
		authority := testcert.NewAuthority(t)
		server := authority.Issue(t, "member")
		asOnWindows := "\ufeff" + strings.ReplaceAll(string(testassert.RequireOK(os.ReadFile(authority.CertificateFile))(t)), "\n", "\r\n")
		require.NoError(t, os.WriteFile(caFile, []byte(asOnWindows), 0o600))
		member.ServeFlags = []string{"--listen-client-urls", endpoint, "--cert-file", server.CertificateFile, "--key-file", server.KeyFile}
		member.Stop()
		member.Restart()
	}
	replaceAuthority()
	etcd := c.StartProxy([]string{endpoint}, "--cacert", caFile).NewClient()
	replaceAuthority()
	testassert.RequireOK(etcd.Get(ctx, "key"))(t)

	runTool := func(arguments ...string) (string, error) {
		command := testcluster.NewCommand(t, time.Minute, arguments...)
		command.Env = append(command.Env, "ETCDCTL_ENDPOINTS="+endpoint, "ETCDCTL_CACERT="+caFile)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	require.Contains(t, testassert.RequireOK(runTool("settings"))(t), "feature-version")

	output, err := runTool("settings", "--dial-timeout", "5s", "--user", "user:password", "--cacert", testcert.NewAuthority(t).CertificateFile)
	require.Error(t, err)
	require.Contains(t, output, "unknown authority")

	require.NoError(t, os.WriteFile(caFile, nil, 0o600))
	for _, arguments := range [][]string{{"settings"}, {"proxy", "--endpoints", endpoint, "--cacert", caFile}} {
		output, err := runTool(arguments...)
		require.Error(t, err)
		require.Contains(t, output, "holds no PEM certificate")
	}
	member.Stop()
	member.Restart()
	testassert.RequireOK(etcd.Get(ctx, "key"))(t)
}

func TestProxyDoesNotDialItself(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	proxy := c.StartProxy(c.Endpoints()[:1])
	_, port, err := net.SplitHostPort(proxy.Address)
	require.NoError(t, err)
	c.Members[1].ServeFlags = []string{"--advertise-client-urls", "http://[::ffff:127.0.0.1]:" + port}
	c.Members[1].Stop()
	c.Members[1].Restart()
	testassert.WaitUntil(t, "the proxy refuses the address", func() bool { return strings.Contains(proxy.ReadLog(), "the proxy's own address") })
	etcd := proxy.NewClient()
	for range 20 {
		callCtx, cancel := context.WithTimeout(ctx, 30*time.Second)
		testassert.RequireOK(etcd.Put(callCtx, "key", "value"))(t)
		cancel()
	}
}
