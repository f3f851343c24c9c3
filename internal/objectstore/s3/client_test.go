package s3_test

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func openStoreWithHandler(t testing.TB, handler http.HandlerFunc) objectstore.Backend {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return (&teststore.Server{Endpoint: server.URL}).Open(t, devcluster.StoreURL)
}

func setETag(writer http.ResponseWriter) {
	writer.Header().Set("ETag", `"0123456789abcdef0123456789abcdef"`)
}

func formatErrorBody(code string) string { return fmt.Sprintf("<Error><Code>%s</Code></Error>", code) }

func TestRetryCorrectsSkewedClock(t *testing.T) {
	store := openStoreWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		storeTime := time.Now().UTC().Add(time.Hour)
		writer.Header().Set("Date", storeTime.Format(http.TimeFormat))
		signedAt, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
		if assert.NoError(t, err) && storeTime.Sub(signedAt).Abs() > 15*time.Minute {
			writer.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(writer, formatErrorBody("RequestTimeTooSkewed"))
		}
	})
	_, err := retry.GetBounded(t.Context(), store, "key")
	assert.NoError(t, err)
}

func TestClockIgnoresDateOfProxyError(t *testing.T) {
	var isStoreDown atomic.Bool
	store := openStoreWithHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		setETag(writer)
		if isStoreDown.Load() {
			writer.Header().Set("Date", time.Now().UTC().AddDate(1, 0, 0).Format(http.TimeFormat))
			writer.WriteHeader(http.StatusBadGateway)
		}
	})
	require.NoError(t, store.Put(t.Context(), "key", nil))
	isStoreDown.Store(true)
	for range 20 {
		require.Error(t, store.Put(t.Context(), "key", nil))
	}
	assert.WithinDuration(t, time.Now(), store.EstimateTime(), time.Hour)
}

func TestClientDeclinesHTTP2(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Proto)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	bundlePath := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(bundlePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", bundlePath)

	protocol, err := (&teststore.Server{Endpoint: server.URL}).Open(t, devcluster.StoreURL).Get(t.Context(), "key")
	require.NoError(t, err)
	assert.Equal(t, "HTTP/1.1", string(protocol))
}

func TestDeleteOfSeveralKeysSendsOnlyContentMD5(t *testing.T) {
	store := openStoreWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		digest := md5.Sum(body)
		assert.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), request.Header.Get("Content-MD5"))
		assert.Empty(t, request.Header.Get("X-Amz-Checksum-Crc32"))
		assert.Empty(t, request.Header.Get("X-Amz-Sdk-Checksum-Algorithm"))
		_, _ = io.WriteString(writer, "<DeleteResult/>")
	})
	assert.NoError(t, store.Delete(t.Context(), "a", "b"))
}

func TestDeleteAcceptsNoSuchKey(t *testing.T) {
	store, _ := openScriptedStore(t, response{status: http.StatusNotFound, body: formatErrorBody("NoSuchKey")})
	assert.NoError(t, store.Delete(t.Context(), "key"))
}
