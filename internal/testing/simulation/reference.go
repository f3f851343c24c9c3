package simulation

import (
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// The apply rules that the reference restates.
const (
	expiryPositionLimit = 16
	expiryMillisLimit   = 3000
)

// keyVersion is a key as of one revision. A deletion has only key and modRevision.
type keyVersion struct {
	key, value                                  string
	createRevision, modRevision, version, lease int64
}

func convertKeyValue(kv *mvccpb.KeyValue) keyVersion {
	return keyVersion{string(kv.GetKey()), string(kv.GetValue()), kv.GetCreateRevision(), kv.GetModRevision(), kv.GetVersion(), kv.GetLease()}
}

// effect is what a client's operation did.
type effect struct {
	revision int64
	// isSuccess is false if the comparison failed or the command was refused.
	isSuccess bool
}

// referenceMachine is a second implementation of apply, in memory and without
// any code from package state, for the commands that the workload sends.
type referenceMachine struct {
	simulatedCluster *simulatedCluster
	referenceClock
	featureVersion uint64
	// revisions is indexed by position, and changes by revision.
	revisions         []int64
	changes           [][]keyVersion
	histories         map[string][]keyVersion
	compactedRevision int64
	// leases holds the position of each lease's last renewal.
	leases         map[int64]uint64
	appliedBatches map[logformat.BatchID]bool
	// effects is keyed by the operation name, which commands carry as their user.
	effects map[string]effect
	// pending holds the changes of the command being applied.
	pending []keyVersion
}

func newReferenceMachine(w *simulatedCluster) *referenceMachine {
	return &referenceMachine{
		simulatedCluster: w, revisions: []int64{1}, changes: make([][]keyVersion, 2), histories: map[string][]keyVersion{},
		leases: map[int64]uint64{}, appliedBatches: map[logformat.BatchID]bool{}, effects: map[string]effect{},
		featureVersion: w.scenario.FeatureVersion,
		referenceClock: referenceClock{hasAgeClock: w.scenario.FeatureVersion >= command.FeatureAgeClock},
	}
}

func (r *referenceMachine) getPosition() uint64 { return uint64(len(r.revisions) - 1) }
func (r *referenceMachine) getRevision() int64  { return int64(len(r.changes) - 1) }

// getVersion returns the zero value if key does not exist at revision.
func (r *referenceMachine) getVersion(key string, revision int64) keyVersion {
	for _, candidate := range slices.Backward(r.histories[key]) {
		if candidate.modRevision > revision {
			continue
		}
		if candidate.version > 0 {
			return candidate
		}
		break
	}
	return keyVersion{}
}

// listVersions returns the keys that exist at revision, in order.
func (r *referenceMachine) listVersions(revision int64) (versions []keyVersion) {
	for _, key := range slices.Sorted(maps.Keys(r.histories)) {
		if found := r.getVersion(key, revision); found.version > 0 {
			versions = append(versions, found)
		}
	}
	return versions
}

func (r *referenceMachine) applyEntry(entry state.Entry) {
	if !r.hasAgeClock && r.featureVersion >= command.FeatureAgeClock {
		r.startAgeClock(entry.Position - 1)
	}
	r.advanceTime(&entry)
	for _, batch := range entry.Batches {
		switch id := (logformat.BatchID{Incarnation: batch.Incarnation, Sequence: batch.Sequence}); {
		case batch.ExpiresAt < r.logTime:
			r.simulatedCluster.recorder.addCount("apply: expired batch", 1)
		case r.appliedBatches[id]:
			r.simulatedCluster.recorder.addCount("apply: duplicate batch", 1)
		default:
			r.appliedBatches[id] = true
			for index := range batch.Commands {
				r.applyCommand(&batch.Commands[index], entry.Position)
			}
		}
	}
	r.revisions, r.ages = append(r.revisions, r.getRevision()), append(r.ages, r.age)
	r.simulatedCluster.checker.leases.commitTimes[entry.Position] = r.simulatedCluster.Now()
}

func (r *referenceMachine) applyCommand(c *command.Command, position uint64) {
	r.applyReading(c.Clocks, position)
	if c.Settings != nil {
		r.applyRaise(c)
	}
	if c.LeaseExpire != nil {
		r.expireLeases(c.LeaseExpire, position)
	}
	if c.TimeCorrection != nil && !r.hasAgeClock {
		r.simulatedCluster.recorder.addCount("apply: time correction", 1)
		r.correctTime(c.TimeCorrection)
	}
	name := c.Identity.User
	if name == "" || !c.Kind().IsFromClient() || r.isOutsideRequestWindow(c.RequestID) {
		return
	}
	if _, isRepeated := r.effects[name]; !isRepeated {
		r.rememberRequest(c.RequestID)
		isSuccess := r.execute(c, position)
		r.endTransaction()
		r.effects[name] = effect{revision: r.getRevision(), isSuccess: isSuccess}
		return
	}
	r.simulatedCluster.recorder.addCount("apply: repeated request ID", 1)
	if c.RequestID == "" {
		r.simulatedCluster.failf(propertyAtMostOnce, "%s was sent once, but two different batches hold it", name)
	}
}

func (r *referenceMachine) execute(c *command.Command, position uint64) (isSuccess bool) {
	switch {
	case c.Put != nil:
		return r.put(c.Put)
	case len(c.DeleteRange.GetRangeEnd()) > 0: // Clients send only the unbounded end.
		for _, current := range r.listVersions(r.getRevision()) {
			if current.key >= string(c.DeleteRange.Key) {
				r.deleteKey(current.key)
			}
		}
	case c.DeleteRange != nil:
		r.deleteKey(string(c.DeleteRange.Key))
	case c.Txn != nil:
		compare := c.Txn.Compare[0]
		return r.getVersion(string(compare.Key), r.getRevision()).modRevision == compare.GetModRevision() && r.put(c.Txn.Success[0].GetRequestPut())
	case c.Compact != nil:
		if c.Compact.Revision <= r.compactedRevision {
			return false
		}
		r.compactedRevision = c.Compact.Revision
	case c.LeaseGrant != nil:
		r.leases[c.LeaseGrant.ID] = position
		r.simulatedCluster.checker.leases.grantedTTLs[c.LeaseGrant.ID] = time.Duration(c.LeaseGrant.TTL) * time.Second
	case c.LeaseRenew != nil:
		return r.renewLease(c.LeaseRenew.ID, position)
	case c.LeaseRevoke != nil:
		return r.revokeLease(c.LeaseRevoke.ID)
	}
	return true
}

func (r *referenceMachine) put(request *pb.PutRequest) bool {
	if request.Lease != 0 && r.leases[request.Lease] == 0 {
		return false
	}
	next := r.getVersion(string(request.Key), r.getRevision())
	next.key, next.value, next.lease, next.modRevision = string(request.Key), string(request.Value), request.Lease, r.getRevision()+1
	if next.version++; next.version == 1 {
		next.createRevision = next.modRevision
	}
	r.pending = append(r.pending, next)
	return true
}

func (r *referenceMachine) deleteKey(key string) {
	if r.getVersion(key, r.getRevision()).version > 0 {
		r.pending = append(r.pending, keyVersion{key: key, modRevision: r.getRevision() + 1})
	}
}

func (r *referenceMachine) endTransaction() {
	for _, change := range r.pending {
		r.histories[change.key] = append(r.histories[change.key], change)
	}
	if len(r.pending) > 0 {
		r.changes, r.pending = append(r.changes, r.pending), nil
	}
}

func (r *referenceMachine) renewLease(id int64, position uint64) bool {
	if r.leases[id] == 0 {
		return false
	}
	r.leases[id] = position
	return true
}

func (r *referenceMachine) revokeLease(id int64) bool {
	if r.leases[id] == 0 {
		return false
	}
	delete(r.leases, id)
	for _, current := range r.listVersions(r.getRevision()) {
		if current.lease == id {
			r.deleteKey(current.key)
		}
	}
	return true
}

func (r *referenceMachine) expireLeases(expiry *command.LeaseExpire, position uint64) {
	if expiry.Position >= position {
		return // It is a message between the lease timers.
	}
	if len(expiry.IDs) > 0 && position-expiry.Position > expiryPositionLimit && r.logTime-expiry.LogTime > expiryMillisLimit {
		r.simulatedCluster.recorder.addCount("apply: expiry void by age", 1)
		return
	}
	for _, id := range expiry.IDs {
		if r.leases[id] > expiry.Position {
			r.simulatedCluster.recorder.addCount("apply: expiry void by renewal", 1)
		} else if r.revokeLease(id) {
			r.endTransaction()
			r.simulatedCluster.checker.leases.checkExpiry(id)
		}
	}
}
