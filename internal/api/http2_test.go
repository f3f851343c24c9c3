package api

import (
	"bufio"
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
)

// openTLSFixture returns a fixture without a server, and the CA of its certificate.
func openTLSFixture(t *testing.T, configure func(*Config, *testcert.Certificate)) (*fixture, *testcert.Certificate) {
	authority := testcert.NewAuthority(t)
	server := authority.Issue(t, "server")
	f := openFixture(t, func(c *Config) {
		c.ListenURLs, c.CertFile, c.KeyFile = []string{"https://127.0.0.1:0"}, server.CertificateFile, server.KeyFile
		configure(c, authority)
	})
	f.tlsConfig = authority.NewClientConfig(nil)
	return f, authority
}

// The client offers both protocols and pools its connections, as a proxy does.
//
//nolint:bodyclose // post closes each body when the test ends.
func TestGRPCAndHTTPShareOneHTTP2Connection(t *testing.T) {
	f, _ := openTLSFixture(t, func(*Config, *testcert.Certificate) {})
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: f.tlsConfig, ForceAttemptHTTP2: true}}
	defer client.CloseIdleConnections()
	post := func(path, contentType string, body io.Reader) *http.Response {
		response := testassert.RequireOK(client.Post(f.url+path, contentType, body))(t)
		t.Cleanup(func() { response.Body.Close() })
		return response
	}
	readBody := func(response *http.Response) string {
		return string(testassert.RequireOK(io.ReadAll(response.Body))(t))
	}
	response := testassert.RequireOK(client.Get(f.url + "/livez"))(t)
	require.Equal(t, "HTTP/1.1 ok\n", response.Proto+" "+readBody(response), "a starting member answers probes")
	response.Body.Close()

	require.NoError(t, f.startServer())
	put := testassert.RequireOK(proto.Marshal(&pb.PutRequest{Key: []byte("a")}))(t)
	response = post(pb.KV_Put_FullMethodName, "application/grpc", strings.NewReader("\x00\x00\x00\x00"+string(rune(len(put)))+string(put)))
	readBody(response)
	require.Equal(t, "0", response.Trailer.Get("Grpc-Status"))

	requestBody, requests := io.Pipe()
	defer requests.Close()
	sent := runAsync(func() error { return getError(io.WriteString(requests, `{"create_request":{"key":"Yg=="}}`)) })
	events := bufio.NewReader(post("/v3/watch", "", requestBody).Body)
	require.NoError(t, <-sent)
	require.Contains(t, testassert.RequireOK(events.ReadString('\n'))(t), `"created":true`)

	// The value exceeds the flow-control windows in both directions.
	value := base64.StdEncoding.EncodeToString(make([]byte, 1<<20))
	require.Contains(t, readBody(post("/v3/kv/put", "", strings.NewReader(`{"key":"Yg==","value":"`+value+`"}`))), `"revision":"3"`)
	response = post("/v3/kv/range", "", strings.NewReader(`{"key":"Yg=="}`))
	require.True(t, strings.Contains(readBody(response), value))
	require.True(t, strings.Contains(testassert.RequireOK(events.ReadString('\n'))(t), value))
	assert.Equal(t, "HTTP/2.0", response.Proto)
	assert.Empty(t, response.Trailer)
	assert.Equal(t, http.StatusBadRequest, post("/v3/kv/put", "", strings.NewReader(strings.Repeat(" ", maxJSONMessageBytes+1))).StatusCode)
	waitUntil(t, func() bool { return f.listener.budget.GetStatistics().ConnectionCount == 1 })

	stopped := runAsync(func() error { f.server.Stop(t.Context()); return nil })
	require.Contains(t, testassert.RequireOK(events.ReadString('\n'))(t), "server stopped")
	require.NoError(t, <-stopped)
	statistics := f.listener.budget.GetStatistics()
	assert.Zero(t, statistics.RequestBytes+statistics.StreamBytes)
}

