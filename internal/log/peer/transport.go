// Package peer carries best-effort messages between members over mutual TLS.
//
// Each direction has its own connection, and a second one for bulk data: the dialer sends and the acceptor
// receives. Messages on one connection arrive in order; any may be lost. A member
// trusts what its peers say about the log, so no message passes before both ends
// have proved that they use the same live bucket prefix.
package peer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	defaultIdleTimeout   = 3 * time.Second
	heartbeatsPerTimeout = 6
	streamBufferSize     = 64 << 10
	acceptRetryDelay     = 50 * time.Millisecond
)

// Member identifies one end of a link.
type Member struct {
	ID   uint64 `json:"id,string"`
	Zone string `json:"zone"`
	// URL is the advertised https://HOST:PORT.
	URL string `json:"url"`
}

// LogValue implements slog.LogValuer.
func (m Member) LogValue() slog.Value {
	return slog.GroupValue(slog.String("id", strconv.FormatUint(m.ID, 16)), slog.String("url", m.URL))
}

// Config configures a Transport. The callbacks run concurrently, one goroutine
// per inbound connection, from before New returns until Close returns.
type Config struct {
	Identity cluster.Identity
	Self     Member
	// Store is the prefix that peers must prove to use.
	Store objectstore.Store
	// Listener is a plain TCP listener. Close closes it.
	Listener net.Listener
	// OnMessage receives and owns each message.
	OnMessage func(memberID uint64, message []byte)
	// OnPeer reports a member that connected, before its first message. Send
	// already reaches that member.
	OnPeer func(Member)
	// IdleTimeout ends a connection on which nothing arrives. 0 selects 3 s.
	IdleTimeout time.Duration
	Logger      *slog.Logger
}

// Stats holds counters since New.
type Stats struct {
	SentByteCount, ReceivedByteCount, DroppedMessageCount uint64
	// CrossZoneByteCount is the part of SentByteCount that went to other zones.
	CrossZoneByteCount uint64
}

// Transport implements log.Transport.
type Transport struct {
	config      Config
	credentials credentialStore
	prover      *prover
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup

	sentByteCount, receivedByteCount, droppedMessageCount, crossZoneByteCount atomic.Uint64

	mutex    sync.RWMutex
	links    map[uint64]*link
	inbounds map[uint64][]*inbound // By member ID, the newest last.

	// foreignMembers is a set of Members.
	foreignMembers sync.Map
}

// New starts to accept connections.
func New(config Config) (*Transport, error) {
	if _, err := ParseURL(config.Self.URL); err != nil {
		return nil, err
	}
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	t := &Transport{config: config, links: map[uint64]*link{}, inbounds: map[uint64][]*inbound{}}
	t.credentials.reloadRequested = make(chan struct{}, 1)
	if err := t.credentials.setIdentity(config.Identity, config.Self); err != nil {
		return nil, err
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.prover = newProver(t.ctx, &t.goroutines, config.Store, config.Identity.GetIncarnation(), config.IdleTimeout)
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.runAuthorityReloads)
	return t, nil
}

// Close ends all connections and waits for running callbacks.
func (t *Transport) Close() error {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	err := t.config.Listener.Close()
	t.goroutines.Wait()
	return err
}

// Send queues message without copying it, so the caller must not modify it
// afterwards. It never blocks: it drops a message that is too large, or whose
// peer is unknown or has a full queue.
func (t *Transport) Send(memberID uint64, message []byte) {
	t.mutex.RLock()
	link := t.links[memberID]
	t.mutex.RUnlock()
	t.enqueueMessage(link, message)
}

// SendBulk is Send on a second connection, so that no message of Send waits behind message, not even in a socket's buffer.
// Most pairs of members exchange no bulk data, so the first call dials that connection. Until it is up, the first one serves.
func (t *Transport) SendBulk(memberID uint64, message []byte) {
	t.mutex.RLock()
	link := t.links[memberID]
	if link != nil && t.ctx.Err() == nil {
		if link.startBulk(); link.bulk.isConnected.Load() {
			link = link.bulk
		}
	}
	t.mutex.RUnlock()
	t.enqueueMessage(link, message)
}

