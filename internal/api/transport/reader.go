package transport

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/cacheline"
	"github.com/nilvane/tailrace/internal/base/renewalpath"
	"github.com/nilvane/tailrace/internal/base/wakeup"
)

var (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
	errCompression = http2.ConnectionError(http2.ErrCodeCompression)
)

// frameReader is the state that only the methods of netpoll.Handler use.
type frameReader struct {
	// partial holds the start of a frame, and is nil between frames.
	partial       []byte
	prefaceLength int
	table         headerTable
	// frameParser is nil while the input pauses, except within a header block.
	*frameParser
}

// frameParser has no state of a connection outside a header block, so idle connections hold none.
type frameParser struct {
	// framer reads from frame, which holds one whole frame, so it never waits.
	frame   bytes.Reader
	framer  *http2.Framer
	headers requestHeaders
	// block holds the fragments so far while isInBlock is set.
	block     []byte
	isInBlock bool
}

const (
	minBulkInputBytes = 8 << 10
	// inputCopyCount is how often a large write is copied on its way into the log and the database.
	inputCopyCount = 8
)

var joinBufferPool = sync.Pool{New: func() any { return new([]byte) }}

var parserPool = sync.Pool{New: func() any {
	parser := new(frameParser)
	parser.framer = http2.NewFramer(nil, &parser.frame)
	parser.framer.SetReuseFrames()
	return parser
}}

// ExpectInput implements netpoll.Handler. Between two calls of one client, thousands of others displace its state.
func (c *connection) ExpectInput() {
	cacheline.PrefetchObject(c)
	cacheline.PrefetchObject(c.client)
	c.reader.table.prefetchEntries()
	c.inputAge.Store(1)
	if c.server.GetJoinDelay() > 0 {
		c.socket.Control(delayAcknowledgement)
	}
}

// PauseInput implements netpoll.Handler.
func (c *connection) PauseInput(bufferedBytes int) {
	c.inputAge.Store(0)
	r := &c.reader
	if bufferedBytes += cap(r.partial); r.frameParser != nil {
		bufferedBytes += maxFrameBytes + cap(r.block)
	}
	// Only the reader changes byteCount, so it may read it without mutex.
	if bufferedBytes > freeInputBytes || c.partialInput.byteCount > 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.chargePartialInput(bufferedBytes)
	}
}

// ConsumeInput implements netpoll.Handler. It handles the frames that data completes, and then sends all
// replies in one write. It does not retain data.
func (c *connection) ConsumeInput(data []byte) (isOpen bool) {
	isBulk := len(data) >= minBulkInputBytes
	if isBulk {
		budget.PaceAllocation(int64(len(data)) * inputCopyCount)
	}
	r, slot := &c.reader, c.acquireReadSlot(len(data))
	if r.frameParser == nil {
		r.frameParser = parserPool.Get().(*frameParser)
		r.headers.metadataKeys = c.server.config.MetadataKeys
	}
	c.mutex.Lock()
	c.isReading = true
	c.pings.hasInput = true
	c.uploads.inputBytes += len(data)
	c.startSweeps()
	if expected := http2.ClientPreface[r.prefaceLength:]; expected != "" {
		length := min(len(expected), len(data))
		if !strings.HasPrefix(expected, string(data[:length])) {
			c.fail(http2.ErrCodeProtocol, "invalid connection preface")
		}
		r.prefaceLength, data = r.prefaceLength+length, data[length:]
	}
	isJoined := r.partial != nil && isBulk
	if isJoined {
		// A TLS record is shorter than a full frame, so a new buffer for each would triple the garbage of a large request.
		joined := joinBufferPool.Get().(*[]byte)
		defer joinBufferPool.Put(joined)
		*joined = append(append((*joined)[:0], r.partial...), data...)
		data = *joined
	} else if r.partial != nil {
		data = append(r.partial, data...)
	}
	dataLength := len(data)
	for len(data) >= frameHeaderBytes && c.phase < phaseClosing {
		length := frameHeaderBytes + (int(data[0])<<16 | int(data[1])<<8 | int(data[2]))
		if length > frameHeaderBytes+maxFrameBytes {
			c.fail(http2.ErrCodeFrameSize, "frame exceeds SETTINGS_MAX_FRAME_SIZE")
		}
		if length > len(data) || c.phase >= phaseClosing {
			break
		}
		c.consumeFrame(data[:length], length < len(data))
		data = data[length:]
	}
	switch {
	case len(data) == 0 || c.phase >= phaseClosing:
		r.partial = nil
	case isJoined:
		r.partial = append(r.partial[:0], data...)
	case r.partial != nil && len(data) == dataLength:
		r.partial = data
	default:
		r.partial = slices.Clone(data)
	}
	if r.frame.Reset(nil); c.phase >= phaseClosing {
		r.frameParser = nil // An error may have left it in any state.
	} else if !r.isInBlock {
		parserPool.Put(r.frameParser)
		r.frameParser = nil
	}
	if len(data) < dataLength {
		c.partialInput.waitingSince = time.Time{}
	}
	c.isReading = false
	isOpen, isCongested := c.phase != phaseClosed, c.getOutputLength() > maxOutputBytes
	c.unlockAndFlush()
	if slot != nil {
		<-slot
	}
	if isCongested {
		c.waitForOutput()
	}
	return isOpen
}

