package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/balancer/endpointsharding"
	"google.golang.org/grpc/balancer/pickfirst"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/resolver"
)

const (
	balancerName = "tailrace_failover"
	// exclusionPeriod is how long a member is skipped after a failed attempt.
	exclusionPeriod = 10 * time.Second
)

func init() { balancer.Register(failoverBuilder{}) }

// failoverBuilder builds a round-robin balancer that skips members with a
// recent failure. A member that is paused or cut off from the store keeps its
// connection, so plain round robin would go on selecting it, for retries too.
type failoverBuilder struct{}

func (failoverBuilder) Name() string { return balancerName }

func (failoverBuilder) Build(conn balancer.ClientConn, options balancer.BuildOptions) balancer.Balancer {
	wrapped := &failoverConn{ClientConn: conn, members: resolver.NewEndpointMap[*memberHealth]()}
	return endpointsharding.NewBalancer(wrapped, options, balancer.Get(pickfirst.Name).Build, endpointsharding.Options{})
}

// memberHealth outlives pickers, which are replaced at each connectivity change.
type memberHealth struct {
	failedAt atomic.Pointer[time.Time]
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
	member := p.selectMember()
	if selected, ok := info.Ctx.Value(selectionKey{}).(*selection); ok {
		selected.health.Store(member.health)
	}
	return member.picker.Pick(info)
}

// selectMember returns the next member without a recent failure, or else the
// member whose failure is the oldest.
func (p *failoverPicker) selectMember() readyMember {
	var fallback readyMember
	var oldestFailure *time.Time
	start := int(p.nextIndex.Add(1) % uint32(len(p.members)))
	for offset := range p.members {
		member := p.members[(start+offset)%len(p.members)]
		failedAt := member.health.failedAt.Load()
		if failedAt == nil || time.Since(*failedAt) > exclusionPeriod {
			p.nextIndex.Add(uint32(offset)) // Spreads the share of skipped members evenly.
			return member
		}
		if oldestFailure == nil || failedAt.Before(*oldestFailure) {
			fallback, oldestFailure = member, failedAt
		}
	}
	return fallback
}

type selectionKey struct{}

// selection records which member the picker selected for one attempt.
type selection struct {
	health atomic.Pointer[memberHealth]
}

func (s *selection) reportFailure() {
	if health := s.health.Load(); health != nil {
		health.failedAt.Store(new(time.Now()))
	}
}
