package proxy

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
)

const (
	// The proxy lists the members at each memberListInterval, or at each stableListInterval
	// once all have been usable and unchanged for stableListAge.
	memberListInterval = 2 * time.Second
	stableListInterval = 10 * time.Second
	stableListAge      = 30 * time.Second
	// endpointLifetime is how long an endpoint is kept that is neither listed nor usable. The
	// list alone cannot decide that: it loses running members while they cannot write to the store.
	endpointLifetime = time.Minute
	// maxReportedReasonCount limits the warnings about one fault, whose text can have a new port number each time.
	maxReportedReasonCount = 8
)

// memberList holds the endpoints: those of --endpoints always, and those of the live members.
type memberList struct {
	seeds    []endpoint
	resolver *manual.Resolver
	// known has every endpoint of the resolver. Once the proxy serves, only followMembers uses it.
	known map[endpoint]*knownEndpoint
	// count is the number of endpoints.
	count atomic.Int64
	// recentToken is that of a call since the last listing, or nil. Any user may list
	// the members, so the proxy needs no account. It uses each token once, so that an idle one still expires.
	recentToken atomic.Pointer[string]
	// unverifiedToken is that of a stream or waiting call that has just begun. It is used if recentToken is nil.
	unverifiedToken atomic.Pointer[string]
}

type knownEndpoint struct {
	client.EndpointState
	// seenAt is when the endpoint was last listed or usable.
	seenAt time.Time
	// reportedReasons have been logged since the endpoint was last usable.
	reportedReasons []string
}

// offerToken takes a token that a member has just accepted, or an empty one.
func (m *memberList) offerToken(token string) {
	if token != "" && m.recentToken.Load() == nil {
		m.recentToken.Store(new(token))
	}
}

func (m *memberList) offerUnverifiedToken(token string) {
	if token != "" {
		m.unverifiedToken.Store(&token)
	}
}

func (m *memberList) updateEndpoints(listed []endpoint) (hasChanged bool) {
	for _, member := range slices.Concat(m.seeds, listed) {
		if m.known[member] == nil {
			m.known[member], hasChanged = &knownEndpoint{EndpointState: client.EndpointState{IsDiscovered: !slices.Contains(m.seeds, member)}}, true
		}
		m.known[member].seenAt = time.Now()
	}
	for member, known := range m.known {
		if known.GetError() == nil {
			known.seenAt = time.Now()
		} else if time.Since(known.seenAt) > endpointLifetime {
			delete(m.known, member)
			hasChanged = true
		}
	}
	m.count.Store(int64(len(m.known)))
	return hasChanged
}

func (m *memberList) newResolverState() (state resolver.State) {
	for member, known := range m.known {
		state.Endpoints = append(state.Endpoints, known.NewEndpoint(m.listAddresses(member)))
	}
	return state
}

// listAddresses has one entry for each name that the member's certificate may have, and gRPC tries them in order. A
// discovered member may have that of a configured endpoint, as the pods behind a Kubernetes Service do.
func (m *memberList) listAddresses(member endpoint) (addresses []resolver.Address) {
	names := []endpoint{member}
	if member.usesTLS && !slices.Contains(m.seeds, member) {
		names = append(names, m.seeds...)
	}
	isAdded := map[string]bool{}
	for _, name := range names {
		if host, _, _ := net.SplitHostPort(name.address); !isAdded[host] {
			isAdded[host], addresses = true, append(addresses, resolver.Address{Addr: member.address, ServerName: name.address})
		}
	}
	return addresses
}

func (m *memberList) reportEndpoints(ctx context.Context) {
	for member, known := range m.known {
		switch err, reported := known.GetError(), known.reportedReasons; {
		case err != nil && len(reported) < maxReportedReasonCount && !slices.Contains(reported, err.Error()):
			known.reportedReasons = append(known.reportedReasons, err.Error())
			slog.WarnContext(ctx, "cannot use a member", "address", member.address, "error", err)
		case err == nil && len(reported) > 0:
			known.reportedReasons = nil
			slog.InfoContext(ctx, "a member is usable again", "address", member.address)
		}
	}
}

func (m *memberList) hasUnusableEndpoint() bool {
	for _, known := range m.known {
		if known.GetError() != nil {
			return true
		}
	}
	return false
}

func (p *proxy) followMembers(ctx context.Context) {
	var listedAt time.Time
	for hasFailed, changedAt := false, time.Now(); ctx.Err() == nil; {
		if hasFailed || p.members.hasUnusableEndpoint() {
			changedAt = time.Now()
		}
		if time.Since(changedAt) < stableListAge || time.Since(listedAt) >= stableListInterval {
			listed, err := p.listEndpoints(ctx)
			switch listedAt = time.Now(); {
			case err != nil && !hasFailed && ctx.Err() == nil:
				slog.WarnContext(ctx, "failed to list the members; keeping the known endpoints", "error", err)
			case err == nil && p.members.updateEndpoints(listed):
				changedAt = listedAt
				p.members.resolver.UpdateState(p.members.newResolverState())
				slog.InfoContext(ctx, "the member list changed", "endpoints", p.members.count.Load())
			}
			hasFailed = err != nil
		}
		if sleep(ctx, memberListInterval); ctx.Err() == nil {
			p.members.reportEndpoints(ctx)
		}
	}
}

func (p *proxy) listEndpoints(ctx context.Context) ([]endpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	token := cmp.Or(p.members.recentToken.Swap(nil), p.members.unverifiedToken.Swap(nil))
	if token != nil {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, *token)
	}
	response, err := pb.NewClusterClient(p.conn).MemberList(ctx, &pb.MemberListRequest{})
	if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded {
		p.members.unverifiedToken.CompareAndSwap(nil, token)
	}
	if err != nil {
		return nil, err
	}
	var listed []endpoint
	for _, member := range response.Members {
		if selected, found := p.selectEndpoint(member.ClientURLs); found {
			listed = append(listed, selected)
		}
	}
	return listed, nil
}

// selectEndpoint returns one of a member's URLs, and prefers one of --endpoints. It keeps to their scheme, so
// tokens never leave TLS. A remote member's loopback URL would lead to some other program on this host.
func (p *proxy) selectEndpoint(urls []string) (selected endpoint, found bool) {
	seeds := p.members.seeds
	for _, text := range urls {
		parsed, err := parseEndpoint(text, false)
		if err != nil || parsed.usesTLS != seeds[0].usesTLS || parsed.isLocal() && !slices.ContainsFunc(seeds, endpoint.isLocal) || p.isOwnEndpoint(parsed) {
			continue
		}
		if !found || slices.Contains(seeds, parsed) {
			selected, found = parsed, true
		}
	}
	return selected, found
}

func (p *proxy) isOwnEndpoint(member endpoint) bool {
	address := strings.Replace(member.address, "localhost:", "127.0.0.1:", 1)
	return slices.ContainsFunc(p.ports, func(own port) bool { return own.url == "http://"+address })
}

// sleep returns early if ctx ends.
func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
