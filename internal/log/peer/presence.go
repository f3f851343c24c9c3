package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
)

// MayBeRunning reports whether the URL of member accepts a connection, on which no other server
// shows itself before ctx ends. Unlike IsListening, it includes a paused member, and one with another CA.
func (t *Transport) MayBeRunning(ctx context.Context, member Member) bool {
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
	if failure, hasCertificate := errors.AsType[*tls.CertificateVerificationError](err); hasCertificate {
		return failure.UnverifiedCertificates[0].VerifyHostname(config.ServerName) == nil
	}
	_, isOtherProtocol := errors.AsType[tls.RecordHeaderError](err)
	return !isOtherProtocol
}
