//go:build clients

package faults

import (
	"bytes"
	"io"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// openWithBodyFilter returns a client of server whose request bodies are replaced by the result of filterBody.
func openWithBodyFilter(t *testing.T, server *teststore.Server, filterBody func(body []byte) io.Reader) *objectstore.S3 {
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
