package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"
)

var (
	errNotConnected  = errors.New("no connection is established")
	errNotIdentified = errors.New("the member has not reported its cluster ID")
)

// EndpointState links one endpoint of a resolver that discovers members, as that of the proxy does, to the balancer.
type EndpointState struct {
	// IsDiscovered is set for an endpoint that the user has not configured.
	// It gets calls only while it has the cluster ID of the configured ones.
	IsDiscovered bool

	err atomic.Pointer[error]
}

type endpointStateKey struct{}

// NewEndpoint returns an endpoint that is linked to s.
func (s *EndpointState) NewEndpoint(addresses []resolver.Address) resolver.Endpoint {
	endpoint := resolver.Endpoint{Addresses: addresses}
	endpoint.Attributes = endpoint.Attributes.WithValue(endpointStateKey{}, s)
	return endpoint
}

// GetError returns why the endpoint cannot get calls, or nil if it can.
func (s *EndpointState) GetError() error {
	if err := s.err.Load(); err != nil {
		return *err
	}
	return errNotConnected
}

// getEndpointState returns nil for an endpoint of clientv3's resolver.
func getEndpointState(endpoint resolver.Endpoint) *EndpointState {
	state, _ := endpoint.Attributes.Value(endpointStateKey{}).(*EndpointState)
	return state
}

func (s *EndpointState) isConfigured() bool { return s == nil || !s.IsDiscovered }

func (s *EndpointState) setError(err error) {
	if s != nil {
		s.err.Store(&err)
	}
}

// selectCluster chooses, among the clusters with a connection, the one that the most configured
// endpoints have last reported. A tie keeps the choice. So another cluster that takes the
// address of a dead member gets no call, and a restored cluster that replaces all members does.
func (c *failoverConn) selectCluster() {
	isConnected, endpointCounts := map[uint64]bool{}, map[uint64]int{}
	for _, m := range c.monitors {
		if m.clusterID == 0 {
			continue
		}
		if isConnected[m.clusterID] = true; m.endpoint.isConfigured() {
			c.configuredClusterIDs[m.member.address] = m.clusterID
		}
	}
	for _, clusterID := range c.configuredClusterIDs {
		if isConnected[clusterID] {
			endpointCounts[clusterID]++
		}
	}
	for clusterID, count := range endpointCounts {
		if count > endpointCounts[c.clusterID] {
			c.clusterID = clusterID
		}
	}
	c.isClusterConnected = isConnected[c.clusterID]
}

// checkCluster returns nil if the connection of m may get calls.
func (c *failoverConn) checkCluster(m *monitor) error {
	switch {
	case m.clusterID == 0 && m.endpoint.isConfigured() && (m.isIdentified || !c.isClusterConnected):
		return nil
	case m.clusterID == 0:
		return errNotIdentified
	case m.clusterID != c.clusterID:
		return fmt.Errorf("the member belongs to cluster %x, but the configured endpoints name cluster %x", m.clusterID, c.clusterID)
	}
	return nil
}

// observeClusterID takes 0 for a server that cannot report its cluster, such as a proxy.
func (m *monitor) observeClusterID(clusterID uint64) {
	m.conn.mutex.Lock()
	defer m.conn.mutex.Unlock()
	if !m.isIdentified || clusterID != 0 && clusterID != m.clusterID {
		m.isIdentified, m.clusterID = true, clusterID
		m.conn.publishPicker()
	}
}

// identifyMember repeats until it knows the cluster. Its timeout grows, because a slow link must not exclude a member for good.
func (m *monitor) identifyMember(ctx context.Context) {
	for timeout := m.interval; ctx.Err() == nil && m.needsIdentification(); timeout = max(min(2*timeout, exclusionPeriod), m.interval) {
		next := time.After(m.interval)
		switch result := m.member.sendProbe(ctx, timeout); {
		case result.memberID != 0, result.lacksProbe && m.endpoint == nil:
			m.observeClusterID(result.clusterID)
			return
		case result.lacksProbe:
			if clusterID, err := m.member.readClusterID(ctx); err == nil {
				m.observeClusterID(clusterID)
				return
			}
		}
		select {
		case <-ctx.Done():
		case <-next:
		}
	}
}

func (m *monitor) needsIdentification() bool {
	m.conn.mutex.Lock()
	defer m.conn.mutex.Unlock()
	return !m.isIdentified && !m.isDraining()
}

// readClusterID uses the one default read that needs no credentials. Members of release 0.1 serve it too.
func (m readyMember) readClusterID(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, exclusionPeriod)
	defer cancel()
	producer, release := m.conn.GetOrBuildProducer(connectionProducer{})
	defer release()
	response, err := pb.NewAuthClient(producer.(grpc.ClientConnInterface)).AuthStatus(ctx, new(pb.AuthStatusRequest))
	return response.GetHeader().GetClusterId(), err
}
