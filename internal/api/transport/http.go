package transport

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

// httpFieldNames are the request headers that Config.HTTPHandler sees, beside
// Config.MetadataKeys with and without httpMetadataPrefix.
var httpFieldNames = []string{"accept", "accept-encoding", "origin", "sec-fetch-site"}

const httpMetadataPrefix = "grpc-metadata-"

func (h *requestHeaders) isGRPC() bool { return strings.HasPrefix(h.contentType, grpcContentType) }

func (h *requestHeaders) isHTTPField(name string) bool {
	if h.isGRPC() {
		return false
	}
	key, hasPrefix := strings.CutPrefix(name, httpMetadataPrefix)
	return slices.Contains(httpFieldNames, name) || hasPrefix && slices.Contains(h.metadataKeys, key)
}

// encodeHTTPRefusal returns the whole response to a request that is not gRPC, whose client takes status 200 for a success.
func encodeHTTPRefusal(err error) []byte {
	return appendStatus(appendField(nil, ":status", strconv.Itoa(runtime.HTTPStatusFromCode(status.Code(err)))), err)
}

// newHTTPMethod returns the method of a request that is not gRPC, or nil if Config.HTTPHandler cannot serve it.
// A proxy sends such requests, like health checks, on the same connections as gRPC.
func (s *Server) newHTTPMethod(h *requestHeaders) *method {
	if s.config.HTTPHandler == nil || h.isGRPC() || h.listBytes > maxHeaderListBytes || h.hasExcessMetadata || h.invalidField != "" {
		return nil
	}
	target, err := url.ParseRequestURI(h.path)
	if err != nil {
		return nil
	}
	h.metadataBytes += len(h.path) + len(h.authority) + len(h.method)
	request := &http.Request{
		Method: h.method, URL: target, RequestURI: h.path, Host: h.authority, Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}, ContentLength: -1,
	}
	for _, field := range h.metadata {
		request.Header.Add(field.key, field.value)
	}
	return &method{priority: s.config.PriorityByPath[target.Path], stream: func(_ any, stream grpc.ServerStream) error {
		(&httpExchange{serverStream: stream.(*serverStream), header: http.Header{}, omitsBody: request.Method == http.MethodHead}).serve(s.config.HTTPHandler, request)
		return nil
	}}
}

// httpExchange is the request body and the http.ResponseWriter of a stream. It supports http.ResponseController.
type httpExchange struct {
	*serverStream
	header    http.Header
	omitsBody bool
	// The deadlines are nil or zero if there is none.
	readDeadline, writeDeadline atomic.Pointer[time.Time]
}

// httpContext hides the Call, because the handler passes its own metadata on.
type httpContext struct{ context.Context }

func (c httpContext) Value(key any) any {
	if _, isCallKey := key.(callKey); isCallKey {
		return nil
	}
	return c.Context.Value(key)
}

func (e *httpExchange) serve(handler http.Handler, request *http.Request) {
	remote, _ := peer.FromContext(e.ctx)
	request.RemoteAddr, request.Body = remote.Addr.String(), io.NopCloser(e)
	if info, usesTLS := remote.AuthInfo.(credentials.TLSInfo); usesTLS {
		request.TLS = &info.State
	}
	handler.ServeHTTP(e, request.WithContext(context.WithValue(httpContext{e.ctx}, http.LocalAddrContextKey, remote.LocalAddr)))
	e.WriteHeader(http.StatusOK)
	// As in net/http, a response whose deadline has passed must not look complete.
	deadline := e.writeDeadline.Load()
	isAborted := deadline != nil && !deadline.IsZero() && !time.Now().Before(*deadline)

	call, conn := e.call, e.call.conn
	conn.mutex.Lock()
	defer conn.unlockAndScheduleFlush()
	if err := e.waitForBacklog(1); call.isClosed.Load() {
		return
	} else if err != nil || isAborted {
		conn.resetStream(call.id, http2.ErrCodeCancel)
		return
	}
	conn.writeFrameHeader(http2.FrameData, http2.FlagDataEndStream, call.id, 0)
	if call.isInputEnded {
		conn.closeStream(call)
	} else {
		conn.resetStream(call.id, http2.ErrCodeNo)
	}
}

