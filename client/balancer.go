package client

import (
	"cmp"
	"context"
	"encoding/json"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/balancer/base"
	"google.golang.org/grpc/balancer/endpointsharding"
	"google.golang.org/grpc/balancer/pickfirst"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/serviceconfig"
	"google.golang.org/grpc/status"
)

const balancerName = "tailrace_failover"

var errNoLockFailover = status.Error(codes.Unavailable, "tailrace: no reachable member can take over a Lock or Campaign call")

func init() { balancer.Register(failoverBuilder{}) }

// balancerConfig is the part of Options that reaches the balancer through the service config.
type balancerConfig struct {
	serviceconfig.LoadBalancingConfig `json:"-"`

	ClusterName   string
	Zone          string
	ProbeInterval time.Duration
}

func (c balancerConfig) formatServiceConfig() string {
	encoded, _ := json.Marshal(c) // Strings and integers always have an encoding.
	return `{"loadBalancingConfig":[{"` + balancerName + `":` + string(encoded) + `}]}`
}

// failoverBuilder builds a round-robin balancer that skips members that are slow
// or have recently failed. A member that is paused or cut off from the store keeps its
// connection, so plain round robin would go on selecting it, for retries too.
type failoverBuilder struct{}

func (failoverBuilder) Name() string { return balancerName }

func (failoverBuilder) ParseConfig(text json.RawMessage) (serviceconfig.LoadBalancingConfig, error) {
	config := new(balancerConfig)
	return config, json.Unmarshal(text, config)
}

func (failoverBuilder) Build(conn balancer.ClientConn, options balancer.BuildOptions) balancer.Balancer {
	wrapped := &failoverConn{ClientConn: conn, buildOptions: options, watchTargets: make(chan *memberHealth, maxMovingWatchCount), seed: maphash.MakeSeed()}
	wrapped.configuredClusterIDs, wrapped.isUnrelatedCluster, wrapped.highestRevisions = map[string]uint64{}, map[uint64]bool{}, map[uint64]int64{}
	wrapped.isNamedCluster = map[uint64]bool{}
	wrapped.ctx, wrapped.cancel = context.WithCancel(context.Background())
	return failoverBalancer{endpointsharding.NewBalancer(wrapped, options, balancer.Get(pickfirst.Name).Build, endpointsharding.Options{}), wrapped}
}

type failoverBalancer struct {
	balancer.Balancer
	conn *failoverConn
}

func (b failoverBalancer) UpdateClientConnState(state balancer.ClientConnState) error {
	b.conn.config.Store(state.BalancerConfig.(*balancerConfig))
	state.BalancerConfig = nil // The children expect their own type.
	return b.Balancer.UpdateClientConnState(state)
}

func (b failoverBalancer) Close() {
	b.conn.cancel()
	b.Balancer.Close()
}

// failoverConn replaces the picker, and runs a monitor for each connection.
type failoverConn struct {
	balancer.ClientConn
	// ctx ends with the balancer.
	ctx    context.Context
	cancel context.CancelFunc
	config atomic.Pointer[balancerConfig]
	picker atomic.Pointer[failoverPicker]
	// callCount counts the attempts and streams.
	callCount atomic.Int64
	// watchTargets has a member for each watch stream that was ended to balance the load, and is not yet open again.
	watchTargets  chan *memberHealth
	lastWatchMove atomic.Pointer[watchMove]
	packingMutex  sync.Mutex
	// seed makes the streams of one member take the same decision about a move.
	seed maphash.Seed

	buildOptions balancer.BuildOptions
	// The responseMeter of each connection adds to receivedBytes.
	receivedBytes atomic.Int64

	mutex sync.Mutex
	// state is the last one of endpointsharding.
	state    balancer.State
	monitors map[balancer.SubConn]*monitor
	clusterSelection
}

