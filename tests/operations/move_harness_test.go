package operations_test

import (
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const (
	sourceURL = devcluster.StoreURL
	targetURL = "s3://" + devcluster.Bucket + "/next"
	logURLA   = "s3://log-a/prod"
	logURLB   = "s3://log-b/prod"
	logURLC   = "s3://log-c/prod"
	logURLD   = "s3://log-d/prod"
)

// moveFixture is a cluster with one member at sourceURL.
type moveFixture struct {
	t        *testing.T
	store    *teststore.Server
	member   *testcluster.Member
	keyCount int
}

func startMoveStore(t *testing.T) *moveFixture {
	t.Parallel()
	f := &moveFixture{t: t, store: teststore.Start(t, teststore.Devstore)}
	for _, logURL := range []string{logURLA, logURLB, logURLC, logURLD} {
		require.NoError(t, f.store.Open(t, logURL).CreateBucket(t.Context()))
	}
	return f
}

func startMoveFixture(t *testing.T, initFlags ...string) *moveFixture {
	f := startMoveStore(t)
	f.requireSuccess(append([]string{"init"}, initFlags...)...)
	f.member = testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: f.store}).Members[0]
	f.putKeys(20, "value")
	return f
}

func formatLogFlag(urls ...string) string { return "--log-store=" + strings.Join(urls, ",") }

func formatMove(fromURL, toURL string, flags ...string) []string {
	return append([]string{"move", "--from", fromURL, "--store", toURL, "--yes"}, flags...)
}

func (f *moveFixture) requireSuccess(arguments ...string) string {
	f.t.Helper()
	return requireSuccess(f.t, f.store, arguments...)
}

func (f *moveFixture) requireFailure(arguments ...string) string {
	f.t.Helper()
	return requireFailure(f.t, f.store, arguments...)
}

// generateValue returns an incompressible value.
func generateValue(byteCount int) string {
	value := make([]byte, byteCount)
	rand.Read(value)
	return string(value)
}

// putKeys writes each key in an entry of its own.
func (f *moveFixture) putKeys(count int, value string) {
	client := f.member.NewClient()
	defer client.Close()
	for range count {
		f.keyCount++
		testassert.RequireOK(client.Put(f.t.Context(), fmt.Sprint("key/", f.keyCount), value))(f.t)
	}
}

// restartMember requires that a member with an empty directory finds all keys at storeURL.
func (f *moveFixture) restartMember(storeURL string) {
	f.t.Helper()
	f.member.Wipe()
	f.member.ServeFlags = []string{"--store", storeURL}
	f.member.Restart()
	response := testassert.RequireOK(f.member.NewClient().Get(f.t.Context(), "key/", clientv3.WithPrefix(), clientv3.WithCountOnly()))(f.t)
	require.EqualValues(f.t, f.keyCount, response.Count)
}

func (f *moveFixture) listKeys(storeURL, prefix string) (keys []string) {
	for _, object := range testassert.RequireOK(f.store.Open(f.t, storeURL).List(f.t.Context(), prefix, 0))(f.t) {
		keys = append(keys, object.Key)
	}
	return keys
}

func (f *moveFixture) deletePrefixes(storeURLs ...string) {
	for _, storeURL := range storeURLs {
		require.NoError(f.t, f.store.Open(f.t, storeURL).Delete(f.t.Context(), f.listKeys(storeURL, "")...))
	}
}

// startGateway returns the flag for an endpoint whose requests get the status that intercept returns, or are forwarded if that is 0.
func (f *moveFixture) startGateway(intercept func(*http.Request) (status int)) string {
	proxy := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(f.store.Endpoint))(f.t))
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if status := intercept(request); status != 0 {
			writer.WriteHeader(status)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	f.t.Cleanup(server.Close)
	return "--s3-endpoint=" + server.URL
}

// isPutBelow reports whether request writes a key that starts with keyPrefix under storeURL.
func isPutBelow(request *http.Request, storeURL, keyPrefix string) bool {
	return request.Method == http.MethodPut && strings.HasPrefix(request.URL.Path, strings.TrimPrefix(storeURL, "s3:/")+"/"+keyPrefix)
}

// denyPuts is startGateway for credentials that cannot write the keys with keyPrefix under storeURL.
func (f *moveFixture) denyPuts(storeURL, keyPrefix string) string {
	return f.startGateway(func(request *http.Request) int {
		if isPutBelow(request, storeURL, keyPrefix) {
			return http.StatusForbidden
		}
		return 0
	})
}

// interruptMove runs a move to targetURL that copies the log, and then fails before its seal.
func (f *moveFixture) interruptMove(flags ...string) {
	f.t.Helper()
	require.Contains(f.t, f.requireFailure(formatMove(sourceURL, targetURL, slices.Concat(flags, []string{f.denyPuts(sourceURL, cluster.MoveKey)})...)...), cluster.MoveKey)
}
