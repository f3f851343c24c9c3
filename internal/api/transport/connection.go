package transport

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/nilvane/tailrace/internal/api/transport/netpoll"
	"github.com/nilvane/tailrace/internal/api/transport/streamtable"
	"github.com/nilvane/tailrace/internal/base/budget"
)

const (
	frameHeaderBytes = 9
	// maxFrameBytes and defaultWindowBytes are the initial values in HTTP/2.
	maxFrameBytes      = 16 << 10
	defaultWindowBytes = 65535
	maxWindowBytes     = math.MaxInt32

	streamWindowBytes = 256 << 10
	// A connection's window grows from initialConnectionWindowBytes with the rate of its input. A renewal can wait behind all of it.
	initialConnectionWindowBytes = 256 << 10
	connectionWindowBytes        = 4 << 20

	// drainPingTimeout limits the wait between the two GOAWAY frames of a drain.
	drainPingTimeout = 2 * time.Second
	// lingerTimeout limits the wait for the client to close. Closing first, with
	// input unread, would reset the connection and discard the last responses.
	lingerTimeout = time.Second
	// maxDeliveryWait extends that wait after a drain, while a slow client has yet to receive those responses.
	maxDeliveryWait = 20 * time.Second
)

// phase only advances.
type phase uint8

const (
	phaseOpen phase = iota
	// phaseAnnounced follows the first GOAWAY, and still accepts the calls that were under way.
	phaseAnnounced
	// phaseDraining follows the second GOAWAY, which names the last call that is served.
	phaseDraining
	// phaseClosing discards input, and sends what output is left.
	phaseClosing
	phaseClosed
)

// connection is one HTTP/2 connection. Unless a method locks mutex itself, its
// caller holds it. Nothing blocks or runs a handler under mutex.
type connection struct {
	server *Server
	socket *netpoll.Socket
	client *budget.Client
	// remoteAddress saves each call the cache misses of the peer in ctx.
	remoteAddress netip.AddrPort
	// ctx carries the peer and client.
	ctx            context.Context
	reader         frameReader
	removeFromLink func()
	// renewalStreamCount counts the calls for which isRenewalStream holds.
	renewalStreamCount atomic.Int64
	// inputAge is 0 while all input is handled. Otherwise it is 1, plus the sweeps since then.
	inputAge atomic.Int32

	mutex sync.Mutex
	// changed wakes the reader when it waits for output to be sent.
	changed sync.Cond
	phase   phase
	// phaseDeadline, unless zero, ends the handshake or the phase.
	phaseDeadline time.Time
	// deliveryDeadline is zero unless a drain has ended the last call.
	deliveryDeadline time.Time
	hasSettings      bool
	hasInputEnded    bool
	// isSwept is set while the connection is in Server.sweeps.
	isSwept      bool
	partialInput partialInput

	// streams holds the calls whose stream is open. callCount also includes
	// those that have only a running handler left.
	streams      streamtable.Table[Call]
	callCount    int
	lastStreamID uint32
	// extraStreamCount is added to Config.MaxStreams.
	extraStreamCount int

	// waitingCallCount is the number of calls that waited for the client at the last sweep.
	waitingCallCount int
	// consumedWindow is the part of the connection's receive window that is yet to be returned.
	consumedWindow int

	writer
	pings    pingState
	probe    queueProbe
	shedding shedState
	uploads  uploadState
}

func newConnection(server *Server, conn net.Conn, client *budget.Client) (*connection, error) {
	socket, err := server.poller.Add(conn)
	if err != nil {
		return nil, err
	}
	socket.Control(func(descriptor int) { setAcknowledgementTimeout(descriptor, server.config.KeepaliveTimeout) })
	remote := &peer.Peer{Addr: conn.RemoteAddr(), LocalAddr: conn.LocalAddr()}
	if secured, ok := conn.(*tls.Conn); ok {
		remote.AuthInfo = credentials.TLSInfo{State: secured.ConnectionState()}
	}
	now := time.Now()
	c := &connection{
		server: server, socket: socket, client: client, ctx: peer.NewContext(budget.WithClient(context.Background(), client), remote),
		phaseDeadline: now.Add(server.config.HandshakeTimeout), remoteAddress: convertAddress(remote.Addr),
		writer:   writer{sendWindow: defaultWindowBytes, initialSendWindow: defaultWindowBytes},
		pings:    pingState{lastInputAt: now},
		shedding: shedState{openedAt: now},
	}
	c.changed.L = &c.mutex
	c.reader.table.maxBytes = headerTableBytes
	c.writeSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(server.config.MaxStreams)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListBytes},
	)
	c.writeWindowUpdate(0, initialConnectionWindowBytes-defaultWindowBytes)
	return c, nil
}

