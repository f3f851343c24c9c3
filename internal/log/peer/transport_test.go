package peer

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
)

const waitTimeout = time.Minute

var prefixesByClusterID sync.Map

type delivery struct {
	senderID uint64
	message  []byte
}

type testPeer struct {
	*Transport
	self       Member
	deliveries chan delivery
	dialers    chan Member
}

func generateIdentity(t testing.TB) cluster.Identity {
	identity, err := cluster.NewIdentity(cluster.DefaultSegmentSize)
	require.NoError(t, err)
	return identity
}

func listen(t testing.TB, id uint64) (net.Listener, Member) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, Member{ID: id, Zone: "zone", URL: "https://" + listener.Addr().String()}
}

// startPeer gives all peers of one identity the same prefix.
func startPeer(t testing.TB, identity cluster.Identity, id uint64, idleTimeout time.Duration) *testPeer {
	prefix, _ := prefixesByClusterID.LoadOrStore(identity.ClusterID, &memoryPrefix{})
	return startConfiguredPeer(t, id, Config{Identity: identity, Store: &memoryClient{prefix: prefix.(*memoryPrefix)}, IdleTimeout: idleTimeout})
}

func startConfiguredPeer(t testing.TB, id uint64, config Config) *testPeer {
	config.Listener, config.Self = listen(t, id)
	started := &testPeer{self: config.Self, deliveries: make(chan delivery, 4096), dialers: make(chan Member, 4096)}
	config.Logger = slog.New(slog.DiscardHandler)
	config.OnMessage = func(senderID uint64, message []byte) { started.deliveries <- delivery{senderID, message} }
	config.OnPeer = func(dialer Member) { started.dialers <- dialer }
	var err error
	started.Transport, err = New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = started.Close() })
	return started
}

func startPair(t testing.TB) (identity cluster.Identity, sender, receiver *testPeer) {
	identity = generateIdentity(t)
	sender, receiver = startPeer(t, identity, 1, waitTimeout), startPeer(t, identity, 2, waitTimeout)
	sender.SetPeers([]Member{sender.self, receiver.self})
	require.Equal(t, sender.self, receive(t, receiver.dialers))
	return identity, sender, receiver
}

func receive[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(waitTimeout):
		require.FailNow(t, "nothing arrived")
	}
	return value
}

func TestMessagesArriveInOrderInBothDirections(t *testing.T) {
	_, sender, receiver := startPair(t)
	for index := range 1000 {
		sender.Send(2, []byte(strconv.Itoa(index)))
		receiver.Send(1, []byte(strconv.Itoa(index))) // Known only from the hello.
	}
	for index := range 1000 {
		require.Equal(t, delivery{1, []byte(strconv.Itoa(index))}, receive(t, receiver.deliveries))
		require.Equal(t, delivery{2, []byte(strconv.Itoa(index))}, receive(t, sender.deliveries))
	}
}

func TestBulkMessagesDelayNoOtherMessage(t *testing.T) {
	identity := generateIdentity(t)
	sender, receiver := startPeer(t, identity, 1, waitTimeout), startPeer(t, identity, 2, waitTimeout)
	sender.SetPeers([]Member{receiver.self})
	sender.SendBulk(2, []byte("first"))
	require.Equal(t, "first", string(receive(t, receiver.deliveries).message), "the first connection serves until the second is up")
	require.Eventually(t, sender.links[2].bulk.isConnected.Load, waitTimeout, time.Millisecond)

	// The receiver's channel holds half of them, and the others stay on their connection.
	messageCount := 2 * cap(receiver.deliveries)
	for range messageCount {
		sender.SendBulk(2, make([]byte, 1<<10))
	}
	sender.Send(2, []byte("control"))
	require.Eventually(t, func() bool {
		return receiver.Stats().ReceivedByteCount%(1<<10) == uint64(len("first")+len("control"))
	}, waitTimeout, time.Millisecond)
	for range messageCount + 1 {
		receive(t, receiver.deliveries)
	}
}