func (c *failoverConn) UpdateState(state balancer.State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	monitors, hasAddress := map[balancer.SubConn]*monitor{}, map[string]bool{}
	c.configuredAddresses, c.connectingCount = nil, 0
	for _, child := range endpointsharding.ChildStatesFromPicker(state.Picker) {
		address, endpoint := child.Endpoint.Addresses[0].Addr, getEndpointState(child.Endpoint)
		hasAddress[address] = true
		if endpoint.isConfigured() {
			c.configuredAddresses = append(c.configuredAddresses, address)
		}
		if phase := child.State.ConnectivityState; phase != connectivity.Ready && phase != connectivity.TransientFailure {
			if endpoint.isConfigured() {
				c.connectingCount++
			}
			endpoint.setError(errNotConnected)
			continue
		}
		picked, err := child.State.Picker.Pick(balancer.PickInfo{Ctx: c.ctx})
		if err != nil {
			endpoint.setError(err)
			continue
		}
		ready := picked.SubConn.(*replacingSubConn).lastReady.Load()
		current := c.monitors[ready.subConn]
		if current == nil {
			health := newMemberHealth()
			health.meter = ready.meter
			current = c.startMonitor(readyMember{ready.subConn, address, health}, endpoint)
		}
		delete(c.monitors, ready.subConn)
		monitors[ready.subConn] = current
	}
	removed := c.monitors
	for address := range c.configuredClusterIDs {
		if !hasAddress[address] {
			delete(c.configuredClusterIDs, address)
			c.selectionDeadline = time.Time{} // The endpoints that replace it have yet to report.
		}
	}
	c.state, c.monitors = state, monitors
	c.publishPicker()
	for _, m := range removed {
		m.startDraining()
	}
}

// publishPicker needs c.mutex.
func (c *failoverConn) publishPicker() {
	c.selectCluster()
	picker, state := &failoverPicker{conn: c, zone: c.config.Load().Zone, clusterID: c.getClusterID()}, c.state
	picker.hasSeveralEndpoints = len(c.configuredAddresses) > 1
	picker.nextIndex.Store(rand.Uint32())
	var foreign []*memberHealth
	var anyNameErr error
	for _, m := range c.monitors {
		nameErr := m.checkClusterName()
		err, hasOtherName := cmp.Or(nameErr, c.checkCluster(m)), nameErr != nil && m.isIdentified
		if hasOtherName {
			anyNameErr = nameErr
		}
		m.endpoint.setError(err)
		m.isForeign.Store(hasOtherName || err != nil && m.clusterID != 0 && picker.clusterID != 0)
		if err == nil {
			picker.members = append(picker.members, m.member)
		} else if m.isForeign.Load() {
			foreign = append(foreign, m.member.health)
		}
	}
	c.picker.Store(picker)
	switch {
	case len(picker.members) > 0:
		state.Picker = picker
	case len(foreign) > 0 || c.isTied:
		state = balancer.State{ConnectivityState: connectivity.TransientFailure, Picker: base.NewErrPicker(cmp.Or(anyNameErr, errConflictingClusters))}
	case len(c.monitors) > 0:
		state = balancer.State{ConnectivityState: connectivity.Connecting, Picker: base.NewErrPicker(balancer.ErrNoSubConnAvailable)}
	}
	c.ClientConn.UpdateState(state)
	for _, health := range foreign {
		health.observeOtherCluster()
	}
}

type readyMember struct {
	conn    balancer.SubConn
	address string
	health  *memberHealth
}

type failoverPicker struct {
	conn *failoverConn
	// zone is the client's own, or empty.
	zone      string
	clusterID uint64
	members   []readyMember
	nextIndex atomic.Uint32
	// hasSeveralEndpoints also counts those that are not connected.
	hasSeveralEndpoints bool
}

func (p *failoverPicker) Pick(info balancer.PickInfo) (balancer.PickResult, error) {
	selected, isTracked := info.Ctx.Value(selectionKey{}).(*selection)
	if !isTracked {
		selected = new(selection)
	}
	p.conn.callCount.Add(1)
	if selected.isPacked {
		// Streams that leave a member together must each see where the previous one went.
		p.conn.packingMutex.Lock()
		defer p.conn.packingMutex.Unlock()
	}
	member := p.selectMember(selected)
	if selected.placement != nil {
		member, selected.mayMove = selected.placement.placeStream(p, member), p.conn.newWatchMoveCondition()
	} else if selected.isServerStream {
		selected.mayMove = p.conn.newServerStreamMoveCondition(info.Ctx, member, selected)
	}
	if selected.needsDescription && !member.health.isDescribed() && !member.health.getStatus(time.Time{}).offersSingleAttempt {
		return balancer.PickResult{}, errNoLockFailover
	}
	origin, isStaleRead := info.Ctx.Value(trackerKey{}).(staleReadOrigin)
	if isStaleRead {
		origin.tracker.observeSelectedCluster(p.clusterID)
	}
	selected.conn.Store(p.conn)
	selected.health.Store(member.health)
	selected.hasAlternative.Store(len(p.members) > 1)
	if selected.picked != nil {
		selected.picked(member.health)
	}
	result := balancer.PickResult{SubConn: member.conn}
	if selected.isLockAttempt && p.hasSeveralEndpoints && member.health.getStatus(time.Time{}).offersSingleAttempt {
		result.Metadata = metadata.Pairs(LockSingleAttemptKey, "true")
	}
	// A single proxy tracks the revision itself.
	if tracker, isRead := info.Ctx.Value(proxiedReadKey{}).(*RevisionTracker); isRead && p.hasSeveralEndpoints && !member.health.isDescribed() {
		result.Metadata = formatSeenRevision(tracker.GetHighestWithCluster())
	}
	// The balancer does not know a proxy's cluster, so the proxy must tell whether the revision is from another one.
	if isStaleRead && origin.clusterID != 0 && !member.health.isDescribed() {
		result.Metadata = formatSeenRevision(origin.revision, origin.clusterID)
	}
	return result, nil
}

