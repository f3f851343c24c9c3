package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestPeersFollowAReplacedAuthority(t *testing.T) {
	identity, store := generateIdentity(t), teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	require.NoError(t, cluster.Initialize(t.Context(), store, identity))
	config := Config{Identity: identity, Store: store, IdleTimeout: waitTimeout}
	first, second := startConfiguredPeer(t, 1, config), startConfiguredPeer(t, 2, config)
	first.SetPeers([]Member{second.self})
	receive(t, second.dialers)
	require.True(t, IsListening(t.Context(), identity, second.self))

	require.NoError(t, cluster.ReplacePeerCA(t.Context(), store, identity.GetIncarnation(), cluster.RequireCondition))
	require.NoError(t, first.ReloadAuthority(t.Context()))
	receive(t, second.dialers)
	first.Send(2, []byte("message"))
	require.Equal(t, "message", string(receive(t, second.deliveries).message))
	require.False(t, IsListening(t.Context(), identity, second.self), "the old CA no longer verifies the member")
	require.ErrorContains(t, cluster.ReplacePeerCA(t.Context(), store, cluster.Incarnation{ClusterID: identity.ClusterID + 1}, cluster.RequireCondition), "names cluster")
}