func (t *Transport) enqueueMessage(link *link, message []byte) {
	if link == nil || len(message) > maxMessageSize || !link.enqueue(message) {
		t.droppedMessageCount.Add(1)
	}
}

// Stats returns the current counters.
func (t *Transport) Stats() Stats {
	return Stats{t.sentByteCount.Load(), t.receivedByteCount.Load(), t.droppedMessageCount.Load(), t.crossZoneByteCount.Load()}
}

// SetPeers replaces the set of members to dial. A member with an open inbound
// connection stays, with the URL from its hello, which is newer than any listing.
// A dormant connection does not show that its member runs, so an unlisted one has to dial again.
func (t *Transport) SetPeers(members []Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isListed := make(map[uint64]bool, len(members))
	for _, member := range members {
		isListed[member.ID] = true
		if len(t.inbounds[member.ID]) == 0 {
			t.ensureLink(member)
		}
	}
	for id, link := range t.links {
		if isListed[id] {
			continue
		}
		if !slices.ContainsFunc(t.inbounds[id], func(connection *inbound) bool { return !connection.socket.isDormant() }) {
			for _, connection := range t.inbounds[id] {
				_ = connection.socket.Close()
			}
			link.cancel()
			delete(t.links, id)
		}
	}
}

// ensureLink requires t.mutex.
func (t *Transport) ensureLink(member Member) {
	if member.ID == t.config.Self.ID || t.ctx.Err() != nil {
		return
	}
	if existing := t.links[member.ID]; existing != nil {
		if existing.member.URL == member.URL {
			wakeup.Notify(existing.reconnect)
			wakeup.Notify(existing.bulk.reconnect)
			return
		}
		existing.cancel()
	}
	ctx, cancel := context.WithCancel(t.ctx)
	created := newLink(member)
	created.cancel, created.bulk = cancel, newLink(member)
	created.startBulk = sync.OnceFunc(func() { t.goroutines.Go(func() { t.runLink(ctx, created.bulk) }) })
	t.links[member.ID] = created
	t.goroutines.Go(func() { t.runLink(ctx, created) })
}

func (t *Transport) acceptConnections() {
	for {
		socket, err := t.config.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			t.config.Logger.Warn("cannot accept a peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
		default:
			t.goroutines.Go(func() { t.serveConnection(socket) })
		}
	}
}

func (t *Transport) serveConnection(socket net.Conn) {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })

	// The idle timeout alone would let an unauthenticated client send single bytes forever.
	handshakeTimer := time.AfterFunc(2*t.config.IdleTimeout, cancel)
	timedSocket := &idleTimeoutConn{Conn: socket, timeout: t.config.IdleTimeout}
	stream, dialer, err := t.credentials.acquire(ctx, socket).acceptStream(timedSocket)
	t.credentials.observeHandshake(err)
	handshakeTimer.Stop()
	if err == nil {
		err = t.admitPeer(ctx, stream, dialer)
	}
	if err != nil {
		t.config.Logger.Debug("refused a peer connection", "address", socket.RemoteAddr().String(), "error", err)
		return
	}
	connection := &inbound{Member: dialer, socket: timedSocket}
	t.addInbound(connection)
	defer t.removeInbound(connection)
	t.goroutines.Go(func() {
		_ = t.writeMessages(ctx, timedSocket, stream, nil) // The read below reports the failure.
		cancel()
	})
	t.config.Logger.Info("peer connected", "peer", dialer)
	t.config.OnPeer(dialer)
	for {
		message, err := readMessage(stream.reader, maxMessageSize)
		if errors.Is(err, errDormant) {
			timedSocket.setDormant(true)
			if _, err = stream.reader.Peek(1); err == nil {
				timedSocket.setDormant(false)
				continue
			}
		}
		if err != nil {
			if t.ctx.Err() == nil {
				t.config.Logger.Info("peer disconnected", "peer", dialer, "error", err)
			}
			return
		}
		t.receivedByteCount.Add(uint64(len(message)))
		t.config.OnMessage(dialer.ID, message)
	}
}

// ListPeers returns the members that Send reaches, in order of ID.
func (t *Transport) ListPeers() []Member {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var members []Member
	for _, id := range slices.Sorted(maps.Keys(t.links)) {
		members = append(members, t.links[id].member)
	}
	return members
}
