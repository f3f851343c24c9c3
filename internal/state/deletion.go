package state

import (
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// These are apply rules: changing one needs a new feature version.
const (
	// defaultDeferredDeletionKeys would occupy apply for about 16 ms.
	defaultDeferredDeletionKeys = 8192
	// busyStepDivisor divides that threshold into the keys of an ordinary entry's
	// step, which take 5% of apply's time at 100 entries a second. An entry with a
	// DeletionStep does the whole threshold.
	busyStepDivisor = 32
	// From FeatureBoundedApply, a step with more than backlogDeletionCount unfinished
	// deletions uses backlogStepDivisor while the debt is low, and deletions below the threshold get no tombstone.
	backlogDeletionCount = 32
	backlogStepDivisor   = 4
	// From FeatureBoundedApply, a deletion of a large range waits while maxDeletionCount are unfinished.
	maxDeletionCount = 256
	// maxTombstoneBoundBytes is the length above which the key or range_end of a tombstone is replaced.
	maxTombstoneBoundBytes = 1 << 10
	// stepKeyCost is the debt for each key of a step with backlogStepDivisor. It allows 55,000 keys a second.
	stepKeyCost = 24
	// deletionStepCost is the keys of a step that each deletion takes beside its own.
	deletionStepCost = 8
)

// tinyDeletion and tinyDeletedCost, for the deleted keys in its range, are apply rules too.
var tinyDeletion = work{keys: 8, bytes: 4 << 10}

const tinyDeletedCost = 16

func (s scanWork) isTiny() bool {
	return !s.live.exceeds(tinyDeletion) && s.deletedCost <= tinyDeletedCost
}

// maxUncommittedSteps bounds the memory of a replay, after which Apply commits early.
const maxUncommittedSteps = 16

func (a *applier) getDeferredDeletionKeys() int {
	return int(cmp.Or(a.settings.DeferredDeletionKeys, defaultDeferredDeletionKeys))
}

// checkDeleteRange reserves the cost that does not depend on the number of keys.
func (a *applier) checkDeleteRange(request *pb.DeleteRangeRequest) error {
	if len(request.RangeEnd) == 0 {
		return a.meter.reserve(work{keys: writeCost})
	}
	a.hasPrepaidDeletions = a.hasDeletionBacklog()
	if a.rules.prioritizesDeletions {
		a.meter.waiveOnce(rangeDeletionCost) // checkDeletionBacklog still bounds the tombstones.
	}
	if err := a.meter.reserve(work{keys: tinyDeletionCost}); err != nil || !a.rules.metersWork {
		return err
	}
	if scanned, err := a.scanKeyWork(request.Key, request.RangeEnd, scanWork.isTiny); err != nil || scanned.isTiny() {
		return err
	}
	if err := a.meter.reserve(work{keys: rangeDeletionCost - tinyDeletionCost}); err != nil {
		return err
	}
	return a.checkDeletionBacklog(request)
}

func (a *applier) hasDeletionBacklog() bool {
	return a.rules.defersAllDeletions && a.batch.CountPendingDeletions() > backlogDeletionCount
}

// checkDeletionBacklog makes a command wait that has no room to delete a small range
// key by key, because every read checks every tombstone.
func (a *applier) checkDeletionBacklog(request *pb.DeleteRangeRequest) error {
	if !a.hasDeletionBacklog() {
		return nil
	}
	keyLimit := int64(a.getDeferredDeletionKeys())
	scanned, err := a.scanKeyWork(request.Key, request.RangeEnd, func(scanned scanWork) bool {
		return scanned.getTotal().keys < keyLimit && a.meter.hasRoom(scanned.getTotal())
	})
	cost := scanned.getTotal()
	if cost.keys < keyLimit {
		cost = scanned.getDeletionCost()
	}
	isQueueFull := scanned.getTotal().keys >= keyLimit && a.batch.CountPendingDeletions() >= maxDeletionCount
	if err == nil && (isQueueFull || a.meter.reserve(cost) != nil) {
		// The scan was work too.
		a.meter.add(scanned.getTotal())
		return ErrDeferred
	}
	return err
}

func (a *applier) executeDeleteRange(request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	previous, err := a.query.readDeletedKeys(request)
	if err != nil {
		return nil, err
	}
	deletedCount, err := a.deferDeletion(request)
	if deletedCount == 0 && err == nil {
		deletedCount, err = a.batch.DeleteRange(request.Key, request.RangeEnd, false, a.recordDeletion)
	}
	if err != nil || !a.query.budget.needsResponse() {
		return nil, err
	}
	return &pb.DeleteRangeResponse{Header: a.query.newHeader(), Deleted: deletedCount, PrevKvs: previous}, nil
}

func (a *applier) recordDeletion(deleted *mvccpb.KeyValue) {
	a.batch.DetachKey(deleted.Lease, deleted.Key)
	a.updateHash(hashBytes(deleted.Key), deleted.ModRevision)
}

// deferDeletion returns the number of keys that it deleted, which is zero if the request does not qualify.
func (a *applier) deferDeletion(request *pb.DeleteRangeRequest) (int64, error) {
	minCount, deleteRange := int64(a.getDeferredDeletionKeys()), a.batch.DeleteRangeDeferredV2
	switch {
	case len(request.RangeEnd) == 0:
		return 0, nil
	case a.rules.defersAllDeletions:
		if isReserved, err := a.reserveImmediateDeletion(request, minCount); isReserved || err != nil {
			return 0, err
		}
		minCount, deleteRange = 1, a.deleteWithShortBounds
	case request.PrevKv || !a.rules.defersRangeDeletions:
		return 0, nil
	}
	deletedCount, err := deleteRange(request.Key, request.RangeEnd, minCount)
	if deletedCount > 0 {
		a.updateHash(hashBytes(request.Key), hashBytes(request.RangeEnd), deletedCount)
	}
	return deletedCount, err
}

// deleteWithShortBounds is DeleteRangeDeferred, but replaces a long bound with the first live key
// from it on, which selects the same keys. Every commit writes the bounds of all tombstones.
func (a *applier) deleteWithShortBounds(key, end []byte, minCount int64) (int64, error) {
	for _, bound := range []*[]byte{&key, &end} {
		if len(*bound) <= maxTombstoneBoundBytes {
			continue
		}
		// The range has a live key, so only its end can have none.
		next := []byte{0}
		if err := a.batch.Scan(mvcc.Query{Key: *bound, End: next, KeysOnly: true}, func(keyValue *mvccpb.KeyValue) bool {
			next = keyValue.Key
			return false
		}); err != nil {
			return 0, err
		}
		*bound = next
	}
	return a.batch.DeleteRangeDeferred(key, end, minCount)
}

// reserveImmediateDeletion reports whether the range has fewer than keyLimit keys,
// and the command has room to delete them one by one. The scan is paid for in any case.
func (a *applier) reserveImmediateDeletion(request *pb.DeleteRangeRequest, keyLimit int64) (isReserved bool, err error) {
	isReserved = true
	scanned, err := a.scanKeyWork(request.Key, request.RangeEnd, func(scanned scanWork) bool {
		// checkDeleteRange has paid for a few keys, which are not worth a range tombstone.
		isPaid := scanned.isTiny() || a.hasPrepaidDeletions && scanned.getTotal().keys < keyLimit
		isReserved = scanned.live.keys < keyLimit && (isPaid || a.meter.hasRoom(scanned.getDeletionCost()))
		return isReserved
	})
	switch {
	case scanned.isTiny(), a.hasPrepaidDeletions && scanned.getTotal().keys < keyLimit:
	case isReserved:
		a.meter.add(scanned.getDeletionCost())
	default:
		a.meter.add(scanned.getTotal())
	}
	return isReserved, err
}

// isIdleStep reports whether this entry does a large step of deferred work. From FeatureBoundedApply, a
// client's command prevents that, because members can mistake a slow store for an idle log.
func (a *applier) isIdleStep() bool {
	return a.hasDeletionStep && (!a.rules.metersWork || !a.hasClientCommand)
}

// advanceDeletions runs after each entry. The log paces it, not a local clock,
// because it changes the used bytes, which decide refusals and compactions.
func (a *applier) advanceDeletions() error {
	if !a.batch.HasPendingDeletions() {
		return nil
	}
	keyLimit := a.getDeferredDeletionKeys()
	switch {
	case a.isIdleStep():
	case a.hasDeletionBacklog() && a.meter.reserveBackground(work{keys: int64(keyLimit / backlogStepDivisor * stepKeyCost)}):
		keyLimit = max(keyLimit/backlogStepDivisor, 1)
	default:
		keyLimit = max(keyLimit/busyStepDivisor, 1)
	}
	a.uncommittedStepCount++
	if !a.rules.metersWork {
		return a.batch.AdvanceDeletions(keyLimit, a.recordDeferredDeletion)
	}
	for keyBytes := 0; ; {
		pendingCount := a.batch.CountPendingDeletions()
		skippedCount, err := a.batch.AdvanceDeletionsMetered(keyLimit, func(deleted *mvccpb.KeyValue) error {
			keyLimit, keyBytes = keyLimit-1, keyBytes+len(deleted.Key)
			return a.recordDeferredDeletion(deleted)
		})
		// The rest of the step goes to the next deletion.
		isFinished := a.batch.CountPendingDeletions() < pendingCount
		if keyLimit -= skippedCount + deletionStepCost; err != nil || !isFinished || keyLimit <= 0 || keyBytes >= maxImmediateKeyBytes {
			return err
		}
	}
}

// recordDeferredDeletion keeps the attachment of a key that has since been put with the same lease.
func (a *applier) recordDeferredDeletion(deleted *mvccpb.KeyValue) error {
	if deleted.Lease != 0 {
		current, err := a.batch.Get(deleted.Key, true)
		if err != nil {
			return err
		}
		if current.GetLease() == deleted.Lease {
			deleted.Lease = 0
		}
	}
	a.recordDeletion(deleted)
	return nil
}
