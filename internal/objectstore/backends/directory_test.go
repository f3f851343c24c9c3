package backends_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const (
	directoryBucket    = "log--use1-az4--x-s3"
	directoryBucketURL = "s3://" + directoryBucket
)

func isSessionRequest(request *http.Request) bool { return request.URL.Query().Has("session") }

func newS3Options(endpoint string) backends.Options {
	return backends.Options{S3: backends.S3Options{Endpoint: endpoint, Credentials: credentials.NewStaticCredentialsProvider(devcluster.AccessKey, devcluster.SecretKey, "")}}
}

func openLogStore(t *testing.T, endpoint, storeURL string) objectstore.Backend {
	store := testassert.RequireOK(backends.OpenLogStore(t.Context(), storeURL, newS3Options(endpoint)))(t)
	t.Cleanup(store.CloseConnections)
	return store
}

// startDirectoryBucket returns a server, and the endpoint of a gateway to it that forwards each request for which intercept returns false.
func startDirectoryBucket(t *testing.T, intercept func(http.ResponseWriter, *http.Request) bool) (*teststore.Server, string) {
	t.Parallel()
	server := teststore.Start(t, teststore.Devstore)
	require.NoError(t, openLogStore(t, server.Endpoint, directoryBucketURL).CreateBucket(t.Context()))
	forwarder := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(server.Endpoint))(t))
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept == nil || !intercept(writer, request) {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(gateway.Close)
	return server, gateway.URL
}

func TestDirectoryBucketIsRefusedAsStore(t *testing.T) {
	for _, storeURL := range []string{directoryBucketURL + "/prefix", "s3://point--use1-az4--xa-s3"} {
		_, err := backends.OpenStore(t.Context(), storeURL, newS3Options("http://127.0.0.1:1"))
		assert.ErrorContains(t, err, "can only be a --log-store")
	}
}

func TestSessionIsRenewedBeforeExpiry(t *testing.T) {
	var sessionCount atomic.Int32
	server, endpoint := startDirectoryBucket(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if isSessionRequest(request) {
			sessionCount.Add(1)
		}
		return false
	})
	// By the local clock, each session has expired long ago.
	server.UpdateFaults(t, func(faults *devstore.Faults) { faults.SessionLifetime, faults.DateOffset = 3*time.Second, -time.Hour })
	store := openLogStore(t, endpoint, directoryBucketURL)
	for sessionCount.Load() < 2 {
		require.NoError(t, store.Put(t.Context(), "key", nil))
		time.Sleep(20 * time.Millisecond)
	}
}

func TestRejectedSessionIsReplaced(t *testing.T) {
	var revokedToken atomic.Pointer[string]
	_, endpoint := startDirectoryBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
		token := request.Header.Get("X-Amz-S3session-Token")
		if token != "" && (revokedToken.CompareAndSwap(nil, &token) || *revokedToken.Load() == token) {
			writer.WriteHeader(http.StatusForbidden)
			return true
		}
		return false
	})
	store := openLogStore(t, endpoint, directoryBucketURL)
	require.ErrorIs(t, store.Put(t.Context(), "key", nil), objectstore.ErrAccessDenied)
	testassert.WaitUntil(t, "a request has a new session", func() bool { return store.Put(t.Context(), "key", nil) == nil })
}

func TestSessionFailureSaysNothingAboutObjects(t *testing.T) {
	var status atomic.Int32
	_, endpoint := startDirectoryBucket(t, func(writer http.ResponseWriter, _ *http.Request) bool {
		if status.Load() != 0 {
			writer.WriteHeader(int(status.Load()))
			_, _ = io.WriteString(writer, "<Error><Code>NoSuchKey</Code></Error>")
		}
		return status.Load() != 0
	})
	var store objectstore.Backend
	for failure, expected := range map[int32]error{200: nil, 403: objectstore.ErrAccessDenied, 404: nil, 409: nil, 412: nil, 416: nil, 429: objectstore.ErrThrottled, 500: nil} {
		status.Store(failure)
		store = openLogStore(t, endpoint, directoryBucketURL)
		_, readErr := store.GetPrefix(t.Context(), "key", 1)
		for _, err := range []error{readErr, store.Create(t.Context(), "key", nil), store.Delete(t.Context(), "key"), store.Replace(t.Context(), "key", nil, "1")} {
			require.ErrorContains(t, err, "create_session", failure)
			for _, answer := range []error{objectstore.ErrNotFound, objectstore.ErrExists, objectstore.ErrModified, objectstore.ErrConflict, objectstore.ErrInternal} {
				assert.NotErrorIs(t, err, answer, failure)
			}
			if expected != nil {
				assert.ErrorIs(t, err, expected)
			}
		}
	}
	status.Store(0)
	testassert.WaitUntil(t, "a session is created", func() bool { return store.Put(t.Context(), "key", nil) == nil })
}

