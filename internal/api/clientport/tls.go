package clientport

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/tlsfiles"
)

// TLSOptions names the PEM files of a TLS port.
type TLSOptions struct {
	CertificateFile string
	KeyFile         string
	// TrustedCAFile, if set, makes a certificate from one of its CAs mandatory
	// for clients.
	TrustedCAFile string
	// RevocationListFile, if set, holds lists of refused client certificates, as PEM or DER.
	RevocationListFile string
	// AllowedHostnames, unless empty, are those of which a client certificate must have one.
	AllowedHostnames []string
	// The zero values of these select Go's defaults.
	MinVersion, MaxVersion uint16
	CipherSuites           []uint16
	// WaitForHandshake, if set, paces the handshakes. It runs after the client's first message.
	// signatureTime is the processor time that the server's key adds to each.
	WaitForHandshake func(ctx context.Context, conn net.Conn, signatureTime time.Duration) error
}

// Certificates has the files as they are at each handshake.
type Certificates struct {
	options  TLSOptions
	logger   *slog.Logger
	reloader *tlsfiles.Reloader[*parsedFiles]
	// revoked is the result of the last parse, and only parseFiles uses it.
	revoked revokedSerials
}

// parsedFiles is immutable.
type parsedFiles struct {
	// These differ in the protocol that they select for a client that offers both.
	preferringHTTP1, preferringHTTP2 *tls.Config
	serverExpiry, trustedCAExpiry    time.Time
	revoked                          revokedSerials
	// trustedKeys has the encoded public key of each trusted CA.
	trustedKeys   map[string]bool
	signatureTime time.Duration
}

// LoadCertificates fails if the files are not valid now.
func LoadCertificates(options TLSOptions, logger *slog.Logger) (*Certificates, error) {
	c := &Certificates{options: options, logger: logger}
	var files tlsfiles.Files
	files.Certificate.Path, files.Key.Path = options.CertificateFile, options.KeyFile
	files.TrustedCAs.Path, files.Revocations.Path = options.TrustedCAFile, options.RevocationListFile
	var err error
	c.reloader, err = tlsfiles.NewReloader(files, c.parseFiles, logger)
	return c, err
}

// GetExpiries returns when the first certificate of the server's chain expires, and the first trusted CA, if there is any.
func (c *Certificates) GetExpiries() (server, trustedCA time.Time) {
	parsed := c.getParsedFiles()
	return parsed.serverExpiry, parsed.trustedCAExpiry
}

// admitHandshake waits for a trial before the key exchange. gRPC clients do not offer HTTP/1.1.
func admitHandshake(hello *tls.ClientHelloInfo) error {
	client := budget.GetClient(hello.Context())
	if slices.Contains(hello.SupportedProtos, protocolHTTP1) || !slices.Contains(hello.SupportedProtos, protocolHTTP2) {
		client.SkipTrial()
		return nil
	}
	if !client.AdmitGRPC(hello.Context()) {
		return errNoSlot
	}
	return hello.Conn.SetDeadline(time.Now().Add(classifyTimeout))
}

// newListenerConfig prefers HTTP/2 while servesHTTP2 reports true, because a proxy that
// offers both protocols sends gRPC over the one that it gets.
func (c *Certificates) newListenerConfig(servesHTTP2 func() bool) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		defer func() {
			if err != nil {
				budget.GetClient(hello.Context()).Span.Refuse()
			}
		}()
		if err := admitHandshake(hello); err != nil {
			return nil, err
		}
		if wait := c.options.WaitForHandshake; wait != nil {
			if err := wait(hello.Context(), hello.Conn, c.getParsedFiles().signatureTime); err != nil {
				return nil, err
			}
		}
		if servesHTTP2() {
			return c.getParsedFiles().preferringHTTP2, nil
		}
		return c.getParsedFiles().preferringHTTP1, nil
	}}
}

func (c *Certificates) getParsedFiles() *parsedFiles { return c.reloader.GetValue() }

func (c *Certificates) parseFiles(files tlsfiles.Files) (*parsedFiles, error) {
	o := &c.options
	revoked, err := c.loadRevocations(files.Revocations.Content)
	if err != nil {
		return nil, err
	}
	certificate, err := files.ParseKeyPair()
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		Certificates: []tls.Certificate{certificate}, MinVersion: o.MinVersion, MaxVersion: o.MaxVersion, CipherSuites: o.CipherSuites,
		NextProtos: []string{protocolHTTP1, protocolHTTP2},
	}
	if o.TrustedCAFile != "" {
		config.ClientAuth = tls.RequireAndVerifyClientCert
		if config.ClientCAs, err = files.ParseTrustedCAs(); err != nil {
			return nil, err
		}
		// Unlike VerifyPeerCertificate, this also runs for a resumed session.
		config.VerifyConnection = func(state tls.ConnectionState) error { return o.checkClient(state.VerifiedChains[0], revoked) }
	}
	authorities := parseCertificates(files.TrustedCAs.Content)
	parsed := &parsedFiles{config, config.Clone(), findFirstExpiry(parseCertificates(files.Certificate.Content)), findFirstExpiry(authorities), revoked, map[string]bool{}, measureSignatureTime(certificate.PrivateKey)}
	for _, authority := range authorities {
		parsed.trustedKeys[string(authority.RawSubjectPublicKeyInfo)] = true
	}
	parsed.preferringHTTP2.NextProtos = []string{protocolHTTP2, protocolHTTP1}
	c.revoked = revoked
	return parsed, nil
}

