package api

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/watch"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	testClusterID = 11
	testMemberID  = 22
	testTimeout   = 60 * time.Second
	pollInterval  = 5 * time.Millisecond
)

// localBackend applies each proposal to a real state machine, without a log.
type localBackend struct {
	machine *state.Machine
	hub     *watch.Hub
	expirer *lease.Expirer

	isUnreachable atomic.Bool
	// gate blocks proposals and barriers while a test holds it for writing.
	gate         sync.RWMutex
	waitingCount atomic.Int64
	barrierCount atomic.Int64
	// backlogLength is the number of committed positions that the backend reports as not applied.
	backlogLength atomic.Uint64
	// dateOffset is the time.Duration by which the date of the store is ahead.
	dateOffset atomic.Int64
	// batchAge is the part of its lifetime that each batch has used when it applies.
	batchAge time.Duration

	mutex sync.Mutex
	// lagging holds commands that other members applied, and this one has not.
	lagging []command.Command
}

func newLocalBackend(t testing.TB) *localBackend {
	machine, err := state.Open(state.Options{ClusterID: testClusterID, InitialSettings: command.DefaultSettings(), Directory: "state", FS: vfs.NewMem(), CacheSize: 64 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	b := &localBackend{machine: machine, hub: watch.NewHub(machine.Store(), watch.Options{})}
	t.Cleanup(b.hub.Close)
	b.expirer = lease.NewExpirer(lease.Config{Scheduler: scheduler.System{}, GetLogStatus: b.getLogStatus}, machine.SnapshotLeases())
	return b
}

// applyCommands applies the lagging commands and then proposals, and returns the last result.
func (b *localBackend) applyCommands(proposals ...command.Command) (state.Result, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	proposals, b.lagging = append(b.lagging, proposals...), nil
	if len(proposals) == 0 {
		return state.Result{}, nil
	}
	position, now := b.machine.Position()+1, time.Now().Add(time.Duration(b.dateOffset.Load())).UnixMilli()
	expiresAt := b.machine.GetLogTime(now) + (writeLifetime - b.batchAge).Milliseconds()
	batch := state.Batch{Incarnation: 1, Sequence: position, ExpiresAt: expiresAt, Commands: proposals, NeedsResults: true}
	applied, err := b.machine.Apply([]state.Entry{{Position: position, Timestamp: now, Batches: []state.Batch{batch}}})
	if err != nil {
		return state.Result{}, err
	}
	b.hub.Publish(applied.Events)
	b.expirer.Observe(applied.Leases)
	return applied.Outcomes[0].Results[len(proposals)-1], nil
}

// advanceTime moves the store's date and the age clock ahead by duration.
func (f *fixture) advanceTime(duration time.Duration) {
	for _, elapsed := range []time.Duration{0, duration} {
		date := time.Now().Add(time.Duration(f.backend.dateOffset.Add(int64(elapsed)))).UnixMilli()
		tick := command.ClockReading{Position: f.backend.machine.Position(), StoreDate: date, HostDate: date, IsTick: true, ElapsedMillis: elapsed.Milliseconds()}
		_, err := f.backend.applyCommands(command.Command{DeletionStep: &command.DeletionStep{}, Clocks: &tick})
		require.NoError(f.t, err)
	}
}

func (b *localBackend) commitElsewhere(proposals ...command.Command) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lagging = append(b.lagging, proposals...)
}

func (b *localBackend) Propose(_ context.Context, proposal command.Command) (state.Result, error) {
	if err := b.waitForStore(); err != nil {
		return state.Result{}, err
	}
	return b.applyCommands(proposal)
}

func (b *localBackend) Barrier(context.Context) error {
	b.barrierCount.Add(1)
	if err := b.waitForStore(); err != nil {
		return err
	}
	_, err := b.applyCommands()
	return err
}

// localPending runs its function when it is waited for.
type localPending struct {
	run func(context.Context) (state.Result, error)
}

func (p *localPending) Wait(ctx context.Context) ([]state.Result, error) {
	result, err := p.run(ctx)
	return []state.Result{result}, err
}

func (b *localBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	return startLocalProposal(b, proposal)
}

// startLocalProposal implements StartProposal with the Propose of backend.
func startLocalProposal(backend Backend, proposal command.Command) (replica.Pending, int, error) {
	return &localPending{func(ctx context.Context) (state.Result, error) { return backend.Propose(ctx, proposal) }}, 0, nil
}

func (b *localBackend) StartBarrier() (replica.Pending, error) {
	return &localPending{func(ctx context.Context) (state.Result, error) { return state.Result{}, b.Barrier(ctx) }}, nil
}

func (b *localBackend) waitForStore() error {
	b.waitingCount.Add(1)
	b.gate.RLock()
	defer b.gate.RUnlock()
	b.waitingCount.Add(-1)
	if b.isUnreachable.Load() {
		return rpctypes.ErrGRPCTimeout
	}
	return nil
}

func (b *localBackend) WaitRevision(_ context.Context, revision int64) error {
	if _, err := b.applyCommands(); err != nil || b.machine.Revision() >= revision {
		return err
	}
	return rpctypes.ErrGRPCTimeout
}

func (b *localBackend) BypassesCongestion(*command.Command, int) bool { return false }

func (b *localBackend) GetApplyProgress() replica.ApplyProgress {
	position := b.machine.Position()
	return replica.ApplyProgress{CommittedPosition: position + b.backlogLength.Load(), AppliedPosition: position, MemberCount: 1, BatchBytes: 1 << 20}
}

func (b *localBackend) State() *state.Machine                 { return b.machine }
func (b *localBackend) Leases() *lease.Expirer                { return b.expirer }
func (b *localBackend) WaitForCoverage(context.Context) error { return nil }

func (b *localBackend) IsStoreReachable() bool { return !b.isUnreachable.Load() }
func (b *localBackend) Members() []*pb.Member {
	return []*pb.Member{{ID: testMemberID, Name: "self"}, {ID: testMemberID - 1, Name: "other"}}
}

func (b *localBackend) ListMembersWithout(context.Context, uint64) ([]string, error) { return nil, nil }

// closeGate blocks the store until the returned function runs.
func (b *localBackend) closeGate(t testing.TB) (open func()) {
	b.gate.Lock()
	open = sync.OnceFunc(b.gate.Unlock)
	t.Cleanup(open)
	return open
}

func (b *localBackend) waitUntilBlocked(t testing.TB, callCount int64) {
	waitUntil(t, func() bool { return b.waitingCount.Load() == callCount })
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, pollInterval)
}

