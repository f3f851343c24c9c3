package peer

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

const (
	maxQueueBytes = 2 * maxMessageSize
	// queueEntryOverhead makes the byte limit bound the message count too.
	queueEntryOverhead    = 64
	initialReconnectDelay = 10 * time.Millisecond
	maxReconnectDelay     = 500 * time.Millisecond
)

// link is the outbound queue and connection to one peer. Only its own
// goroutine touches the socket, so a slow peer blocks nobody else.
type link struct {
	member    Member
	cancel    context.CancelFunc
	wake      chan struct{} // The queue has messages.
	reconnect chan struct{} // The peer is known to be up.
	// failingSince is zero while the link is connected.
	failingSince time.Time
	isMissing    atomic.Bool
	isConnected  atomic.Bool
	// bulk is the peer's second link, and nil in that link. startBulk dials it, at the first bulk message.
	bulk      *link
	startBulk func()

	mutex      sync.Mutex
	queue      [][]byte
	queueBytes int
}

func newLink(member Member) *link {
	return &link{member: member, wake: make(chan struct{}, 1), reconnect: make(chan struct{}, 1)}
}

func (l *link) enqueue(message []byte) (isAccepted bool) {
	size := len(message) + queueEntryOverhead
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queueBytes+size > maxQueueBytes {
		return false
	}
	l.queue = append(l.queue, message)
	l.queueBytes += size
	wakeup.Notify(l.wake)
	return true
}

// swapQueue returns the queued messages and reuses the memory of spare.
func (l *link) swapQueue(spare [][]byte) [][]byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	messages := l.queue
	l.queue, l.queueBytes = spare[:0], 0
	return messages
}

// runLink keeps the link connected until ctx ends.
func (t *Transport) runLink(ctx context.Context, link *link) {
	delay := initialReconnectDelay
	for {
		start := time.Now()
		err := t.runConnection(ctx, link)
		if ctx.Err() != nil {
			return
		}
		t.config.Logger.Debug("peer connection ended", "peer", link.member, "error", err)
		t.observeFailure(link, err)
		// A backlog would be stale by the time of delivery, and delay fresh messages.
		t.droppedMessageCount.Add(uint64(len(link.swapQueue(nil))))
		if time.Since(start) > maxReconnectDelay {
			delay = initialReconnectDelay
		}
		select {
		case <-ctx.Done():
			return
		case <-link.reconnect:
		case <-time.After(delay):
		}
		delay = min(2*delay, maxReconnectDelay)
	}
}

func (t *Transport) runConnection(ctx context.Context, link *link) error {
	address, err := ParseURL(link.member.URL)
	if err != nil {
		return err
	}
	// The net package sets TCP_NODELAY.
	socket, err := (&net.Dialer{Timeout: t.config.IdleTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := &idleTimeoutConn{Conn: socket, timeout: t.config.IdleTimeout}
	credentials := t.credentials.acquire(ctx, socket)
	stream, err := credentials.openStream(connection, link.member.ID)
	if err != nil {
		t.credentials.observeHandshake(err)
		return err
	}
	if err := credentials.sendHello(stream); err != nil {
		return err
	}
	if err := t.admitPeer(ctx, stream, link.member); err != nil {
		return err
	}
	t.observeConnection(link)
	link.isConnected.Store(true)
	defer link.isConnected.Store(false)
	t.goroutines.Go(func() {
		// The acceptor sends only heartbeats, so this returns when the connection fails.
		_, err := readMessage(stream.reader, 0)
		cancel(err)
	})
	return errors.Join(t.writeMessages(ctx, connection, stream, link), context.Cause(ctx))
}

// writeMessages writes everything that queued up during the previous write
// with one flush. With a nil link it writes only heartbeats.
func (t *Transport) writeMessages(ctx context.Context, connection *idleTimeoutConn, stream stream, link *link) error {
	heartbeats := time.NewTicker(t.config.IdleTimeout / heartbeatsPerTimeout)
	defer heartbeats.Stop()
	var wake <-chan struct{}
	if link != nil {
		wake = link.wake
	}
	var messages [][]byte
	for unusedPeriodCount := 0; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-heartbeats.C:
			switch unusedPeriodCount++; {
			case connection.isDormant():
			// By now a peer that has not received the last message would have timed out.
			case link != nil && unusedPeriodCount > heartbeatsPerTimeout+1:
				connection.setDormant(true)
				writeHeader(stream.writer, dormantLength)
			default:
				writeHeader(stream.writer, heartbeatLength)
			}
		case <-wake:
			if unusedPeriodCount = 0; connection.isDormant() {
				connection.setDormant(false)
				// The queue may be empty, and the peer must wake too.
				writeHeader(stream.writer, heartbeatLength)
			}
			messages = link.swapQueue(messages)
			for _, message := range messages {
				writeMessage(stream.writer, message)
				t.sentByteCount.Add(uint64(len(message)))
				if link.member.Zone != t.config.Self.Zone {
					t.crossZoneByteCount.Add(uint64(len(message)))
				}
			}
			clear(messages)
		}
		if err := stream.flush(); err != nil {
			return err
		}
	}
}
