package testcluster

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestCutLinkStopsOneDirection(t *testing.T) {
	identity, err := cluster.NewIdentity(cluster.DefaultSegmentSize)
	require.NoError(t, err)
	store := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	network := newPeerNetwork()
	defer network.close()
	members := []*Member{{}, {}}
	var transports []*peer.Transport
	var listing []peer.Member
	var lastReceived [2]atomic.Value
	for index, member := range members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		proxyAddress, err := network.startProxy(member, listener.Addr().String())
		require.NoError(t, err)
		listing = append(listing, peer.Member{ID: uint64(index), URL: "https://" + proxyAddress})
		transport, err := peer.New(peer.Config{
			Identity: identity, Store: store, Self: listing[index], Listener: listener, Logger: slog.New(slog.DiscardHandler),
			OnMessage: func(_ uint64, message []byte) { lastReceived[index].Store(string(message)) },
			OnPeer:    func(peer.Member) {},
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = transport.Close() })
		transports = append(transports, transport)
	}
	transports[0].SetPeers(listing)
	sendUntilReceived := func(receiver int, message string) {
		require.Eventually(t, func() bool {
			transports[0].Send(1, []byte(message))
			transports[1].Send(0, []byte(message))
			return lastReceived[receiver].Load() == message
		}, time.Minute, time.Millisecond)
	}
	// The network attributes bytes to a sender only once that sender has been dialled.
	sendUntilReceived(0, "dialled")
	sendUntilReceived(1, "connected")

	network.cutLink(members[0], members[1])
	forwardedBytes := network.getByteCount(members[0], members[1])
	assert.Positive(t, forwardedBytes)
	for _, message := range []string{"cut 1", "cut 2", "cut 3"} {
		sendUntilReceived(0, message)
	}
	assert.Equal(t, "connected", lastReceived[1].Load())
	assert.Equal(t, forwardedBytes, network.getByteCount(members[0], members[1]))

	network.healLinks()
	sendUntilReceived(1, "healed")
}
