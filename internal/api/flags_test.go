package api

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/net/http2"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func TestUnixSocketServesGRPCAndHTTP(t *testing.T) {
	t.Chdir(t.TempDir()) // The path of a socket is short.
	f := startFixture(t, func(c *Config) { c.ListenURLs = []string{"unix://localhost:2379"} })
	client := f.newClient("", "")
	testassert.RequireOK(client.Put(t.Context(), "key", strings.Repeat("x", 1<<20)))(t)
	assert.Len(t, testassert.RequireOK(client.Get(t.Context(), "key"))(t).Kvs[0].Value, 1<<20)

	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", "localhost:2379") }}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Post("http://localhost/v3/kv/put", "", strings.NewReader(`{"key":"YQ=="}`))
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, http.StatusOK, response.StatusCode)
	_, err = openListener(t, func(c *Config) { c.ListenURLs = []string{"unix://localhost:2379"} })
	assert.ErrorContains(t, err, "address already in use")
}

func TestHTTPURLsTakeOverHTTP(t *testing.T) {
	httpURL := "http://" + teststore.ReserveAddress(t)
	f := startFixture(t, func(c *Config) { c.ListenHTTPURLs = []string{httpURL} })
	require.NoError(t, <-startPut(t, f.dial()))
	assert.Equal(t, http.StatusNotFound, f.getStatusCode("/health"))
	f.url = httpURL
	_, body := f.callHTTP(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`)
	assert.Contains(t, body, `"revision":"3"`)
}

func TestZeroTurnsKeepaliveOff(t *testing.T) {
	for _, keepalive := range [][2]time.Duration{{0, time.Millisecond}, {time.Millisecond, 0}} {
		f := startFixture(t, func(c *Config) {
			c.KeepaliveInterval, c.KeepaliveTimeout, c.MaxConcurrentStreams = keepalive[0], keepalive[1], 7
		})
		conn := testassert.RequireOK(net.Dial("tcp", strings.TrimPrefix(f.url, "http://")))(t)
		defer conn.Close()
		testassert.RequireOK(conn.Write([]byte(http2.ClientPreface)))(t)
		framer := http2.NewFramer(conn, conn)
		require.NoError(t, framer.WriteSettings())
		maxStreams, _ := testassert.RequireOK(framer.ReadFrame())(t).(*http2.SettingsFrame).Value(http2.SettingMaxConcurrentStreams)
		assert.EqualValues(t, 7, maxStreams)
		// A slow machine can only hide a ping.
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Second)))
		frame, err := framer.ReadFrame()
		for ; err == nil; frame, err = framer.ReadFrame() {
			require.NotEqual(t, http2.FramePing, frame.Header().Type)
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
}

// checkHandshake makes a request, because a TLS 1.3 client learns of a refusal only when it reads.
func checkHandshake(f *fixture, config *tls.Config) (*tls.ConnectionState, error) {
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Get(f.url + "/livez")
	if err != nil {
		return nil, err
	}
	return response.TLS, response.Body.Close()
}

func TestRevokedCertificateIsRefusedAlsoOnResumption(t *testing.T) {
	path := filepath.Join(t.TempDir(), "crl")
	writeList := func(authority *testcert.Certificate, serialNumber *big.Int, encode func([]byte) []byte) {
		require.NoError(t, os.WriteFile(path, encode(testassert.RequireOK(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
			Number: big.NewInt(1), RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: serialNumber, RevocationTime: time.Now()}},
		}, authority.Leaf, authority.PrivateKey.(crypto.Signer)))(t)), 0o600))
	}
	f, authority := openTLSFixture(t, func(c *Config, authority *testcert.Certificate) {
		writeList(authority, big.NewInt(1), func(der []byte) []byte { return der })
		c.TrustedCAFile, c.ClientCRLFile = authority.CertificateFile, path
	})
	client := authority.Issue(t, "client")
	config := authority.NewClientConfig(client)
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	testassert.RequireOK(checkHandshake(f, config))(t)
	require.True(t, testassert.RequireOK(checkHandshake(f, config))(t).DidResume)
	writeList(authority, client.Leaf.SerialNumber, func(der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der}) })
	require.Error(t, getError(checkHandshake(f, config)))

	f.tlsConfig = authority.NewClientConfig(authority.Issue(t, "other"))
	_, metrics := f.callHTTP(http.MethodGet, "/metrics", "")
	assert.Contains(t, metrics, fmt.Sprintf(`tailrace_certificate_expiry_timestamp_seconds{certificate="trusted_ca"} %g`, float64(authority.Leaf.NotAfter.Unix())))
}

func TestTLSFlagsRestrictHandshakes(t *testing.T) {
	for hostname, isAllowed := range map[string]bool{"127.0.0.1": true, "other.example": false} {
		f, authority := openTLSFixture(t, func(c *Config, authority *testcert.Certificate) {
			c.TrustedCAFile, c.ClientCertAllowedHostnames = authority.CertificateFile, []string{hostname}
			c.TLSMaxVersion, c.CipherSuites = "TLS1.2", []string{"TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384"}
		})
		state, err := checkHandshake(f, authority.NewClientConfig(authority.Issue(t, "client")))
		if require.Equal(t, isAllowed, err == nil, err); isAllowed {
			assert.Equal(t, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, state.CipherSuite)
		}
	}
}

func TestInvalidFlagsAreRefused(t *testing.T) {
	for expected, configure := range map[string]func(*Config){
		"--cipher-suites: \"RC5\"":          func(c *Config) { c.CipherSuites = []string{"RC5"} },
		"applies only to TLS 1.2":           func(c *Config) { c.CipherSuites, c.TLSMinVersion = []string{"RC5"}, "TLS1.3" },
		"--tls-max-version must be":         func(c *Config) { c.TLSMinVersion, c.TLSMaxVersion = "TLS1.3", "TLS1.2" },
		"need --trusted-ca-file":            func(c *Config) { c.ClientCRLFile = "crl" },
		"--bcrypt-cost must be":             func(c *Config) { c.BcryptCost = 17 },
		"must not be negative":              func(c *Config) { c.KeepaliveTimeout = -1 },
		"--cors: \"app.example\"":           func(c *Config) { c.CORSOrigins = []string{"app.example"} },
		"--auth-token: the type must be":    func(c *Config) { c.AuthToken = "oidc" },
		"--auth-token: read pub-key":        func(c *Config) { c.AuthToken = "jwt,sign-method=RS256" },
		"--auth-token: sign-method must be": func(c *Config) { c.AuthToken = "jwt,sign-method=none,pub-key=" + os.DevNull },
		"needs a secret in priv-key":        func(c *Config) { c.AuthToken = "jwt,sign-method=HS256,priv-key=" + os.DevNull },
	} {
		assert.ErrorContains(t, getError(openListener(t, configure)), expected)
	}
}

func TestOutsideTokensAreAcceptedUntilTheyExpire(t *testing.T) {
	issuer := testcert.NewAuthority(t)
	f := startFixture(t, func(c *Config) {
		c.AuthToken, c.BcryptCost = "jwt,sign-method=ES256,priv-key="+issuer.KeyFile, bcrypt.MinCost
	})
	client := f.newClient("", "")
	testassert.RequireOK(client.UserAdd(t.Context(), "root", testPassword))(t)
	testassert.RequireOK(client.UserGrantRole(t.Context(), "root", "root"))(t)
	testassert.RequireOK(client.AuthEnable(t.Context()))(t)
	testassert.RequireOK(f.newClient("root", testPassword).Put(t.Context(), "key", ""))(t)

	expiry := time.Now().Add(time.Hour)
	sign := func(signer *testcert.Certificate, claims jwt.MapClaims) string {
		return testassert.RequireOK(jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(signer.PrivateKey))(t)
	}
	claims := jwt.MapClaims{"username": "root", "revision": 1, "exp": expiry.Unix()}
	valid, kv := sign(issuer, claims), pb.NewKVClient(f.dial())
	for token, expected := range map[string]error{
		valid: nil, sign(testcert.NewAuthority(t), claims): rpctypes.ErrGRPCInvalidAuthToken,
		sign(issuer, jwt.MapClaims{"username": "root"}):                          rpctypes.ErrGRPCInvalidAuthToken,
		sign(issuer, jwt.MapClaims{"username": "unknown", "exp": expiry.Unix()}): rpctypes.ErrGRPCPermissionDenied,
	} {
		assert.ErrorIs(t, getError(kv.Put(withMetadata(t, "token", token), &pb.PutRequest{Key: []byte("key")})), expected)
	}
	conn := testassert.RequireOK(f.dialWebSocket("/v3/kv/put", http.Header{"Sec-WebSocket-Protocol": {"Bearer, " + valid}}))(t)
	assert.Contains(t, exchangeMessage(t, conn, `{"key":"YQ=="}`), `"revision"`)

	for offset, isValid := range []bool{true, false} {
		_, err := f.server.tokens.verifyToken(valid, f.backend.machine.Auth(), expiry.Add(time.Duration(2*offset-1)*time.Minute))
		assert.Equal(t, isValid, err == nil)
	}
}
