// Package historycheck checks a record of what clients sent and received against
// Tailrace's guarantees. It shares no code with the server.
package historycheck

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// never is the return time of a write that applied without an acknowledgement.
const never = time.Duration(math.MaxInt64)

// History is the record of one run. Every time is an offset on one monotonic
// clock. The recorded keys are absent at the start, and no other client writes them.
type History struct {
	// StartTime is the wall clock at offset 0.
	StartTime time.Time
	// Workloads selects the checks, and the operations that must have occurred.
	Workloads  []Workload
	Operations []Operation
	Watches    []Watch
	Leases     []Lease
	Hashes     []Hash
	// Outages holds the intervals in which no member reached the store.
	Outages  []Interval
	Restarts []Restart
	// CompactedRevision is the highest revision of any compaction request.
	CompactedRevision int64

	Locks  LockHistory
	Ranges RangeHistory
	Rights []Right
	// Rotations holds the replacements of the token key, each from its first call to its acknowledgement.
	Rotations []Interval
}

// Workload is a set of requests with its own checks.
type Workload string

// The workloads.
const (
	Keys           Workload = "keys"
	Locks          Workload = "locks"
	RangeDeletions Workload = "range-deletions"
	Access         Workload = "access"
)

// Kind is the type of a request.
type Kind string

// The kinds.
const (
	Get            Kind = "get"
	Put            Kind = "put"
	Delete         Kind = "delete"
	CompareAndSwap Kind = "compare-and-swap"
)

// Outcome is what a client knows about the effect of its request.
type Outcome string

// The outcomes. An Unknown write may apply at any time after its call.
const (
	Succeeded Outcome = "succeeded"
	Refused   Outcome = "refused"
	Unknown   Outcome = "unknown"
)

// Interval is a span of time.
type Interval struct {
	Start, End time.Duration
}

// KeyValue is one version of a key. Its zero Version means that the key is absent.
type KeyValue struct {
	Key            string
	Value          string `json:",omitempty"`
	CreateRevision int64  `json:",omitempty"`
	ModRevision    int64
	Version        int64 `json:",omitempty"`
	Lease          int64 `json:",omitempty"`
}

// KeyRange is one key, or all keys with a prefix.
type KeyRange struct {
	Key      string
	IsPrefix bool `json:",omitempty"`
}

func (r KeyRange) contains(key string) bool {
	return key == r.Key || r.IsPrefix && strings.HasPrefix(key, r.Key)
}

// Request is what a client sent.
type Request struct {
	Kind Kind
	KeyRange
	// Value identifies one write. A transaction that puts several keys is
	// recorded as one Put for each key, all with the same Value.
	Value string `json:",omitempty"`
	Lease int64  `json:",omitempty"`
	// ExpectedRevision is the ModRevision that a CompareAndSwap requires.
	ExpectedRevision int64 `json:",omitempty"`
	// ReadRevision selects a past revision for a Get.
	ReadRevision int64 `json:",omitempty"`
	IsStale      bool  `json:",omitempty"`
	// RequestID is set if the recorder itself sends the write more than once.
	RequestID string `json:",omitempty"`
}

// Response is what a client received.
type Response struct {
	Revision int64
	// KeyValues is the content of the request's key range before the request.
	KeyValues []KeyValue `json:",omitempty"`
	IsSwapped bool       `json:",omitempty"`
}

// Operation is one call of a client.
type Operation struct {
	// Session is the endpoint of a client of one member, or the name of a client
	// that sends a minimum revision. It is empty if stale reads may go back in time.
	Session string `json:",omitempty"`
	Request
	Interval
	Outcome Outcome
	Error   string `json:",omitempty"`
	Response
}

// changesKey reports whether the response says that the request created a revision.
func (o Operation) changesKey() bool {
	return o.Outcome == Succeeded && (o.Kind == Put || o.IsSwapped || o.Kind == Delete && len(o.KeyValues) > 0)
}

func (o Operation) String() string {
	return fmt.Sprintf("{session %q from %v to %v: %+v %s %s %+v}", o.Session, o.Start, o.End, o.Request, o.Outcome, o.Error, o.Response)
}

// Event is a change of one key. A deletion has only a Key and a ModRevision.
type Event struct {
	KeyValue
	Previous KeyValue `json:",omitzero"`
}

func (e Event) isDeletion() bool { return e.Version == 0 }

// Watch is one call of clientv3's Watch, which may span many connections.
type Watch struct {
	Name string
	KeyRange
	StartRevision int64
	Responses     []WatchResponse
	// Error is set if anything but a compaction or its own client ended the watch.
	Error string `json:",omitempty"`
}

// WatchResponse without Events is a progress notification for Revision.
type WatchResponse struct {
	Time     time.Duration
	Revision int64
	Events   []Event `json:",omitempty"`
}

// Lease is the life of one lease.
type Lease struct {
	ID  int64
	TTL time.Duration
	// Renewals holds the successful calls, the grant included.
	Renewals []Interval
	// IsHeld means that renewals were attempted without pause until the end.
	IsHeld bool
	// MissingTime is when a response first said that the lease is gone, or 0.
	MissingTime time.Duration
}

// Hash is a member's hash of the state that Scope names.
type Hash struct {
	Endpoint string
	Scope    string
	Value    uint32
}

// Restart is a moment at which no process served Endpoint.
type Restart struct {
	Endpoint string
	Time     time.Duration
}
