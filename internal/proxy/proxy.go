// Package proxy serves the etcd API to unmodified clients on its own host, and
// forwards their calls through package client. It has no state and no access to the bucket.
package proxy

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // Members accept compressed requests too.
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/resolver/manual"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/gateway"
	"github.com/nilvane/tailrace/internal/state/command"
)

// overloadTimeout is how long a member queues a write for congested links, so a caller is refused no sooner than without the proxy.
const overloadTimeout = 2 * time.Second

const (
	// maxMessageBytes and maxJSONMessageBytes are the members' limits at their highest setting.
	maxMessageBytes     = command.MaxRequestBytesLimit + 512<<10
	maxJSONMessageBytes = command.MaxRequestBytesLimit * 3 / 2
	// streamWindowBytes is what the proxy buffers for a stream that is not being read.
	streamWindowBytes     = 512 << 10
	connectionWindowBytes = 4 << 20
	// callerReadBufferBytes fits a typical request. Each connection keeps one, and gRPC's default is 32 KiB.
	callerReadBufferBytes = 4 << 10
	// pingInterval exceeds the members' default --grpc-keepalive-min-time.
	pingInterval      = 10 * time.Second
	maxReconnectDelay = time.Second
	// shutdownTimeout is how long the calls in flight have to finish.
	shutdownTimeout = 5 * time.Second
)

var services = []*grpc.ServiceDesc{
	&pb.KV_ServiceDesc, &pb.Watch_ServiceDesc, &pb.Lease_ServiceDesc, &pb.Cluster_ServiceDesc, &pb.Maintenance_ServiceDesc, &pb.Auth_ServiceDesc,
	&concurrencypb.Lock_ServiceDesc, &concurrencypb.Election_ServiceDesc, &adminpb.Admin_ServiceDesc, &adminpb.Operator_ServiceDesc,
	&grpc_health_v1.Health_ServiceDesc,
}

type proxy struct {
	config Config
	// drainCtx ends when the proxy begins to stop.
	drainCtx context.Context
	// ports has those of --listen-client-urls, and then those of --listen-stale-read-urls.
	ports       []port
	callerCount atomic.Uint64

	conn      *grpc.ClientConn
	revisions client.RevisionTracker
	members   memberList
	gate      accessGate
	tokens    tokenExtensions
	// Stale reads have their own limit, because they go on in an outage of the store.
	overdueCalls, overdueStaleReads overdueCalls
	// hasForcedStaleRead is set if there was one since refreshRevision last ran.
	hasForcedStaleRead atomic.Bool
	// progressEpoch is random, so that the progress requests of many proxies do not arrive together.
	progressEpoch time.Time
	// watchStreams has each open *watchStream as a key.
	watchStreams sync.Map
	rangeStreams rangeStreams
	// lastCompaction is nil until a compaction through this proxy has succeeded.
	lastCompaction atomic.Pointer[compaction]
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error { return runOnNetwork(ctx, config, openPort) }

// runOnNetwork is Run with replaceable listeners and dialers.
func runOnNetwork(ctx context.Context, config Config, listen func(url string) (port, error), dialOptions ...grpc.DialOption) error {
	seeds, transportCredentials, err := config.parseEndpoints()
	if err != nil {
		return err
	}
	p := &proxy{config: config, drainCtx: ctx, tokens: tokenExtensions{byToken: map[string]*extendedToken{}}}
	p.progressEpoch = time.Now().Add(-rand.N(progressInterval))
	p.members.seeds, p.members.resolver, p.members.known = seeds, manual.NewBuilderWithScheme("tailrace"), map[endpoint]*knownEndpoint{}
	p.gate.requiresAuth, p.gate.opened = config.TLS.CertificateFile != "" && !config.ShareCertificate, make(chan struct{})
	defer p.closePorts()
	for _, text := range config.ListenURLs {
		opened, err := listen(text)
		if err != nil {
			return fmt.Errorf("--listen-client-urls: %w", err)
		}
		p.ports = append(p.ports, opened)
	}
	for _, text := range config.StaleReadURLs {
		opened, err := listen(text)
		if err != nil {
			return fmt.Errorf("--listen-stale-read-urls: %w", err)
		}
		p.ports = append(p.ports, opened)
	}
	for index, seed := range seeds {
		if p.isOwnEndpoint(seed) {
			return fmt.Errorf("--endpoints has %q, which is the proxy's own address in --listen-client-urls", config.Endpoints[index])
		}
	}
	if p.conn, err = p.dialMembers(loopGuard{transportCredentials, p.ports}, dialOptions); err != nil {
		return err
	}
	defer p.conn.Close()
	p.serveCallers(ctx)
	return nil
}

func (p *proxy) closePorts() {
	for _, opened := range p.ports {
		opened.Close()
	}
}

func (p *proxy) dialMembers(transportCredentials credentials.TransportCredentials, dialOptions []grpc.DialOption) (*grpc.ClientConn, error) {
	p.members.updateEndpoints(nil)
	p.members.resolver.InitialState(p.members.newResolverState())
	reconnection := backoff.DefaultConfig
	reconnection.BaseDelay, reconnection.MaxDelay = maxReconnectDelay/10, maxReconnectDelay
	return grpc.NewClient("tailrace:///members", append(append(
		client.DialOptions(client.Options{
			ClusterName: p.config.ClusterName, Zone: p.config.Zone, ProbeInterval: p.config.ProbeInterval, Revisions: &p.revisions, OverloadTimeout: overloadTimeout,
		}),
		grpc.WithResolvers(p.members.resolver), grpc.WithContextDialer(newMemberDialer()),
		grpc.WithTransportCredentials(transportCredentials), grpc.WithChainUnaryInterceptor(forwardQueuedHeader),
		grpc.WithStaticStreamWindowSize(streamWindowBytes), grpc.WithPerRPCCredentials(&p.tokens),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnection, MinConnectTimeout: pingInterval}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: pingInterval}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.WaitForReady(true)),
	), dialOptions...)...)
}

