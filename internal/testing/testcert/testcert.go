// Package testcert issues certificates for tests of the client port.
package testcert

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Certificate is a key pair, in memory and as PEM files.
type Certificate struct {
	tls.Certificate
	CertificateFile, KeyFile string
}

// NewAuthority returns a self-signed CA.
func NewAuthority(t testing.TB) *Certificate {
	return createCertificate(t, &x509.Certificate{
		Subject: pkix.Name{CommonName: "test CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}, nil)
}

// Issue returns a certificate, signed by c, for a client or a server on 127.0.0.1.
func (c *Certificate) Issue(t testing.TB, commonName string) *Certificate {
	return createCertificate(t, &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, c)
}

// IssueForHost returns a certificate, signed by c, for a server with the DNS name host.
func (c *Certificate) IssueForHost(t testing.TB, host string) *Certificate {
	return createCertificate(t, &x509.Certificate{DNSNames: []string{host}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}, c)
}

// NewClientConfig trusts c, and presents identity unless that is nil.
func (c *Certificate) NewClientConfig(identity *Certificate) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(c.Leaf)
	if identity != nil {
		config.Certificates = []tls.Certificate{identity.Certificate}
	}
	return config
}

func createCertificate(t testing.TB, template *x509.Certificate, issuer *Certificate) *Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	parent, signer := template, any(key)
	if issuer != nil {
		parent, signer = issuer.Leaf, issuer.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)

	directory := t.TempDir()
	result := &Certificate{CertificateFile: filepath.Join(directory, "certificate.pem"), KeyFile: filepath.Join(directory, "key.pem")}
	require.NoError(t, os.WriteFile(result.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), 0o600))
	require.NoError(t, os.WriteFile(result.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
	result.Certificate, err = tls.LoadX509KeyPair(result.CertificateFile, result.KeyFile)
	require.NoError(t, err)
	return result
}
