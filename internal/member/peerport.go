package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"strconv"
	"sync/atomic"

	"golang.org/x/net/netutil"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/log/peer"
)

// defaultPeerPort is etcd's. A firewall needs a fixed one.
const defaultPeerPort = 2380

// peerPort is where the member accepts peer links. They are the only defence against a store that
// overwrites, so the default is an address that other machines can reach (journal/default-peer-links.md).
type peerPort struct {
	// configuredAddress and advertisedURL are empty by default.
	configuredAddress, advertisedURL string
	// storeRoute is the local address of the last connection to the store.
	storeRoute atomic.Pointer[net.TCPAddr]
}

func newPeerPort(config Config) (port *peerPort, err error) {
	port = &peerPort{advertisedURL: config.AdvertisePeerURL}
	if config.ListenPeerURL != "" {
		if port.configuredAddress, err = peer.ParseURL(config.ListenPeerURL); err != nil {
			return nil, fmt.Errorf("--listen-peer-urls: %w", err)
		}
	}
	if config.AdvertisePeerURL != "" {
		if _, err := peer.ParseURL(config.AdvertisePeerURL); err != nil {
			return nil, fmt.Errorf("--advertise-peer-urls: %w", err)
		}
	}
	return port, nil
}

// traceStoreRoute returns the context for the store requests that precede listen.
// The last connection counts, because a request for credentials precedes the one that needs them.
func (p *peerPort) traceStoreRoute(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if local, isTCP := info.Conn.LocalAddr().(*net.TCPAddr); isTCP {
			p.storeRoute.Store(local)
		}
	}})
}

// listAddresses returns the addresses to try, in order.
func (p *peerPort) listAddresses() []string {
	switch route := p.storeRoute.Load(); {
	case p.configuredAddress != "":
		return []string{p.configuredAddress}
	case route == nil || route.IP.IsLoopback():
		return []string{"127.0.0.1:0"}
	default:
		host := route.AddrPort().Addr().Unmap()
		return []string{netip.AddrPortFrom(host, defaultPeerPort).String(), netip.AddrPortFrom(host, 0).String()}
	}
}

// listen opens the port and returns the URL to advertise for it.
func (p *peerPort) listen() (listener net.Listener, peerURL string, err error) {
	var address string
	for _, address = range p.listAddresses() {
		if listener, err = net.Listen("tcp", address); err == nil {
			break
		}
	}
	if err != nil {
		return nil, "", fmt.Errorf("--listen-peer-urls: %w (stop the process that uses the port, or choose another)", err)
	}
	bound := listener.Addr().(*net.TCPAddr)
	if bound.IP.IsUnspecified() && p.advertisedURL == "" {
		return nil, "", errors.Join(fmt.Errorf("--listen-peer-urls https://%s is a wildcard address, so --advertise-peer-urls is required", address), listener.Close())
	}
	host, _, _ := net.SplitHostPort(address) // Listen has accepted the address.
	boundURL := url.URL{Scheme: "https", Host: net.JoinHostPort(host, strconv.Itoa(bound.Port))}
	return netutil.LimitListener(listener, budget.GetDescriptors().PeerCount), cmp.Or(p.advertisedURL, boundURL.String()), nil
}