// serveCallers returns once ctx has ended, and the calls in flight have finished or timed out.
func (p *proxy) serveCallers(ctx context.Context) {
	grpcServer := grpc.NewServer(
		grpc.MaxRecvMsgSize(maxMessageBytes), grpc.StaticStreamWindowSize(streamWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(callerReadBufferBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	grpcServer.RegisterService(newProbeService(p.config.ClusterName), nil)
	jsonGateway := gateway.New(encoding.GetCodecV2(protocodec.Name), maxJSONMessageBytes, acceptedKeys)
	for _, service := range services {
		forwarding := p.newForwardingService(service)
		grpcServer.RegisterService(forwarding, nil)
		jsonGateway.RegisterService(forwarding, nil)
	}
	httpServer := &http.Server{
		Handler: p.newHTTPHandler(jsonGateway), ReadHeaderTimeout: handshakeTimeout,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, callerContextKey{}, conn.RemoteAddr())
		},
	}

	var tasks sync.WaitGroup
	grpcQueue, httpQueue := newConnectionQueue(p.ports[0].Addr()), newConnectionQueue(p.ports[0].Addr())
	// A queue fails only once it is closed.
	tasks.Go(func() { _ = grpcServer.Serve(grpcQueue) })
	tasks.Go(func() { _ = httpServer.Serve(httpQueue) })
	tasks.Go(func() { p.followMembers(ctx) })
	tasks.Go(func() { p.runAccessChecks(ctx) })
	if len(p.config.StaleReadURLs) > 0 {
		tasks.Go(func() { p.refreshRevision(ctx) })
	}
	for index, source := range p.ports {
		isReadOnly := index >= len(p.config.ListenURLs)
		tasks.Go(func() { p.acceptConnections(ctx, source, isReadOnly, grpcQueue, httpQueue) })
		slog.InfoContext(ctx, "serving clients", "url", source.url, "only_stale_reads", isReadOnly)
	}

	<-ctx.Done()
	p.closePorts()
	stopCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	defer context.AfterFunc(stopCtx, grpcServer.Stop)()
	tasks.Go(grpcServer.GracefulStop)
	if httpServer.Shutdown(stopCtx) != nil {
		httpServer.Close()
	}
	tasks.Wait()
}