// waitForOutput stops reading from a client that does not read, which bounds
// the replies that flow control does not cover.
func (c *connection) waitForOutput() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.getOutputLength() > maxOutputBytes && c.phase != phaseClosed {
		c.changed.Wait()
	}
}

// consumeFrame releases mutex while it starts a handler.
func (c *connection) consumeFrame(encoded []byte, hasMoreInput bool) {
	c.reader.frame.Reset(encoded)
	frame, err := c.reader.framer.ReadFrame()
	var ready *Call
	if err == nil {
		ready, err = c.handleFrame(frame)
	}
	if err != nil {
		// A header block that is skipped would corrupt the decoder's table.
		if failure, ok := errors.AsType[http2.StreamError](err); ok && (frame != nil || http2.FrameType(encoded[3]) != http2.FrameHeaders) {
			c.resetStream(failure.StreamID, failure.Code)
		} else if code, ok := errors.AsType[http2.ConnectionError](err); ok {
			c.fail(http2.ErrCode(code), "")
		} else {
			c.fail(http2.ErrCodeProtocol, "")
		}
	}
	if ready != nil && ready.isIncomplete {
		c.admitUpload(ready)
	} else if ready != nil {
		ready.isRunning, ready.hasMoreInput = true, hasMoreInput
		c.mutex.Unlock()
		ready.startHandler()
		c.mutex.Lock()
	}
}

// handleFrame returns the call, if any, whose handler can start or, if it is incomplete, that needs admitUpload.
func (c *connection) handleFrame(frame http2.Frame) (ready *Call, err error) {
	if settings, ok := frame.(*http2.SettingsFrame); ok {
		return nil, c.handleSettings(settings)
	}
	if !c.hasSettings {
		return nil, errProtocol
	}
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		c.reader.headers.reset(frame)
		return c.handleHeaderFragment(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.handleHeaderFragment(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.WindowUpdateFrame:
		return nil, c.handleWindowUpdate(frame)
	case *http2.PingFrame:
		c.handlePing(frame)
	case *http2.RSTStreamFrame:
		// HTTP/2 forbids the reset of an idle stream, but gRPC's C core sends one for
		// a call that is canceled before its headers are written. grpc-go ignores it.
		if call := c.streams.Get(frame.StreamID); call != nil {
			call.span.SetOutcome(renewalpath.Abandoned)
			c.closeStream(call)
		}
	case *http2.PriorityFrame:
		if frame.StreamDep == frame.StreamID {
			return nil, errProtocol
		}
	case *http2.PushPromiseFrame:
		return nil, errProtocol
	}
	return nil, nil
}

// findStream returns nil for a closed stream, whose frames may still be under way.
func (c *connection) findStream(id uint32) (*Call, error) {
	if id > c.lastStreamID || id%2 == 0 {
		return nil, errProtocol
	}
	return c.streams.Get(id), nil
}

func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		c.client.RecordHandshake()
		c.probe.observeRoundTrip(time.Since(c.shedding.openedAt))
		return nil
	}
	window := c.initialSendWindow
	if err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			window = int64(setting.Val)
		case http2.SettingHeaderTableSize:
			c.needsTableSizeUpdate = true
		}
		return setting.Valid()
	}); err != nil {
		return err
	}
	if increment := window - c.initialSendWindow; increment != 0 {
		c.initialSendWindow = window
		for call := range c.streams.All {
			if !c.growSendWindow(call, increment) {
				return errFlowControl
			}
		}
	}
	if !c.hasSettings && c.phase == phaseOpen {
		c.phaseDeadline = time.Time{}
	}
	c.hasSettings = true
	c.writeFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	return nil
}

