package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

// messagePrefixSize covers a message's compression flag and length.
const messagePrefixSize = 5

// Header is an entry of a call's metadata. One with an empty Value is not sent.
type Header = hpack.HeaderField

// Decoder is a response that decodes itself. data is valid until the call returns or the stream's next Receive.
type Decoder interface {
	Decode(data []byte) error
}

// Handler takes the responses of a call. Its methods run under the connection's mutex, so they neither block nor use the connection.
type Handler interface {
	// HandleMessage must not retain data. Its error ends the call.
	HandleMessage(data []byte) error
	// HandleEnd is the last call. err is nil after the status OK.
	HandleEnd(err error)
}

var errMessageCount = status.Error(codes.Internal, "the response is not exactly one message")

// Stream is one call. One goroutine may send while another receives.
type Stream struct {
	conn     *Conn
	isUnary  bool
	deadline time.Time
	wakeup   chan struct{}
	encoded  []byte // the sender's
	// unread is the end of taken that the receiver has not decoded.
	taken, unread []byte

	// The connection's mutex guards the remaining fields.
	id                uint32
	sendWindow        int
	isRequestComplete bool
	input             []byte
	// handler, unless nil, has taken messageCount messages. input then holds only the start of one.
	handler      Handler
	messageCount int
	// receivedBytes have been received since the last update of the stream's window.
	receivedBytes uint32
	// outcome is nil until the stream ends, and io.EOF after the status OK.
	outcome error
}

var unaryStreams = sync.Pool{New: func() any { return &Stream{wakeup: make(chan struct{}, 1)} }}

// Call sends a unary request and waits for its response. Every error is a gRPC status.
func (c *Conn) Call(ctx context.Context, method string, deadline time.Time, request, response proto.Message, metadata ...Header) error {
	s := unaryStreams.Get().(*Stream)
	*s = Stream{conn: c, isUnary: true, deadline: deadline, wakeup: s.wakeup, encoded: s.encoded, input: s.input[:0], taken: s.taken}
	stopWatching := func() bool { return true }
	if ctx.Done() != nil {
		stopWatching = s.cancelWith(ctx)
	}
	err := s.exchangeMessages(method, request, response, metadata)
	if stopWatching() && max(cap(s.encoded), cap(s.input), cap(s.taken)) <= maxRetainedSize {
		unaryStreams.Put(s)
	}
	return err
}

func (s *Stream) exchangeMessages(method string, request, response proto.Message, metadata []Header) error {
	if err := s.encodeMessage(request); err != nil {
		return err
	}
	s.conn.mutex.Lock()
	s.writeHeaders(method, metadata)
	s.writeMessage()
	s.conn.flushAndUnlock()

	var outcome error
	for outcome == nil {
		outcome = s.takeInput()
	}
	if !errors.Is(outcome, io.EOF) {
		return outcome
	}
	if isDecoded, err := s.decodeMessage(response); err != nil || isDecoded && len(s.unread) == 0 {
		return err
	}
	return errMessageCount
}

// StartCall is Call without a wait. It reports false, and sends nothing, if the request cannot be sent at once.
func (c *Conn) StartCall(method string, deadline time.Time, request proto.Message, handler Handler, metadata ...Header) (isStarted bool) {
	// The pooled stream only lends its buffer, because the call outlasts this function.
	encoder := unaryStreams.Get().(*Stream)
	defer unaryStreams.Put(encoder)
	if encoder.encodeMessage(request) != nil {
		return false
	}
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if c.isDone || uint32(c.streams.Len()) >= c.maxStreamCount || len(encoder.encoded) > min(c.sendWindow, c.streamSendWindow) {
		return false
	}
	s := &Stream{conn: c, isUnary: true, deadline: deadline, encoded: encoder.encoded, handler: handler}
	s.writeHeaders(method, metadata)
	s.writeMessage()
	s.encoded = nil
	return true
}

// OpenStream starts a streaming call, which lasts until ctx ends. deadline
// bounds only the wait for the server's limit on concurrent streams.
func (c *Conn) OpenStream(ctx context.Context, method string, deadline time.Time, metadata ...Header) (*Stream, error) {
	s := &Stream{conn: c, deadline: deadline, wakeup: make(chan struct{}, 1)}
	s.cancelWith(ctx)
	c.mutex.Lock()
	s.writeHeaders(method, metadata)
	err := s.outcome
	c.flushAndUnlock()
	return s, err
}

