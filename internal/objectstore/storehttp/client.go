// Package storehttp is the HTTP code that back ends share: connections, response dates, metrics, the checks of
// response bodies and pagination. A back end adds its provider's URLs, credentials, documents and error codes.
package storehttp

import (
	"cmp"
	"crypto/tls"
	"net/http"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore/storeclock"
)

const (
	// idleConnectionCount covers pipelined claims, probes and a parallel
	// restore together. A small pool would put a handshake before most requests.
	idleConnectionCount = 512
	// ResponseHeaderTimeout is for the refresh of credentials, which an SDK runs
	// without the caller's deadline, and for which all requests eventually wait.
	ResponseHeaderTimeout = time.Minute
)

// Doer sends an HTTP request, as http.Client does.
type Doer interface {
	Do(request *http.Request) (*http.Response, error)
}

// BuildFunc returns a client whose transport has a DialContext and has then been passed to configure.
// It is a function because an SDK may own the transport, with its proxy and CA settings.
type BuildFunc func(configure func(*http.Transport)) Doer

// ConfigureTransport sets the pool size, the timeout and the protocol for a store or its source of credentials.
func ConfigureTransport(transport *http.Transport) {
	transport.MaxIdleConns = idleConnectionCount
	transport.MaxIdleConnsPerHost = idleConnectionCount
	transport.WriteBufferSize = 64 << 10
	transport.ResponseHeaderTimeout = ResponseHeaderTimeout
	// HTTP/2 would put a request and its hedges on one connection, and keep
	// that connection after they time out.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.TLSClientConfig = cmp.Or(transport.TLSClientConfig, new(tls.Config))
	transport.TLSClientConfig.NextProtos = []string{"http/1.1"} // A cloned transport already offers h2.
}

// Client is the Doer through which a back end sends all requests to its store.
type Client struct {
	connections *connectionTracker
	clock       storeclock.Clock
	isAnswer    func(*http.Response) bool
}

// NewClient returns a client whose Clock takes the Date of each response for which isAnswer is true.
// Other responses may come from a proxy with another clock, and a wrong date disturbs the log.
func NewClient(build BuildFunc, isAnswer func(*http.Response) bool) *Client {
	startTime := time.Now()
	return &Client{
		connections: newConnectionTracker(build), isAnswer: isAnswer,
		clock: storeclock.Clock{GetMonotonicTime: func() time.Duration { return time.Since(startTime) }},
	}
}

// Do implements Doer.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	sentAt := c.clock.GetMonotonicTime()
	response, err := c.connections.Do(request)
	if err != nil {
		return nil, err
	}
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && c.isAnswer(response) {
		c.clock.ObserveResponse(date, time.Now(), sentAt, c.clock.GetMonotonicTime())
	}
	observeProgress(request, response)
	return response, nil
}

// Clock returns the clock that the responses set.
func (c *Client) Clock() *storeclock.Clock { return &c.clock }

// CloseConnections closes all connections. Later requests fail.
func (c *Client) CloseConnections() { c.connections.closeConnections() }