func (c *connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if c.sendWindow += int64(frame.Increment); c.sendWindow > maxWindowBytes {
			return errFlowControl
		}
		return nil
	}
	call, err := c.findStream(frame.StreamID)
	if call != nil && !c.growSendWindow(call, int64(frame.Increment)) {
		return http2.StreamError{StreamID: call.id, Code: http2.ErrCodeFlowControl}
	}
	return err
}

func (c *connection) handleHeaderFragment(fragment []byte, isLast bool) (ready *Call, err error) {
	r := &c.reader
	// The frame header counts, so that empty CONTINUATION frames reach the limit too.
	if r.headers.encodedBytes += frameHeaderBytes + len(fragment); r.headers.encodedBytes > 2*maxHeaderListBytes {
		return nil, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if r.isInBlock || !isLast {
		r.block = append(r.block, fragment...)
		fragment = r.block
	}
	if r.isInBlock = !isLast; r.isInBlock {
		return nil, nil
	}
	if r.block = nil; !r.table.decodeBlock(fragment, r.headers.addField) {
		return nil, errCompression
	}
	return c.openStream(&r.headers)
}

func (c *connection) openStream(headers *requestHeaders) (ready *Call, err error) {
	id := headers.streamID
	if call := c.streams.Get(id); call != nil {
		if call.isInputEnded {
			return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeStreamClosed}
		}
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol} // gRPC requests have no trailers.
	}
	if id <= c.lastStreamID || id%2 == 0 {
		return nil, errProtocol
	}
	c.lastStreamID = id
	if !headers.isWellFormed() {
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	method, httpMethod := c.server.methods[headers.path], c.server.newHTTPMethod(headers)
	if httpMethod != nil {
		method = httpMethod
	}
	var span *renewalpath.Span
	if method != nil && headers.method == http.MethodPost {
		span = c.client.StartSpan(method.priority)
	}
	if c.phase == phaseDraining || c.callCount >= c.server.config.MaxStreams+c.extraStreamCount {
		span.End()
		return nil, http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	call := &Call{
		conn: c, id: id, method: method, span: span, metadata: headers.metadata,
		deadline: headers.deadline, usesGzip: headers.encoding == encodingGzip,
		isInputEnded: headers.endsStream, receiveWindow: streamWindowBytes, sendWindow: c.initialSendWindow,
	}
	c.streams.Add(id, call)
	c.callCount++
	c.client.SetCallCount(c.callCount)
	if httpMethod == nil {
		if refusal := headers.encodeRefusal(method != nil); refusal != nil {
			span.SetOutcome(renewalpath.Rejected)
			c.endStream(call, refusal)
			return nil, nil
		}
	}
	if err := c.chargeOverhead(call, headers.metadataBytes); err != nil {
		if headers.isGRPC() {
			c.endStream(call, call.encodeTrailers(err))
		} else {
			c.endStream(call, encodeHTTPRefusal(err))
		}
		return nil, nil
	}
	if call.method.stream != nil {
		if call.stream = newServerStream(call); call.isRenewalStream() {
			c.renewalStreamCount.Add(1)
		}
		c.extendReceiveWindow(call, 0)
		return call, nil
	}
	return c.receiveUnary(call, nil), nil
}

func (c *connection) handleData(frame *http2.DataFrame) (ready *Call, err error) {
	// The connection's window is returned on receipt, so that one stream that is
	// not being read stalls no other. The budget bounds the memory instead.
	if c.consumedWindow += int(frame.Length); c.consumedWindow >= initialConnectionWindowBytes/4 {
		c.writeWindowUpdate(0, c.consumedWindow)
		c.consumedWindow = 0
	}
	call, err := c.findStream(frame.StreamID)
	if call == nil {
		return nil, err
	}
	if call.isInputEnded {
		return nil, http2.StreamError{StreamID: call.id, Code: http2.ErrCodeStreamClosed}
	}
	if call.receiveWindow -= int(frame.Length); call.receiveWindow < 0 {
		return nil, http2.StreamError{StreamID: call.id, Code: http2.ErrCodeFlowControl}
	}
	call.isInputEnded = frame.StreamEnded()
	data := frame.Data()
	call.memory.movedBytes += len(data)
	if call.stream == nil {
		return c.receiveUnary(call, data), nil
	}
	if !c.bufferInput(call, data) {
		c.reclaimCall(call)
	}
	wakeup.Notify(call.stream.readable)
	return nil, nil
}

// bufferInput reports false if the budget has no memory for data.
func (c *connection) bufferInput(call *Call, data []byte) bool {
	if length := len(call.input) + len(data); length > cap(call.input) {
		capacity := len(call.input) + length // append would copy a large message five times.
		if messageLength, _ := getMessageLength(call.input, call.getMaxMessageBytes()); length <= messageLength {
			capacity = min(capacity, messageLength)
		}
		if !c.chargeInput(call, capacity) {
			return false
		}
		call.input = append(make([]byte, 0, capacity), call.input...)
	}
	call.input = append(call.input, data...)
	return true
}

// receiveUnary returns call once its request is complete, and before that if it needs admitUpload.
func (c *connection) receiveUnary(call *Call, data []byte) (ready *Call) {
	// An AsyncHandler returns before the framer's buffer is reused.
	if len(call.input) > 0 || !call.isInputEnded || call.method.async == nil {
		if !c.bufferInput(call, data) {
			c.endStream(call, call.encodeTrailers(c.getRequestRefusal(call)))
			return nil
		}
		data = call.input
	}
	length, err := getMessageLength(data, call.getMaxMessageBytes())
	if err == nil && (len(data) > length || len(data) < length && call.isInputEnded) {
		err = status.Error(codes.Internal, "grpc: a unary call needs exactly one request message")
	}
	if err != nil {
		call.span.SetOutcome(renewalpath.Rejected)
	} else if call.isInputEnded && !c.chargeRequest(call, length) {
		err = c.getRequestRefusal(call)
	}
	switch {
	case err != nil:
		c.endStream(call, call.encodeTrailers(err))
	case call.isInputEnded:
		call.request, call.input = data, nil
		c.setIncomplete(call, false)
		return call
	default:
		if c.setIncomplete(call, true); c.requestRemainder(call, length) {
			return call
		}
	}
	return nil
}

// getAllowedBytes returns the input that call has, and that its client may still send.
func (c *connection) getAllowedBytes(call *Call) int {
	return len(call.input) + call.receiveWindow - c.uploads.withheldBytes
}

// extendReceiveWindow lets the client send up to streamWindowBytes ahead of the
// handler, or the whole of a larger message of messageLength bytes. It adds one byte
// to that, because some clients send no frame without a window, not even an empty one that ends the stream.
func (c *connection) extendReceiveWindow(call *Call, messageLength int) {
	allowed := c.getAllowedBytes(call)
	increment := max(streamWindowBytes, messageLength+1) - allowed
	if !call.isInputEnded && (increment >= streamWindowBytes/4 || allowed <= messageLength) {
		call.receiveWindow += increment
		c.writeWindowUpdate(call.id, increment)
	}
}
