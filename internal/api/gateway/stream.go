package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const maxRetainedBufferBytes = 8 << 10

// httpStream is a grpc.ServerStream on one HTTP exchange. The request body is
// a sequence of JSON objects, and the response has one {"result":…} per line.
type httpStream struct {
	ctx     context.Context
	gateway *Gateway
	route   route
	*transfer

	// A handler may leave goroutines in RecvMsg or SendMsg when it returns, but
	// net/http forbids the use of an exchange after ServeHTTP.
	receiveMutex sync.Mutex // Guards the next three fields.
	body         io.LimitedReader
	decoder      *json.Decoder
	receiveErr   error
	sendMutex    sync.Mutex // Guards the next three fields.
	hasSent      bool
	isInMessage  bool
	isFinished   bool
}

// MessagePart is a piece of a stream's response that is too large to hold in
// memory at once. Each piece adds elements to the message's last field.
type MessagePart interface {
	// GetMessageLength is 0 for a piece that continues a message.
	GetMessageLength() int
	// IsLastPart is true for a piece that ends a message, and for a whole message.
	IsLastPart() bool
}

func (g *Gateway) serveStream(ctx context.Context, transfer *transfer, target route) {
	writer := transfer.writer
	stream := &httpStream{ctx: ctx, gateway: g, route: target, transfer: transfer, body: io.LimitedReader{R: transfer}}
	stream.decoder = json.NewDecoder(&stream.body)
	var err error
	if target.stream.ClientStreams {
		// Full duplex needs "close": net/http panics on a connection that it reuses
		// after an unread body, and finishReceiving makes the connection unusable.
		writer.Header().Set("Connection", "close")
		err = stream.controller.EnableFullDuplex()
		transfer.keepsMessagesWhole = true
	}
	if err == nil {
		writer.Header().Set("Content-Type", contentType)
		err = target.stream.Handler(target.service, stream)
	}
	stream.finishSending(err)
	stream.finishReceiving()
}

func (s *httpStream) finishSending(err error) {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.isFinished = true
	if err == nil {
		return
	}
	if s.isInMessage {
		// No valid JSON can follow, and a completed message would pass for the whole revision. So the response breaks off.
		_ = s.controller.SetWriteDeadline(time.Now())
		return
	}
	body := newStreamErrorBody(status.Convert(err))
	if s.hasSent {
		_ = json.NewEncoder(s.writer).Encode(body) // An error cannot reach a client that is gone.
	} else {
		WriteJSON(s.writer, body.Error.HTTPCode, body)
	}
}

func (s *httpStream) finishReceiving() {
	if s.route.stream.ClientStreams {
		// Interrupts RecvMsg, and net/http's wait for the rest of the body.
		_ = s.controller.SetReadDeadline(time.Now())
	}
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	s.receiveErr = io.EOF
}

func (s *httpStream) RecvMsg(message any) error {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if s.receiveErr != nil {
		return s.receiveErr
	}
	if !s.route.stream.ClientStreams {
		s.receiveErr = io.EOF
		return s.gateway.readBody(s.ctx, s.transfer, message)
	}
	s.body.N = s.gateway.maxMessageBytes
	var text json.RawMessage
	err := s.decoder.Decode(&text)
	s.endMessage()
	switch {
	case err == nil:
		s.receiveErr = s.gateway.decodeWithinBudget(s.ctx, s.transfer, text, message)
		if len(text) > maxRetainedBufferBytes {
			// A new decoder drops the buffer, which has grown to the size of the message.
			buffered, _ := io.ReadAll(s.decoder.Buffered()) // It is in memory.
			s.body.R = io.MultiReader(bytes.NewReader(buffered), s.body.R)
			s.decoder = json.NewDecoder(&s.body)
		}
		s.releaseInput()
	case errors.Is(err, errNoMemory):
		s.receiveErr = errNoMemory
	case s.body.N == 0:
		s.receiveErr = rpctypes.ErrGRPCRequestTooLarge
	case errors.Is(err, io.EOF):
		s.receiveErr = io.EOF
	default:
		s.receiveErr = status.Errorf(codes.InvalidArgument, "invalid JSON request: %v", err)
	}
	return s.receiveErr
}

func (s *httpStream) SendMsg(message any) error {
	text, err := s.gateway.encodeResponse(s.ctx, s.transfer, message, s.route.responseType)
	if err != nil {
		return err
	}
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if s.isFinished {
		return io.ErrClosedPipe
	}
	s.hasSent = true
	prefix, suffix := `{"result":`, "}\n"
	if part, ok := message.(MessagePart); ok {
		if part.GetMessageLength() == 0 {
			prefix, text = ",", text[bytes.IndexByte(text, '[')+1:]
		}
		if s.isInMessage = !part.IsLastPart(); s.isInMessage {
			suffix, text = "", bytes.TrimSuffix(text, []byte("]}"))
		}
	}
	if err := s.write(slices.Concat([]byte(prefix), text, []byte(suffix))); err != nil {
		return err
	}
	return s.controller.Flush()
}

func (s *httpStream) Context() context.Context { return s.ctx }

// The gateway does not forward response metadata.
func (*httpStream) SetHeader(metadata.MD) error  { return nil }
func (*httpStream) SendHeader(metadata.MD) error { return nil }
func (*httpStream) SetTrailer(metadata.MD)       {}
