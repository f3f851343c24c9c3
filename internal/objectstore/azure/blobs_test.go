package azure

import (
	"crypto/md5"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The response to Put Blob From URL has no Content-MD5.
func TestCopyIsConfirmedByChecksumOfSource(t *testing.T) {
	content := []byte("content")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if checksum := request.Header.Get("X-Ms-Source-Content-Md5"); checksum != "" && checksum != computeChecksum(content) {
			writer.Header().Set(errorCodeHeader, "Md5Mismatch")
			writer.WriteHeader(http.StatusBadRequest)
			return
		}
		writer.WriteHeader(http.StatusCreated)
	}))
	t.Cleanup(server.Close)
	store, err := Open(t.Context(), "az://account/container/prefix", Options{Endpoint: server.URL, ConnectionString: "AccountName=account;AccountKey=a2V5"})
	require.NoError(t, err)
	expected, other := md5.Sum(content), md5.Sum([]byte("other"))
	digest, err := store.Copy(t.Context(), "source", "target", expected[:])
	require.NoError(t, err)
	assert.Equal(t, expected[:], digest)
	_, err = store.Copy(t.Context(), "source", "target", other[:])
	assert.ErrorContains(t, err, "Md5Mismatch")
}