func TestEncryptionIsRequestedForSession(t *testing.T) {
	const header = "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"
	_, endpoint := startDirectoryBucket(t, func(_ http.ResponseWriter, request *http.Request) bool {
		assert.Equal(t, isSessionRequest(request), request.Header.Get(header) == "key-id", request.URL)
		return false
	})
	options := newS3Options(endpoint)
	options.S3.KMSKeyID = "key-id"
	require.NoError(t, testassert.RequireOK(backends.OpenLogStore(t.Context(), directoryBucketURL, options))(t).Put(t.Context(), "key", nil))
	options.S3.Encryption = "aws:kms:dsse"
	_, err := backends.OpenLogStore(t.Context(), directoryBucketURL, options)
	assert.ErrorContains(t, err, "does not support --s3-encryption aws:kms:dsse")
}

func TestListingOfDirectoryBucketReadsOnlyNearbyDirectories(t *testing.T) {
	server, endpoint := startDirectoryBucket(t, nil)
	store := openLogStore(t, endpoint, directoryBucketURL+"/prefix")
	var keys []string
	for index := range 200 {
		keys = append(keys, fmt.Sprintf("log/%020d", 1_950_000+index*500))
		require.NoError(t, store.Put(t.Context(), keys[index], nil))
	}
	putCount := store.CountRequests().PutCount
	objects := testassert.RequireOK(store.ListAfter(t.Context(), "log/", keys[98], 3))(t)
	require.Len(t, objects, 3)
	assert.Equal(t, keys[99:102], []string{objects[0].Key, objects[1].Key, objects[2].Key})
	assert.EqualValues(t, 5, store.CountRequests().PutCount-putCount, "log/, and two levels on each side of position 2,000,000")

	server.UpdateFaults(t, func(faults *devstore.Faults) {
		faults.Buckets = map[string]*devstore.Faults{directoryBucket: {DeleteFailureRate: 1}}
	})
	var partial *objectstore.PartialDeleteError
	require.ErrorAs(t, store.Delete(t.Context(), keys...), &partial)
	assert.Equal(t, keys, slices.Sorted(slices.Values(partial.FailedKeys)))
}

func TestBucketFailsAlone(t *testing.T) {
	server, endpoint := startDirectoryBucket(t, nil)
	failing, other := openLogStore(t, endpoint, directoryBucketURL), openLogStore(t, endpoint, "s3://"+devcluster.Bucket)
	require.NoError(t, failing.Put(t.Context(), "key", nil))
	server.UpdateFaults(t, func(faults *devstore.Faults) {
		faults.Buckets = map[string]*devstore.Faults{directoryBucket: {Outages: map[string]devstore.Failure{devcluster.AccessKey: devstore.FailureError}}}
	})
	require.ErrorIs(t, failing.Put(t.Context(), "key", nil), objectstore.ErrInternal)
	require.NoError(t, other.Put(t.Context(), "key", nil))

	server.UpdateFaults(t, func(faults *devstore.Faults) { faults.Buckets = nil })
	require.NoError(t, devstore.ControlClient{Endpoint: server.Endpoint}.EmptyBucket(t.Context(), directoryBucket))
	assert.Empty(t, testassert.RequireOK(failing.List(t.Context(), "", 0))(t))
	assert.Len(t, testassert.RequireOK(other.List(t.Context(), "", 0))(t), 1)
}