// fixture is a Listener with one Server on a localBackend.
type fixture struct {
	t        testing.TB
	backend  *localBackend
	listener *Listener
	server   *Server
	url      string
	// tlsConfig is used by the clients that are created next.
	tlsConfig *tls.Config
}

func openListener(t testing.TB, configure ...func(*Config)) (*Listener, error) {
	config := DefaultConfig()
	config.ListenURLs = []string{"http://127.0.0.1:0"}
	for _, apply := range configure {
		apply(&config)
	}
	registry := prometheus.NewRegistry()
	listener, err := Listen(config, ListenerOptions{
		Clients: budget.NewClients(testLimits), Monitors: budget.NewClients(budget.Unlimited), CheckDisk: func() error { return nil },
		Logger: slog.New(slog.DiscardHandler), Registerer: registry, MetricsHandler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
	})
	if err == nil {
		t.Cleanup(listener.Close)
	}
	return listener, err
}

// openFixture returns a fixture that has no server yet.
func openFixture(t testing.TB, configure ...func(*Config)) *fixture {
	listener, err := openListener(t, configure...)
	require.NoError(t, err)
	return &fixture{t: t, backend: newLocalBackend(t), listener: listener, url: listener.AdvertisedURLs()[0]}
}

// startFixture runs the newest feature version.
func startFixture(t testing.TB, configure ...func(*Config)) *fixture {
	f := openFixture(t, configure...)
	require.NoError(t, f.startServer())
	return f
}

func (f *fixture) startServer() error { return f.serveBackend(f.backend) }

func (f *fixture) serveBackend(backend Backend) error {
	server, err := f.listener.Serve(Generation{
		Backend: backend, Hub: f.backend.hub, ClusterID: testClusterID, MemberID: testMemberID,
		ReplacePeerCA: func(context.Context, cluster.OverwritePolicy) error { return nil },
	})
	if err == nil {
		f.server = server
		f.t.Cleanup(func() { server.Stop(f.t.Context()) })
	}
	return err
}

// dial returns a connection without clientv3's retries.
func (f *fixture) dial() *grpc.ClientConn {
	transport := insecure.NewCredentials()
	if f.tlsConfig != nil {
		transport = credentials.NewTLS(f.tlsConfig)
	}
	_, address, _ := strings.Cut(f.url, "://")
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(transport), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	return conn
}

func (f *fixture) newClient(user, password string) *clientv3.Client {
	return testcluster.NewClient(f.t, clientv3.Config{Endpoints: []string{f.url}, TLS: f.tlsConfig, Username: user, Password: password})
}

// openHTTP sends a request with headers, which are pairs of a name and a value.
func (f *fixture) openHTTP(method, path string, body io.Reader, headers ...string) (statusCode int, responseBody io.Reader) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.url+path, body)
	require.NoError(f.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	transport := &http.Transport{TLSClientConfig: f.tlsConfig.Clone(), ForceAttemptHTTP2: true}
	f.t.Cleanup(transport.CloseIdleConnections)
	response, err := transport.RoundTrip(request)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { response.Body.Close() })
	return response.StatusCode, response.Body
}

func (f *fixture) callHTTP(method, path, body string, headers ...string) (statusCode int, responseBody string) {
	statusCode, reader := f.openHTTP(method, path, strings.NewReader(body), headers...)
	text, err := io.ReadAll(reader)
	require.NoError(f.t, err)
	return statusCode, string(text)
}

func withMetadata(t testing.TB, pairs ...string) context.Context {
	return metadata.AppendToOutgoingContext(t.Context(), pairs...)
}

func newPutCommand(key, value string) command.Command {
	return command.Command{Put: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}
}

func getError[Result any](_ Result, err error) error { return err }

// runAsync returns a channel with the error of call.
func runAsync(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}
