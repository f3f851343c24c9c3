package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/cacheline"
	"github.com/nilvane/tailrace/internal/base/renewalpath"
)

// Call is one RPC and its context. The context ends at the client's deadline,
// and when the call is canceled or its response is sent. It carries the peer
// for peer.FromContext, and the metadata for GetMetadata.
type Call struct {
	conn     *connection
	method   *method
	stream   *serverStream // nil for a unary call
	metadata []metadataField
	deadline time.Time
	// span is nil unless a lease renewal depends on the call.
	span *renewalpath.Span
	// request is the message of a unary call, with its prefix.
	request      []byte
	id           uint32
	usesGzip     bool
	hasMoreInput bool
	// These belong to the handler.
	allowsDelay, defersFlush bool
	afterWrite               func(finishedAt time.Time)
	// uploadHold needs no mutex.
	uploadHold atomic.Pointer[uploadHold]

	// conn.mutex guards the remaining fields; the atomic ones only for writing.
	isInputEnded   bool
	hasSentHeaders bool
	isRunning      bool
	isIncomplete   bool
	uploadPhase    uploadPhase
	isClosed       atomic.Bool
	lazyContext    atomic.Pointer[cancelableContext]
	input          []byte
	receiveWindow  int
	sendWindow     int64
	backlog        *backlog
	memory         callMemory
}

type cancelableContext struct {
	context.Context
	cancel context.CancelFunc
}

type callKey struct{}

// GetMetadata returns the values of a lowercase key in the request of ctx. A
// context from another server may carry them as grpc-go's incoming metadata.
func GetMetadata(ctx context.Context, key string) (values []string) {
	call, found := ctx.Value(callKey{}).(*Call)
	if !found {
		return metadata.ValueFromIncomingContext(ctx, key)
	}
	for _, field := range call.metadata {
		if field.key == key {
			values = append(values, field.value)
		}
	}
	return values
}

// GetBudgetClient is budget.GetClient, which calls it.
func (c *Call) GetBudgetClient() *budget.Client { return c.conn.client }

// GetRemoteAddress returns the client's address for ctx, as peer.FromContext has it. It is invalid unless that is a TCP address.
func GetRemoteAddress(ctx context.Context) netip.AddrPort {
	if call, found := ctx.Value(callKey{}).(*Call); found {
		return call.conn.remoteAddress
	}
	if remote, found := peer.FromContext(ctx); found {
		return convertAddress(remote.Addr)
	}
	return netip.AddrPort{}
}

func convertAddress(address net.Addr) netip.AddrPort {
	tcp, _ := address.(*net.TCPAddr)
	converted := tcp.AddrPort()
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}

// Deadline implements context.Context.
func (c *Call) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

// Done implements context.Context. Its first use creates the channel and the timer.
func (c *Call) Done() <-chan struct{} { return c.getCancelable().Done() }

// Err implements context.Context.
func (c *Call) Err() error {
	if c.lazyContext.Load() == nil && !c.isClosed.Load() && (c.deadline.IsZero() || time.Until(c.deadline) > 0) {
		return nil
	}
	return c.getCancelable().Err()
}

// Value implements context.Context.
func (c *Call) Value(key any) any {
	switch key.(type) {
	case callKey:
		return c
	case renewalpath.ContextKey:
		return c.span
	}
	if lazy := c.lazyContext.Load(); lazy != nil {
		return lazy.Value(key) // Derived contexts attach to it without a goroutine.
	}
	return c.conn.ctx.Value(key)
}

func (c *Call) getCancelable() context.Context {
	if lazy := c.lazyContext.Load(); lazy != nil {
		return lazy.Context
	}
	c.conn.mutex.Lock()
	defer c.conn.mutex.Unlock()
	if c.lazyContext.Load() == nil {
		lazy := new(cancelableContext)
		if c.deadline.IsZero() {
			lazy.Context, lazy.cancel = context.WithCancel(c.conn.ctx)
		} else {
			lazy.Context, lazy.cancel = context.WithDeadline(c.conn.ctx, c.deadline)
		}
		if c.isClosed.Load() {
			lazy.cancel()
		}
		c.lazyContext.Store(lazy)
	}
	return c.lazyContext.Load().Context
}

// Decode decodes the request of a unary call. It is called at most once, and
// before an AsyncHandler returns.
func (c *Call) Decode(message any) error {
	request := c.request
	c.request = nil
	return c.decodeMessage(request, message)
}