func TestMessageThatEndsWithFullRecordNeedsNoHeartbeat(t *testing.T) {
	identity := generateIdentity(t)
	sender, receiver := startPeer(t, identity, 1, time.Hour), startPeer(t, identity, 2, time.Hour)
	sender.SetPeers([]Member{receiver.self})
	const maxRecordPayloadSize = 16 << 10 // The limit of TLS.
	message := make([]byte, 2*maxRecordPayloadSize-frameHeaderSize)
	sender.Send(2, message)
	require.Equal(t, message, receive(t, receiver.deliveries).message)
}

func TestUnusedConnectionIsDormantUntilTheNextMessage(t *testing.T) {
	const idleTimeout = 600 * time.Millisecond
	identity := generateIdentity(t)
	sender, receiver := startPeer(t, identity, 1, idleTimeout), startPeer(t, identity, 2, idleTimeout)
	sender.SetPeers([]Member{receiver.self})
	findDormantInbound := func() (found *inbound) {
		require.Eventually(t, func() bool {
			receiver.mutex.RLock()
			defer receiver.mutex.RUnlock()
			if connections := receiver.inbounds[1]; len(connections) == 1 && connections[0].socket.isDormant() {
				found = connections[0]
			}
			return found != nil
		}, waitTimeout, time.Millisecond)
		return found
	}
	dormant := findDormantInbound()
	time.Sleep(2 * idleTimeout)
	require.Same(t, dormant, findDormantInbound(), "a dormant connection has no idle timeout")
	require.Eventually(t, func() bool {
		sender.Send(2, []byte("message"))
		return len(receiver.deliveries) > 0
	}, waitTimeout, 10*time.Millisecond)

	// The sender runs, so it connects again after the receiver has dropped it as unlisted.
	dormant = findDormantInbound()
	receiver.SetPeers(nil)
	require.Eventually(t, func() bool { return findDormantInbound() != dormant }, waitTimeout, time.Millisecond)
}

func TestSendDropsOversizedMessageAndUnknownPeer(t *testing.T) {
	_, sender, receiver := startPair(t)
	sender.Send(3, nil)
	sender.Send(2, make([]byte, maxMessageSize+1))
	sender.Send(2, make([]byte, maxMessageSize))
	sender.Send(2, nil)
	assert.Equal(t, maxMessageSize, len(receive(t, receiver.deliveries).message))
	assert.Empty(t, receive(t, receiver.deliveries).message)
	assert.EqualValues(t, 2, sender.Stats().DroppedMessageCount)
}

func TestStalledPeerDelaysNoOther(t *testing.T) {
	_, sender, receiver := startPair(t)
	_, stalled := listen(t, 3)
	sender.SetPeers([]Member{receiver.self, stalled})
	message := make([]byte, 1<<20)
	for range 1000 {
		sender.Send(3, message)
	}
	assert.EqualValues(t, 1000-maxQueueBytes/(len(message)+queueEntryOverhead), sender.Stats().DroppedMessageCount)
	sender.Send(2, []byte("message"))
	assert.Equal(t, "message", string(receive(t, receiver.deliveries).message))
}

func TestHelloOverridesStaleURL(t *testing.T) {
	identity, sender, receiver := startPair(t)
	receive(t, sender.dialers)
	require.NoError(t, receiver.Close())
	restarted := startPeer(t, identity, 2, waitTimeout)
	restarted.SetPeers([]Member{sender.self})
	require.Equal(t, restarted.self, receive(t, sender.dialers))
	for _, listing := range [][]Member{{receiver.self}, nil} {
		sender.SetPeers(listing)
		sender.Send(2, []byte("message"))
		assert.Equal(t, "message", string(receive(t, restarted.deliveries).message))
	}
}

