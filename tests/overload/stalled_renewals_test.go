package overload

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestLeaseOutlastsStalledWritesOfAMajorityWithoutPeerLinks(t *testing.T) {
	t.Parallel()
	assert.NotEqualValues(t, -1, readTTLAfterStalledWrites(t, false), "the lease expired during the stall")
}

func TestLeaseOutlastsStalledWritesBesideThePreviousRelease(t *testing.T) {
	t.Parallel()
	assert.NotEqualValues(t, -1, readTTLAfterStalledWrites(t, true), "the lease expired during the stall")
}

// readTTLAfterStalledWrites renews a lease through two members that read the log without a lag, but whose claims
// arrive too late to win a position. usePreviousRelease applies to the third member.
func readTTLAfterStalledWrites(t *testing.T, usePreviousRelease bool) int64 {
	const ttl, claimDelay = 15 * time.Second, 5 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{ProxyPeerLinks: true, UsePreviousRelease: usePreviousRelease})
	stalled, healthy := cluster.Members[:2], cluster.Members[2].NewClient()
	var areClaimsDelayed atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(testassert.RequireOK(url.Parse(cluster.Store.Endpoint))(t))
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if areClaimsDelayed.Load() && request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/log/") {
			time.Sleep(claimDelay)
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	for _, member := range stalled {
		member.ServeFlags = append(member.ServeFlags, "--memory-mib", "512", "--s3-endpoint", server.URL)
		member.Upgrade()
		t.Cleanup(member.Kill)
	}
	cluster.CutFromPeers(cluster.Members...)
	defer startLoops(t, 2, func(ctx context.Context, _ int) {
		_, _ = healthy.Put(ctx, "key", "value")
		time.Sleep(50 * time.Millisecond)
	})()
	leaseID := testassert.RequireOK(healthy.Grant(t.Context(), int64(ttl.Seconds())))(t).ID
	areClaimsDelayed.Store(true)
	for _, member := range stalled {
		renewer := member.NewClient()
		defer startLoops(t, 1, func(ctx context.Context, _ int) {
			_, _ = renewer.KeepAliveOnce(ctx, leaseID)
			time.Sleep(100 * time.Millisecond)
		})()
	}

	time.Sleep(ttl + 7*time.Second)
	return testassert.RequireOK(healthy.TimeToLive(t.Context(), leaseID))(t).TTL
}