// PrefetchConnection starts to load the state that Finish uses into the processor's cache.
func (c *Call) PrefetchConnection() { cacheline.PrefetchObject(c.conn) }

// HasMoreInput reports whether other frames wait for the AsyncHandler to return.
func (c *Call) HasMoreInput() bool { return c.hasMoreInput }

// AfterWrite makes Finish arrange for observe to run once the start of a successful
// response is written to the socket. It gets the time at which that was encoded.
func (c *Call) AfterWrite(observe func(finishedAt time.Time)) { c.afterWrite = observe }

// AllowDelay lets the response wait for up to maxSpacingDelay while the
// server is busy, and for the join delay, so that it shares a write with other messages.
func (c *Call) AllowDelay() { c.allowsDelay = true }

// DeferFlush makes Finish wake no goroutine for the write, because its caller is about to call
// Server.FlushDeferred. If that is late, a timer makes the write after spacingTolerance.
func (c *Call) DeferFlush() { c.defersFlush = true }

// Finish ends the call with err or, if that is nil, with response. It is called
// once, from any goroutine, and never waits for the client.
func (c *Call) Finish(response any, err error) {
	conn := c.conn
	if c.method.async != nil {
		conn.server.load.finishedCallCount.Add(1)
	}
	var message outgoingMessage
	if err == nil && c.stream == nil && !c.isClosed.Load() {
		message, err = encodeMessage(conn.server.config.Codec, response)
	}
	conn.mutex.Lock()
	defer conn.unlockAndQueueFlush(c.defersFlush)
	startLength := conn.getOutputLength()
	if message.head != nil {
		conn.writeMessage(c, message)
		if observe := c.afterWrite; observe != nil && conn.output != nil {
			finishedAt := time.Now()
			conn.afterWrite = append(conn.afterWrite, func() { observe(finishedAt) })
		}
	}
	c.isRunning = false
	conn.hasUrgentOutput = conn.hasUrgentOutput || c.isResponseUrgent(err)
	conn.chargeInput(c, 0)
	c.runAfterEncoding()
	if c.isClosed.Load() {
		conn.releaseCall(c)
	} else {
		conn.endStream(c, c.encodeTrailers(err))
	}
	// A read that is answered on arrival needs no further packet, because it replaces the acknowledgement.
	if c.allowsDelay && !conn.isReading {
		conn.markJoinable(startLength)
	}
}

// isResponseUrgent lets errors wait too, so that refusals stay cheap in overload.
func (c *Call) isResponseUrgent(err error) bool {
	return err == nil && !c.allowsDelay || !c.conn.server.load.isBusy()
}

func (c *Call) startHandler() {
	switch method := c.method; {
	case method.async != nil:
		c.conn.server.load.startedCallCount.Add(1)
		method.async(c)
	case method.unary != nil:
		go func() { c.Finish(method.unary(method.service, c, c.Decode, nil)) }()
	default:
		go c.stream.run()
	}
}

func (c *Call) getBacklogBytes() int {
	if c.backlog == nil {
		return 0
	}
	return c.backlog.byteCount
}

func (c *Call) getResponseHeaders() []byte {
	if c.stream == nil || c.stream.headers == nil {
		return responseHeaders
	}
	return slices.Concat(responseHeaders, c.stream.headers)
}

// encodeTrailers includes the headers if the response has no message.
func (c *Call) encodeTrailers(err error) (block []byte) {
	if err == nil && c.hasSentHeaders && c.stream == nil {
		return successTrailers
	}
	if encoded, ok := err.(*encodedError); ok && !c.hasSentHeaders && c.stream == nil { //nolint:errorlint // Wrapping changes the message.
		return encoded.block
	}
	block = make([]byte, 0, 128)
	if !c.hasSentHeaders {
		block = append(block, c.getResponseHeaders()...)
	}
	if block = appendStatus(block, err); c.stream != nil {
		block = append(block, c.stream.trailers...)
	}
	return block
}

// encodedError is a status error with the whole response of a unary call.
type encodedError struct {
	error
	block []byte
}

// PrepareError returns an error with the status of err that is cheaper to send.
func PrepareError(err error) error {
	return &encodedError{err, appendStatus(slices.Clone(responseHeaders), err)}
}

func (e *encodedError) GRPCStatus() *status.Status { return status.Convert(e.error) }
