package cluster

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"time"
)

// Certificates are valid at any clock reading, so that skew cannot cut a peer
// link. An expiry would protect nothing: bucket access yields a new certificate.
var (
	notBefore = time.Unix(0, 0)
	notAfter  = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// Authority is a certificate authority in PEM encoding.
type Authority struct {
	Certificate string `json:"certificate"`
	PrivateKey  string `json:"private_key"`
}

func newAuthority() (Authority, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return Authority{}, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Tailrace peer CA"},
		NotBefore: notBefore, NotAfter: notAfter,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return Authority{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return Authority{}, err
	}
	return Authority{
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		PrivateKey:  string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})),
	}, nil
}

func (a Authority) parse() (tls.Certificate, error) {
	pair, err := tls.X509KeyPair([]byte(a.Certificate), []byte(a.PrivateKey))
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("parse the peer CA: %w", err)
	}
	return pair, nil
}

// IssueCertificate returns a client and server certificate for dnsName with a
// new key, and the pool that verifies it.
func (a Authority) IssueCertificate(dnsName string) (tls.Certificate, *x509.CertPool, error) {
	issuer, err := a.parse()
	if err != nil {
		return tls.Certificate{}, nil, err
	}
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return tls.Certificate{}, nil, err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		DNSNames:  []string{dnsName},
		NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(issuer.Leaf)
	return tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: privateKey}, roots, nil
}
