package s3_test

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestStatus200WithoutETagNeedsTheObject(t *testing.T) {
	server := teststore.Start(t, teststore.Devstore)
	direct := server.Open(t, devcluster.StoreURL)
	require.NoError(t, direct.Create(t.Context(), "occupied", []byte("other")))
	assert.Equal(t, objectstore.RequestCounts{PutCount: 1}, direct.CountRequests(), "a response with an ETag needs no confirmation")

	forwarder := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(server.Endpoint))(t))
	forwarder.ModifyResponse = func(response *http.Response) error {
		response.Header.Del("ETag")
		return nil
	}
	withoutETag := openStoreWithHandler(t, forwarder.ServeHTTP)
	droppingAll := openStoreWithHandler(t, func(http.ResponseWriter, *http.Request) {})
	droppingPuts := openStoreWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			forwarder.ServeHTTP(writer, request)
		}
	})
	servingPage := openStoreWithHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("ETag", `"65a1b2c3-1f"`)
		_, _ = writer.Write([]byte("<html>Under maintenance</html>"))
	})
	servingEmptyPage := openStoreWithHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("ETag", `"65a1b2c3-0"`)
	})
	for _, body := range []string{"", "body"} {
		for _, store := range []objectstore.Backend{droppingAll, droppingPuts, servingPage, servingEmptyPage} {
			for _, key := range []string{"vacant", "occupied"} {
				err := store.Create(t.Context(), key, []byte(body))
				require.Error(t, err, "key %q, body %q", key, body)
				assert.NotErrorIs(t, err, objectstore.ErrNotFound)
				assert.Error(t, store.Put(t.Context(), key, []byte(body)))
			}
		}
		assert.NoError(t, withoutETag.Create(t.Context(), "stored-"+body, []byte(body)))
	}
}

func TestAccessDeniedInsideStatus200IsPermanent(t *testing.T) {
	store, _ := openScriptedStore(t, response{status: http.StatusOK, body: "<DeleteResult>" + formatErrorBody("AccessDenied") + "</DeleteResult>"})
	assert.ErrorIs(t, store.Delete(t.Context(), "a", "b"), objectstore.ErrAccessDenied)
	store, _ = openScriptedStore(t, response{status: http.StatusOK, body: formatErrorBody("AccessDenied")})
	assert.ErrorIs(t, store.Put(t.Context(), "key", nil), objectstore.ErrAccessDenied)
}
