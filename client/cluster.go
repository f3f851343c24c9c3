package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"
)

const (
	// selectionTimeout is how long the first calls wait for silent endpoints that could change the choice of the cluster.
	selectionTimeout = 2 * time.Second
	// replacementDelay is how long a new cluster at a minority of the endpoints must be the only one that answers.
	replacementDelay = 20 * time.Second
	// minRestoredRevision is below the revision of every restore, which starts at 125,000 for each second since 2026.
	minRestoredRevision = 1_000_000_000_000
	// ignoreTokenKey makes a proxy forward a call as anonymous. clientv3 adds its token to every call, and a refusal has no cluster ID.
	ignoreTokenKey = "tailrace-ignore-token"
)

var (
	errNoMajority          = errors.New("no cluster ID has a majority among the configured endpoints")
	errConflictingClusters = errors.New("tailrace: the endpoints have reported different cluster IDs, and no reachable cluster has a majority of them")
	errNotConnected        = errors.New("no connection is established")
	errNotIdentified       = errors.New("the member has not reported its cluster ID")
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

// clusterSelection is the state from which failoverConn chooses the cluster that gets the calls.
type clusterSelection struct {
	// configuredClusterIDs has the last report of each configured address, connected or not.
	configuredClusterIDs map[string]uint64
	configuredAddresses  []string
	// connectingCount of the configured endpoints have neither connected nor failed.
	connectingCount int
	// highestRevisions has the highest revision that each cluster has reported with its ID.
	highestRevisions map[uint64]int64
	// majorityID is the cluster with the most reports, or 0 before the first choice. isTied is set while a tie prevents that choice.
	majorityID uint64
	isTied     bool
	// replacementID, unless 0, gets the calls until majorityID answers again.
	replacementID uint64
	// isUnrelatedCluster has the clusters that have run beside the selected one, and so have not replaced it.
	isUnrelatedCluster map[uint64]bool
	// isNamedCluster has the clusters that have reported Options.ClusterName.
	isNamedCluster map[uint64]bool
	// selectionDeadline is selectionTimeout after the first connection, or after the removal of an endpoint that had reported.
	selectionDeadline time.Time
}

func (s *clusterSelection) getClusterID() uint64 { return cmp.Or(s.replacementID, s.majorityID) }

// selectCluster chooses the cluster that the most configured endpoints have last reported. A tie keeps the choice. So another
// cluster that takes the address of a dead member gets no call, and a restored cluster that replaces most members does.
func (c *failoverConn) selectCluster() {
	if c.selectionDeadline.IsZero() && len(c.monitors) > 0 {
		c.selectionDeadline = time.Now().Add(selectionTimeout)
		go c.publishAfterSelectionTimeout()
	}
	pendingCount := c.connectingCount
	for _, m := range c.monitors {
		switch {
		case !m.endpoint.isConfigured():
		case !m.isIdentified:
			pendingCount++
		case m.clusterID != 0 && m.checkClusterName() == nil:
			c.configuredClusterIDs[m.member.address] = m.clusterID
		}
	}
	endpointCounts := c.countEndpoints()
	leadingID, margin := findLeadingCluster(endpointCounts)
	// A restore shares the name of its source, but no other cluster has a required ID.
	if !time.Now().Before(c.selectionDeadline) || c.config.Load().ClusterName == strconv.FormatUint(leadingID, 16) {
		pendingCount = 0
	}
	if margin > pendingCount && leadingID != c.majorityID {
		c.majorityID, c.replacementID = leadingID, 0
	}
	c.isTied = c.majorityID == 0 && len(endpointCounts) > 1 && pendingCount == 0
}

// findLeadingCluster returns the cluster with the highest count, and the difference to the next count.
func findLeadingCluster(endpointCounts map[uint64]int) (leadingID uint64, margin int) {
	highestCount, nextCount := 0, 0
	for clusterID, count := range endpointCounts {
		if count > highestCount {
			leadingID, highestCount, nextCount = clusterID, count, highestCount
		} else {
			nextCount = max(nextCount, count)
		}
	}
	return leadingID, highestCount - nextCount
}

func (c *failoverConn) publishAfterSelectionTimeout() {
	select {
	case <-c.ctx.Done():
	case <-time.After(selectionTimeout):
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.publishPicker()
	}
}

func (s *clusterSelection) countEndpoints() map[uint64]int {
	endpointCounts := map[uint64]int{}
	for _, clusterID := range s.configuredClusterIDs {
		endpointCounts[clusterID]++
	}
	return endpointCounts
}

// mayBeRestore relies on a restore starting above every revision of its source.
func (s *clusterSelection) mayBeRestore(clusterID uint64) bool {
	return !s.isUnrelatedCluster[clusterID] && s.highestRevisions[clusterID] > max(s.highestRevisions[s.getClusterID()], minRestoredRevision)
}

// checkReplacement follows an answer of a member of another cluster. It lets calls follow a restore with
// fewer members. It probes the selected cluster, because a connection can outlast its host.
func (m *monitor) checkReplacement(ctx context.Context) {
	c, picker := m.conn, m.conn.picker.Load()
	var probes sync.WaitGroup
	var hasAnswered atomic.Bool
	for _, member := range picker.members {
		probes.Go(func() {
			result := member.sendProbe(ctx, m.interval)
			if result.hasAnswered && (result.clusterID == 0 || result.clusterID == picker.clusterID) {
				hasAnswered.Store(true)
			}
			if result.lacksProbe {
				c.refreshClusterID(ctx, member)
			}
		})
	}
	probes.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case picker.clusterID != c.getClusterID(), picker.clusterID == m.clusterID, m.checkClusterName() != nil:
	case m.clusterID == c.majorityID:
		c.replacementID = 0
		c.publishPicker()
	case hasAnswered.Load():
		c.isUnrelatedCluster[m.clusterID] = true
	case m.endpoint.isConfigured() && c.mayBeRestore(m.clusterID) && time.Since(m.identifiedAt) >= replacementDelay:
		c.replacementID = m.clusterID
		c.publishPicker()
	}
}

