package operations_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestRotateKeysNeedsFlagOnStoreThatIgnoresIfMatch(t *testing.T) {
	t.Parallel()
	forwarder := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(teststore.Start(t, teststore.Devstore).Endpoint))(t))
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del("If-Match")
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(gateway.Close)
	store := &teststore.Server{Endpoint: gateway.URL}
	requireSuccess(t, store, "init")
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: store})
	loadAuthority := func() cluster.Authority {
		return testassert.RequireOK(cluster.Load(t.Context(), store.Open(t, devcluster.StoreURL)))(t).PeerCA
	}
	original := loadAuthority()

	assert.Contains(t, requireFailure(t, store, "rotate-keys", "--endpoints", c.Members[0].Address), "pass --allow-unconditional-put")
	assert.Equal(t, original, loadAuthority())
	requireSuccess(t, store, "rotate-keys", "--endpoints", c.Members[0].Address, "--allow-unconditional-put")
	assert.NotEqual(t, original, loadAuthority())
}
