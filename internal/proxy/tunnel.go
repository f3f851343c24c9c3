package proxy

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/http/httpproxy"
)

// maxTunnelResponseBytes bounds the header of a response to CONNECT.
const maxTunnelResponseBytes = 64 << 10

// newMemberDialer returns a dialer that follows HTTPS_PROXY and NO_PROXY. gRPC's own support
// drops the name to verify and the state of each endpoint, and applies NO_PROXY to the resolver's target too.
func newMemberDialer() func(context.Context, string) (net.Conn, error) {
	selectGateway := httpproxy.FromEnvironment().ProxyFunc()
	dialer := net.Dialer{KeepAlive: -1} // gRPC's pings detect a dead member.
	return func(ctx context.Context, address string) (net.Conn, error) {
		gatewayURL, err := selectGateway(&url.URL{Scheme: "https", Host: address})
		if err != nil {
			return nil, err
		} else if gatewayURL == nil {
			return dialer.DialContext(ctx, "tcp", address)
		}
		// As in gRPC, the URL's scheme is ignored, and its port defaults to 443.
		conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(gatewayURL.Hostname(), cmp.Or(gatewayURL.Port(), "443")))
		if err != nil {
			return nil, fmt.Errorf("connect to HTTPS_PROXY: %w", err)
		}
		stopWatching := context.AfterFunc(ctx, func() { conn.Close() })
		tunnel, err := openTunnel(conn, gatewayURL.User, address)
		if !stopWatching() {
			err = ctx.Err()
		}
		if err != nil {
			conn.Close()
			return nil, fmt.Errorf("CONNECT to %s through HTTPS_PROXY: %w", address, err)
		}
		return tunnel, nil
	}
}

// tunnelConn is a connection to a member through an HTTP proxy.
type tunnelConn struct {
	net.Conn
	// input starts with the member's bytes that arrived with the response to CONNECT.
	input   io.Reader
	address tunnelAddress
}

func (c tunnelConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

// RemoteAddr returns the member's address, by which the proxy tells members apart.
func (c tunnelConn) RemoteAddr() net.Addr { return c.address }

type tunnelAddress string

func (tunnelAddress) Network() string  { return "tcp" }
func (a tunnelAddress) String() string { return string(a) }

func openTunnel(conn net.Conn, user *url.Userinfo, address string) (net.Conn, error) {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Host: address}, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	reader := bufio.NewReader(io.LimitReader(conn, maxTunnelResponseBytes))
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return nil, err
	} else if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the response has status %q", response.Status)
	}
	return tunnelConn{conn, io.MultiReader(io.LimitReader(reader, int64(reader.Buffered())), conn), tunnelAddress(address)}, nil
}
