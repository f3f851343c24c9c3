package log

import (
	"context"
	"log/slog"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// DefaultPutBudget is the default of Tuning.PutBudget.
const DefaultPutBudget = 250

// Pins protects segments of the log from deletion.
type Pins interface {
	// Acquire pins a segment, retrying until it knows whether the pin is valid
	// (true) or the segment is retired (false). Calls for different segments overlap.
	// A further call for a pinned segment creates another pin.
	Acquire(ctx context.Context, segment uint64) (valid bool, err error)
	// Release follows the last Acquire of a segment, whatever its result, and removes all its pins.
	// It does not block.
	Release(segment uint64)
	// ConfirmRetirement reports whether objects of a pinned segment may have been removed: it has its
	// retirement record and the log has passed its end, or its log stores are dispensable. It retries until ctx ends.
	ConfirmRetirement(ctx context.Context, segment, segmentSize uint64) (bool, error)
}

// Transport sends messages to peers.
type Transport interface {
	// Send never blocks, may drop the message, and does not modify it.
	Send(memberID uint64, message []byte)
	// SendBulk is Send through a separate queue, which delays no message of Send.
	SendBulk(memberID uint64, message []byte)
}

// Peer is another member of the cluster.
type Peer struct {
	ID   uint64
	Zone string
}

// Tuning affects latency and cost, never correctness. Members may differ in it.
// A zero field selects the default.
type Tuning struct {
	// PutBudget is the rate of PUT requests per second that the whole cluster
	// aims to stay under. Probes get probing.BudgetFactor times as many GET requests.
	PutBudget int
	// BufferBytes, unless zero, lowers the bounds on entries that are fetched ahead or wait for the consumer.
	BufferBytes int
	// LargeEntryBytes is the mean size of entries from which probes read only
	// fingerprints. Tests lower it to reach that mode with small entries.
	LargeEntryBytes int
	// CoreSize members of a group race, and each member is the parent of up to FanOut others.
	// Tests lower both to reach deep trees with few members, and raise CoreSize for a full mesh.
	CoreSize, FanOut int
}

// Delivery is the next part of the log.
type Delivery struct {
	// Entries continue the previous delivery with no gap.
	Entries []logformat.Entry
	// Upcoming holds the first committed entries after Entries. Later deliveries repeat them.
	Upcoming []logformat.Entry
	// BarrierEpoch is the highest epoch from RequestBarrier whose reads may be
	// served once Entries are applied.
	BarrierEpoch uint64
}

// Config is the environment of a Log.
type Config struct {
	Scheduler scheduler.Scheduler
	// Store is required, and must have ClusterID and SegmentSize.
	Store *logstore.Store
	Clock objectstore.Clock
	Pins  Pins
	// Transport may be nil, for a member that coordinates through the store alone.
	Transport Transport
	Logger    *slog.Logger

	ClusterID   uint64
	SegmentSize uint64
	MemberID    uint64
	Zone        string
	Tuning      Tuning

	// Position is that of the last entry that the consumer has applied.
	Position uint64
	// GetLogTime, if set, converts a timestamp to the consumer's log time, in which batches expire.
	GetLogTime func(timestamp int64) int64

	// ListWitnesses, if set, reads the objects outside the log that name a
	// committed position. It retries until ctx ends. See tailCheck for when it is called.
	ListWitnesses func(ctx context.Context) ([]integrity.Witness, error)
	// OnDamage, if set, is told that an entry which this member has passed is
	// missing or undecodable in the store. The log continues, and may report the
	// position again. It does not block.
	OnDamage func(position uint64, cause *objectstore.ContradictionError)

	// OnOversized, if set, is told that this member no longer proposes its batch with sequence, because the
	// store rejects its size. Another member may still commit the batch. It does not block.
	OnOversized func(sequence uint64)

	// OnCoverage, if set, is told of each growth of the coverage, which may precede or follow the delivery
	// of its writes. See EnableOriginConfirmation. It does not block.
	OnCoverage func(coverage Coverage)
	// Apply consumes deliveries, one at a time. An error stops the log.
	Apply func(ctx context.Context, delivery Delivery) error
	// Prefetch, if set, is told of batches that are likely to be delivered soon.
	// It does not block.
	Prefetch func(batch logformat.Batch)
}
