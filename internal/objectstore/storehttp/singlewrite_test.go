package storehttp

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type countingConnection struct {
	net.Conn
	lastWriteBytes *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.lastWriteBytes.Store(int64(len(data)))
	return c.Conn.Write(data)
}

func TestHeadersAndBodyOfCreateAreOneWrite(t *testing.T) {
	body := make([]byte, 200_000)
	for _, startServer := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		server := startServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			count, err := io.Copy(io.Discard, request.Body)
			assert.NoError(t, err)
			assert.EqualValues(t, len(body), count)
		}))
		t.Cleanup(server.Close)
		var lastWriteBytes atomic.Int64
		client := newConnectionTracker(func(configure func(*http.Transport)) Doer {
			transport := server.Client().Transport.(*http.Transport).Clone()
			transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := new(net.Dialer).DialContext(ctx, network, address)
				return countingConnection{connection, &lastWriteBytes}, err
			}
			configure(transport)
			return &http.Client{Transport: transport}
		})
		// Like the SDK, this hides from net/http that the body is in memory.
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, server.URL, io.MultiReader(bytes.NewReader(body)))
		require.NoError(t, err)
		request.ContentLength = int64(len(body))
		request.Header.Set("If-None-Match", "*")
		response, err := client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Greater(t, lastWriteBytes.Load(), request.ContentLength)
	}
}
