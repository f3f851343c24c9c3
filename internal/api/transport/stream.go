package transport

import (
	"context"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// maxBacklogBytes is the size of a stream's backlog at which SendMsg waits.
const maxBacklogBytes = 64 << 10

var (
	errHeadersSent      = status.Error(codes.Internal, "grpc: the response headers were already sent")
	errTruncatedMessage = status.Error(codes.Internal, "grpc: the request stream ended inside a message")
)

// serverStream implements grpc.ServerStream. One goroutine may send while another receives.
type serverStream struct {
	call *Call
	// ctx also ends when the handler returns.
	ctx context.Context
	// readable and writable wake RecvMsg and SendMsg.
	readable, writable chan struct{}
	// headers and trailers are encoded metadata. conn.mutex guards them.
	headers, trailers []byte
	// holdsSpan is set from a message until RecvMsg finds no further one.
	holdsSpan bool
}

func newServerStream(call *Call) *serverStream {
	return &serverStream{call: call, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
}

func (s *serverStream) run() {
	var cancel context.CancelFunc
	s.ctx, cancel = context.WithCancel(s.call)
	err := s.call.method.stream(s.call.method.service, s)
	cancel()
	s.call.Finish(nil, err)
}

func (s *serverStream) Context() context.Context { return s.ctx }

func (s *serverStream) getContextError() error {
	if err := s.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	return nil
}

func (s *serverStream) waitFor(signal chan struct{}) {
	select {
	case <-signal:
	case <-s.ctx.Done():
	}
}

// SendMsg queues message, and then waits while the stream's backlog is large.
func (s *serverStream) SendMsg(message any) error {
	call, conn := s.call, s.call.conn
	if err := s.getContextError(); err != nil {
		return err
	}
	encoded, err := encodeMessage(conn.server.config.Codec, message)
	if err != nil {
		return err
	}
	joinable, canJoin := message.(JoinableMessage)
	canJoin = canJoin && joinable.CanJoin()
	conn.mutex.Lock()
	startLength := conn.getOutputLength()
	if conn.writeMessage(call, encoded); canJoin {
		conn.markJoinable(startLength)
	}
	call.runAfterEncoding()
	for call.getBacklogBytes() >= maxBacklogBytes && s.ctx.Err() == nil {
		conn.unlockAndScheduleFlush()
		s.waitFor(s.writable)
		conn.mutex.Lock()
	}
	conn.unlockAndScheduleFlush()
	return s.getContextError()
}

func (s *serverStream) RecvMsg(message any) error {
	for {
		encoded, err := s.takeMessage()
		if s.setSpanHold(encoded != nil); err != nil {
			return err
		}
		if encoded != nil {
			return s.call.decodeMessage(encoded, message)
		}
		s.waitFor(s.readable)
	}
}

// setSpanHold counts a backlog of requests as one delay, also while the handler takes a part of it now and then.
func (s *serverStream) setSpanHold(holdsSpan bool) {
	switch {
	case holdsSpan == s.holdsSpan:
	case holdsSpan:
		s.call.span.Hold()
	default:
		s.call.span.Release(1)
	}
	s.holdsSpan = holdsSpan
}

// takeMessage returns nil if the next message is incomplete.
func (s *serverStream) takeMessage() (encoded []byte, err error) {
	call, conn := s.call, s.call.conn
	conn.mutex.Lock()
	defer conn.unlockAndScheduleFlush()
	if err := s.getContextError(); err != nil {
		return nil, err
	}
	if call.input == nil {
		conn.chargeInput(call, 0) // The handler has held the previous message until now.
	}
	length, err := getMessageLength(call.input, call.getMaxMessageBytes())
	switch {
	case err != nil:
		return nil, err
	case length <= len(call.input):
		encoded, call.input = call.input[:length], call.input[length:]
		if len(call.input) == 0 {
			call.input = nil
		}
		length = 0
	case call.isInputEnded && len(call.input) == 0:
		return nil, io.EOF
	case call.isInputEnded:
		return nil, errTruncatedMessage
	}
	conn.extendReceiveWindow(call, length)
	return encoded, nil
}

func (s *serverStream) SetHeader(fields metadata.MD) error {
	s.call.conn.mutex.Lock()
	defer s.call.conn.mutex.Unlock()
	if s.call.hasSentHeaders {
		return errHeadersSent
	}
	s.headers = appendMetadata(s.headers, fields)
	return nil
}

func (s *serverStream) SendHeader(fields metadata.MD) error {
	if err := s.SetHeader(fields); err != nil {
		return err
	}
	s.call.conn.mutex.Lock()
	defer s.call.conn.unlockAndScheduleFlush()
	if err := s.getContextError(); err != nil {
		return err
	}
	s.call.conn.writeResponseHeaders(s.call)
	return nil
}

func (s *serverStream) SetTrailer(fields metadata.MD) {
	s.call.conn.mutex.Lock()
	defer s.call.conn.mutex.Unlock()
	s.trailers = appendMetadata(s.trailers, fields)
}
