package proxy

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	"github.com/nilvane/tailrace/client"
)

const memberListInterval = 2 * time.Second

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
}

type knownEndpoint struct {
	client.EndpointState
}

func (m *memberList) newResolverState(listed []endpoint) (state resolver.State) {
	members := slices.Concat(m.seeds, listed)
	maps.DeleteFunc(m.known, func(member endpoint, _ *knownEndpoint) bool { return !slices.Contains(members, member) })
	for _, member := range members {
		if m.known[member] == nil {
			m.known[member] = &knownEndpoint{EndpointState: client.EndpointState{IsDiscovered: !slices.Contains(m.seeds, member)}}
		}
	}
	for member, known := range m.known {
		state.Endpoints = append(state.Endpoints, known.NewEndpoint([]resolver.Address{{Addr: member.address, ServerName: member.address}}))
	}
	m.count.Store(int64(len(m.known)))
	return state
}

func (p *proxy) followMembers(ctx context.Context) {
	var current []endpoint
	for hasFailed := false; ctx.Err() == nil; sleep(ctx, memberListInterval) {
		listed, err := p.listEndpoints(ctx)
		switch {
		case err != nil && !hasFailed && ctx.Err() == nil:
			slog.WarnContext(ctx, "failed to list the members; keeping the known endpoints", "error", err)
		case err == nil && !slices.Equal(listed, current):
			current = listed
			p.members.resolver.UpdateState(p.members.newResolverState(listed))
			slog.InfoContext(ctx, "the member list changed", "endpoints", p.members.count.Load())
		}
		hasFailed = err != nil
	}
}

func (p *proxy) listEndpoints(ctx context.Context) ([]endpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	if token := p.members.recentToken.Swap(nil); token != nil {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, *token)
	}
	response, err := pb.NewClusterClient(p.conn).MemberList(ctx, &pb.MemberListRequest{})
	if err != nil {
		return nil, err
	}
	var listed []endpoint
	for _, member := range response.Members {
		if selected, found := p.selectEndpoint(member.ClientURLs); found {
			listed = append(listed, selected)
		}
	}
	slices.SortFunc(listed, func(a, b endpoint) int { return strings.Compare(a.address, b.address) })
	return listed, nil
}

// selectEndpoint returns one of a member's URLs, and prefers one of --endpoints. It keeps to their scheme, so
// tokens never leave TLS. A remote member's loopback URL would lead to some other program on this host.
func (p *proxy) selectEndpoint(urls []string) (selected endpoint, found bool) {
	seeds := p.members.seeds
	for _, text := range urls {
		parsed, err := parseEndpoint(text, false)
		if err != nil || parsed.usesTLS != seeds[0].usesTLS || parsed.isLoopback() && !slices.ContainsFunc(seeds, endpoint.isLoopback) || p.isOwnEndpoint(parsed) {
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
