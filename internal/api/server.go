package api

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/gateway"
	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/api/usage"
	"github.com/nilvane/tailrace/internal/api/watch"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// messageOverheadBytes lets a request just above its limit get etcd's error instead of gRPC's.
	messageOverheadBytes = 512 << 10
	// maxMessageBytes goes with the default limit of a request.
	maxMessageBytes = command.MaxRequestBytes + messageOverheadBytes
	// maxJSONMessageBytes allows for base64 at any limit.
	maxJSONMessageBytes = command.MaxRequestBytesLimit * 3 / 2
	// maxStreamsPerConnection is far above what a client needs. It waits for a free one.
	maxStreamsPerConnection = 20_000
	monitorInterval         = 100 * time.Millisecond
)

// Backend is the replica that a Server serves. Its blocking methods time out by
// themselves if ctx has no deadline.
type Backend interface {
	// Propose returns once State has applied the command.
	Propose(ctx context.Context, proposal command.Command) (state.Result, error)
	// Barrier returns once State includes every write acknowledged before the call.
	Barrier(ctx context.Context) error
	// StartProposal and StartBarrier are Propose and Barrier without the wait.
	StartProposal(proposal command.Command) (pending replica.Pending, index int, err error)
	StartBarrier() (replica.Pending, error)
	// WaitRevision returns once State has reached revision.
	WaitRevision(ctx context.Context, revision int64) error
	// WaitForCoverage returns once no write that State has shown can have begun after a deletion of the prefix.
	WaitForCoverage(ctx context.Context) error
	GetApplyProgress() replica.ApplyProgress
	BypassesCongestion(proposal *command.Command, recordBytes int) bool
	State() *state.Machine
	Leases() *lease.Expirer
	IsStoreReachable() bool
	// Members returns the live members, this one included. The result is read-only.
	Members() []*pb.Member
	// ListMembersWithout returns the names of the live members that lack featureVersion.
	ListMembersWithout(ctx context.Context, featureVersion uint64) ([]string, error)
}

// Generation is a replica that has caught up, from its start or restore until its stop.
type Generation struct {
	Backend   Backend
	Hub       *watch.Hub
	ClusterID uint64
	MemberID  uint64
	Zone      string
	// SendToPeers, unless nil, sends a message to every peer without blocking.
	SendToPeers func(message []byte)
	// Peers and Archive may be nil.
	Peers   Peers
	Archive Archive
	// EstimateStoreTime may be nil.
	EstimateStoreTime func() time.Time
	// ReplacePeerCA stores a new CA, and adopts it.
	ReplacePeerCA func(context.Context, cluster.OverwritePolicy) error
}

// Server serves one Generation on the ports of a Listener.
type Server struct {
	listener  *Listener
	config    *Config
	backend   Backend
	state     *state.Machine
	hub       *watch.Hub
	clusterID uint64
	memberID  uint64
	// sendToPeers may be nil.
	sendToPeers       func(message []byte)
	replacePeerCA     func(context.Context, cluster.OverwritePolicy) error
	replacedKey       replacedTokenKey
	estimateStoreTime func() time.Time

	peers    Peers
	renewals *renewalQueue

	grpc      *transport.Server
	gateway   *gateway.Gateway
	health    *health.Server
	tokens    *tokenCache
	waiting   waitingCalls
	isolation isolation

	usage   *usage.Recorder
	queries *memberQueries
	archive Archive // may be nil
	// slowCallCount counts the slow calls in the present window of usage.
	slowCallCount atomic.Int64

	admission *admission.Controller
	uploads   *admission.Uploads
	httpCalls sync.WaitGroup
	tasks     sync.WaitGroup
	// admissionTask outlasts the other tasks, whose calls may wait for admission.
	admissionTask sync.WaitGroup

	locks          *lock.Service
	writeLatencies writeLatencies
	// proposedOperations counts the operations of the large transactions in the log.
	proposedOperations *semaphore.Weighted

	// drainCtx ends when Stop begins, and abortCtx when Stop stops waiting.
	drainCtx, abortCtx context.Context
	drain, abort       context.CancelFunc
	// leaderCtx ends when the store becomes unreachable, and is then replaced.
	leaderCtx    atomic.Pointer[context.Context]
	isLeaderless atomic.Bool
}