func TestHTTP2PassesMetadataAndOrigin(t *testing.T) {
	f, _ := openTLSFixture(t, func(*Config, *testcert.Certificate) {})
	require.NoError(t, f.startServer())
	for range 2 {
		_, body := f.callHTTP(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`, "Grpc-Metadata-Tailrace-Request-Id", "once")
		require.Contains(t, body, `"revision":"2"`)
	}
	statusCode, _ := f.callHTTP(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`, "Origin", "https://other.example")
	assert.Equal(t, http.StatusForbidden, statusCode)
	statusCode, body := f.callHTTP(http.MethodHead, "/health", "")
	assert.Equal(t, http.StatusOK, statusCode)
	assert.Empty(t, body)
}

func (f *fixture) dialWebSocket(path string, header http.Header) (*websocket.Conn, error) {
	conn, response, err := (&websocket.Dialer{TLSClientConfig: f.tlsConfig}).DialContext(f.t.Context(), "ws"+strings.TrimPrefix(f.url, "http")+path, header)
	if response != nil {
		response.Body.Close()
	}
	if err == nil {
		f.t.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

func exchangeMessage(t *testing.T, conn *websocket.Conn, request string) string {
	if request != "" {
		require.NoError(t, conn.WriteMessage(websocket.TextMessage, []byte(request)))
	}
	_, message, err := conn.ReadMessage()
	require.NoError(t, err)
	return string(message)
}

func TestWebSocketStreams(t *testing.T) {
	f := startFixture(t)
	watch := testassert.RequireOK(f.dialWebSocket("/v3/watch", nil))(t)
	require.Regexp(t, `^{"result":.*"created":true}}$`, exchangeMessage(t, watch, `{"create_request":{"key":"YQ=="}}`))
	waitUntil(t, func() bool { return f.listener.budget.GetStatistics().ConnectionCount == 1 })

	put := testassert.RequireOK(f.dialWebSocket("/v3/kv/put", nil))(t)
	require.Contains(t, exchangeMessage(t, put, `{"key":"YQ=="}`), `"revision":"2"`)
	_, _, err := put.ReadMessage()
	require.True(t, websocket.IsCloseError(err, websocket.CloseNormalClosure), err)
	require.Contains(t, exchangeMessage(t, watch, ""), `"events"`)

	renewals := testassert.RequireOK(f.dialWebSocket("/v3/lease/keepalive", nil))(t)
	require.Contains(t, exchangeMessage(t, renewals, `{"ID":5}`), `"ID":"5"`)
	require.Contains(t, exchangeMessage(t, renewals, `nonsense`), `invalid JSON request`)
	watch.Close()
	waitUntil(t, func() bool {
		return f.listener.budget.GetStatistics().ConnectionCount == 0 && f.backend.hub.GetStatistics().WatcherCount == 0
	})

	_, err = f.dialWebSocket("/v3/watch", http.Header{"Origin": {"http://other.example"}})
	require.ErrorIs(t, err, websocket.ErrBadHandshake)
}

func TestAccessControlFlags(t *testing.T) {
	f := startFixture(t, func(c *Config) { c.CORSOrigins = []string{"https://app.example"} })
	for origin, expected := range map[string]int{"https://app.example": http.StatusOK, "https://other.example": http.StatusForbidden} {
		statusCode, _ := f.callHTTP(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`, "Origin", origin)
		assert.Equal(t, expected, statusCode, origin)
	}
	assert.Equal(t, http.StatusMisdirectedRequest, startFixture(t, func(c *Config) { c.AllowedHosts = []string{"localhost"} }).getStatusCode("/health"))
	assert.Equal(t, http.StatusOK, startFixture(t, func(c *Config) { c.AllowedHosts = []string{"127.0.0.1"} }).getStatusCode("/health"))
	assert.Equal(t, http.StatusNotFound, startFixture(t, func(c *Config) { c.EnableGateway = false }).getStatusCode("/v3/kv/range"))
}

func TestOptionsReportsReadinessOnHealthPaths(t *testing.T) {
	f := openFixture(t)
	getStatusCode := func(path string) int {
		statusCode, _ := f.callHTTP(http.MethodOptions, path, "")
		return statusCode
	}
	assert.Equal(t, http.StatusServiceUnavailable, getStatusCode("/health"))
	assert.Equal(t, http.StatusOK, getStatusCode("/"))
	require.NoError(t, f.startServer())
	assert.Equal(t, http.StatusOK, getStatusCode("/health"))
}
