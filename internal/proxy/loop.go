package proxy

import (
	"context"
	"fmt"
	"net"

	"google.golang.org/grpc/credentials"
)

// loopGuard fails a connection that leads back to the proxy. It compares connected addresses,
// because a member's URL can reach the proxy's port through a wildcard or any name.
type loopGuard struct {
	credentials.TransportCredentials
	ports []port
}

func (g loopGuard) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	for _, own := range g.ports {
		if own.url == "http://"+conn.RemoteAddr().String() {
			return nil, nil, fmt.Errorf("%s leads to the proxy's own address %s", authority, own.url)
		}
	}
	return g.TransportCredentials.ClientHandshake(ctx, authority, conn)
}

func (g loopGuard) Clone() credentials.TransportCredentials { return g }