// Send waits for the send window. Its messages share a write, as consecutive ones do in grpc-go. After an error, Receive returns the same one.
func (s *Stream) Send(messages ...proto.Message) error {
	s.conn.mutex.Lock()
	defer s.conn.flushAndUnlock()
	for _, message := range messages {
		if err := s.encodeMessage(message); err != nil {
			return err
		}
		s.writeMessage()
	}
	return s.outcome
}

// Receive waits for the next message. It returns io.EOF after the status OK.
func (s *Stream) Receive(message proto.Message) error {
	for outcome := error(nil); ; outcome = s.takeInput() {
		if isDecoded, err := s.decodeMessage(message); isDecoded || err != nil {
			return err
		}
		if outcome != nil {
			return outcome
		}
	}
}

// messageHandler is the Handler of Consume.
type messageHandler func(data []byte) error

func (h messageHandler) HandleMessage(data []byte) error { return h(data) }

func (messageHandler) HandleEnd(error) {}

// Consume replaces Receive. It passes each message to handle, as to a Handler, until the stream ends.
func (s *Stream) Consume(handle func(data []byte) error) error {
	c := s.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.handler = messageHandler(handle)
	for s.handleInput(nil); s.outcome == nil; c.mutex.Lock() {
		c.flushAndUnlock()
		<-s.wakeup
	}
	c.flush()
	return s.outcome
}

// handleInput passes the messages that data completes to the handler. It needs the mutex.
func (s *Stream) handleInput(data []byte) {
	if len(s.input) > 0 {
		s.input = append(s.input, data...)
		data = s.input
	}
	for rest := data; ; s.messageCount++ {
		message, err := cutMessage(&rest)
		if message != nil {
			err = s.handler.HandleMessage(message)
		}
		if err != nil {
			s.conn.resetStream(s, status.Errorf(codes.Internal, "handle the response: %v", err))
			return
		}
		if message == nil {
			if len(rest) < len(data) || len(s.input) == 0 {
				s.input = append(s.input[:0], rest...)
			}
			s.replenishWindow()
			return
		}
	}
}

// cutMessage removes the first message from input, and returns nil if that is incomplete.
func cutMessage(input *[]byte) (message []byte, err error) {
	data := *input
	if len(data) < messagePrefixSize {
		return nil, nil
	}
	if data[0] != 0 {
		return nil, status.Error(codes.Internal, "the response is compressed")
	}
	if end := messagePrefixSize + int(binary.BigEndian.Uint32(data[1:])); len(data) >= end {
		message, *input = data[messagePrefixSize:end], data[end:]
	}
	return message, nil
}

func (s *Stream) cancelWith(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() {
		s.conn.mutex.Lock()
		defer s.conn.flushAndUnlock()
		s.conn.resetStream(s, status.FromContextError(ctx.Err()).Err())
	})
}

func (s *Stream) encodeMessage(message proto.Message) (err error) {
	s.encoded, err = proto.MarshalOptions{}.MarshalAppend(append(s.encoded[:0], make([]byte, messagePrefixSize)...), message)
	if err != nil {
		return status.Errorf(codes.Internal, "encode the request: %v", err)
	}
	binary.BigEndian.PutUint32(s.encoded[1:], uint32(len(s.encoded)-messagePrefixSize))
	return nil
}

// decodeMessage reports false if unread holds no whole message.
func (s *Stream) decodeMessage(message proto.Message) (bool, error) {
	data, err := cutMessage(&s.unread)
	if data == nil {
		return false, err
	}
	if decoder, ok := message.(Decoder); ok {
		err = decoder.Decode(data)
	} else {
		err = proto.Unmarshal(data, message)
	}
	if err != nil {
		return false, status.Errorf(codes.Internal, "decode the response: %v", err)
	}
	return true, nil
}

