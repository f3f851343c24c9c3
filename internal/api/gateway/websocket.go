package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/nilvane/tailrace/internal/base/renewalpath"
)

const (
	// A browser cannot set headers on a WebSocket, so etcd also takes the token from a subprotocol or a cookie.
	tokenProtocol   = "Bearer"
	tokenCookieName = "token"
	closeTimeout    = time.Second
	copyBufferBytes = 4 << 10
)

// upgrader leaves the origin to AccessControl.
var upgrader = websocket.Upgrader{Subprotocols: []string{tokenProtocol}, CheckOrigin: func(*http.Request) bool { return true }}

// serveWebSocket serves a call as a POST whose body is the client's messages. Each line of the response is a message.
func (g *Gateway) serveWebSocket(writer http.ResponseWriter, request *http.Request, target route) {
	if cookie, err := request.Cookie(tokenCookieName); err == nil {
		request.Header.Set("Authorization", cookie.Value)
	} else if protocols := websocket.Subprotocols(request); len(protocols) == 2 && protocols[0] == tokenProtocol {
		request.Header.Set("Authorization", protocols[1])
	}
	conn, err := upgrader.Upgrade(writer, request, nil)
	if err != nil {
		renewalpath.GetSpan(request.Context()).SetOutcome(renewalpath.Rejected)
		return // Upgrade has answered.
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	body, bodyWriter := io.Pipe()
	// Empty messages and control frames take time too, and never reach the decoder.
	var framePacer pacer
	paceFrame := func() { g.paceMessage(ctx, &framePacer, 0) }
	answerPing := conn.PingHandler()
	conn.SetPingHandler(func(data string) error { paceFrame(); return answerPing(data) })
	conn.SetPongHandler(func(string) error { paceFrame(); return nil })
	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		bodyWriter.CloseWithError(copyMessages(conn, bodyWriter, target.stream.ClientStreams, paceFrame))
	})
	exchange := &webSocketExchange{conn: conn, header: http.Header{}, bodyWriter: bodyWriter}
	request = request.WithContext(ctx)
	request.Body = body
	g.serveCall(exchange, request, target)

	// The errors below cannot reach a client that is gone. The reader ends with the client's answer, or at the deadline.
	_ = exchange.SetReadDeadline(time.Time{})
	if target.unary != nil { // A stream's message without a line break is incomplete.
		_ = exchange.finishMessage()
	}
	closeCode := websocket.CloseNormalClosure
	if exchange.message != nil {
		closeCode = websocket.CloseInternalServerErr
	}
	body.Close()
	deadline := time.Now().Add(closeTimeout)
	_ = conn.WriteControl(websocket.CloseMessage, websocket.FormatCloseMessage(closeCode, ""), deadline)
	_ = conn.NetConn().SetReadDeadline(deadline)
	reader.Wait()
	conn.Close()
}

// copyMessages returns when the connection ends. Unless isStream is set, the first message is the whole body.
func copyMessages(conn *websocket.Conn, body *io.PipeWriter, isStream bool, paceFrame func()) error {
	buffer := make([]byte, copyBufferBytes)
	for {
		paceFrame()
		_, message, err := conn.NextReader()
		if err != nil {
			return err
		}
		// NextReader repeats an error of the connection, and skips what a closed body has not taken.
		_, _ = io.CopyBuffer(body, message, buffer)
		_, _ = io.WriteString(body, "\n")
		if !isStream {
			body.Close()
		}
	}
}

// webSocketExchange is an http.ResponseWriter that supports http.ResponseController. It drops the status and the headers.
type webSocketExchange struct {
	conn       *websocket.Conn
	header     http.Header
	bodyWriter *io.PipeWriter
	// message is nil between lines.
	message io.WriteCloser

	mutex     sync.Mutex
	readTimer *time.Timer
}

func (e *webSocketExchange) Header() http.Header   { return e.header }
func (*webSocketExchange) WriteHeader(int)         {}
func (*webSocketExchange) Flush()                  {}
func (*webSocketExchange) EnableFullDuplex() error { return nil }

// Write expects a line break only at the end of data.
func (e *webSocketExchange) Write(data []byte) (_ int, err error) {
	if e.message == nil {
		if e.message, err = e.conn.NextWriter(websocket.TextMessage); err != nil {
			return 0, err
		}
	}
	text, endsLine := bytes.CutSuffix(data, []byte("\n"))
	if _, err = e.message.Write(text); err == nil && endsLine {
		err = e.finishMessage()
	}
	return len(data), err
}

func (e *webSocketExchange) finishMessage() (err error) {
	if e.message != nil {
		err, e.message = e.message.Close(), nil
	}
	return err
}

func (e *webSocketExchange) SetReadDeadline(deadline time.Time) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.readTimer != nil {
		e.readTimer.Stop()
	}
	if !deadline.IsZero() {
		e.readTimer = time.AfterFunc(time.Until(deadline), func() { e.bodyWriter.CloseWithError(os.ErrDeadlineExceeded) })
	}
	return nil
}

func (e *webSocketExchange) SetWriteDeadline(deadline time.Time) error {
	return e.conn.NetConn().SetWriteDeadline(deadline)
}
