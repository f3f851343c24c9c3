// Package state is the deterministic state machine that the log drives: keys,
// transactions, leases, request IDs, auth, settings and the checkpoint catalog.
package state

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

var (
	// ErrWrongCluster reports a directory that holds the state of another cluster.
	ErrWrongCluster = errors.New("data directory belongs to another cluster (correct --store, or choose an empty --data-dir)")
	// ErrSettingsChanged reports a command whose ExpectedSettings are not the current ones.
	ErrSettingsChanged = status.Error(codes.Aborted, "tailrace: settings were changed concurrently")
	// ErrResponseTooLarge reports a read that collected more than its maxBytes.
	ErrResponseTooLarge = status.Error(codes.ResourceExhausted,
		"tailrace: response is too large; set a limit or use RangeStream")
)

// Entry is one decoded position of the log.
type Entry struct {
	Position uint64
	// Timestamp is in Unix milliseconds. It is the claimant's estimate of the store's date.
	Timestamp int64
	// PendingCount is the number of directly preceding entries that may have committed after Timestamp.
	PendingCount uint64
	Batches      []Batch
}

// Batch is a list of commands that applies at most once, and only while log
// time is at most ExpiresAt.
type Batch struct {
	Incarnation, Sequence uint64
	ExpiresAt             int64
	Commands              []command.Command
	// LoadCommands, if set, replaces Commands, so that the batches of a large entry
	// need not be in memory at once.
	LoadCommands func() ([]command.Command, error)
	// NeedsResults selects the batch for Applied.Outcomes. It is local to the
	// member and has no influence on the state.
	NeedsResults bool
}

func (b *Batch) getCommands() ([]command.Command, error) {
	if b.LoadCommands != nil {
		return b.LoadCommands()
	}
	return b.Commands, nil
}

// BatchStatus says what Apply did with one occurrence of a batch.
type BatchStatus uint8

// BatchExpired takes precedence over BatchDuplicate, so it does not prove that
// no earlier occurrence was applied.
const (
	BatchApplied BatchStatus = iota + 1
	BatchDuplicate
	BatchExpired
)

// Outcome describes one occurrence of a batch.
type Outcome struct {
	Sequence uint64
	Status   BatchStatus
	// Results has one element per command if Status is BatchApplied.
	Results []Result
}

// Result is the answer to a command.
type Result struct {
	// Response is the response of the command's RPC, with only Revision set in
	// its header. It is nil on error, and for commands that only members propose.
	Response proto.Message
	// Err is a gRPC status error.
	Err error
	// IsProvisional marks an Err that refuses a request ID for space without a record or a span, so another attempt may still apply.
	IsProvisional bool
	// Deferred replaces Response if that must be read with Machine.ReadResponse.
	Deferred *DeferredResponse
	// IsAuthRepeat marks the stored Response of a change of access. Apply has not compared the passwords.
	IsAuthRepeat bool
	// IsLastWithdrawal marks a withdrawal that has deleted its key.
	IsLastWithdrawal bool
}

// NeedsProposal reports whether the command had no effect, and must be proposed again.
func (r Result) NeedsProposal() bool { return isDeferral(r.Err) }

// IsComplete reports whether Response or Err is the answer to the client.
func (r Result) IsComplete() bool { return r.Deferred == nil && !r.NeedsProposal() }

func isDeferral(err error) bool {
	return err != nil && (errors.Is(err, ErrDeferred) || errors.Is(err, ErrProofRequired))
}

// Applied is what one call of Apply did, in log order.
type Applied struct {
	Outcomes []Outcome
	// Events starts with a gap event if they exceeded the memory limit.
	Events []mvcc.Event
	Leases LeaseChanges
	// Hashes holds the running hash after each entry.
	Hashes []uint64
}

// isClientError tells a refusal, which every member decides alike, from a local failure.
func isClientError(err error) bool {
	_, isStatus := err.(interface{ GRPCStatus() *status.Status })
	return isStatus
}
