package api

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
)

// startSecureFixture returns a member with TLS, authentication and lease 1, and the time of that lease's last request.
func startSecureFixture(t *testing.T) (f *fixture, requestedAt time.Duration) {
	authority := testcert.NewAuthority(t)
	server := authority.Issue(t, "server")
	f = startFixture(t, func(c *Config) {
		c.ListenURLs, c.CertFile, c.KeyFile = []string{"https://127.0.0.1:0"}, server.CertificateFile, server.KeyFile
	})
	f.tlsConfig = authority.NewClientConfig(nil)
	testassert.RequireOK(f.backend.applyCommands(newGrantCommand(1, 1000)))(t)
	f.enableAuth(t)
	requestedAt = scheduler.System{}.Now()
	waitUntil(t, func() bool { return f.isPathClear(requestedAt) }) // It needs a sample of the input.
	return f, requestedAt
}

// loginAndRenew does what a client does after it has lost its connection.
func loginAndRenew(ctx context.Context, conn *grpc.ClientConn) error {
	login, err := pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: "root", Password: testPassword})
	if err != nil {
		return err
	}
	stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(metadata.AppendToOutgoingContext(ctx, "token", login.Token))
	if err != nil {
		return err
	}
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv returns the error.
	return getError(stream.Recv())
}

// isPathClear is for a lease whose client has lost its connection. It is also false while the expiry would wait for a slow login.
func (f *fixture) isPathClear(requestedAt time.Duration) bool {
	return f.listener.renewalPath.IsClear(nil, requestedAt) && f.listener.renewalPath.GetLoginWait(requestedAt) < time.Second
}

// requireRenewalOrFailover fails if a returning client cannot renew, while its lease would expire at the TTL.
func (f *fixture) requireRenewalOrFailover(requestedAt time.Duration) {
	conn := f.dial()
	result := runAsync(func() error { return loginAndRenew(f.t.Context(), conn) })
	waitUntil(f.t, func() bool { return len(result) > 0 && <-result == nil || !f.isPathClear(requestedAt) })
}

// It covers a new gate without a change.
func TestNoGateStopsARenewalUnnoticed(t *testing.T) {
	t.Parallel()
	for _, gate := range startFixture(t).server.admission.GetStatistics() {
		t.Run(gate.Resource.String(), func(t *testing.T) {
			f, requestedAt := startSecureFixture(t)
			f.server.admission.BlockGate(gate.Resource)
			f.requireRenewalOrFailover(requestedAt)
		})
	}
}

// It covers a new pool without a change.
func TestAdmittedClientRenewsWhileAllPoolsAreFull(t *testing.T) {
	t.Parallel()
	f, requestedAt := startSecureFixture(t)
	// Idle connections take the memory for allowances.
	var other *budget.Client
	for range testLimits.ConnectionCount - 1 {
		other = f.listener.budget.Admit(netip.IPv6Loopback(), func() {})
		other.SetCallCount(1)
	}
	for field, value := range reflect.ValueOf(other).Elem().Fields() {
		if field.Type == reflect.TypeFor[budget.Account]() {
			account := value.Addr().Interface().(*budget.Account)
			account.Charge(2 * account.GetCapacity())
		}
	}
	conn := f.dial()
	require.NoError(t, loginAndRenew(t.Context(), conn))

	// A further stream has no guarantee, so its refusal must count.
	require.ErrorIs(t, loginAndRenew(t.Context(), conn), errNoStreamMemory)
	waitUntil(t, func() bool { return !f.isPathClear(requestedAt) })
}

func TestWaitsAndRefusalsOfReturningClientsGiveTheFailoverPeriod(t *testing.T) {
	t.Parallel()
	for name, obstruct := range map[string]func(*testing.T, *fixture){
		"handshake": func(_ *testing.T, f *fixture) {
			f.server.admission.BlockGate(admission.Handshakes)
			f.dial().Connect()
		},
		"limit on connections": func(t *testing.T, f *fixture) {
			for index := range testLimits.ConnectionCount {
				f.listener.budget.Admit(netip.AddrFrom4([4]byte{192, 0, byte(index >> 8), byte(index)}), func() {}).SetCallCount(1)
			}
			require.Error(t, loginAndRenew(t.Context(), f.dial()))
		},
		"limit on HTTP/1.1 connections": func(t *testing.T, f *fixture) {
			for index, isAdmitted := 0, true; isAdmitted; index++ {
				client := f.listener.budget.Admit(netip.AddrFrom4([4]byte{192, 0, byte(index >> 8), byte(index)}), func() {})
				client.SetCallCount(1)
				isAdmitted = client.AdmitHTTP()
			}
			require.Error(t, f.postOverHTTP1("/v3/lease/keepalive", `{"ID":1}`))
		},
		"login": func(t *testing.T, f *fixture) {
			f.backend.closeGate(t)
			conn := f.dial()
			runAsync(func() error { return loginAndRenew(t.Context(), conn) })
		},
		"login as JSON": func(t *testing.T, f *fixture) {
			f.backend.closeGate(t)
			runAsync(func() error { return f.postOverHTTP1("/v3/auth/authenticate", `{"name":"root"}`) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, requestedAt := startSecureFixture(t)
			obstruct(t, f)
			waitUntil(t, func() bool { return !f.isPathClear(requestedAt) })
		})
	}
}

func (f *fixture) postOverHTTP1(path, body string) error {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: f.tlsConfig.Clone(), DisableKeepAlives: true}}
	response, err := client.Post(f.url+path, "application/json", strings.NewReader(body))
	if err == nil {
		response.Body.Close()
	}
	return err
}

