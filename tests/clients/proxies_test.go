//go:build clients

package clients_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func writeFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestTraefikWithHTTPSBackends(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, command.Settings{})
	access, address := enableTLS(t, cluster), teststore.ReserveAddress(t)
	identity := fmt.Sprintf("[{certFile: %q, keyFile: %q}]", access.identity.CertificateFile, access.identity.KeyFile)
	routes := writeFile(t, "routes.yaml", fmt.Sprintf(`
tls: {stores: {default: {defaultCertificate: %s}}}
http:
  routers: {tailrace: {rule: "PathPrefix(%s)", service: tailrace, tls: {}}}
  serversTransports: {mutual: {rootCAs: [%q], certificates: %s}}
  services: {tailrace: {loadBalancer: {serversTransport: mutual, healthCheck: {path: /health, interval: 1s, timeout: 30s}, servers: [{url: "%s"}]}}}
`, strings.Trim(identity, "[]"), "`/`", access.authority.CertificateFile, identity, strings.Join(access.endpoints, `"}, {url: "`)))
	proxy := startServer(t, "traefik", "traefik", "--entrypoints.clients.address="+address, "--entrypoints.clients.transport.respondingTimeouts.readTimeout=0",
		"--providers.file.filename="+routes, "--global.checknewversion=false", "--global.sendanonymoususage=false")
	checkProxy(t, cluster, proxy, address, access.authority.NewClientConfig(nil))
}

func TestHAProxyWithDefaultHealthCheck(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, command.Settings{})
	access, address := enableTLS(t, cluster), teststore.ReserveAddress(t)
	identity := writeFile(t, "identity.pem", string(testassert.RequireOK(os.ReadFile(access.identity.CertificateFile))(t))+
		string(testassert.RequireOK(os.ReadFile(access.identity.KeyFile))(t)))
	config := fmt.Sprintf(`global
  maxconn 100
listen tailrace
  mode http
  timeout client 10m
  timeout server 10m
  timeout connect 30s
  timeout check 30s
  bind %s ssl crt %s alpn h2,http/1.1
  option httpchk /health
  monitor-uri /proxy
  monitor fail if { nbsrv(tailrace) lt %d }
`, address, identity, len(access.endpoints))
	for index, endpoint := range access.endpoints {
		config += fmt.Sprintf("  server member-%d %s ssl ca-file %s crt %s alpn h2,http/1.1 check inter 500ms\n",
			index, strings.TrimPrefix(endpoint, "https://"), access.authority.CertificateFile, identity)
	}
	proxy, tlsConfig := startServer(t, "haproxy", "/usr/sbin/haproxy", "-db", "-f", writeFile(t, "haproxy.cfg", config)), access.authority.NewClientConfig(nil)
	checkProxy(t, cluster, proxy, address, tlsConfig)

	// The check is an OPTIONS request. It must pass for serving members, and fail for one that has lost the store.
	getProxyStatus := func() (string, error) {
		statusCode, _, err := callHTTP(t.Context(), tlsConfig, http.MethodGet, "https://"+address+"/proxy", "")
		return fmt.Sprint(statusCode), err
	}
	cluster.CutFromStore(devstore.FailureReset)
	waitForOutput(t, proxy, "503", getProxyStatus)
	cluster.HealStore()
	waitForOutput(t, proxy, "200", getProxyStatus)
}

func callHTTP(ctx context.Context, tlsConfig *tls.Config, method, url, body string) (statusCode int, responseBody string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

// checkProxy uses gRPC, JSON and a WebSocket through a proxy that offers both h2 and http/1.1 to the members.
func checkProxy(t *testing.T, cluster *testcluster.Cluster, proxy *devcluster.Process, address string, tlsConfig *tls.Config) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	waitForOutput(t, proxy, `{"health":"true","reason":""}`, func() (string, error) {
		_, body, err := callHTTP(ctx, tlsConfig, http.MethodGet, "https://"+address+"/health", "")
		return body, err
	})
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{"https://" + address}, TLS: tlsConfig.Clone()})
	lease := testassert.RequireOK(client.Grant(ctx, 600))(t)
	testassert.RequireOK(client.KeepAliveOnce(ctx, lease.ID))(t)
	value := strings.Repeat("x", 1<<20)
	revision := testassert.RequireOK(client.Put(ctx, "a", value, clientv3.WithLease(lease.ID)))(t).Header.Revision
	events := client.Watch(ctx, "a", clientv3.WithRev(revision))
	require.Len(t, (<-events).Events[0].Kv.Value, len(value))
	for range cluster.Members {
		statusCode, body, err := callHTTP(ctx, tlsConfig, http.MethodPost, "https://"+address+"/v3/kv/put", `{"key":"YQ=="}`)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, statusCode, body)
		require.Len(t, (<-events).Events, 1)
	}

	socket, response, err := (&websocket.Dialer{TLSClientConfig: tlsConfig}).DialContext(ctx, "wss://"+address+"/v3/lease/keepalive", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	defer socket.Close()
	require.NoError(t, socket.WriteJSON(map[string]string{"ID": fmt.Sprint(int64(lease.ID))}))
	_, message, err := socket.ReadMessage()
	require.NoError(t, err)
	require.Contains(t, string(message), `"TTL"`)
}
