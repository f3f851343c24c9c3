package cluster_test

import (
	"flag"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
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

// Besides an HTTP status, these are what a proxy does with If-Match.
const (
	forwardsCondition = 0
	dropsCondition    = -1
)

var conditionFaults = []int{dropsCondition, http.StatusBadRequest, http.StatusForbidden, http.StatusPreconditionFailed, http.StatusNotImplemented}

// rotateThroughProxy applies conditionFault to If-Match, and calls delay before it forwards a PUT of the identity.
func (f rotationFixture) rotateThroughProxy(conditionFault int, policy cluster.OverwritePolicy, delay func()) error {
	forwarder := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(f.server.Endpoint))(f.t))
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if conditionFault == dropsCondition {
			request.Header.Del("If-Match")
		} else if conditionFault != forwardsCondition && request.Header.Get("If-Match") != "" {
			writer.WriteHeader(conditionFault)
			return
		}
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, cluster.IdentityKey) {
			delay()
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	return cluster.ReplacePeerCA(f.t.Context(), (&teststore.Server{Endpoint: proxy.URL}).Open(f.t, devcluster.StoreURL), f.identity.GetIncarnation(), policy)
}

func (f rotationFixture) loadIdentity() cluster.Identity {
	return testassert.RequireOK(cluster.Load(f.t.Context(), f.bucket))(f.t)
}

// rotateIntoReusedPrefix gives the prefix to another cluster while a PUT of the identity is in flight, or else after the rotation.
func rotateIntoReusedPrefix(t *testing.T, conditionFault int, policy cluster.OverwritePolicy) error {
	f, next := newRotationFixture(t), testassert.RequireOK(cluster.NewIdentity(8))(t)
	reusePrefix := sync.OnceFunc(func() {
		assert.Equal(t, f.identity, f.loadIdentity())
		assert.NoError(t, f.bucket.Delete(t.Context(), cluster.IdentityKey))
		assert.NoError(t, cluster.Initialize(t.Context(), f.bucket, next))
	})
	err := f.rotateThroughProxy(conditionFault, policy, reusePrefix)
	reusePrefix()
	assert.Equal(t, next.ClusterID, f.loadIdentity().ClusterID, "fault %d", conditionFault)
	assert.Len(t, testassert.RequireOK(f.bucket.List(t.Context(), "", 0))(t), 1, "the test of If-Match left objects")
	return err
}

func TestDelayedRotationKeepsIdentityOfNextCluster(t *testing.T) {
	t.Parallel()
	for _, policy := range []cluster.OverwritePolicy{cluster.RequireCondition, cluster.AllowUnconditional} {
		assert.ErrorContains(t, rotateIntoReusedPrefix(t, forwardsCondition, policy), "names cluster")
	}
}

func TestDelayedRotationWithoutIfMatchKeepsIdentityOfNextCluster(t *testing.T) {
	t.Parallel()
	for _, fault := range conditionFaults {
		assert.ErrorIs(t, rotateIntoReusedPrefix(t, fault, cluster.RequireCondition), selftest.ErrNoConditionalReplace, "fault %d", fault)
	}
}

func TestRotationSucceedsWithIfMatchOrOverride(t *testing.T) {
	t.Parallel()
	f := newRotationFixture(t)
	requireRotation := func(fault int, policy cluster.OverwritePolicy) {
		previous := f.loadIdentity()
		require.NoError(t, f.rotateThroughProxy(fault, policy, func() {}), "fault %d", fault)
		require.NotEqual(t, previous.PeerCA, f.loadIdentity().PeerCA, "fault %d", fault)
	}
	requireRotation(forwardsCondition, cluster.RequireCondition)
	for _, fault := range conditionFaults {
		requireRotation(fault, cluster.AllowUnconditional)
	}
}
