//go:build clients

package faults

import (
	"bytes"
	"context"
	"io"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// openWithBodyFilter returns a client of server whose request bodies are replaced by the result of filterBody.
func openWithBodyFilter(t *testing.T, server *teststore.Server, filterBody func(body []byte) io.Reader) objectstore.Backend {
	target := testassert.RequireOK(url.Parse(server.Endpoint))(t)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.Host = request.In.Host // It is signed.
		if body, err := io.ReadAll(request.In.Body); err == nil && len(body) > 0 {
			request.Out.Body = io.NopCloser(filterBody(body))
		}
	}})
	t.Cleanup(proxy.Close)
	return (&teststore.Server{Endpoint: proxy.URL}).Open(t, devcluster.StoreURL)
}

func TestRealStoresRefuseBodyDamagedInTransit(t *testing.T) {
	for _, kind := range []teststore.Kind{teststore.MinIO, teststore.SeaweedFS} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			store := openWithBodyFilter(t, teststore.Start(t, kind), func(body []byte) io.Reader {
				body[len(body)/2] ^= 1
				return bytes.NewReader(body)
			})
			for _, size := range []int{100, 100 << 10, 9 << 20} {
				assert.ErrorContains(t, store.Create(t.Context(), "key", make([]byte, size)), "BadDigest", "size %d", size)
				_, err := store.Get(t.Context(), "key")
				assert.ErrorIs(t, err, objectstore.ErrNotFound, "size %d", size)
			}
		})
	}
}

func TestRealStoresAcceptClaimBesideStalledOne(t *testing.T) {
	t.Parallel()
	server := teststore.Start(t, teststore.MinIO)
	remainder, remainderWriter := io.Pipe()
	defer remainderWriter.Close()
	stalled := openWithBodyFilter(t, server, func([]byte) io.Reader { return remainder })
	go func() { _ = stalled.Create(t.Context(), "key", []byte("stalled")) }() // It fails when the test ends.
	// The proxy reads the body after it has sent the headers.
	testassert.RequireOK(remainderWriter.Write([]byte("s")))(t)
	time.Sleep(time.Second)

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	assert.NoError(knownbug.ExpectFailure(t, "1.18"), server.Open(t, devcluster.StoreURL).Create(ctx, "key", []byte("other")))
}
