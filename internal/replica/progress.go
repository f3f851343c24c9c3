package replica

import (
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state"
)

// ApplyProgress describes how far apply has come, and how much work that took.
type ApplyProgress struct {
	CommittedPosition, AppliedPosition uint64
	// OperationCount and ByteCount are totals over the applied commands of all members.
	OperationCount, ByteCount int64
	// MemberCount counts this member and the peers that it exchanges messages with.
	MemberCount int
	// IntakeBytes is the size of this member's commands that wait for a position, which takes about BatchBytes of them.
	IntakeBytes, BatchBytes int64
	// AreLinksCongested is log.Status.IsCongested.
	AreLinksCongested bool
}

// appliedWork holds the totals of ApplyProgress.
type appliedWork struct {
	operationCount, byteCount atomic.Int64
}

// add counts a transaction of many writes by its events.
func (w *appliedWork) add(logEntries []logformat.Entry, entries []state.Entry, eventCount int) {
	commandCount := 0
	for index, entry := range entries {
		w.byteCount.Add(getDecodedBytes(logEntries[index]))
		for _, batch := range entry.Batches {
			commandCount += len(batch.Commands)
		}
	}
	w.operationCount.Add(int64(max(commandCount, eventCount)))
}

// GetApplyProgress never waits for apply.
func (r *Replica) GetApplyProgress() ApplyProgress {
	status := r.log.Status()
	intakeBytes, batchBytes := r.log.GetIntakeLevel()
	return ApplyProgress{
		IntakeBytes: intakeBytes, BatchBytes: batchBytes, AreLinksCongested: status.IsCongested,
		CommittedPosition: status.Committed, AppliedPosition: r.machine.Position(), MemberCount: status.GroupSize,
		OperationCount: r.appliedWork.operationCount.Load(), ByteCount: r.appliedWork.byteCount.Load(),
	}
}
