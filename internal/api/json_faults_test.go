package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
)

func TestJSONPutOverHTTP2GetsStatus200OnlyIfApplied(t *testing.T) {
	f, _ := openTLSFixture(t, func(*Config, *testcert.Certificate) {})
	require.NoError(t, f.startServer())
	transport := &http.Transport{TLSClientConfig: f.tlsConfig, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	ignored := http.Header{}
	for index := range 40 {
		ignored.Set(fmt.Sprint("Grpc-Metadata-Trace-", index), "1")
	}
	for expected, header := range map[int]http.Header{
		http.StatusOK: ignored, http.StatusTooManyRequests: {"Grpc-Metadata-Tailrace-Min-Revision": slices.Repeat([]string{"1"}, 40)},
	} {
		request := testassert.RequireOK(http.NewRequestWithContext(t.Context(), http.MethodPost, f.url+"/v3/kv/put", strings.NewReader(`{"key":"YQ=="}`)))(t)
		request.Header = header
		revision := f.backend.machine.Revision()
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, 2, response.ProtoMajor)
		assert.Equal(t, expected, response.StatusCode)
		assert.Equal(t, expected == http.StatusOK, f.backend.machine.Revision() > revision)
	}
}

func TestJSONCallEndsAtItsTimeoutWhileTheStoreHangs(t *testing.T) {
	f := startFixture(t)
	openGate := f.backend.closeGate(t)
	client := http.Client{Timeout: testTimeout}
	defer client.CloseIdleConnections()
	for _, path := range []string{"/v3/kv/put", "/v3/kv/range", "/v3/lease/grant"} {
		request := testassert.RequireOK(http.NewRequestWithContext(t.Context(), http.MethodPost, f.url+path, strings.NewReader(`{"key":"YQ=="}`)))(t)
		request.Header.Set("Grpc-Timeout", "50m")
		response, err := client.Do(request)
		require.NoError(t, err, path)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusGatewayTimeout, response.StatusCode, path)
	}
	openGate()
	waitUntil(t, func() bool { return f.listener.budget.GetStatistics().RequestBytes == 0 })
}

func TestJSONLockEndsAfterItsTimeoutWhileTheStoreHangs(t *testing.T) {
	f := startFixture(t)
	f.applyAsRoot(command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: 1, TTL: 3600}})
	client := http.Client{Timeout: testTimeout}
	defer client.CloseIdleConnections()
	for _, path := range []string{"/v3/lock/lock", "/v3/election/campaign"} {
		revision, openGate := f.backend.machine.Revision(), f.backend.closeGate(t)
		request := testassert.RequireOK(http.NewRequestWithContext(t.Context(), http.MethodPost, f.url+path, strings.NewReader(`{"name":"YQ==","lease":1}`)))(t)
		request.Header.Set("Grpc-Timeout", "50m")
		response, err := client.Do(request)
		require.NoError(t, err, path)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusGatewayTimeout, response.StatusCode, path)
		isPutPending := f.backend.waitingCount.Load() > 0 // On a loaded machine, the timeout can precede the put.
		openGate()
		waitUntil(t, func() bool { return !isPutPending || f.backend.machine.Revision() >= revision+2 }) // The put and its withdrawal.
		waitUntil(t, func() bool { return f.listener.budget.GetStatistics().RequestBytes == 0 })
	}
}
