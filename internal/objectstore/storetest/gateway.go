package storetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// The checks in this file put a faulty gateway between the back end and its server.

// openThroughGateway returns a back end for f's prefix whose requests go to handle. forwarder passes one to the server.
func (f backendFixture) openThroughGateway(t *testing.T, handle func(writer http.ResponseWriter, request *http.Request, forwarder http.Handler)) objectstore.Backend {
	target, err := url.Parse(f.server.Endpoint)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target) // It keeps the Host header, which may be signed.
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if f.server.IsAuthentication != nil && f.server.IsAuthentication(request) {
			forwarder.ServeHTTP(writer, request)
		} else {
			handle(writer, request, forwarder)
		}
	}))
	t.Cleanup(gateway.Close)
	return f.server.Open(t, gateway.URL, f.storeURL)
}

// checkForeignError requires that a status without the provider's error code says nothing about an object or a setting, and is not retried.
func (f backendFixture) checkForeignError(t *testing.T) {
	for status, expected := range map[int]error{
		http.StatusNotFound: nil, http.StatusConflict: nil, http.StatusInternalServerError: nil, http.StatusBadGateway: nil,
		http.StatusRequestEntityTooLarge: objectstore.ErrTooLarge, http.StatusInsufficientStorage: objectstore.ErrFull,
		http.StatusForbidden:       objectstore.ErrAccessDenied,
		http.StatusTooManyRequests: objectstore.ErrThrottled, http.StatusServiceUnavailable: objectstore.ErrThrottled,
	} {
		var requestCount atomic.Int32
		backend := f.openThroughGateway(t, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			requestCount.Add(1)
			writer.WriteHeader(status)
		})
		requests := listRequests(backend)
		requests["CheckDurability"], requests["CheckLifecycle"] = backend.CheckDurability, backend.CheckLifecycle
		if !f.server.HasNoSettings {
			requests["CheckSettings"] = func(ctx context.Context) error { return getError(backend.CheckSettings(ctx)) }
		}
		for name, send := range requests {
			label, err := fmt.Sprintf("%s with status %d", name, status), send(t.Context())
			assertNoAnswer(t, err, label)
			if name == "CheckLifecycle" && f.server.HidesLifecycle {
				assert.ErrorIs(t, err, errors.ErrUnsupported, label)
				continue
			}
			if expected != nil {
				assert.ErrorIs(t, err, expected, label)
			}
			assert.EqualValues(t, 1, requestCount.Swap(0), label)
		}
	}
}

// checkForeignSuccess requires that an empty 200 is neither a stored object nor an empty listing.
func (f backendFixture) checkForeignSuccess(t *testing.T) {
	requests := listRequests(f.openThroughGateway(t, func(http.ResponseWriter, *http.Request, http.Handler) {}))
	for _, name := range []string{"Put", "Create", "GetRange", "List", "ListAfter"} {
		assertNoAnswer(t, requests[name](t.Context()), name)
	}
}

// checkLostResponse detects a hidden retry, which would report the caller's own object as a lost race.
func (f backendFixture) checkLostResponse(t *testing.T) {
	var hasLostResponse atomic.Bool
	backend := f.openThroughGateway(t, func(writer http.ResponseWriter, request *http.Request, forwarder http.Handler) {
		if request.Method != http.MethodGet && !hasLostResponse.Swap(true) {
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		forwarder.ServeHTTP(writer, request)
	})
	// net/http repeats requests only on a connection that it has used before.
	require.ErrorIs(t, getError(backend.Get(t.Context(), "key")), objectstore.ErrNotFound)
	assertNoAnswer(t, backend.Create(t.Context(), "key", []byte("body")), "Create")
	f.requireBody(t, "key", []byte("body"))
}

// checkShortPages matters because callers take fewer keys than their limit for the end of a listing.
func (f backendFixture) checkShortPages(t *testing.T) {
	keys := f.createLogKeys(t, 7)
	var pageCount atomic.Int32
	f.Store = f.openThroughGateway(t, func(writer http.ResponseWriter, request *http.Request, forwarder http.Handler) {
		pageCount.Add(1)
		assert.NoError(t, f.server.LimitPage(request, 2))
		forwarder.ServeHTTP(writer, request)
	})
	assert.Equal(t, keys, f.listKeys(t, "log/", "", 0))
	assert.GreaterOrEqual(t, pageCount.Load(), int32(4))
	assert.Equal(t, keys[:5], f.listKeys(t, "log/", "", 5))
	assert.Equal(t, keys[1:], f.listKeys(t, "log/", keys[0], 100))
}

func (f backendFixture) checkCorruptUpload(t *testing.T) {
	backend := f.openThroughGateway(t, func(writer http.ResponseWriter, request *http.Request, forwarder http.Handler) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		request.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte("original"), []byte("modified"))))
		forwarder.ServeHTTP(writer, request)
	})
	require.NoError(t, backend.Create(t.Context(), "control", []byte("intact")))
	assertNoAnswer(t, backend.Create(t.Context(), "key", []byte("original")), "Create")
	assertNoAnswer(t, backend.Put(t.Context(), "key", []byte("original")), "Put")
	f.requireVacant(t, "key")
}

func (f backendFixture) checkTruncatedResponse(t *testing.T) {
	require.NoError(t, f.Put(t.Context(), "key", generateBody(1000)))
	requests := listRequests(f.openThroughGateway(t, func(writer http.ResponseWriter, request *http.Request, forwarder http.Handler) {
		response := httptest.NewRecorder()
		forwarder.ServeHTTP(response, request)
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(response.Body.Next(response.Body.Len() / 2))
	}))
	for _, name := range []string{"Get", "GetRange", "GetPrefix"} {
		assert.ErrorAs(t, requests[name](t.Context()), new(objectstore.TruncatedResponseError), name)
	}
	assertNoAnswer(t, requests["List"](t.Context()), "List")
}