// parseCertificates skips what is no certificate, as the pool of CAs does.
func parseCertificates(content []byte) (certificates []*x509.Certificate) {
	for _, block := range tlsfiles.DecodePEM(content) {
		if certificate, err := x509.ParseCertificate(block); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

func findFirstExpiry(certificates []*x509.Certificate) (first time.Time) {
	for _, certificate := range certificates {
		if first.IsZero() || certificate.NotAfter.Before(first) {
			first = certificate.NotAfter
		}
	}
	return first
}

// revokedSerials has an entry for each issuer with a revocation list.
type revokedSerials map[string]issuerRevocations

type issuerRevocations struct {
	serials   map[string]bool
	listCount int
}

// getRevocations returns an empty, writable entry for an unknown issuer.
func (r revokedSerials) getRevocations(issuer string) issuerRevocations {
	if revocations, found := r[issuer]; found {
		return revocations
	}
	return issuerRevocations{serials: map[string]bool{}}
}

// splitRevocationLists returns the DER parts of content. pem.Decode alone skips a damaged or incomplete block.
func splitRevocationLists(content []byte) ([][]byte, error) {
	const beginMarker, endMarker = "-----BEGIN", "-----END"
	lists := tlsfiles.DecodePEM(content)
	if lists == nil {
		return [][]byte{content}, nil
	}
	isWhole := bytes.Count(content, []byte(beginMarker)) == len(lists) && bytes.Count(content, []byte(endMarker)) == len(lists)
	sections := bytes.Split(content, []byte(endMarker))
	_, rest, _ := bytes.Cut(sections[len(sections)-1], []byte("\n"))
	for line := range bytes.Lines(rest) {
		if line = bytes.TrimSpace(line); len(line) > 0 && line[0] != '#' {
			isWhole = false
		}
	}
	if !isWhole {
		return nil, errors.New("a PEM block is incomplete or damaged, or text other than a # comment follows the last one")
	}
	return lists, nil
}

func parseRevocationLists(content []byte) (revokedSerials, error) {
	parts, err := splitRevocationLists(content)
	if err != nil {
		return nil, err
	}
	revoked := revokedSerials{}
	for len(parts) > 0 {
		list, err := x509.ParseRevocationList(parts[0])
		if err != nil {
			return nil, err
		}
		// The parser ignores what follows the first list.
		if parts[0] = parts[0][len(list.Raw):]; len(bytes.TrimSpace(parts[0])) == 0 {
			parts = parts[1:]
		}
		issuer := list.Issuer.String()
		revocations := revoked.getRevocations(issuer)
		for _, entry := range list.RevokedCertificateEntries {
			revocations.serials[entry.SerialNumber.String()] = true
		}
		revocations.listCount++
		revoked[issuer] = revocations
	}
	return revoked, nil
}

// loadRevocations keeps the previous revocations of an issuer that has fewer lists in content,
// because a file that is truncated between two lists looks whole.
func (c *Certificates) loadRevocations(content []byte) (revokedSerials, error) {
	path := c.options.RevocationListFile
	if path == "" {
		return revokedSerials{}, nil
	}
	revoked, err := parseRevocationLists(content)
	if err != nil {
		return nil, fmt.Errorf("revocation list %q: %w", path, err)
	}
	for issuer, previous := range c.revoked {
		if current := revoked.getRevocations(issuer); current.listCount < previous.listCount && len(previous.serials) > 0 {
			maps.Copy(current.serials, previous.serials)
			revoked[issuer] = issuerRevocations{current.serials, previous.listCount}
			c.logger.Warn("a revocation list of an issuer is missing; its previous revocations stay in use until a restart",
				"file", path, "issuer", issuer, "list_count", current.listCount, "expected_list_count", previous.listCount)
		}
	}
	return revoked, nil
}

func (o *TLSOptions) checkClient(chain []*x509.Certificate, revoked revokedSerials) error {
	for _, certificate := range chain {
		if len(revoked) > 0 && revoked[certificate.Issuer.String()].serials[certificate.SerialNumber.String()] {
			return fmt.Errorf("certificate %x of %q is revoked", certificate.SerialNumber, certificate.Subject)
		}
	}
	if len(o.AllowedHostnames) > 0 && !slices.ContainsFunc(o.AllowedHostnames, func(name string) bool { return chain[0].VerifyHostname(name) == nil }) {
		return fmt.Errorf("the certificate of %q is valid for none of the allowed hostnames %q", chain[0].Subject, o.AllowedHostnames)
	}
	return nil
}
