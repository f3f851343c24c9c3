package overload

import (
	"context"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const (
	// namespaceVariable is set in a test process that has its own network namespace.
	namespaceVariable = "OVERLOAD_TEST_IN_NAMESPACE"
	// cappedClientHost is an address of that namespace. It is no loopback address, so a member measures the link to it.
	cappedClientHost = "192.0.2.1"
	capScript        = "ip link set lo up mtu 1500; ip address add " + cappedClientHost + "/32 dev lo; tc qdisc add dev lo root handle 1: htb;" +
		"tc class add dev lo parent 1: classid 1:1 htb rate 2mbit; tc filter add dev lo parent 1: protocol ip u32 match ip dst " + cappedClientHost + " flowid 1:1"
)

// runInCappedNamespace calls run in a new process, whose network delivers 2 Mbit/s to cappedClientHost.
func runInCappedNamespace(t *testing.T, run func()) {
	if os.Getenv(namespaceVariable) != "" {
		run()
		return
	}
	if output, err := exec.Command("unshare", "--net", "sh", "-ec", capScript).CombinedOutput(); err != nil {
		testtool.SkipOutsideCI(t, "the test needs root, unshare, ip and tc: %v: %s", err, output)
	}
	command := exec.CommandContext(t.Context(), "unshare", "--net", "sh", "-ec", capScript+`; exec "$@"`, "sh", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}

// startEventBacklog starts watchers that each read 4 MB of old events through the capped link.
func startEventBacklog(t *testing.T, cluster *testcluster.Cluster) (watchers []*clientv3.Client, stopWatchers func()) {
	const watcherCount = 16
	writer := cluster.Members[0].NewClient()
	for range 40 {
		testassert.RequireOK(writer.Put(t.Context(), "key", strings.Repeat("v", 100_000)))(t)
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(cappedClientHost)}}
	dialCapped := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	})
	for range watcherCount {
		watchers = append(watchers, testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints(), DialOptions: []grpc.DialOption{dialCapped}}))
	}
	return watchers, startLoops(t, watcherCount, func(ctx context.Context, index int) {
		for range watchers[index].Watch(ctx, "key", clientv3.WithRev(1)) {
		}
	})
}

// The backlog lasts four minutes, and each renewal's response waits behind events of its connection.
func TestKeepAliveChannelsStayOpenWhileEventsSaturateTheClientLink(t *testing.T) {
	t.Parallel()
	runInCappedNamespace(t, func() {
		const ttlSeconds = 5
		cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1})
		watchers, stopWatchers := startEventBacklog(t, cluster)
		defer stopWatchers()
		granter, closedIDs := cluster.Members[0].NewClient(), make(chan clientv3.LeaseID, len(watchers))
		for _, watcher := range watchers {
			id := testassert.RequireOK(granter.Grant(t.Context(), ttlSeconds))(t).ID
			responses := testassert.RequireOK(watcher.KeepAlive(t.Context(), id))(t)
			go func() {
				for range responses {
				}
				closedIDs <- id
			}()
		}
		reporter := knownbug.ExpectFailure(t, "36.1")
		select {
		case id := <-closedIDs:
			reporter.Errorf("the keep-alive channel of lease %x closed", id)
		case <-time.After(time.Minute):
		}
	})
}

// The holder sends no renewal, which to the member is the same as renewals that the link drops.
func TestLeaseOutlastsItsTTLWhileEventsSaturateTheClientLink(t *testing.T) {
	t.Parallel()
	runInCappedNamespace(t, func() {
		const ttlSeconds = 2
		cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1})
		member := cluster.Members[0]
		holder := member.NewClient()
		watchers, stopWatchers := startEventBacklog(t, cluster)
		testassert.WaitUntil(t, "the other members would delay their expiries", func() bool { return readMemberStatus(t, cluster, member).State == "lagging" })

		grantLease := func() (exists func() bool) {
			id := testassert.RequireOK(holder.Grant(t.Context(), ttlSeconds))(t).ID
			return func() bool { return testassert.RequireOK(holder.TimeToLive(t.Context(), id))(t).TTL != -1 }
		}
		exists := grantLease()
		time.Sleep(3 * ttlSeconds * time.Second)
		require.True(t, exists(), "the lease expired on the saturated link")
		testassert.WaitUntil(t, "events wait for the link", func() bool { return readMetric(t, member, `admission_delayed_total{resource="events"}`) > 0 })

		stopWatchers()
		for _, watcher := range watchers {
			_ = watcher.Close() // It returns the cancellation.
		}
		testassert.WaitUntil(t, "the link is no longer saturated", func() bool { return readMemberStatus(t, cluster, member).State == "serving" })
		exists = grantLease()
		testassert.WaitUntil(t, "a later lease expires", func() bool { return !exists() })
	})
}