// start locks mutex.
func (c *connection) start() {
	isAdmitted := c.client.SetClosers(c.evict, c.dismiss)
	c.mutex.Lock()
	c.startSweeps()
	c.adjustInitialWindow()
	if !isAdmitted {
		c.client.Span.End()
		c.close() // Before the settings, so that the client backs off.
	}
	c.unlockAndFlush()
	c.socket.Start(c)
}

// EndInput implements netpoll.Handler, and locks mutex.
func (c *connection) EndInput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.close()
	c.chargePartialInput(0)
	c.hasInputEnded = true
	c.removeIfFinished()
}

func (c *connection) removeIfFinished() {
	if c.hasInputEnded && c.callCount == 0 {
		go c.server.removeConnection(c)
	}
}

// startDrain sends the first GOAWAY. The answer to its ping proves that the
// client starts no more calls, so the second GOAWAY refuses none.
func (c *connection) startDrain() {
	if c.phase == phaseOpen {
		c.startSweeps()
		c.writeGoAway(math.MaxInt32, http2.ErrCodeNo, "")
		c.writeFrame(http2.FramePing, 0, 0, drainPing[:])
		c.phase, c.phaseDeadline = phaseAnnounced, time.Now().Add(drainPingTimeout)
	}
}

func (c *connection) refuseNewCalls() {
	c.writeGoAway(c.lastStreamID, http2.ErrCodeNo, "")
	c.phase, c.phaseDeadline = phaseDraining, time.Time{}
	c.closeIfDrained()
}

func (c *connection) closeIfDrained() {
	if c.phase == phaseDraining && c.streams.Len() == 0 {
		c.phase, c.deliveryDeadline = phaseClosing, time.Now().Add(maxDeliveryWait)
	}
}

// isDelivering reports whether closing could discard a response. A host that has been silent for drainPingTimeout
// is probably gone, unless its receive buffer is full, when it sends nothing either.
func (c *connection) isDelivering(now time.Time) bool {
	if !now.Before(c.deliveryDeadline) {
		return false
	}
	state := c.getSendState()
	return state.outstandingBytes > 0 && (state.isReceiverLimited || state.silentTime < drainPingTimeout)
}

// fail reports a connection error to the client and cancels all calls.
func (c *connection) fail(code http2.ErrCode, reason string) {
	if c.phase < phaseClosing {
		c.writeGoAway(c.lastStreamID, code, reason)
		c.phase, c.phaseDeadline = phaseClosing, time.Now().Add(lingerTimeout)
		c.markEvicted()
		c.closeStreams()
	}
}

func (c *connection) close() {
	if c.phase != phaseClosed {
		c.phase = phaseClosed
		c.closeStreams()
		c.changed.Broadcast()
		go c.socket.Close() // It may wait for the reader, which may need mutex.
	}
}

func (c *connection) closeStreams() {
	for call := range c.streams.All {
		c.closeStream(call)
	}
}

// closeStream drops what call has buffered, and cancels its context.
func (c *connection) closeStream(call *Call) {
	call.isClosed.Store(true)
	c.streams.Remove(call.id)
	call.input = nil
	c.setIncomplete(call, false)
	call.endUploadHold(false)
	if call.backlog != nil {
		call.backlog.discard()
	}
	if lazy := call.lazyContext.Load(); lazy != nil {
		lazy.cancel()
	}
	if !call.isRunning {
		c.releaseCall(call)
	}
	c.closeIfDrained()
}

func (c *connection) releaseCall(call *Call) {
	c.releaseMemory(call)
	call.span.End()
	if call.isRenewalStream() {
		c.renewalStreamCount.Add(-1)
	}
	c.callCount--
	c.client.SetCallCount(c.callCount)
	c.removeIfFinished()
}

// resetStream reports a stream error. The stream need not be open.
func (c *connection) resetStream(id uint32, code http2.ErrCode) {
	c.writeUint32Frame(http2.FrameRSTStream, id, uint32(code))
	if call := c.streams.Get(id); call != nil {
		c.closeStream(call)
	}
}

func (c *connection) checkTimeouts(now time.Time) {
	if !c.phaseDeadline.IsZero() && now.After(c.phaseDeadline) {
		if c.phase == phaseAnnounced {
			c.refuseNewCalls()
		} else if !c.isDelivering(now) {
			c.close()
		}
	}
	if c.callCount > 0 {
		c.client.SetCallCount(c.callCount) // Other connections may have taken or freed the memory for allowances.
	}
	c.checkInputDelay()
	c.growConnectionWindow()
	c.ageUploadHolds()
	c.adjustInitialWindow()
	c.closeIfInputStalled(now)
	c.resetStalledCalls(now)
	c.addStreamsIfStalled()
	c.checkKeepalive(now)
}
