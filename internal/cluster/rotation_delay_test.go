package cluster_test

import (
	"flag"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

var rotationStoreKind = flag.String("rotation-store", string(teststore.Devstore), "`kind` of store for the rotation tests")

type rotationFixture struct {
	t        *testing.T
	server   *teststore.Server
	bucket   objectstore.Backend
	identity cluster.Identity
}

func newRotationFixture(t *testing.T) rotationFixture {
	server := teststore.Start(t, teststore.Kind(*rotationStoreKind))
	f := rotationFixture{t, server, server.Open(t, devcluster.StoreURL), testassert.RequireOK(cluster.NewIdentity(8))(t)}
	require.NoError(t, cluster.Initialize(t.Context(), f.bucket, f.identity))
	return f
}

// rotateThroughProxy answers If-Match with refusalStatus, unless that is 0, and calls delay while another PUT is in flight.
func (f rotationFixture) rotateThroughProxy(refusalStatus int, delay func()) error {
	forwarder := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(f.server.Endpoint))(f.t))
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if refusalStatus != 0 && request.Header.Get("If-Match") != "" {
			writer.WriteHeader(refusalStatus)
			return
		}
		if request.Method == http.MethodPut {
			delay()
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	return cluster.ReplacePeerCA(f.t.Context(), (&teststore.Server{Endpoint: proxy.URL}).Open(f.t, devcluster.StoreURL), f.identity.ClusterID)
}

func (f rotationFixture) loadIdentity() cluster.Identity {
	return testassert.RequireOK(cluster.Load(f.t.Context(), f.bucket))(f.t)
}

func checkDelayedRotation(t *testing.T, target assert.TestingT, refusalStatus int) {
	f, next := newRotationFixture(t), testassert.RequireOK(cluster.NewIdentity(8))(t)
	assert.ErrorContains(target, f.rotateThroughProxy(refusalStatus, sync.OnceFunc(func() {
		assert.NoError(t, f.bucket.Delete(t.Context(), cluster.IdentityKey))
		assert.NoError(t, cluster.Initialize(t.Context(), f.bucket, next))
	})), "names cluster")
	assert.Equal(target, next.ClusterID, f.loadIdentity().ClusterID)
}

func TestDelayedRotationKeepsIdentityOfNextCluster(t *testing.T) {
	t.Parallel()
	checkDelayedRotation(t, t, 0)
}

func TestDelayedRotationWithoutIfMatchKeepsIdentityOfNextCluster(t *testing.T) {
	t.Parallel()
	checkDelayedRotation(t, knownbug.ExpectFailure(t, "6.28", knownbug.Always), http.StatusNotImplemented)
}

func TestRotationSucceedsWithAndWithoutIfMatch(t *testing.T) {
	t.Parallel()
	f := newRotationFixture(t)
	for _, refusalStatus := range []int{0, http.StatusBadRequest, http.StatusForbidden, http.StatusPreconditionFailed, http.StatusNotImplemented} {
		previous := f.loadIdentity()
		require.NoError(t, f.rotateThroughProxy(refusalStatus, func() {}), "status %d", refusalStatus)
		require.NotEqual(t, previous.PeerCA, f.loadIdentity().PeerCA, "status %d", refusalStatus)
	}
}
