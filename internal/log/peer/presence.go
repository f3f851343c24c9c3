package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
)

// IsRunning reports whether the server at the URL of member shows a certificate with that member's name before ctx ends.
// Unlike IsListening, it includes a member with another CA.
func (t *Transport) IsRunning(ctx context.Context, member Member) bool {
	address, err := ParseURL(member.URL)
	if err != nil {
		return false
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer socket.Close()
	// Without roots every handshake fails, and its error has the certificate.
	config := &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: x509.NewCertPool(), ServerName: fmt.Sprintf(serverNameFormat, member.ID, member.ID, t.config.Identity.ClusterID)}
	err = tls.Client(socket, config).HandshakeContext(ctx)
	failure, hasCertificate := errors.AsType[*tls.CertificateVerificationError](err)
	return hasCertificate && failure.UnverifiedCertificates[0].VerifyHostname(config.ServerName) == nil
}
