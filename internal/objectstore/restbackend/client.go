package restbackend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore/storehttp"
)

const (
	// maxDocumentBytes allows for a page of 5,000 names of 1 KiB, with their properties.
	maxDocumentBytes = 32 << 20
	// The timeouts are those of http.DefaultTransport, which a program may have replaced.
	dialTimeout, handshakeTimeout, idleTimeout = 30 * time.Second, 10 * time.Second, 90 * time.Second
)

// Request is an HTTP request whose body is in memory.
type Request struct {
	Method string
	URL    *url.URL
	Header http.Header
	// Body holds the consecutive parts of the body.
	Body [][]byte
}

// NewRequest returns a Request with an empty header.
func NewRequest(method string, target *url.URL, body ...[]byte) *Request {
	return &Request{Method: method, URL: target, Header: http.Header{}, Body: body}
}

// GetContentLength returns the length of the body.
func (r *Request) GetContentLength() (length int64) {
	for _, part := range r.Body {
		length += int64(len(part))
	}
	return length
}

// Client sends a Driver's requests. It repeats no mutation and follows no redirect.
type Client struct{ transport *storehttp.Client }

// NewClient takes isAnswer as storehttp.NewClient does.
func NewClient(isAnswer func(*http.Response) bool) *Client {
	return &Client{storehttp.NewClient(func(configure func(*http.Transport)) storehttp.Doer {
		transport := &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSHandshakeTimeout: handshakeTimeout, IdleConnTimeout: idleTimeout, DisableCompression: true,
		}
		configure(transport)
		return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	}, isAnswer)}
}

// SendRequest returns the response, whatever its status. Nothing reads request.Body afterwards.
func (c *Client) SendRequest(ctx context.Context, request *Request) (*http.Response, error) {
	httpRequest := &http.Request{Method: request.Method, URL: request.URL, Header: request.Header, ContentLength: request.GetContentLength()}
	httpRequest.Header.Set("User-Agent", "tailrace")
	if httpRequest.ContentLength > 0 {
		body := &revocableBody{parts: slices.Clone(request.Body)}
		defer body.Close()
		httpRequest.Body = body
	}
	response, err := c.transport.Do(httpRequest.WithContext(ctx))
	if urlError, hasURL := errors.AsType[*url.Error](err); hasURL {
		return nil, fmt.Errorf("%s: %w", request.URL.Host, urlError.Err) // The query may hold a signature.
	}
	return response, err
}

// revocableBody ends at Close. net/http may go on reading a body after a cancellation or an early response.
type revocableBody struct {
	mutex sync.Mutex
	parts net.Buffers
}

func (b *revocableBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.parts.Read(buffer)
}

func (b *revocableBody) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.parts = nil
	return nil
}

// Document is a response that has been read to its end.
type Document struct {
	Status int
	Header http.Header
	Body   []byte
}

// ReadDocument reads and closes the body of response, unless err is set.
func ReadDocument(response *http.Response, err error) (Document, error) {
	if err != nil {
		return Document{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxDocumentBytes))
	return Document{response.StatusCode, response.Header, body}, err
}