func TestSetPeersRemovesDisconnectedMember(t *testing.T) {
	sender := startPeer(t, generateIdentity(t), 1, waitTimeout)
	listener, removed := listen(t, 2)
	sender.SetPeers([]Member{removed})
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	sender.SetPeers(nil)
	_, _ = io.Copy(io.Discard, socket) // Returns when the sender closes.
	sender.Send(2, nil)
	assert.EqualValues(t, 1, sender.Stats().DroppedMessageCount)
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	identity := generateIdentity(t)
	sender := startPeer(t, identity, 1, 300*time.Millisecond)
	listener, silent := listen(t, 2)
	acceptor, err := newHandshaker(identity, silent)
	require.NoError(t, err)
	sender.SetPeers([]Member{silent})
	for handshakeCount := 0; handshakeCount < 2; {
		socket, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		if _, _, err := acceptor.acceptStream(socket); err == nil {
			handshakeCount++
		}
	}
}

func TestHandshakeVerifiesBothEnds(t *testing.T) {
	identity := generateIdentity(t)
	foreignAuthority, otherCluster := identity, identity
	foreignAuthority.PeerCA = generateIdentity(t).PeerCA
	otherCluster.ClusterID++
	adoptCertificate := func(source cluster.Identity) func(*handshaker) {
		return func(dialer *handshaker) {
			other, err := newHandshaker(source, dialer.self)
			require.NoError(t, err)
			dialer.tlsConfig.Certificates = other.tlsConfig.Certificates
		}
	}
	for name, test := range map[string]struct {
		acceptorID uint64
		modify     func(dialer *handshaker)
		isAccepted bool
	}{
		"valid":            {2, func(*handshaker) {}, true},
		"wrong acceptor":   {3, func(*handshaker) {}, false},
		"wrong dialer ID":  {2, func(dialer *handshaker) { dialer.self.ID = 4 }, false},
		"invalid URL":      {2, func(dialer *handshaker) { dialer.self.URL = "host" }, false},
		"no certificate":   {2, func(dialer *handshaker) { dialer.tlsConfig.Certificates = nil }, false},
		"unknown version":  {2, func(dialer *handshaker) { dialer.tlsConfig.NextProtos = []string{"tailrace-peer/3"} }, false},
		"foreign CA":       {2, adoptCertificate(foreignAuthority), false},
		"other cluster ID": {2, adoptCertificate(otherCluster), false},
	} {
		listener, member := listen(t, 2)
		acceptor, err := newHandshaker(identity, member)
		require.NoError(t, err)
		dialer, err := newHandshaker(identity, Member{ID: 1, URL: member.URL})
		require.NoError(t, err)
		test.modify(dialer)
		outbound, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		inbound, err := listener.Accept()
		require.NoError(t, err)
		go func() {
			if opened, err := dialer.openStream(outbound, test.acceptorID); err == nil {
				_ = dialer.sendHello(opened)
			}
		}()
		_, _, err = acceptor.acceptStream(inbound)
		assert.Equal(t, test.isAccepted, err == nil, "%s: %v", name, err)
		_, _ = inbound.Close(), outbound.Close()
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	_, sender, receiver := startPair(b)
	// 36 KiB is a proposal at three times the reference load.
	for _, kibibytes := range []int{1, 36} {
		b.Run(fmt.Sprint(kibibytes, "KiB"), func(b *testing.B) {
			message := make([]byte, kibibytes<<10)
			for b.Loop() {
				sender.Send(2, message)
				receiver.Send(1, (<-receiver.deliveries).message)
				<-sender.deliveries
			}
		})
	}
}

func BenchmarkThroughput(b *testing.B) {
	const burstCount = 256
	_, sender, receiver := startPair(b)
	message := make([]byte, 16<<10)
	b.SetBytes(int64(burstCount * len(message)))
	for b.Loop() {
		for range burstCount {
			sender.Send(2, message)
		}
		for range burstCount {
			<-receiver.deliveries
		}
	}
}
