package operations_test

import (
	"net"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// namespaceVariable is set for the test process inside a network namespace.
const namespaceVariable = "IS_IN_TEST_NAMESPACE"

// enterNetworkNamespace runs the test again in a new namespace whose only other address is host.
// It returns true there, and false in the outer process.
func enterNetworkNamespace(t *testing.T, host netip.Addr) (isInside bool) {
	if os.Getenv(namespaceVariable) == "" {
		inner := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.v")
		inner.Env = append(os.Environ(), namespaceVariable+"=true")
		inner.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		output, err := inner.CombinedOutput()
		if inner.Process == nil {
			testtool.SkipOutsideCI(t, "needs user namespaces: %v", err)
		}
		require.NoError(t, err, string(output))
		require.Contains(t, string(output), "--- PASS: "+t.Name())
		return false
	}
	socket := testassert.RequireOK(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0))(t)
	defer unix.Close(socket)
	loopback, alias := testassert.RequireOK(unix.NewIfreq("lo"))(t), testassert.RequireOK(unix.NewIfreq("lo:1"))(t)
	loopback.SetUint16(unix.IFF_UP)
	require.NoError(t, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback))
	require.NoError(t, alias.SetInet4Addr(host.AsSlice()))
	require.NoError(t, unix.IoctlIfreq(socket, unix.SIOCSIFADDR, alias))
	return true
}

func TestMembersLinkAtAddressThatReachesStore(t *testing.T) {
	t.Parallel()
	const host = "192.0.2.1"
	if !enterNetworkNamespace(t, netip.MustParseAddr(host)) {
		return
	}
	server := testassert.RequireOK(devstore.Start(devstore.Options{Directory: t.TempDir(), Address: host + ":0", Buckets: []string{devcluster.Bucket}, DisableSync: true}))(t)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	store := &teststore.Server{Endpoint: server.Endpoint(), Devstore: server}
	requireSuccess(t, store, "init")
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2, InitializedStore: store})
	var ports []string
	for _, member := range cluster.Members {
		testassert.WaitUntil(t, "the peer connects", func() bool { return strings.Contains(member.ReadLog(), "peer connected") })
		peerURL := testassert.RequireOK(url.Parse(regexp.MustCompile(`peer_url=(\S+)`).FindStringSubmatch(member.ReadLog())[1]))(t)
		assert.Equal(t, host, peerURL.Hostname())
		_, err := net.Dial("tcp", "127.0.0.1:"+peerURL.Port())
		assert.ErrorIs(t, err, syscall.ECONNREFUSED, "the member listens on a wildcard address")
		ports = append(ports, peerURL.Port())
	}
	assert.Len(t, ports, 2)
	assert.Contains(t, ports, "2380")
}