// Serve starts to serve generation. The previous Server must have stopped.
func (l *Listener) Serve(generation Generation) (*Server, error) {
	s := &Server{
		listener: l, config: &l.config, backend: generation.Backend, state: generation.Backend.State(),
		hub: generation.Hub, clusterID: generation.ClusterID, memberID: generation.MemberID, sendToPeers: generation.SendToPeers, peers: generation.Peers,
		replacePeerCA: generation.ReplacePeerCA, usage: usage.NewRecorder(time.Now()), health: health.NewServer(), proposedOperations: semaphore.NewWeighted(maxProposedOperations),
		estimateStoreTime: generation.EstimateStoreTime,
		tokens:            &tokenCache{ttl: time.Duration(l.config.AuthTokenTTLSeconds) * time.Second, outside: l.jwtVerifier, estimateStoreTime: generation.EstimateStoreTime},
	}
	if l.needsAuthEnabled && !l.hasCheckedAuth && !s.state.Auth().IsEnabled() {
		return nil, errors.New("--listen-client-urls has an address beyond loopback, but clients are not authenticated: " +
			"set --trusted-ca-file, enable authentication through a loopback listener first, or set --allow-insecure")
	}
	l.hasCheckedAuth = l.needsAuthEnabled
	var err error
	if s.admission, err = s.newAdmissionController(); err != nil {
		return nil, err
	}
	s.drainCtx, s.drain = context.WithCancel(context.Background())
	s.abortCtx, s.abort = context.WithCancel(context.Background())
	s.gateway = gateway.New(codec{}, maxJSONMessageBytes, metadataKeys)
	s.gateway.SetPaceFunc(s.payForJSON)
	s.gateway.SetPriorities(priorityByPath)
	s.queries, s.archive = newMemberQueries(), generation.Archive
	s.uploads = admission.NewUploads(s.admission)
	s.grpc = transport.New(transport.Config{
		TakeClient: l.clients.TakeClient, RequestRefusal: errTooManyRequests, StreamRefusal: errNoStreamMemory, MetadataKeys: metadataKeys,
		RetryKey: requestIDKey, MaxRetryMessageBytes: command.MaxRequestBytesLimit + messageOverheadBytes,
		Codec: codec{}, EstimateDecodedBytes: estimateDecodedBytes,
		MaxMessageBytes: maxMessageBytes, MaxStreams: l.config.getMaxStreams(), IsStalled: s.waiting.stall.isStalled, HandshakeTimeout: httpHeaderTimeout,
		MinPingInterval: l.config.KeepaliveMinTime, KeepaliveInterval: l.config.KeepaliveInterval, KeepaliveTimeout: l.config.KeepaliveTimeout,
		HTTPHandler: http.HandlerFunc(l.serveHTTP2), PriorityByPath: priorityByPath, UploadGate: uploadGate{s}, UploadFilters: uploadFilters,
	})
	s.updateMessageLimit()
	s.startRenewalQueue()
	s.locks = s.newLockService()
	s.registerServices(registrar{s})
	s.registerAsyncMethods()
	s.registerProbe(generation.Zone)
	s.registerHeartbeats()

	endLeadership := s.renewLeaderContext()
	s.tasks.Go(func() { s.monitorStore(endLeadership) })
	s.tasks.Go(func() { s.tokens.runEviction(s.drainCtx) })
	s.tasks.Go(func() { s.runUsageWindows(s.drainCtx) })
	s.tasks.Go(func() { s.runMemberQueries(s.drainCtx) })
	s.startUserRates()
	s.startIsolationMonitor()
	s.admissionTask.Go(func() { s.admission.Run(s.abortCtx) })
	s.admissionTask.Go(func() { s.uploads.Run(s.abortCtx) })
	if err := s.grpc.Start(l.clients.NewGRPCListener()); err != nil {
		s.drain()
		s.tasks.Wait()
		s.abort()
		return nil, err
	}
	l.lockCleanups.ResumeSteps(s.locks)
	l.setServer(s)
	return s, nil
}