// writeHeaders opens the stream or sets its outcome. It needs the mutex, and may release it meanwhile.
func (s *Stream) writeHeaders(method string, metadata []Header) {
	c := s.conn
	timeout := time.Until(s.deadline)
	for ; s.outcome == nil && !c.isDone && timeout > 0 && uint32(c.streams.Len()) >= c.maxStreamCount; timeout = time.Until(s.deadline) {
		c.scheduleExpiry(s.deadline)
		c.changed.Wait()
	}
	if timeout <= 0 {
		c.endStream(s, errTimeout)
	} else if c.isDone {
		c.endStream(s, ErrNotProcessed)
	}
	if s.outcome != nil {
		return
	}
	s.id, s.sendWindow = c.nextStreamID, c.streamSendWindow
	c.streams.Add(s.id, s)
	if c.nextStreamID += 2; c.nextStreamID > maxStreamID {
		c.stopAccepting()
	}

	w := c.getWriter()
	block := c.encoder.startBlock(w.headerBlock[:0])
	writeField := func(name, value string) { block = c.encoder.appendField(block, name, value) }
	writeField(":scheme", c.scheme)
	writeField(":path", method)
	writeField(":authority", c.authority)
	writeField("content-type", "application/grpc")
	writeField("user-agent", "tailrace-bench")
	writeField("te", "trailers")
	if s.isUnary {
		writeField("grpc-timeout", formatTimeout(timeout))
		c.scheduleExpiry(s.deadline)
	}
	for _, header := range metadata {
		writeField(header.Name, header.Value)
	}
	w.headerBlock = block
	size := min(len(block), maxFrameSize)
	_ = w.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, EndHeaders: size == len(block), BlockFragment: block[:size]})
	for block = block[size:]; len(block) > 0; block = block[size:] {
		size = min(len(block), maxFrameSize)
		_ = w.WriteContinuation(s.id, size == len(block), block[:size])
	}
}

// formatTimeout rounds up to at most the 8 digits that gRPC allows.
func formatTimeout(timeout time.Duration) string {
	if timeout < 99*time.Second {
		return strconv.FormatInt(timeout.Microseconds()+1, 10) + "u"
	}
	return strconv.FormatInt(min(int64(timeout.Seconds())+1, 99_999_999), 10) + "S"
}

// writeMessage writes encoded, unless the stream ends first. It needs the mutex, and may release it meanwhile.
func (s *Stream) writeMessage() {
	c := s.conn
	for remaining := s.encoded; len(remaining) > 0 && s.outcome == nil; {
		size := min(len(remaining), maxFrameSize, s.sendWindow, c.sendWindow)
		if size <= 0 {
			if c.flush(); s.outcome == nil {
				c.changed.Wait()
			}
			continue
		}
		s.isRequestComplete = s.isUnary && size == len(remaining)
		_ = c.getWriter().WriteData(s.id, s.isRequestComplete, remaining[:size])
		remaining, s.sendWindow, c.sendWindow = remaining[size:], s.sendWindow-size, c.sendWindow-size
	}
}

// takeInput waits for input or the end of the stream, appends the input to
// unread and returns the outcome. Only taken input replenishes the window, so
// a receiver that is behind slows the server down.
func (s *Stream) takeInput() error {
	c := s.conn
	c.mutex.Lock()
	defer c.flushAndUnlock()
	for len(s.input) == 0 && s.outcome == nil {
		c.mutex.Unlock()
		<-s.wakeup
		c.mutex.Lock()
	}
	if len(s.unread) == 0 {
		s.taken, s.input = s.input, s.taken
	} else {
		if len(s.unread) < len(s.taken) {
			s.taken = append(s.taken[:0], s.unread...)
		}
		s.taken = append(s.taken, s.input...)
	}
	s.unread, s.input = s.taken, s.input[:0]
	s.replenishWindow()
	return s.outcome
}

// replenishWindow needs the mutex.
func (s *Stream) replenishWindow() {
	if s.receivedBytes >= windowUpdateSize && s.outcome == nil {
		_ = s.conn.getWriter().WriteWindowUpdate(s.id, s.receivedBytes)
		s.receivedBytes = 0
	}
}

func (s *Stream) wakeReceiver() { wakeup.Notify(s.wakeup) }

// getHandlerResult returns the argument of HandleEnd.
func (s *Stream) getHandlerResult() error {
	switch {
	case !errors.Is(s.outcome, io.EOF):
		return s.outcome
	case s.isUnary && (s.messageCount != 1 || len(s.input) > 0):
		return errMessageCount
	}
	return nil
}

// endStream needs the mutex. The first outcome stays.
func (c *Conn) endStream(s *Stream, outcome error) {
	if s.outcome == nil {
		s.outcome = outcome
		c.streams.Remove(s.id)
		if s.wakeReceiver(); s.handler != nil {
			s.handler.HandleEnd(s.getHandlerResult())
		}
		c.changed.Broadcast()
	}
}

// resetStream is endStream for a stream that the server may still consider open.
func (c *Conn) resetStream(s *Stream, outcome error) {
	if s.outcome == nil && s.id != 0 {
		_ = c.getWriter().WriteRSTStream(s.id, http2.ErrCodeCancel)
	}
	c.endStream(s, outcome)
}