// rankMembers returns the status of each member. If most are slow, skipping them would overload
// the rest, so only those stay slow that are late over twice as often as the median one.
func (p *failoverPicker) rankMembers(now time.Time) []healthStatus {
	statuses, slowCount, servingCount := make([]healthStatus, len(p.members)), 0, 0
	for index, member := range p.members {
		if statuses[index] = member.health.getStatus(now); statuses[index].rank == slowRank {
			slowCount++
		}
		if statuses[index].rank <= slowRank {
			servingCount++
		}
	}
	if slowCount <= servingCount/2 {
		return statuses
	}
	var lateCounts []int
	for _, status := range statuses {
		if status.rank <= slowRank {
			lateCounts = append(lateCounts, status.lateCount)
		}
	}
	slices.Sort(lateCounts)
	for index, status := range statuses {
		if status.rank == slowRank && status.lateCount <= 2*lateCounts[servingCount/2] {
			statuses[index].rank = normalRank
		}
	}
	return statuses
}

// selectMember returns the next member of the best rank. Within a rank it prefers the
// client's zone, or any zone but that of the avoided member, and then for a packed stream the member with the most other ones.
func (p *failoverPicker) selectMember(selected *selection) readyMember {
	now := time.Now()
	statuses := p.rankMembers(now)
	var avoided description
	if selected.avoided != nil {
		avoided = selected.avoided.getStatus(now).description
	}
	start := int(p.nextIndex.Add(1) % uint32(len(p.members)))
	best, bestOffset, bestZoneRank := -1, 0, 0
	for offset := range p.members {
		index := (start + offset) % len(p.members)
		member, status, zoneRank := p.members[index], &statuses[index], 0
		if avoided.zone != "" && status.zone == avoided.zone || avoided.zone == "" && p.zone != "" && status.zone != p.zone {
			zoneRank = 1
		}
		switch {
		case selected.needsDescription && status.memberID == 0 && !status.offersSingleAttempt:
			continue
		case member.health == selected.preferred:
			return member
		// Two endpoints can lead to one member.
		case member.health == selected.avoided, avoided.memberID != 0 && status.memberID == avoided.memberID:
			status.rank = avoidedRank
		case status.rank == slowRank && selected.allowsTrial && zoneRank == 0 && member.health.takeTrial(now):
			return member
		}
		if !selected.isPacked {
			status.packedCount = 0
		}
		if best < 0 || cmp.Or(cmp.Compare(status.rank, statuses[best].rank), cmp.Compare(zoneRank, bestZoneRank), cmp.Compare(statuses[best].packedCount, status.packedCount)) < 0 {
			best, bestOffset, bestZoneRank = index, offset, zoneRank
		}
	}
	p.nextIndex.Add(uint32(bestOffset)) // Spreads the share of skipped members evenly.
	return p.members[max(best, 0)]
}

type selectionKey struct{}

// selection passes between a call and the picker.
type selection struct {
	// avoided is the member that has the first copy of a hedged call, or had the previous attempt.
	avoided *memberHealth
	// preferred gets the call at any rank while it is connected.
	preferred *memberHealth
	// allowsTrial is set for a call whose latency is measured, and which can be hedged.
	allowsTrial bool
	// needsDescription excludes the servers that have not yet shown, in answer to a probe, that they are a member or a proxy.
	needsDescription bool
	isLockAttempt    bool
	// isPacked is set for a stream that may be silent for long, so that its member needs probes.
	isPacked bool
	// isServerStream is set for RangeStream and Observe.
	isServerStream bool
	// awaitsFirstChunk is set for a RangeStream until it has received a message.
	awaitsFirstChunk atomic.Bool
	// placement is set for a watch stream.
	placement *watchPlacement
	mayMove   moveCondition

	// The picker sets these to its choice, and to whether it had one.
	conn           atomic.Pointer[failoverConn]
	health         atomic.Pointer[memberHealth]
	hasAlternative atomic.Bool
	// picked, unless nil, is called with each choice.
	picked func(*memberHealth)
}