// waitUntil releases conn.mutex while condition is false. signal follows each change of it, or of deadline.
func (e *httpExchange) waitUntil(signal chan struct{}, deadline *atomic.Pointer[time.Time], condition func() bool) error {
	for !e.call.isClosed.Load() {
		if condition() {
			return nil
		}
		var expiry <-chan time.Time
		if end := deadline.Load(); end != nil && !end.IsZero() {
			if !time.Now().Before(*end) {
				return os.ErrDeadlineExceeded
			}
			expiry = time.After(time.Until(*end))
		}
		e.call.conn.unlockAndScheduleFlush()
		select {
		case <-signal:
		case <-expiry:
		case <-e.ctx.Done():
		}
		if e.call.conn.mutex.Lock(); e.ctx.Err() != nil && !condition() {
			return e.ctx.Err()
		}
	}
	return errStreamClosed
}

var errStreamClosed = errors.New("the HTTP/2 stream is closed")

func (e *httpExchange) waitForBacklog(limitBytes int) error {
	return e.waitUntil(e.writable, &e.writeDeadline, func() bool { return e.call.getBacklogBytes() < limitBytes })
}

func (e *httpExchange) Read(buffer []byte) (int, error) {
	call, conn := e.call, e.call.conn
	conn.mutex.Lock()
	defer conn.unlockAndScheduleFlush()
	if err := e.waitUntil(e.readable, &e.readDeadline, func() bool { return len(call.input) > 0 || call.isInputEnded }); err != nil {
		return 0, err
	}
	if len(call.input) == 0 {
		return 0, io.EOF
	}
	count := copy(buffer, call.input)
	if call.input = call.input[count:]; len(call.input) == 0 {
		call.input = nil
		conn.chargeInput(call, 0)
	}
	conn.extendReceiveWindow(call, 0)
	return count, nil
}

func (e *httpExchange) Header() http.Header { return e.header }

func (e *httpExchange) WriteHeader(statusCode int) {
	call, conn := e.call, e.call.conn
	conn.mutex.Lock()
	defer conn.unlockAndScheduleFlush()
	if call.hasSentHeaders || call.isClosed.Load() {
		return
	}
	e.header.Del("Connection") // HTTP/2 forbids it.
	block := appendField(nil, ":status", strconv.Itoa(statusCode))
	for name, values := range e.header {
		for _, value := range values {
			block = appendField(block, strings.ToLower(name), value)
		}
	}
	conn.writeHeaderBlock(call.id, 0, block)
	call.hasSentHeaders = true
}

func (e *httpExchange) Write(data []byte) (int, error) {
	if e.WriteHeader(http.StatusOK); e.omitsBody {
		return len(data), nil
	}
	conn := e.call.conn
	conn.mutex.Lock()
	defer conn.unlockAndScheduleFlush()
	for offset := 0; offset < len(data); offset += maxFrameBytes {
		if err := e.waitForBacklog(maxBacklogBytes); err != nil {
			return offset, err
		}
		scratch := scratchPool.Get().(*[maxFrameBytes]byte)
		conn.writeMessage(e.call, outgoingMessage{scratch: scratch, head: scratch[:copy(scratch[:], data[offset:])]})
	}
	return len(data), nil
}

// Flush only needs to send the headers, because Write buffers nothing.
func (e *httpExchange) Flush() { e.WriteHeader(http.StatusOK) }

func (*httpExchange) EnableFullDuplex() error { return nil }

func (e *httpExchange) SetReadDeadline(deadline time.Time) error {
	e.readDeadline.Store(&deadline)
	wakeup.Notify(e.readable)
	return nil
}

func (e *httpExchange) SetWriteDeadline(deadline time.Time) error {
	e.writeDeadline.Store(&deadline)
	wakeup.Notify(e.writable)
	return nil
}
