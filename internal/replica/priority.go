package replica

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/state/command"
)

// maxReleaseBytes keeps a large deletion from bypassing flow control.
const maxReleaseBytes = 1 << 10

// selectPriority favours a command, encoded in recordBytes, that may keep or release a lease or a lock. The number of leases
// bounds renewals, ticks and expiries. etcd's clients release a lock with a deletion, and a leadership with a transaction that only deletes.
func selectPriority(c *command.Command, recordBytes int) log.Priority {
	isOtherOperation := func(operation *pb.RequestOp) bool { return operation.GetRequestDeleteRange() == nil }
	onlyDeletes := c.Txn != nil && len(c.Txn.Success) > 0 && len(c.Txn.Failure) == 0 && !slices.ContainsFunc(c.Txn.Success, isOtherOperation)
	switch {
	case c.LeaseRenew != nil || c.LeaseTick != nil || c.LeaseExpire != nil:
		return log.PriorityUrgent
	case recordBytes <= maxReleaseBytes && (c.LeaseRevoke != nil || c.DeleteRange != nil || onlyDeletes):
		return log.PriorityLimited
	}
	return log.PriorityBulk
}
