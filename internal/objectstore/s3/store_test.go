package s3_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// response is what a scripted server answers to every request.
type response struct {
	status        int
	contentLength string
	body          string
}

func openScriptedStore(t *testing.T, scripted response) (objectstore.Backend, *atomic.Int32) {
	var requestCount atomic.Int32
	store := openStoreWithHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		if scripted.contentLength != "" {
			writer.Header().Set("Content-Length", scripted.contentLength)
		}
		writer.WriteHeader(scripted.status)
		_, _ = io.WriteString(writer, scripted.body)
	})
	return store, &requestCount
}

func TestCreateMakesOneAttemptAndClassifiesStatus(t *testing.T) {
	sentinels := []error{objectstore.ErrExists, objectstore.ErrNotFound, objectstore.ErrThrottled, objectstore.ErrAccessDenied}
	for status, expected := range map[int]error{
		http.StatusPreconditionFailed:  objectstore.ErrExists,
		http.StatusServiceUnavailable:  objectstore.ErrThrottled,
		http.StatusTooManyRequests:     objectstore.ErrThrottled,
		http.StatusForbidden:           objectstore.ErrAccessDenied,
		http.StatusConflict:            nil,
		http.StatusInternalServerError: nil,
	} {
		store, requestCount := openScriptedStore(t, response{status: status})
		err := store.Create(t.Context(), "key", []byte("body"))
		require.Error(t, err)
		for _, sentinel := range sentinels {
			if sentinel == expected { //nolint:errorlint // Compares the sentinels themselves.
				assert.ErrorIs(t, err, sentinel)
			} else {
				assert.NotErrorIs(t, err, sentinel)
			}
		}
		assert.EqualValues(t, 1, requestCount.Load())
	}
}

func TestGetDoesNotTakeBareStatus404ForVacancy(t *testing.T) {
	store, _ := openScriptedStore(t, response{status: http.StatusNotFound})
	_, err := store.Get(t.Context(), "key")
	require.Error(t, err)
	assert.NotErrorIs(t, err, objectstore.ErrNotFound)
}

func TestGetDoesNotTakeIncompleteErrorDocumentForVacancy(t *testing.T) {
	store, _ := openScriptedStore(t, response{status: http.StatusNotFound, body: "<Error><Code>NoSuchKey</Code>"})
	_, err := store.Get(t.Context(), "key")
	require.Error(t, err)
	assert.NotErrorIs(t, err, objectstore.ErrNotFound)
}

func TestCreateFailsOnStatus200WithErrorOrIncompleteBody(t *testing.T) {
	for _, scripted := range []response{
		{status: http.StatusOK, body: formatErrorBody("InternalError")},
		{status: http.StatusOK, body: "<Err"},
		{status: http.StatusOK, contentLength: "100", body: " "},
	} {
		store, _ := openScriptedStore(t, scripted)
		assert.Error(t, store.Create(t.Context(), "key", []byte("body")), "body %q", scripted.body)
	}
}

func TestGetRefusesTruncatedBody(t *testing.T) {
	store, _ := openScriptedStore(t, response{status: http.StatusOK, contentLength: "100", body: "short"})
	_, err := store.Get(t.Context(), "key")
	assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
	assert.ErrorIs(t, err, objectstore.TruncatedResponseError{ReceivedBytes: len("short")})
}

func TestGetRangeRefusesIgnoredRange(t *testing.T) {
	store, _ := openScriptedStore(t, response{status: http.StatusOK, body: "whole object"})
	assert.ErrorContains(t, store.GetRange(t.Context(), "key", 2, make([]byte, 3)), "Content-Range")
}

func TestListRefusesIncompleteResponse(t *testing.T) {
	for _, body := range []string{"", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"} {
		store, _ := openScriptedStore(t, response{status: http.StatusOK, body: body})
		_, err := store.List(t.Context(), "", 0)
		assert.ErrorContains(t, err, "lacks")
	}
}

func TestDeleteReportsFailedKey(t *testing.T) {
	store, _ := openScriptedStore(t, response{status: http.StatusOK, body: "<DeleteResult><Error><Key>dev/b</Key><Code>AccessDenied</Code></Error></DeleteResult>"})
	assert.ErrorContains(t, store.Delete(t.Context(), "a", "b"), `1 of 2 keys failed, first "dev/b": api error AccessDenied`)
}

func TestCollectorCountsByOperationAndOutcome(t *testing.T) {
	store := teststore.Start(t, teststore.Devstore).Open(t, devcluster.StoreURL)
	for range 3 {
		_ = store.Create(t.Context(), "key", nil)
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, store.Put(canceled, "key", nil), context.Canceled)

	registry := prometheus.NewRegistry()
	registry.MustRegister(store.Collector())
	families, err := registry.Gather()
	require.NoError(t, err)
	counts := map[string]uint64{}
	for _, metric := range families[0].GetMetric() {
		counts[metric.GetLabel()[0].GetValue()+" "+metric.GetLabel()[1].GetValue()] = metric.GetHistogram().GetSampleCount()
	}
	assert.Equal(t, map[string]uint64{"create ok": 1, "create exists": 2, "put canceled": 1}, counts)
}

func TestOpenRefusesEndpointWithoutScheme(t *testing.T) {
	_, err := devcluster.OpenStore(t.Context(), "127.0.0.1:9000", devcluster.StoreURL, devcluster.AccessKey)
	assert.ErrorContains(t, err, "http(s)://HOST")
}
