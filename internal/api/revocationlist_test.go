package api

import (
	"bufio"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/api/clientport"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
)

func newRevocationList(t *testing.T, issuer, revoked *testcert.Certificate) []byte {
	list := &x509.RevocationList{
		Number: big.NewInt(1), RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: revoked.Leaf.SerialNumber, RevocationTime: time.Now()}},
	}
	return testassert.RequireOK(x509.CreateRevocationList(rand.Reader, list, issuer.Leaf, issuer.PrivateKey.(crypto.Signer)))(t)
}

func TestTruncatedRevocationListAdmitsNoRevokedCertificate(t *testing.T) {
	for name, encode := range map[string]func([]byte) []byte{
		"PEM": func(der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der}) },
		"DER": func(der []byte) []byte { return der },
	} {
		t.Run(name, func(t *testing.T) {
			path, other := filepath.Join(t.TempDir(), "crl"), testcert.NewAuthority(t)
			other.Leaf.RawSubject, other.Leaf.Subject.CommonName = nil, "other issuer"
			first := encode(newRevocationList(t, other, other))
			require.NoError(t, os.WriteFile(path, first, 0o600))
			var options clientport.TLSOptions
			f, authority := openTLSFixture(t, func(c *Config, authority *testcert.Certificate) {
				c.TrustedCAFile, c.ClientCRLFile = authority.CertificateFile, path
				options = clientport.TLSOptions{CertificateFile: c.CertFile, KeyFile: c.KeyFile, TrustedCAFile: c.TrustedCAFile, RevocationListFile: path}
			})
			client := authority.Issue(t, "client")
			whole := slices.Concat(first, encode(newRevocationList(t, authority, client)))
			for _, length := range []int{len(whole), len(whole) - 5, len(first) + 40, len(first) + 3, len(first), 0} {
				require.NoError(t, os.WriteFile(path, whole[:length], 0o600))
				require.Error(t, getError(checkHandshake(f, authority.NewClientConfig(client))), length)
				testassert.RequireOK(checkHandshake(f, authority.NewClientConfig(authority.Issue(t, "valid"))))(t)
				_, err := clientport.LoadCertificates(options, slog.New(slog.DiscardHandler))
				require.Equal(t, length == len(whole) || length == len(first), err == nil, length)
			}
		})
	}
}

func TestTruncationBetweenListsOfOneIssuerAdmitsNoRevokedCertificate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "crl")
	var first []byte
	f, authority := openTLSFixture(t, func(c *Config, authority *testcert.Certificate) {
		c.TrustedCAFile, c.ClientCRLFile = authority.CertificateFile, path
		first = newRevocationList(t, authority, authority.Issue(t, "other"))
		require.NoError(t, os.WriteFile(path, first, 0o600))
	})
	client := authority.Issue(t, "client")
	connectWithLists := func(lists ...[]byte) error {
		require.NoError(t, os.WriteFile(path, slices.Concat(lists...), 0o600))
		return getError(checkHandshake(f, authority.NewClientConfig(client)))
	}
	require.Error(t, connectWithLists(first, newRevocationList(t, authority, client)))
	require.Error(t, connectWithLists(first))
	require.Error(t, connectWithLists(newRevocationList(t, authority, authority.Issue(t, "third"))))
	require.NoError(t, connectWithLists(first, first))
}

func TestOpenConnectionsEndWithTheirCertificate(t *testing.T) {
	listPath, bundlePath, oldAuthority := filepath.Join(t.TempDir(), "crl"), filepath.Join(t.TempDir(), "bundle"), testcert.NewAuthority(t)
	replaceFile := func(path string, contents ...[]byte) {
		require.NoError(t, os.WriteFile(path+".new", slices.Concat(contents...), 0o600))
		require.NoError(t, os.Rename(path+".new", path))
	}
	readCertificate := func(c *testcert.Certificate) []byte { return testassert.RequireOK(os.ReadFile(c.CertificateFile))(t) }
	f, authority := openTLSFixture(t, func(c *Config, authority *testcert.Certificate) {
		c.TrustedCAFile, c.ClientCRLFile = bundlePath, listPath
		replaceFile(bundlePath, readCertificate(authority), readCertificate(oldAuthority))
		replaceFile(listPath, newRevocationList(t, authority, authority.Issue(t, "other")))
	})
	f.tlsConfig = authority.NewClientConfig(authority.Issue(t, "fixture"))
	require.NoError(t, f.startServer())
	// openWatches returns a watch over HTTP/1.1 and one over HTTP/2.
	openWatches := func(identity *testcert.Certificate) (watches []*bufio.Reader) {
		for _, usesHTTP2 := range []bool{false, true} {
			client := &http.Client{Transport: &http.Transport{TLSClientConfig: authority.NewClientConfig(identity), ForceAttemptHTTP2: usesHTTP2}, Timeout: time.Minute}
			response, err := client.Post(f.url+"/v3/watch", "application/json", strings.NewReader(`{"create_request": {"key": "YQ=="}}`))
			require.NoError(t, err)
			t.Cleanup(func() { response.Body.Close() })
			watch := bufio.NewReader(response.Body)
			require.Contains(t, testassert.RequireOK(watch.ReadString('\n'))(t), "created")
			watches = append(watches, watch)
		}
		return watches
	}
	requireClosed := func(watches []*bufio.Reader) {
		for _, watch := range watches {
			_, err := watch.ReadString('\n')
			require.Error(t, err)
			require.False(t, os.IsTimeout(err), err)
		}
	}
	revoked := authority.Issue(t, "revoked")
	ofRevoked, ofOldAuthority, ofValid := openWatches(revoked), openWatches(oldAuthority.Issue(t, "old")), openWatches(authority.Issue(t, "valid"))

	replaceFile(listPath, newRevocationList(t, authority, revoked))
	requireClosed(ofRevoked)
	replaceFile(bundlePath, readCertificate(authority))
	requireClosed(ofOldAuthority)
	f.callHTTP(http.MethodPost, "/v3/kv/put", `{"key": "YQ=="}`)
	for _, watch := range ofValid {
		require.Contains(t, testassert.RequireOK(watch.ReadString('\n'))(t), "events")
	}
}
