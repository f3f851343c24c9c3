package testcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/peer"
)

const cutPollInterval = 10 * time.Millisecond

type peerLink struct{ sender, receiver *Member }

// peerNetwork is a TCP proxy in front of each member's peer listener. A cut
// link stalls, as in a partition: no byte passes and neither end sees a reset.
type peerNetwork struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex       sync.Mutex
	membersByID map[uint64]*Member // Learned from the server names that reach each proxy.
	cutLinks    map[peerLink]bool
	byteCounts  map[peerLink]int64
}

func newPeerNetwork() *peerNetwork {
	n := &peerNetwork{membersByID: map[uint64]*Member{}, cutLinks: map[peerLink]bool{}, byteCounts: map[peerLink]int64{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

func (n *peerNetwork) close() {
	n.cancel()
	n.goroutines.Wait()
}

func (n *peerNetwork) cutLink(sender, receiver *Member) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cutLinks[peerLink{sender, receiver}] = true
}

func (n *peerNetwork) healLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.cutLinks)
}

func (n *peerNetwork) getByteCount(sender, receiver *Member) int64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.byteCounts[peerLink{sender, receiver}]
}

// admitBytes counts the bytes unless the link is cut. A sender that nobody has
// dialled yet is unknown, and is subject to every cut toward receiver.
func (n *peerNetwork) admitBytes(senderID uint64, receiver *Member, byteCount int) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	sender := n.membersByID[senderID]
	for link := range n.cutLinks {
		if link.receiver == receiver && (sender == nil || link.sender == sender) {
			return false
		}
	}
	n.byteCounts[peerLink{sender, receiver}] += int64(byteCount)
	return true
}

func (n *peerNetwork) startProxy(receiver *Member, targetAddress string) (proxyAddress string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.goroutines.Go(func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.forwardConnection(inbound, receiver, targetAddress) })
		}
	})
	return listener.Addr().String(), nil
}

func (n *peerNetwork) forwardConnection(inbound net.Conn, receiver *Member, targetAddress string) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = inbound.Close() })
	serverName, clientHello := peekServerName(inbound)
	senderID, receiverID, err := peer.ParseServerName(serverName)
	if err != nil {
		return
	}
	n.mutex.Lock()
	n.membersByID[receiverID] = receiver
	n.mutex.Unlock()

	outbound, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = outbound.Close() })
	n.goroutines.Go(func() {
		defer cancel()
		copyGated(ctx, inbound, outbound, func(int) bool { return n.admitBytes(senderID, receiver, 0) })
	})
	copyGated(ctx, outbound, io.MultiReader(clientHello, inbound), func(count int) bool { return n.admitBytes(senderID, receiver, count) })
}

// copyGated holds each chunk, and the end of the stream, until admit accepts it.
func copyGated(ctx context.Context, destination io.Writer, source io.Reader, admit func(byteCount int) bool) {
	buffer := make([]byte, 64<<10)
	for {
		count, readErr := source.Read(buffer)
		for !admit(count) {
			if (scheduler.System{}).Sleep(ctx, cutPollInterval) != nil {
				return
			}
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

// recordingConn records what is read and discards what is written.
type recordingConn struct {
	net.Conn
	recorded *bytes.Buffer
}

func (c recordingConn) Read(buffer []byte) (int, error) {
	return io.TeeReader(c.Conn, c.recorded).Read(buffer)
}
func (c recordingConn) Write(buffer []byte) (int, error) { return len(buffer), nil }

// peekServerName reads a TLS ClientHello, and returns its server name and its bytes.
func peekServerName(connection net.Conn) (serverName string, clientHello io.Reader) {
	recorded := &bytes.Buffer{}
	_ = tls.Server(recordingConn{connection, recorded}, &tls.Config{
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			serverName = hello.ServerName
			return nil, errors.New("handshake aborted after the ClientHello")
		},
	}).Handshake()
	return serverName, recorded
}
