// Package lock implements etcd's Lock and Election services.
//
// It uses the keys of clientv3's concurrency package, so both exclude each other: a candidate
// puts "<name>/<lease in hex>", and the candidate with the lowest create revision is the owner.
package lock

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/watch"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// Response is that of an applied command.
type Response interface {
	GetHeader() *pb.ResponseHeader
}

// RangeReader has the signature of state.Machine.RangeContext.
type RangeReader = func(*state.Machine, context.Context, auth.Identity, *pb.RangeRequest, int64) (*pb.RangeResponse, error)

// Server runs the steps of a call with the permissions, admission and memory budget of the caller in ctx.
type Server interface {
	DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error)
	Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error)
	// ProposeAsCaller uses the request ID of proposal, and not that of the call.
	ProposeAsCaller(ctx context.Context, proposal command.Command) (Response, error)
	// ProposeWithoutToken uses the identity of proposal.
	ProposeWithoutToken(ctx context.Context, proposal command.Command) (Response, error)
	// IsProvisionalRefusal reports whether err refuses a proposal for space, although another attempt may still apply.
	IsProvisionalRefusal(err error) bool
	// NewProvisionalRefusal returns such a refusal with the message of cause.
	NewProvisionalRefusal(cause error) error

	// PassBarrier waits until the local state includes every write that was acknowledged before it.
	PassBarrier(ctx context.Context) error
	// ReadRange calls read on the local state, within one reservation of memory.
	ReadRange(ctx context.Context, request *pb.RangeRequest, read RangeReader) (*pb.RangeResponse, error)
	AuthorizeRead(ctx context.Context, keys keyrange.Range) error

	GetUser(ctx context.Context) string
	ParseRequestID(ctx context.Context) (string, error)
	NewHeader(revision int64) *pb.ResponseHeader
}

// Log is the part of the replica that serves no particular caller.
type Log interface {
	Propose(ctx context.Context, proposal command.Command) (state.Result, error)
	IsStoreReachable() bool
	// WaitForCoverage returns once no write that State has shown can have begun after a deletion of the prefix.
	WaitForCoverage(ctx context.Context) error
}

// Config is the environment of a Service.
type Config struct {
	Server Server
	Log    Log
	State  *state.Machine
	Hub    *watch.Hub
	// Cleanups is shared with the earlier and later services of this process.
	Cleanups *PendingCleanups
	// Tasks has the background tasks. They finish once DrainCtx has ended, and are canceled by AbortCtx.
	Tasks              *sync.WaitGroup
	DrainCtx, AbortCtx context.Context
}

// Service implements concurrencypb.LockServer and concurrencypb.ElectionServer.
type Service struct {
	config     Config
	candidates candidateTrackers
}

// NewService returns a service without background tasks.
func NewService(config Config) *Service { return &Service{config: config} }

// Statistics describes the work of a Service.
type Statistics struct {
	// TrackerCount is the number of names whose candidates it follows.
	TrackerCount int
	// ExaminedCount is the number of keys and events that it has read.
	ExaminedCount int64
}

// GetStatistics returns the current values.
func (s *Service) GetStatistics() Statistics {
	s.candidates.mutex.Lock()
	defer s.candidates.mutex.Unlock()
	return Statistics{TrackerCount: len(s.candidates.byPrefix), ExaminedCount: s.candidates.examinedCount.Load()}
}
