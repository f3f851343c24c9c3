package client

import (
	"sync/atomic"

	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/resolver"
)

// replacingSubConn is the SubConn that pickfirst sees. It uses a new SubConn of gRPC after each lost connection:
// gRPC looks up the transport after the pick, so a SubConn that reconnects could take a delayed call to another cluster.
type replacingSubConn struct {
	// SubConn is the current one. Only pickfirst uses it, under its own mutex.
	balancer.SubConn
	conn      *failoverConn
	addresses []resolver.Address
	options   balancer.NewSubConnOptions
	lastReady atomic.Pointer[meteredSubConn]
}

// meteredSubConn is a SubConn of gRPC with the meter of its only connection.
type meteredSubConn struct {
	subConn balancer.SubConn
	meter   *responseMeter
}

func (c *failoverConn) NewSubConn(addresses []resolver.Address, options balancer.NewSubConnOptions) (balancer.SubConn, error) {
	s := &replacingSubConn{conn: c, addresses: addresses, options: options}
	return s, s.createSubConn()
}

func (s *replacingSubConn) Connect() {
	if ready := s.lastReady.Load(); ready != nil && ready.subConn == s.SubConn {
		ready.subConn.Shutdown() // A connection that has received a GOAWAY keeps its calls.
		if s.createSubConn() != nil {
			return // The balancer is closing.
		}
	}
	s.SubConn.Connect()
}

// createSubConn adds a responseMeter to the connection, after the handshake of the caller's credentials.
func (s *replacingSubConn) createSubConn() (err error) {
	c, options := s.conn, s.options
	metered := &meteredCredentials{TransportCredentials: c.buildOptions.DialCreds, clientBytes: &c.receivedBytes}
	bundle := meteredBundle{transport: metered}
	if own := c.buildOptions.CredsBundle; own != nil {
		metered.TransportCredentials, bundle.perCall = own.TransportCredentials(), own.PerRPCCredentials()
	}
	options.CredsBundle = bundle //nolint:staticcheck // No other option wraps the caller's credentials.
	var created balancer.SubConn
	options.StateListener = func(state balancer.SubConnState) {
		if state.ConnectivityState == connectivity.Ready {
			s.lastReady.Store(&meteredSubConn{created, metered.lastMeter.Load()})
		}
		// pickfirst would take the shutdown of a replaced SubConn for that of the current one, and ignores its own shutdowns.
		if state.ConnectivityState != connectivity.Shutdown {
			s.options.StateListener(state)
		}
	}
	created, err = c.ClientConn.NewSubConn(s.addresses, options) //nolint:staticcheck // Only its use with several addresses is deprecated.
	if err == nil {
		s.SubConn = created
	}
	return err
}
