package state

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// getMeteredBatch returns nil outside apply, and below FeatureBoundedApply.
func (q *query) getMeteredBatch() *mvcc.Batch {
	if batch, isApply := q.reader.(*mvcc.Batch); isApply && q.meter.enforcesLimits {
		return batch
	}
	return nil
}

// scanMetered is Scan. In apply from FeatureBoundedApply on, it also passes
// the cost of the deleted keys that it steps over to charge.
func (q *query) scanMetered(keys mvcc.Query, charge func(cost int64), visit func(*mvccpb.KeyValue) bool) error {
	if batch := q.getMeteredBatch(); batch != nil {
		return batch.ScanMetered(keys, charge, visit)
	}
	return q.reader.Scan(keys, visit)
}

// scanKeyWork visits the work so far, in which deleted keys count too, after each key of a range. It returns the total.
func (a *applier) scanKeyWork(key, end []byte, visit func(scanned scanWork) bool) (scanned scanWork, err error) {
	err = a.query.scanMetered(mvcc.Query{Key: key, End: end, KeysOnly: true},
		func(cost int64) { scanned.deletedCost += cost },
		func(keyValue *mvccpb.KeyValue) bool {
			scanned.live = scanned.live.plus(getScanWork(keyValue))
			return visit(scanned)
		})
	return scanned, err
}

// scanWork is the work of a scan of keys without their values.
type scanWork struct {
	live        work
	deletedCost int64
}

func (s scanWork) getTotal() work { return s.live.plus(work{keys: s.deletedCost}) }

// getDeletionCost returns the cost of deleting the keys one by one, which takes a second scan.
func (s scanWork) getDeletionCost() work {
	return work{keys: s.live.keys*writeCost + 2*s.deletedCost, bytes: s.live.bytes}
}

// scanForResponse is Scan for a response, whose budget pays for the deleted keys too.
func (q *query) scanForResponse(keys mvcc.Query, visit func(*mvccpb.KeyValue) bool) error {
	if len(keys.End) == 0 || q.getMeteredBatch() == nil {
		return q.reader.Scan(keys, visit)
	}
	return q.scanMetered(keys, func(cost int64) { q.budget.examine(cost) }, func(keyValue *mvccpb.KeyValue) bool {
		q.budget.examine(scanKeyCost - 1) // visit examines the key once more, and ends the scan if the budget is exceeded.
		return visit(keyValue)
	})
}

// scanAndCountForResponse is scanForResponse for ScanAndCount.
func (q *query) scanAndCountForResponse(keys mvcc.Query, visit func(*mvccpb.KeyValue) bool) (count int64, err error) {
	if q.getMeteredBatch() == nil {
		return q.reader.ScanAndCount(keys, visit)
	}
	isVisiting, hasMore := true, false
	if err := q.scanForResponse(keys, func(keyValue *mvccpb.KeyValue) bool {
		if hasMore = !isVisiting; isVisiting {
			count, isVisiting = count+1, visit(keyValue)
		}
		return !hasMore
	}); err != nil || !hasMore {
		return count, err
	}
	return q.reader.Count(keys)
}
