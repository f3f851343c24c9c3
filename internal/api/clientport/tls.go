package clientport

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
)

// TLSOptions names the PEM files of a TLS port.
type TLSOptions struct {
	CertificateFile string
	KeyFile         string
	// TrustedCAFile, if set, makes a certificate from one of its CAs mandatory
	// for clients.
	TrustedCAFile string
	MinVersion    uint16
	// WaitForHandshake, if set, paces the handshakes. It runs after the client's first message.
	WaitForHandshake func(context.Context, net.Conn) error
}

// Certificates reads the TLS files at every handshake and parses them when
// their content has changed, so a rotation needs no restart or signal.
type Certificates struct {
	options        TLSOptions
	logger         *slog.Logger
	listenerConfig *tls.Config

	mutex     sync.Mutex
	contents  [][]byte
	config    *tls.Config
	lastError string
}

// LoadCertificates fails if the files are not valid now.
func LoadCertificates(options TLSOptions, logger *slog.Logger) (*Certificates, error) {
	c := &Certificates{options: options, logger: logger}
	c.listenerConfig = &tls.Config{GetConfigForClient: c.getConfig}
	return c, c.reloadFiles()
}

// getConfig keeps the previous files while the new ones are invalid, as they
// are between the replacement of a certificate and that of its key.
func (c *Certificates) getConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if wait := c.options.WaitForHandshake; wait != nil {
		if err := wait(hello.Context(), hello.Conn); err != nil {
			return nil, err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.reloadFiles(); err == nil {
		c.lastError = ""
	} else if err.Error() != c.lastError {
		c.lastError = err.Error()
		c.logger.Warn("reloading the TLS files failed; the previous ones stay in use", "error", err)
	}
	return c.config, nil
}

func (c *Certificates) reloadFiles() error {
	paths := []string{c.options.CertificateFile, c.options.KeyFile}
	if c.options.TrustedCAFile != "" {
		paths = append(paths, c.options.TrustedCAFile)
	}
	contents := make([][]byte, len(paths))
	for index, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		contents[index] = bytes.TrimPrefix(content, []byte("\ufeff"))
	}
	if slices.EqualFunc(contents, c.contents, bytes.Equal) {
		return nil
	}
	certificate, err := tls.X509KeyPair(contents[0], contents[1])
	if err != nil {
		return fmt.Errorf("load certificate %q with key %q: %w", paths[0], paths[1], err)
	}
	config := &tls.Config{
		Certificates: []tls.Certificate{certificate},
		MinVersion:   c.options.MinVersion,
		// gRPC clients offer only HTTP/2. Every other client also offers
		// HTTP/1.1, so this order makes ALPN separate the two.
		NextProtos: []string{protocolHTTP1, protocolHTTP2},
	}
	if c.options.TrustedCAFile != "" {
		config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, x509.NewCertPool()
		if !config.ClientCAs.AppendCertsFromPEM(contents[2]) {
			return fmt.Errorf("trusted CA file %q holds no PEM certificate", paths[2])
		}
	}
	c.contents, c.config = contents, config
	return nil
}
