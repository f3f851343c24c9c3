package tlsfiles

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/pflag"
	"google.golang.org/grpc/credentials"
)

// ClientFlags holds etcdctl's TLS flags. Without TrustedCAFile, the system's CAs verify the server.
type ClientFlags struct {
	TrustedCAFile, CertificateFile, KeyFile string

	prefix string
}

// AddFlags starts each flag's name with prefix.
func (c *ClientFlags) AddFlags(flags *pflag.FlagSet, prefix string) {
	c.prefix = prefix
	flags.StringVar(&c.TrustedCAFile, prefix+"cacert", c.TrustedCAFile, "PEM `file` with the CAs that verify the server")
	flags.StringVar(&c.CertificateFile, prefix+"cert", c.CertificateFile, "PEM `file` with the client certificate")
	flags.StringVar(&c.KeyFile, prefix+"key", c.KeyFile, "PEM `file` with the key of --"+prefix+"cert")
}

// HasFiles reports whether any flag is set.
func (c *ClientFlags) HasFiles() bool {
	return c.TrustedCAFile != "" || c.CertificateFile != "" || c.KeyFile != ""
}

// Load fails if the files are not valid now.
func (c *ClientFlags) Load() (ClientCredentials, error) {
	if (c.CertificateFile == "") != (c.KeyFile == "") {
		return ClientCredentials{}, fmt.Errorf("--%[1]scert and --%[1]skey must be set together", c.prefix)
	}
	files := Files{Certificate: File{Path: c.CertificateFile}, Key: File{Path: c.KeyFile}, TrustedCAs: File{Path: c.TrustedCAFile}}
	reloader, err := NewReloader(files, parseClientFiles, slog.Default())
	if err != nil {
		return ClientCredentials{}, fmt.Errorf("load --%[1]scacert, --%[1]scert and --%[1]skey: %w", c.prefix, err)
	}
	return ClientCredentials{credentials.NewTLS(nil), reloader}, nil
}

func parseClientFiles(files Files) (config *tls.Config, err error) {
	config = new(tls.Config)
	if files.TrustedCAs.Path != "" {
		if config.RootCAs, err = files.ParseTrustedCAs(); err != nil {
			return nil, err
		}
	}
	if files.Certificate.Path != "" {
		certificate, err := files.ParseKeyPair()
		if err != nil {
			return nil, err
		}
		// Go would withhold one of Certificates whose issuer the server does not name, and so hide the cause of the refusal.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	}
	return config, nil
}

// ClientCredentials are gRPC's TLS credentials, with the files as they are at each handshake.
type ClientCredentials struct {
	credentials.TransportCredentials
	reloader *Reloader[*tls.Config]
}

// GetConfig returns the configuration of the present files, which the caller must not change.
func (c ClientCredentials) GetConfig() *tls.Config { return c.reloader.GetValue() }

// ClientHandshake implements credentials.TransportCredentials.
func (c ClientCredentials) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(c.GetConfig()).ClientHandshake(ctx, authority, conn)
}

// Clone implements credentials.TransportCredentials.
func (c ClientCredentials) Clone() credentials.TransportCredentials { return c }
