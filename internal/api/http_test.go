package api

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestGatewayUnaryCalls(t *testing.T) {
	f := startFixture(t)
	deepTxn := strings.Repeat(`{"success":[{"request_txn":`, 200) + "{}" + strings.Repeat("}]}", 200)
	for _, test := range []struct {
		path, body string
		statusCode int
		expected   string
	}{
		{"/v3/kv/put", "\ufeff{\"key\":\"YQ==\",\"value\":\"Yg==\",\"prevKv\":true,\"unknown\":1}\r\n", 200, `"cluster_id":"11","member_id":"22","revision":"2"`},
		{"/v3beta/kv/range", `{"key":"YQ==","limit":1}`, 200, `"kvs":[{"key":"YQ==","create_revision":"2","mod_revision":"2","version":"1","value":"Yg=="}],"count":"1"}`},
		{"/v3/kv/put", `{"key":"YQ==","lease":"5"}`, 404, `{"error":"etcdserver: requested lease not found","code":5,"message":"etcdserver: requested lease not found"}`},
		{"/v3/cluster/member/list", "", 200, `"name":"self"`},
		{"/v3/kv/lease/timetolive", `{"ID":5}`, 200, `"TTL":"-1"`},
		{"/v3/lock/lock", `{"name":"YWI="}`, 200, `"key":"YWIv`},
		{"/v3/kv/put", `{"key":`, 400, "invalid JSON request"},
		{"/v3/kv/put", `{"value":"` + strings.Repeat("A", maxJSONMessageBytes) + `"}`, 400, "request is too large"},
		{"/v3/kv/txn", deepTxn, 400, "too many operations"},
		{"/v3/lease/keepalive", `{"ID":1} {"ID":2}`, 200, "\"ID\":\"1\"}}\n{\"result\":"},
		{"/v3/lease/keepalive", `nonsense`, 400, `{"error":{"code":3,"grpc_code":3,"http_code":400,"message":"invalid JSON request`},
		{"/v3/kv/unknown", "{}", 404, `"code":5`},
		{"/v3alpha/kv/range", "{}", 404, "404 page not found"},
	} {
		statusCode, body := f.callHTTP(http.MethodPost, test.path, test.body)
		require.Contains(t, body, test.expected, test.path)
		require.Equal(t, test.statusCode, statusCode, test.path)
	}
	require.Equal(t, http.StatusNotImplemented, f.getStatusCode("/v3/kv/range"))
	require.Equal(t, http.StatusNotFound, f.getStatusCode("/debug/pprof/"))
	require.Equal(t, http.StatusOK, startFixture(t, func(c *Config) { c.EnablePprof = true }).getStatusCode("/debug/pprof/"))
	_, version := f.callHTTP(http.MethodGet, "/version", "")
	require.JSONEq(t, `{"etcdserver":"3.7.4","etcdcluster":"3.7.0","storage":"3.7.0"}`, version)
}

func TestMetricsPortServesNoAPI(t *testing.T) {
	f := startFixture(t)
	// --listen-metrics-urls does not report its port, so open one in the same way.
	address := testassert.RequireOK(f.listener.monitoring.Listen("127.0.0.1:0", nil))(t)
	f.url = "http://" + address.String()
	for path, expected := range map[string]int{"/metrics": 200, "/readyz": 200, "/health": 200, "/v3/kv/range": 404} {
		require.Equal(t, expected, f.getStatusCode(path), path)
	}
	require.Error(t, <-startPut(t, f.dial()))
}

func TestGatewayHeaders(t *testing.T) {
	f := startFixture(t)
	for range 2 {
		_, body := f.callHTTP(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`, "Grpc-Metadata-Tailrace-Request-Id", "once")
		require.Contains(t, body, `"revision":"2"`)
	}
	statusCode, _ := f.callHTTP(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`, "Sec-Fetch-Site", "cross-site")
	require.Equal(t, http.StatusForbidden, statusCode)
	statusCode, _ = f.callHTTP(http.MethodPost, "/v3/lock/lock", `{"name":"YQ=="}`, "Grpc-Timeout", "1n")
	require.Equal(t, http.StatusGatewayTimeout, statusCode)
	require.EqualValues(t, 2, f.backend.machine.Revision())
}

func TestGatewayWatchIsFullDuplexAndEndsAtStop(t *testing.T) {
	f := startFixture(t)
	requestBody, requests := io.Pipe()
	defer requests.Close()
	sendRequest := func() error { return getError(io.WriteString(requests, `{"create_request":{"key":"YQ=="}}`)) }
	sent := runAsync(sendRequest)
	_, body := f.openHTTP(http.MethodPost, "/v3/watch", requestBody)
	require.NoError(t, <-sent)
	lines := bufio.NewReader(body)
	readLine := func() string { return testassert.RequireOK(lines.ReadString('\n'))(t) }
	require.Regexp(t, `^{"result":{"header":.*"created":true}}`, readLine())

	testassert.RequireOK(f.backend.applyCommands(newPutCommand("a", "b")))(t)
	require.Contains(t, readLine(), `"events":[{"kv":{"key":"YQ==","create_revision":"2"`)
	require.NoError(t, sendRequest())
	require.Contains(t, readLine(), `"watch_id":"1"`)

	f.server.Stop(t.Context())
	require.JSONEq(t, `{"error":{"code":14,"grpc_code":14,"http_code":503,"http_status":"Service Unavailable","message":"etcdserver: server stopped"}}`, readLine())
}
