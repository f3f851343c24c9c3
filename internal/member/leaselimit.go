package member

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	leaseLimitStatistic = "memory_lease_limit"
	// One of shortLeaseDivisor leases is reserved for TTLs of up to maxShortLeaseSeconds, so that sessions go on beside leaked leases.
	shortLeaseDivisor    = 8
	maxShortLeaseSeconds = 600
	// minLeaseBytes is the memory for each lease below which even an idle member is killed.
	minLeaseBytes = 448
	// replayReserveBytes is what a replay needs beyond that.
	replayReserveBytes = 48 << 20
)

// selectLeaseLimit returns the number of leases that every live member has memory for, because each holds them all.
func selectLeaseLimit(ownLimit int64, records []registry.Record, ownID uint64, now time.Time) int64 {
	limit := ownLimit
	for _, record := range records {
		if record.ID == ownID || !record.IsLive(now) {
			continue
		}
		if stated := int64(record.Statistics[leaseLimitStatistic]); stated > 0 {
			limit = min(limit, stated)
		}
	}
	return limit
}

func (m *member) updateLeaseLimit(g *generation) {
	g.leaseLimit.Store(selectLeaseLimit(m.memory.LeaseCount, m.registry.GetRecords(), m.id, m.store.EstimateTime()))
}

// checkLeaseLimit is decided by the proposer, because apply must not depend on the members' memory.
func (g *generation) checkLeaseLimit(request *pb.LeaseGrantRequest) error {
	if request == nil {
		return nil
	}
	limit := g.leaseLimit.Load()
	if request.TTL > maxShortLeaseSeconds {
		limit -= limit / shortLeaseDivisor
	}
	if leaseCount := g.State().LeaseCount(); leaseCount >= limit {
		return status.Errorf(codes.ResourceExhausted,
			"tailrace: the cluster has %d leases, and its smallest member's limit for a grant of %d s is %d; revoke leases, or raise --memory-mib",
			leaseCount, request.TTL, limit)
	}
	return nil
}

// getMaxLeaseCount returns the number of leases above which the member stops instead of being killed. It
// follows the memory that the process can get, so a member whose budget alone is too small keeps running.
func (m *member) getMaxLeaseCount() int64 {
	availableBytes, err := budget.GetAvailableMemory()
	if err != nil {
		return 0
	}
	return (max(availableBytes, m.memory.TotalBytes) - replayReserveBytes) / minLeaseBytes
}

// addLeaseMemoryAdvice returns other errors than state.LeaseCountError unchanged.
func addLeaseMemoryAdvice(err error) error {
	excess, isExcess := errors.AsType[*state.LeaseCountError](err)
	if !isExcess {
		return err
	}
	totalBytes := int64(budget.MinMemoryBytes)
	for budget.DivideMemory(totalBytes, 0).LeaseCount <= excess.LeaseCount {
		totalBytes += budget.MinMemoryBytes
	}
	return fmt.Errorf("%w (give it %d MiB of memory until leases are revoked or expire)", err, totalBytes>>20)
}