// refreshClusterID is for a proxy, which has no probe, and keeps its connections when it follows a restore.
func (c *failoverConn) refreshClusterID(ctx context.Context, member readyMember) {
	header, err := member.readClusterID(ctx)
	c.mutex.Lock()
	m := c.monitors[member.conn]
	c.mutex.Unlock()
	if err == nil && m != nil {
		m.observeClusterID(header.GetClusterId(), header.GetRevision())
	}
}

// checkCluster returns nil if the connection of m may get calls.
func (c *failoverConn) checkCluster(m *monitor) error {
	hasNoReport := len(c.configuredClusterIDs) == 0 && c.majorityID == 0 && !time.Now().Before(c.selectionDeadline)
	switch clusterID := c.getClusterID(); {
	case m.clusterID == 0 && m.endpoint.isConfigured() && (m.isIdentified || len(c.configuredAddresses) == 1 || hasNoReport):
		return nil
	case m.clusterID == 0:
		return errNotIdentified
	case clusterID == 0:
		return errNoMajority
	case m.clusterID != clusterID:
		return fmt.Errorf("the member belongs to cluster %x, but the configured endpoints name cluster %x", m.clusterID, clusterID)
	}
	return nil
}

// observeClusterID takes 0 for a server that does not report its cluster.
func (m *monitor) observeClusterID(clusterID uint64, revision int64) {
	m.conn.mutex.Lock()
	defer m.conn.mutex.Unlock()
	m.conn.highestRevisions[clusterID] = max(m.conn.highestRevisions[clusterID], revision)
	if !m.isIdentified || clusterID != 0 && clusterID != m.clusterID {
		m.isIdentified, m.clusterID, m.identifiedAt = true, clusterID, time.Now()
		m.conn.publishPicker()
	}
}

// identifyMember repeats until it knows the cluster. Its timeout grows, because a slow link must not exclude a member for good.
func (m *monitor) identifyMember(ctx context.Context) {
	for timeout := m.interval; ctx.Err() == nil && m.needsIdentification(); timeout = max(min(2*timeout, exclusionPeriod), m.interval) {
		next := time.After(m.interval)
		result := m.member.sendProbe(ctx, timeout)
		// The member gets calls once it is identified, and a Lock call can fail over only with the description.
		if health := m.member.health; result.description != (description{}) && health.getStatus(time.Time{}).description == (description{}) {
			health.observeProbe(time.Now(), result.description, false)
		}
		m.observeClusterName(result)
		switch {
		case result.memberID != 0, result.lacksProbe && m.isOnlyEndpoint():
			m.observeClusterID(result.clusterID, result.revision)
			return
		case result.lacksProbe:
			if header, err := m.member.readClusterID(ctx); err == nil || m.endpoint == nil && classifyOutcome(err) != unknownOutcome {
				m.observeClusterID(header.GetClusterId(), header.GetRevision())
				return
			}
		}
		select {
		case <-ctx.Done():
		case <-next:
		}
	}
}

// isOnlyEndpoint is false in the proxy, which needs the cluster ID for the endpoints that it discovers.
func (m *monitor) isOnlyEndpoint() bool {
	m.conn.mutex.Lock()
	defer m.conn.mutex.Unlock()
	return m.endpoint == nil && len(m.conn.configuredAddresses) == 1
}

func (m *monitor) needsIdentification() bool {
	m.conn.mutex.Lock()
	defer m.conn.mutex.Unlock()
	return !m.isIdentified && !m.isDraining()
}

// readClusterID uses the one default read that needs no credentials. It is for a proxy, which has no probe.
func (m readyMember) readClusterID(ctx context.Context) (*pb.ResponseHeader, error) {
	ctx, cancel := context.WithTimeout(setMetadata(ctx, ignoreTokenKey, "true"), exclusionPeriod)
	defer cancel()
	producer, release := m.conn.GetOrBuildProducer(connectionProducer{})
	defer release()
	response, err := pb.NewAuthClient(producer.(grpc.ClientConnInterface)).AuthStatus(ctx, new(pb.AuthStatusRequest))
	return response.GetHeader(), err
}
