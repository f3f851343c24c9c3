package replica

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/state/command"
)

// maxReleaseBytes keeps a large deletion from bypassing flow control.
const maxReleaseBytes = 1 << 10

// selectPriority favours a command, encoded in recordBytes, that may keep or release a lease or a lock.
// The number of leases bounds renewals, ticks and expiries.
func selectPriority(c *command.Command, recordBytes int) log.Priority {
	switch {
	case c.LeaseRenew != nil || c.LeaseTick != nil || c.LeaseExpire != nil:
		return log.PriorityUrgent
	case isRelease(c, recordBytes):
		return log.PriorityLimited
	}
	return log.PriorityBulk
}

// isRelease includes what etcd's clients send: a deletion for a lock, and a transaction that only deletes for a leadership.
func isRelease(c *command.Command, recordBytes int) bool {
	isOtherOperation := func(operation *pb.RequestOp) bool { return operation.GetRequestDeleteRange() == nil }
	onlyDeletes := c.Txn != nil && len(c.Txn.Success) > 0 && len(c.Txn.Failure) == 0 && !slices.ContainsFunc(c.Txn.Success, isOtherOperation)
	return recordBytes <= maxReleaseBytes && (c.LeaseRevoke != nil || c.DeleteRange != nil || onlyDeletes)
}

// BypassesCongestion reports whether the links are congested, and a command of about recordBytes would overtake the writes that wait for them.
func (r *Replica) BypassesCongestion(c *command.Command, recordBytes int) bool {
	return isRelease(c, recordBytes) && r.log.Status().IsCongested && r.log.HasBypassRoom()
}