func TestFaultsOfClientsDelayNoOtherExpiry(t *testing.T) {
	t.Parallel()
	f, requestedAt := startSecureFixture(t)
	address := strings.TrimPrefix(f.url, "https://")
	silent := testassert.RequireOK(net.Dial("tcp", address))(t)
	defer silent.Close()
	require.NoError(t, testassert.RequireOK(net.Dial("tcp", address))(t).Close())
	conn := f.dial()
	require.Error(t, getError(pb.NewAuthClient(conn).Authenticate(t.Context(), &pb.AuthenticateRequest{Name: "root", Password: "wrong"})))
	require.Error(t, getError(sendRenewals(withMetadata(t, "token", "invalid"), t, conn, 1).Recv()))
	require.NoError(t, f.postOverHTTP1("/v3/lease/keepalive", `{"ID":1}`))
	for _, protocols := range [][]string{{"http/1.1"}, {"h2"}} {
		config := f.tlsConfig.Clone()
		config.NextProtos = protocols
		transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: protocols[0] == "h2"}
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport}).Get(f.url + "/v3/lease/keepalive")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusNotImplemented, response.StatusCode)
	}
	require.NoError(t, loginAndRenew(t.Context(), conn))
	// The silent connection would count from 0.5 s on. A delay that the test's machine causes ends by itself.
	time.Sleep(time.Second)
	waitUntil(t, func() bool { return f.isPathClear(requestedAt) })
}

func TestMalformedRequestsDelayNoOtherExpiry(t *testing.T) {
	t.Parallel()
	const login = "POST /v3/auth/authenticate HTTP/1.1\r\nHost: a\r\n"
	sendText := func(text string) func(*testing.T, *fixture) {
		return func(t *testing.T, f *fixture) {
			conn := testassert.RequireOK(tls.Dial("tcp", strings.TrimPrefix(f.url, "https://"), f.tlsConfig))(t)
			t.Cleanup(func() { conn.Close() })
			testassert.RequireOK(io.WriteString(conn, text))(t)
			// For a missing body, this is "100 Continue".
			testassert.RequireOK(conn.Read(make([]byte, 1)))(t)
		}
	}
	sendCall := func(encoding, body string) func(*testing.T, *fixture) {
		return func(t *testing.T, f *fixture) {
			transport := &http.Transport{TLSClientConfig: f.tlsConfig.Clone(), ForceAttemptHTTP2: true}
			defer transport.CloseIdleConnections()
			request := testassert.RequireOK(http.NewRequest(http.MethodPost, f.url+pb.Auth_Authenticate_FullMethodName, strings.NewReader(body)))(t)
			request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {encoding}}
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.NotEmpty(t, response.Header.Get("Grpc-Message"))
		}
	}
	for name, send := range map[string]func(*testing.T, *fixture){
		"an unknown compression":      sendCall("deflate", ""),
		"a truncated message":         sendCall("identity", "\x00\x00"),
		"a failed WebSocket upgrade":  sendText("GET /v3/lease/keepalive HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"),
		"an invalid timeout":          sendText(login + "Grpc-Timeout: soon\r\n\r\n"),
		"a login that lacks its body": sendText(login + "Expect: 100-continue\r\nContent-Length: 40\r\n\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, requestedAt := startSecureFixture(t)
			send(t, f)
			time.Sleep(100 * time.Millisecond) // A result of the Monitor may be 10 ms old.
			if strings.HasSuffix(name, "body") {
				require.Zero(t, f.listener.renewalPath.GetLoginWait(requestedAt))
			}
			waitUntil(t, func() bool { return f.isPathClear(requestedAt) })
		})
	}
}

func TestDelayedStreamConcernsTheLeasesThatAPeerHasGranted(t *testing.T) {
	t.Parallel()
	granting, requestedAt := startSecureFixture(t)
	f := openFixture(t)
	f.server = testassert.RequireOK(f.listener.Serve(Generation{
		Backend: f.backend, Hub: f.backend.hub, SendToPeers: func(message []byte) { granting.listener.ReceivePeerMessage(testMemberID, message) },
	}))(t)
	t.Cleanup(func() { f.server.Stop(t.Context()) })
	f.backend.closeGate(t)
	stream := sendRenewals(t.Context(), t, f.dial())
	f.fillStream(t, stream)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	waitUntil(t, func() bool { return !granting.isPathClear(requestedAt) })
}
