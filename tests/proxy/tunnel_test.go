package proxy_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// Only the HTTP proxy knows the member's name, which is in its certificate.
func TestProxyReachesMemberThroughHTTPSProxy(t *testing.T) {
	const memberName = "member.invalid"
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	authority, member, address := testcert.NewAuthority(t), c.Members[0], teststore.ReserveAddress(t)
	server := authority.IssueForHost(t, memberName)
	member.ServeFlags = []string{"--listen-client-urls", "https://" + address, "--cert-file", server.CertificateFile, "--key-file", server.KeyFile}
	member.Stop()
	member.Restart()
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Host != memberName+":2379" || request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpzZWNyZXQ=" {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		upstream, err := net.Dial("tcp", address)
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		defer upstream.Close()
		downstream, _, err := http.NewResponseController(writer).Hijack()
		if !assert.NoError(t, err) {
			return
		}
		defer downstream.Close()
		// Each copy ends when the test kills a process.
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(upstream, downstream) }()
		_, _ = io.Copy(downstream, upstream)
	}))
	t.Cleanup(gateway.Close)
	t.Setenv("HTTPS_PROXY", strings.Replace(gateway.URL, "//", "//user:secret@", 1))
	t.Setenv("NO_PROXY", "localhost")
	_, err := c.StartProxy([]string{"https://" + memberName + ":2379"}, "--cacert", authority.CertificateFile).NewClient().Put(t.Context(), "key", "value")
	require.NoError(t, err)
}
