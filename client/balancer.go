package client

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/balancer/endpointsharding"
	"google.golang.org/grpc/balancer/pickfirst"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/resolver"
)

const balancerName = "tailrace_failover"

func init() { balancer.Register(failoverBuilder{}) }

// failoverBuilder builds a round-robin balancer that skips members that are slow
// or have recently failed. A member that is paused or cut off from the store keeps its
// connection, so plain round robin would go on selecting it, for retries too.
type failoverBuilder struct{}

func (failoverBuilder) Name() string { return balancerName }

func (failoverBuilder) Build(conn balancer.ClientConn, options balancer.BuildOptions) balancer.Balancer {
	wrapped := &failoverConn{ClientConn: conn, members: resolver.NewEndpointMap[*memberHealth]()}
	return endpointsharding.NewBalancer(wrapped, options, balancer.Get(pickfirst.Name).Build, endpointsharding.Options{})
}

// failoverConn replaces the picker. endpointsharding serializes UpdateState.
type failoverConn struct {
	balancer.ClientConn
	members *resolver.EndpointMap[*memberHealth]
}

func (c *failoverConn) UpdateState(state balancer.State) {
	picker := new(failoverPicker)
	picker.nextIndex.Store(rand.Uint32())
	members := resolver.NewEndpointMap[*memberHealth]()
	for _, child := range endpointsharding.ChildStatesFromPicker(state.Picker) {
		health, found := c.members.Get(child.Endpoint)
		if !found {
			health = new(memberHealth)
		}
		members.Set(child.Endpoint, health)
		if child.State.ConnectivityState == connectivity.Ready {
			picker.members = append(picker.members, readyMember{child.State.Picker, health})
		}
	}
	c.members = members
	if len(picker.members) > 0 {
		state.Picker = picker
	}
	c.ClientConn.UpdateState(state)
}

type readyMember struct {
	picker balancer.Picker
	health *memberHealth
}

type failoverPicker struct {
	members   []readyMember
	nextIndex atomic.Uint32
}

func (p *failoverPicker) Pick(info balancer.PickInfo) (balancer.PickResult, error) {
	selected, isTracked := info.Ctx.Value(selectionKey{}).(*selection)
	if !isTracked {
		// Nothing measures such a call, so it is no trial of a slow member.
		selected = &selection{isStream: true}
	}
	member := p.selectMember(selected)
	selected.health.Store(member.health)
	selected.hasAlternative.Store(len(p.members) > 1)
	return member.picker.Pick(info)
}

// selectMember returns the next member of the best rank, and among failed members the
// one whose failure is the oldest.
func (p *failoverPicker) selectMember(selected *selection) readyMember {
	now, statuses, slowCount := time.Now(), make([]healthStatus, len(p.members)), 0
	for index, member := range p.members {
		if statuses[index] = member.health.getStatus(now); statuses[index].rank == slowRank {
			slowCount++
		}
	}
	start := int(p.nextIndex.Add(1) % uint32(len(p.members)))
	best, bestOffset := -1, 0
	for offset := range p.members {
		index := (start + offset) % len(p.members)
		member, status := p.members[index], &statuses[index]
		switch {
		case member.health == selected.avoided:
			continue
		case status.rank != slowRank:
		case slowCount > len(p.members)/2:
			// The cluster is slow, and skipping most of it would overload the rest.
			status.rank = normalRank
		case !selected.isStream && selected.avoided == nil && member.health.takeTrial(now):
			return member
		}
		if best < 0 || cmp.Or(cmp.Compare(status.rank, statuses[best].rank), status.failedAt.Compare(statuses[best].failedAt)) < 0 {
			best, bestOffset = index, offset
		}
	}
	p.nextIndex.Add(uint32(bestOffset)) // Spreads the share of skipped members evenly.
	return p.members[max(best, 0)]
}

type selectionKey struct{}

// selection passes between a call and the picker.
type selection struct {
	// avoided is the member that has the first copy of a hedged call.
	avoided  *memberHealth
	isStream bool

	// The picker sets these to its choice, and to whether it had one.
	health         atomic.Pointer[memberHealth]
	hasAlternative atomic.Bool
}
