package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/nilvane/tailrace/internal/api/transport/netpoll"
	"github.com/nilvane/tailrace/internal/base/budget"
)

// Dialer opens connections, and reads all of them.
type Dialer struct {
	tlsConfig *tls.Config
	pollers   []*netpoll.Poller
	dialCount atomic.Uint64
}

// NewDialer returns a Dialer whose connections use TLS unless tlsConfig is nil. With a
// positive batchInterval, input waits for up to that long, which saves a wake-up for each packet.
func NewDialer(tlsConfig *tls.Config, batchInterval time.Duration) (*Dialer, error) {
	budget.GrowDescriptorTable() // The machines that the generator stands for do not wait for each other's dials.
	d := &Dialer{tlsConfig: tlsConfig}
	for range max(runtime.GOMAXPROCS(0)/2, 1) {
		poller, err := netpoll.NewPoller(func() time.Duration { return batchInterval })
		if err != nil {
			d.Close()
			return nil, err
		}
		d.pollers = append(d.pollers, poller)
	}
	return d, nil
}

// Close follows the Close of every connection. It is called once.
func (d *Dialer) Close() {
	for _, poller := range d.pollers {
		poller.Close()
	}
}

// Dial returns a connection once the server has sent its settings.
func (d *Dialer) Dial(ctx context.Context, address string) (*Conn, error) {
	c, err := d.openConn(ctx, address)
	if err != nil {
		return nil, err
	}
	select {
	case <-c.ready:
		return c, nil
	case <-c.done:
		err = errors.New("the connection ended")
	case <-ctx.Done():
		err = ctx.Err()
	}
	c.Close()
	return nil, fmt.Errorf("wait for the HTTP/2 settings of %s: %w", address, err)
}

func (d *Dialer) openConn(ctx context.Context, address string) (*Conn, error) {
	stream, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	scheme := "http"
	if d.tlsConfig != nil {
		config := d.tlsConfig.Clone()
		if config.NextProtos = []string{http2.NextProtoTLS}; config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address) // The dial has accepted address.
		}
		secured := tls.Client(netpoll.NewTLSTransport(stream.(*net.TCPConn)), config)
		scheme, stream, err = "https", secured, secured.HandshakeContext(ctx)
	}
	var socket *netpoll.Socket
	if err == nil {
		socket, err = d.pollers[d.dialCount.Add(1)%uint64(len(d.pollers))].Add(stream)
	}
	if err != nil {
		_ = stream.Close()
		return nil, err
	}
	return newConn(socket, scheme, address), nil
}
