package s3_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// openUnframedStore serves content like a proxy that ends each body by closing the connection, after at most maxBytes.
func openUnframedStore(t *testing.T, content string, maxBytes int) objectstore.Backend {
	return openStoreWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		upstream := httptest.NewRecorder()
		http.ServeContent(upstream, request, "", time.Time{}, strings.NewReader(content))
		writer.Header()["Content-Range"] = upstream.Header()["Content-Range"]
		writer.Header().Set("Transfer-Encoding", "identity")
		writer.WriteHeader(upstream.Code)
		if upstream.Code != http.StatusRequestedRangeNotSatisfiable {
			_, _ = writer.Write(upstream.Body.Next(maxBytes))
		}
	})
}

func TestCutResponseWithoutLengthIsAnError(t *testing.T) {
	for _, maxBytes := range []int{0, 4} {
		store := openUnframedStore(t, "content", maxBytes)
		_, err := store.Get(t.Context(), "key")
		assert.ErrorIs(t, err, objectstore.TruncatedResponseError{ReceivedBytes: maxBytes})
		_, err = store.GetPrefix(t.Context(), "key", 6)
		assert.ErrorIs(t, err, objectstore.TruncatedResponseError{ReceivedBytes: maxBytes})
	}
}

func TestWholeResponseWithoutLengthIsAccepted(t *testing.T) {
	for _, content := range []string{"", "four", "content"} {
		store := openUnframedStore(t, content, len(content))
		body, err := store.Get(t.Context(), "key")
		assert.NoError(t, err)
		assert.Equal(t, content, string(body))
		prefix, err := store.GetPrefix(t.Context(), "key", 6)
		assert.NoError(t, err)
		assert.Equal(t, content[:min(len(content), 6)], string(prefix))
	}
}
