package clientport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// recheckInterval bounds how long an open connection outlasts the revocation of its certificate.
const recheckInterval = time.Second

var errAuthorityRemoved = errors.New("no CA of the certificate is trusted any more")

// certifiedClients holds the connections of one port that have presented a certificate.
type certifiedClients struct {
	certificates *Certificates
	// clients maps a *budget.Client to its *certifiedClient.
	clients sync.Map
}

type certifiedClient struct {
	address net.Addr
	chains  [][]*x509.Certificate
	// checkedFiles is nil at first, because the files may have changed during the handshake.
	checkedFiles *parsedFiles
}

// addClient ignores a connection without a client certificate.
func (c *certifiedClients) addClient(client *budget.Client, conn net.Conn) {
	if secured, isSecured := conn.(interface{ ConnectionState() tls.ConnectionState }); isSecured {
		if chains := secured.ConnectionState().VerifiedChains; len(chains) > 0 {
			c.clients.Store(client, &certifiedClient{address: conn.RemoteAddr(), chains: chains})
		}
	}
}

// runRechecks closes each connection whose certificate is revoked, or whose CA is removed, until ctx ends.
func (c *certifiedClients) runRechecks(ctx context.Context) {
	ticker := time.NewTicker(recheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		files := c.certificates.getParsedFiles()
		for key, value := range c.clients.Range {
			client, certified := key.(*budget.Client), value.(*certifiedClient)
			if !client.IsAdmitted() {
				c.clients.Delete(client)
			} else if certified.checkedFiles != files {
				certified.checkedFiles = files
				if err := c.checkChains(certified.chains, files); err != nil {
					c.certificates.logger.Warn("closing a client connection", "remote", certified.address.String(), "error", err)
					client.Disconnect()
				}
			}
		}
	}
}

// checkChains compares the keys of CAs, so that a renewed CA certificate closes no connection.
func (c *certifiedClients) checkChains(chains [][]*x509.Certificate, files *parsedFiles) error {
	if !slices.ContainsFunc(slices.Concat(chains...), func(certificate *x509.Certificate) bool {
		return files.trustedKeys[string(certificate.RawSubjectPublicKeyInfo)]
	}) {
		return errAuthorityRemoved
	}
	return c.certificates.options.checkClient(chains[0], files.revoked)
}
