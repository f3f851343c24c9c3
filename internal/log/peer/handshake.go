package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/url"

	"github.com/nilvane/tailrace/internal/cluster"
)

const (
	// protocolName carries the protocol version through ALPN, which refuses any other.
	// Version 2 adds the proof of the prefix after the hello, and dormant connections.
	protocolName = "tailrace-peer/2"
	maxHelloSize = 4 << 10

	// The server name that a dialer requests is <dialer>.<acceptor>.<cluster>.tailrace,
	// and a certificate is for *.<member>.<cluster>.tailrace. Host name
	// verification thus checks the acceptor's member and cluster, and a proxy
	// or a packet capture can tell links apart.
	serverNameFormat = "%x.%x.%x.tailrace"
)

// ParseServerName returns the member IDs in the TLS server name of a peer connection.
func ParseServerName(serverName string) (dialerID, acceptorID uint64, err error) {
	var clusterID uint64
	_, err = fmt.Sscanf(serverName, serverNameFormat, &dialerID, &acceptorID, &clusterID)
	return dialerID, acceptorID, err
}

// ParseURL returns the HOST:PORT of a peer URL.
func ParseURL(peerURL string) (address string, err error) {
	parsed, err := url.Parse(peerURL)
	if err != nil || parsed.Scheme != "https" || parsed.Port() == "" {
		return "", fmt.Errorf("peer URL %q must have the form https://HOST:PORT", peerURL)
	}
	return parsed.Host, nil
}

// handshaker authenticates both ends of a connection. After TLS, the dialer
// sends its Member as the first message, the hello.
type handshaker struct {
	clusterID uint64
	self      Member
	tlsConfig *tls.Config
}

func newHandshaker(identity cluster.Identity, self Member) (*handshaker, error) {
	certificate, roots, err := identity.PeerCA.IssueCertificate(fmt.Sprintf("*.%x.%x.tailrace", self.ID, identity.ClusterID))
	if err != nil {
		return nil, err
	}
	return &handshaker{clusterID: identity.ClusterID, self: self, tlsConfig: &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{certificate},
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		NextProtos:                  []string{protocolName},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}, nil
}

func (h *handshaker) formatServerName(dialerID, acceptorID uint64) string {
	return fmt.Sprintf(serverNameFormat, dialerID, acceptorID, h.clusterID)
}

// stream is an authenticated connection.
type stream struct {
	reader *bufio.Reader
	writer *bufio.Writer
}

func (s stream) flush() error { return s.writer.Flush() }

// openStream authenticates the acceptor, which takes no notice of the dialer before sendHello.
func (h *handshaker) openStream(socket net.Conn, acceptorID uint64) (stream, error) {
	config := h.tlsConfig.Clone()
	config.ServerName = h.formatServerName(h.self.ID, acceptorID)
	connection := tls.Client(socket, config)
	err := connection.Handshake()
	return stream{reader: bufio.NewReader(connection), writer: bufio.NewWriterSize(connection, streamBufferSize)}, err
}

func (h *handshaker) sendHello(opened stream) error {
	hello, err := json.Marshal(h.self)
	if err != nil {
		return err
	}
	writeMessage(opened.writer, hello)
	return opened.flush()
}

// IsListening reports whether a process with the ID of member answers at its URL before ctx ends.
func IsListening(ctx context.Context, identity cluster.Identity, member Member) bool {
	dialer, err := newHandshaker(identity, member)
	return err == nil && dialer.isAnswering(ctx, member)
}

func (h *handshaker) acceptStream(socket net.Conn) (stream, Member, error) {
	connection := tls.Server(socket, h.tlsConfig)
	if err := connection.Handshake(); err != nil {
		return stream{}, Member{}, err
	}
	accepted := stream{reader: bufio.NewReaderSize(connection, streamBufferSize), writer: bufio.NewWriter(connection)}
	hello, err := readMessage(accepted.reader, maxHelloSize)
	if err != nil {
		return stream{}, Member{}, err
	}
	var dialer Member
	if err := json.Unmarshal(hello, &dialer); err != nil {
		return stream{}, Member{}, fmt.Errorf("decode the hello: %w", err)
	}
	if _, err := ParseURL(dialer.URL); err != nil {
		return stream{}, Member{}, err
	}
	certificate := connection.ConnectionState().PeerCertificates[0]
	return accepted, dialer, certificate.VerifyHostname(h.formatServerName(h.self.ID, dialer.ID))
}