func (s *Server) registerServices(registrar grpc.ServiceRegistrar) {
	pb.RegisterKVServer(registrar, &kvService{Server: s})
	pb.RegisterWatchServer(registrar, newWatchService(s))
	pb.RegisterLeaseServer(registrar, newLeaseService(s))
	pb.RegisterClusterServer(registrar, &clusterService{Server: s})
	pb.RegisterMaintenanceServer(registrar, &maintenanceService{Server: s})
	pb.RegisterAuthServer(registrar, newAuthService(s))
	concurrencypb.RegisterLockServer(registrar, s.locks)
	concurrencypb.RegisterElectionServer(registrar, s.locks)
	adminpb.RegisterAdminServer(registrar, &adminService{s})
	adminpb.RegisterOperatorServer(registrar, newOperatorService(s))
	grpc_health_v1.RegisterHealthServer(registrar, healthService{s.health})
}

// Stop tells clients to move, ends their streams with Unavailable, and lets the
// calls in flight finish until ctx ends. No handler runs after it returns.
func (s *Server) Stop(ctx context.Context) {
	s.listener.setServer(nil)
	s.health.Shutdown()
	defer s.admissionTask.Wait()
	defer s.abort()
	defer context.AfterFunc(ctx, func() {
		s.abort()
		s.grpc.Abort()
	})()
	s.grpc.Drain() // First, so that a client opens its next stream elsewhere.
	s.drain()
	s.grpc.Wait()
	s.httpCalls.Wait()
	s.tasks.Wait()
}

func (s *Server) getLimits() command.WorkLimits { return s.state.Settings().WorkLimits }

func (s *Server) updateMessageLimit() {
	s.grpc.SetMaxMessageBytes(int(s.getLimits().GetRequestBytes()) + messageOverheadBytes)
}

// monitorStore presents an unreachable store as the loss of etcd's leader. It also follows the limit of a request and the token key.
func (s *Server) monitorStore(endLeadership context.CancelFunc) {
	wakeup.RunPeriodically(s.drainCtx, monitorInterval, func(time.Time) {
		s.updateMessageLimit()
		s.observeTokenKey()
		if s.hasLeader() {
			servingStatus := grpc_health_v1.HealthCheckResponse_SERVING
			if s.listener.checkDisk() != nil {
				servingStatus = grpc_health_v1.HealthCheckResponse_NOT_SERVING
			}
			s.health.SetServingStatus("", servingStatus)
			return
		}
		s.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
		endPrevious := endLeadership
		endLeadership = s.renewLeaderContext()
		endPrevious()
	})
}

func (s *Server) renewLeaderContext() context.CancelFunc {
	ctx, cancel := context.WithCancel(context.Background())
	s.leaderCtx.Store(&ctx)
	return cancel
}

// newHeader returns the header of a response at revision.
func (s *Server) newHeader(revision int64) *pb.ResponseHeader {
	header := &pb.ResponseHeader{Revision: revision}
	s.completeHeader(header)
	return header
}

func (s *Server) newCurrentHeader() *pb.ResponseHeader { return s.newHeader(s.state.Revision()) }

// completeHeader fills the fields that the state machine leaves empty.
func (s *Server) completeHeader(header *pb.ResponseHeader) {
	header.ClusterId, header.MemberId, header.RaftTerm = s.clusterID, s.memberID, s.getTerm()
}

// getTerm rises with the applied log time, in seconds, because Patroni detects
// a lagging member by a term below one that it has seen.
func (s *Server) getTerm() uint64 { return uint64(max(1, s.state.LogTime()/1000)) }

// checkLeader implements the metadata key "hasleader" at the start of a call.
func (s *Server) checkLeader(ctx context.Context) error {
	if !s.hasLeader() && requiresLeader(ctx) {
		return rpctypes.ErrGRPCNoLeader
	}
	return nil
}
