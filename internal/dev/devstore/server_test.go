package devstore_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
)

func startWithFaults(t *testing.T, faults devstore.Faults) (*devstore.Server, objectstore.Backend) {
	server := teststore.Start(t, teststore.Devstore)
	require.NoError(t, devstore.ControlClient{Endpoint: server.Endpoint}.SetFaults(t.Context(), faults))
	return server.Devstore, server.Open(t, devcluster.StoreURL)
}

func TestObjectsSurviveRestart(t *testing.T) {
	options := devstore.Options{Directory: t.TempDir(), Address: teststore.ReserveAddress(t), Buckets: []string{devcluster.Bucket}}
	server, err := devstore.Start(options)
	require.NoError(t, err)
	store := (&teststore.Server{Endpoint: server.Endpoint()}).Open(t, "s3://"+devcluster.Bucket)
	keys := []string{"..", "../../escape", "a", "a/", "a//b", "a/b"}
	for _, key := range append([]string{"deleted"}, keys...) {
		require.NoError(t, store.Create(t.Context(), key, []byte(key)))
	}
	require.NoError(t, store.Delete(t.Context(), "deleted"))
	_, err = devstore.Start(options)
	require.ErrorContains(t, err, "is another store using it")
	before := server.GetStats()
	require.NoError(t, server.Close())

	options.Buckets = nil
	server, err = devstore.Start(options)
	require.NoError(t, err)
	defer server.Close()
	store = (&teststore.Server{Endpoint: server.Endpoint()}).Open(t, "s3://"+devcluster.Bucket)
	objects, err := store.List(t.Context(), "", 0)
	require.NoError(t, err)
	require.Len(t, objects, len(keys))
	for index, key := range keys {
		assert.Equal(t, key, objects[index].Key)
		body, err := store.Get(t.Context(), key)
		require.NoError(t, err)
		assert.Equal(t, key, string(body))
		assert.ErrorIs(t, store.Create(t.Context(), key, nil), objectstore.ErrExists)
	}
	assert.Equal(t, before.StoredBytes, server.GetStats().StoredBytes)
}

func TestStartRefusesUnknownFormatVersion(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "buckets-v2"), 0o700))
	_, err := devstore.Start(devstore.Options{Directory: directory, Address: "127.0.0.1:0"})
	assert.ErrorContains(t, err, "unknown format version")
}

func TestAbortedUploadStoresNothing(t *testing.T) {
	server, _ := startWithFaults(t, devstore.Faults{})
	connection, err := net.Dial("tcp", strings.TrimPrefix(server.Endpoint(), "http://"))
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "PUT /%s/key HTTP/1.1\r\nHost: store\r\nContent-Length: 100\r\n\r\nshort", devcluster.Bucket)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	assert.Contains(t, string(response), "unexpected EOF")
	assert.Zero(t, server.GetStats().StoredObjects)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	server, _ := startWithFaults(t, devstore.Faults{})
	for _, test := range []struct{ method, path, body, expected string }{
		{http.MethodPut, "/tailrace/key?partNumber=1&uploadId=1", "", "NotImplemented"},
		{http.MethodPut, "/tailrace/" + strings.Repeat("k", 254), "", "KeyTooLong"},
		{http.MethodPut, "/..", "", "InvalidBucketName"},
		{http.MethodGet, "/tailrace?list-type=2&max-keys=-1", "", "InvalidArgument"},
		{http.MethodPost, "/tailrace?delete", "<Delete>", "MalformedXML"},
		{http.MethodPut, "/_control/faults", `{"unknown_rate": 2}`, "from 0 to 1"},
		{http.MethodPut, "/_control/faults", `{"latency": "slow"}`, "must have the form"},
		{http.MethodPut, "/_control/faults", `{"outages": {"*": "down"}}`, "timeout, reset or error"},
		{http.MethodPut, "/_control/faults", `{"typo": 1}`, "unknown field"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, server.Endpoint()+test.path, strings.NewReader(test.body))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.GreaterOrEqual(t, response.StatusCode, http.StatusBadRequest)
		assert.Contains(t, string(body), test.expected)
	}
	assert.Zero(t, server.GetStats().StoredObjects)
}

// runUntilCounted cancels request once the server has decided not to respond.
func runUntilCounted(t *testing.T, server *devstore.Server, request func(context.Context) error) error {
	countTimeouts := func() (count int64) {
		for _, outcomes := range server.GetStats().Requests {
			count += outcomes["timeout"]
		}
		return count
	}
	initialCount := countTimeouts()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil && countTimeouts() == initialCount {
			time.Sleep(pollInterval)
		}
		cancel()
	}()
	return request(ctx)
}

