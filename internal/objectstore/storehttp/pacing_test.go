package storehttp

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
)

func TestEachByteOfBodyPassesPacer(t *testing.T) {
	body := bytes.Repeat([]byte("chunk"), 400_000)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		received, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		assert.True(t, bytes.Equal(body, received))
	}))
	defer server.Close()
	client := newConnectionTracker(func(configure func(*http.Transport)) Doer {
		transport := http.DefaultTransport.(*http.Transport).Clone()
		configure(transport)
		return &http.Client{Transport: transport}
	})
	var pacedBytes atomic.Int64
	ctx := objectstore.WithBodyPacer(t.Context(), func(_ context.Context, byteCount int) error {
		assert.LessOrEqual(t, byteCount, maxPacedReadBytes)
		pacedBytes.Add(int64(byteCount))
		return nil
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, server.URL, bytes.NewReader(body))
	require.NoError(t, err)
	response, err := client.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.EqualValues(t, len(body), pacedBytes.Load())
}
