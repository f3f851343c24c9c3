package migrate

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// Each transaction of an orderedWriter carries all pending groups, so these bound what is sent for one group.
const (
	maxPendingGroups = 32
	maxPendingBytes  = 32 << 10
)

// orderedWriter gives each group of puts its own revision, in order, without a round trip for each. Their keys must not exist yet.
//
// etcd applies concurrent requests in any order. So it gets one copy of the same
// transaction for each pending group, which writes the first group that is still missing.
type orderedWriter struct {
	etcd         Etcd
	pending      [][]clientv3.Op
	pendingBytes int
}

func (w *orderedWriter) addGroup(ctx context.Context, puts []clientv3.Op) error {
	byteCount := 0
	for _, put := range puts {
		byteCount += len(put.KeyBytes()) + len(put.ValueBytes())
	}
	if len(w.pending) == maxPendingGroups || w.pendingBytes+byteCount > maxPendingBytes {
		if err := w.flushGroups(ctx); err != nil {
			return err
		}
	}
	w.pending, w.pendingBytes = append(w.pending, puts), w.pendingBytes+byteCount
	return nil
}

func (w *orderedWriter) flushGroups(ctx context.Context) error {
	groups := w.pending
	w.pending, w.pendingBytes = nil, 0
	if len(groups) == 1 {
		return w.etcd.commitPuts(ctx, groups[0])
	}
	requests, ctx := errgroup.WithContext(ctx)
	for range groups {
		requests.Go(func() error {
			if _, err := w.etcd.Client.Txn(ctx).Then(selectFirstMissing(groups)...).Commit(); err != nil {
				return fmt.Errorf("write the leased keys from %q on (check etcd's --quota-backend-bytes): %w", groups[0][0].KeyBytes(), err)
			}
			return nil
		})
	}
	return requests.Wait()
}

// selectFirstMissing returns operations that find the first unwritten one of groups by bisection, and write it.
func selectFirstMissing(groups [][]clientv3.Op) []clientv3.Op {
	if len(groups) == 1 {
		// etcd subtracts the longer branch from the operation limit of both, so every branch has one operation.
		return []clientv3.Op{clientv3.OpTxn(nil, groups[0], nil)}
	}
	middle := len(groups) / 2
	isMissing := clientv3.Compare(clientv3.CreateRevision(string(groups[middle-1][0].KeyBytes())), "=", 0)
	return []clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{isMissing}, selectFirstMissing(groups[:middle]), selectFirstMissing(groups[middle:]))}
}
