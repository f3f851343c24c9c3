package member

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func startTransport(t *testing.T, identity cluster.Identity, name string) (transport *peer.Transport, peerURL string) {
	listener := testassert.RequireOK(net.Listen("tcp", "127.0.0.1:0"))(t)
	store := teststore.Start(t, teststore.Devstore).Open(t, "s3://tailrace/cluster")
	self := peer.Member{ID: registry.DeriveMemberID(name), URL: "https://" + listener.Addr().String()}
	return testassert.RequireOK(peer.New(peer.Config{Identity: identity, Self: self, Store: store, Listener: listener, Logger: slog.New(slog.DiscardHandler)}))(t), self.URL
}

// listBlockersOfRaise returns the members that block a raise once "old", which has peerURLs and the previous
// feature version, has written no record for 3 minutes. The registries run in simulated time.
func listBlockersOfRaise(t *testing.T, identity cluster.Identity, peerURLs ...string) (names []string) {
	transport, _ := startTransport(t, identity, "upgraded")
	defer transport.Close()
	simulation := simscheduler.New(1)
	defer simulation.Close()
	simulation.TimeLimit = time.Hour
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		bucket := simstore.NewBucket(simulation)
		startRegistry := func(name string, featureVersion uint64, peerURLs []string) (*registry.Registry, *simscheduler.Process) {
			process := simulation.NewProcess(name)
			client := bucket.NewClient(process)
			started := registry.New(registry.Config{
				Scheduler: process, Store: client, Clock: client, Logger: slog.New(slog.DiscardHandler), ClusterID: identity.ClusterID, LogRetention: 10 * time.Minute,
				Member: registry.Member{ID: registry.DeriveMemberID(name), Name: name, FeatureVersion: featureVersion, PeerURLs: peerURLs},
			})
			process.Go(func() { _ = started.Run(ctx) })
			require.NoError(t, simulation.Sleep(ctx, 10*time.Second))
			return started, process
		}
		_, oldProcess := startRegistry("old", command.FeatureVersion-1, peerURLs)
		oldProcess.Kill()
		require.NoError(t, simulation.Sleep(ctx, 90*time.Second))
		g := &generation{transport: transport}
		g.registry, _ = startRegistry("upgraded", command.FeatureVersion, nil)
		assert.Equal(t, []string{"old"}, testassert.RequireOK(g.ListMembersWithout(ctx, command.FeatureVersion))(t), "the record's date proves nothing")
		require.NoError(t, simulation.Sleep(ctx, 90*time.Second))
		names = testassert.RequireOK(g.ListMembersWithout(ctx, command.FeatureVersion))(t)
	}))
	return names
}

func newTestIdentity(t *testing.T) cluster.Identity {
	return testassert.RequireOK(cluster.NewIdentity(8))(t)
}

func TestFeatureVersionNeedsRunningMemberWithoutLiveRecord(t *testing.T) {
	t.Parallel()
	identity := newTestIdentity(t)
	old, peerURL := startTransport(t, identity, "old")
	assert.Equal(t, []string{"old"}, listBlockersOfRaise(t, identity, peerURL))
	require.NoError(t, old.Close())
	assert.Empty(t, listBlockersOfRaise(t, identity, peerURL))
}

func TestOtherServerOnPeerPortDoesNotBlockRaise(t *testing.T) {
	t.Parallel()
	var peerURLs []string
	for _, server := range []*httptest.Server{httptest.NewServer(http.NotFoundHandler()), httptest.NewTLSServer(http.NotFoundHandler())} {
		t.Cleanup(server.Close)
		peerURLs = append(peerURLs, "https://"+server.Listener.Addr().String())
	}
	assert.Empty(t, listBlockersOfRaise(t, newTestIdentity(t), peerURLs...))
}

func TestSilentServerOnPeerPortDoesNotBlockRaise(t *testing.T) {
	t.Parallel()
	silent := testassert.RequireOK(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer silent.Close()
	names := listBlockersOfRaise(t, newTestIdentity(t), "https://"+silent.Addr().String())
	assert.Empty(t, names)
}