func TestUnknownOutcomesOfCreateAndDelete(t *testing.T) {
	for _, outcome := range devstore.UnknownOutcomes {
		t.Run(string(outcome), func(t *testing.T) {
			server, store := startWithFaults(t, devstore.Faults{})
			require.NoError(t, store.Put(t.Context(), "old", []byte("1")))
			require.NoError(t, server.SetFaults(devstore.Faults{UnknownRate: 1, UnknownOutcomes: []devstore.UnknownOutcome{outcome}, MaxLateDelay: 50 * time.Millisecond}))
			require.Error(t, runUntilCounted(t, server, func(ctx context.Context) error { return store.Create(ctx, "new", []byte("12")) }))
			require.Error(t, runUntilCounted(t, server, func(ctx context.Context) error { return store.Delete(ctx, "old") }))

			expectedBytes := int64(2)
			if strings.HasSuffix(string(outcome), "-before") {
				expectedBytes = 1
			}
			if outcome == devstore.LateCommit {
				require.Eventually(t, func() bool { return server.GetStats().StoredBytes == expectedBytes }, waitTimeout, pollInterval)
			}
			assert.Equal(t, expectedBytes, server.GetStats().StoredBytes)
		})
	}
}

func TestLateCommitIsInvisibleWhenClientFails(t *testing.T) {
	_, store := startWithFaults(t, devstore.Faults{UnknownRate: 1, UnknownOutcomes: []devstore.UnknownOutcome{devstore.LateCommit}, MaxLateDelay: time.Hour})
	require.Error(t, store.Create(t.Context(), "key", nil))
	_, err := store.Get(t.Context(), "key")
	assert.ErrorIs(t, err, objectstore.ErrNotFound)
}

func TestConflictAndThrottleHaveNoEffect(t *testing.T) {
	server, store := startWithFaults(t, devstore.Faults{ConflictRate: 1})
	require.ErrorContains(t, store.Create(t.Context(), "key", nil), "ConditionalRequestConflict")
	require.NoError(t, server.SetFaults(devstore.Faults{ThrottleRate: 1}))
	require.ErrorIs(t, store.Put(t.Context(), "key", nil), objectstore.ErrThrottled)
	assert.Zero(t, server.GetStats().StoredObjects)
}

func TestOutageAffectsOnlyItsClient(t *testing.T) {
	for _, failure := range []devstore.Failure{devstore.FailureTimeout, devstore.FailureReset, devstore.FailureError} {
		server, unaffected := startWithFaults(t, devstore.Faults{Outages: map[string]devstore.Failure{"affected": failure}})
		affected, err := devcluster.OpenStore(t.Context(), server.Endpoint(), devcluster.StoreURL, "affected")
		require.NoError(t, err)
		require.Error(t, runUntilCounted(t, server, func(ctx context.Context) error { return affected.Create(ctx, "key", nil) }))
		require.NoError(t, unaffected.Create(t.Context(), "key", nil))

		require.NoError(t, server.SetFaults(devstore.Faults{Outages: map[string]devstore.Failure{devstore.AllClients: failure}}))
		require.Error(t, runUntilCounted(t, server, func(ctx context.Context) error { return unaffected.Delete(ctx, "key") }))
		require.NoError(t, server.SetFaults(devstore.Faults{}))
		require.ErrorIs(t, affected.Create(t.Context(), "key", nil), objectstore.ErrExists)
	}
}

func TestLatencyAfterCommitWithholdsResponse(t *testing.T) {
	distribution, err := latency.Parse("fixed:1h")
	require.NoError(t, err)
	server, store := startWithFaults(t, devstore.Faults{Latency: distribution, Placement: devstore.PlacementAfter})
	result := make(chan error, 1)
	go func() { result <- store.Put(t.Context(), "key", nil) }()
	require.Eventually(t, func() bool { return server.GetStats().StoredObjects == 1 }, waitTimeout, pollInterval)
	assert.Empty(t, result)
}

func TestControlClientReportsFaultsAndStats(t *testing.T) {
	faults := devstore.Faults{Placement: devstore.PlacementBefore, Outages: map[string]devstore.Failure{"other": devstore.FailureReset}}
	server, store := startWithFaults(t, faults)
	require.NoError(t, store.Create(t.Context(), "key", []byte("12345")))
	require.Error(t, store.Create(t.Context(), "key", []byte("12")))
	require.NoError(t, store.GetRange(t.Context(), "key", 1, make([]byte, 3)))

	control := devstore.ControlClient{Endpoint: server.Endpoint()}
	actualFaults, err := control.GetFaults(t.Context())
	require.NoError(t, err)
	assert.Equal(t, faults, actualFaults)
	// A request is counted after its response has been sent.
	require.Eventually(t, func() bool { return server.GetStats().CountRequests("get", "create") == 3 }, waitTimeout, pollInterval)
	stats, err := control.GetStats(t.Context())
	require.NoError(t, err)
	assert.Equal(t, devstore.Stats{
		Requests:      map[string]map[string]int64{"create": {"200": 1, "412": 1}, "get": {"206": 1}},
		ReceivedBytes: 7, SentBytes: 3, StoredObjects: 1, StoredBytes: 5,
	}, stats)
}
