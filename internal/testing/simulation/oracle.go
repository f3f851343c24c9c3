package simulation

import (
	"cmp"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// oracle knows the true log: the first object that the bucket ever held at each
// position. It learns from the bucket alone, never from a member.
type oracle struct {
	simulatedCluster *simulatedCluster
	entries          map[uint64]state.Entry
	// reference has applied the gapless prefix of entries.
	reference *referenceMachine
	// highestRemovedPosition is the highest that was deleted or overwritten.
	highestRemovedPosition uint64
	// provenPosition is the highest that an entry shows to be committed.
	provenPosition uint64
	// lostPositions were deleted by a mistake.
	lostPositions map[uint64]bool
	// storedPositions hold an entry now.
	storedPositions map[uint64]bool
	// firstOverwriteTime is when a create-only PUT first replaced an entry, or 0.
	firstOverwriteTime time.Duration
}

func newOracle(w *simulatedCluster) *oracle {
	return &oracle{simulatedCluster: w, entries: map[uint64]state.Entry{}, lostPositions: map[uint64]bool{}, storedPositions: map[uint64]bool{}, reference: newReferenceMachine(w)}
}

func (o *oracle) observeMutation(mutation simstore.Mutation) {
	w := o.simulatedCluster
	if w.recorder.trace != nil {
		w.recorder.tracef("bucket: %v %s, %d bytes", mutation.Operation, mutation.Key, len(mutation.Body))
	}
	position, isLogKey := logformat.ParseKey(mutation.Key)
	if !isLogKey {
		// Pebble writes wall-clock times into the files of a checkpoint.
		w.recorder.updateDigest(mutation.Key, nil)
		return
	}
	w.recorder.updateDigest(mutation.Key, mutation.Body)
	if mutation.Operation != simstore.OperationCreate {
		o.highestRemovedPosition = max(o.highestRemovedPosition, position)
	}
	_, wasOccupied := o.entries[position]
	wasStored := o.storedPositions[position]
	o.storedPositions[position] = mutation.Operation == simstore.OperationCreate
	switch {
	case mutation.Operation == simstore.OperationCreate && wasStored:
		o.firstOverwriteTime = cmp.Or(o.firstOverwriteTime, w.Now())
	case mutation.Operation == simstore.OperationCreate && o.lostPositions[position]:
		w.failf(propertyDurability, "position %d was committed, then deleted by mistake, and is filled", position)
	case mutation.Operation != simstore.OperationCreate && position > o.reference.getPosition():
		w.failf(propertyDurability, "%v of position %d, above the committed prefix %d", mutation.Operation, position, o.reference.getPosition())
	case mutation.Operation == simstore.OperationDelete:
		w.recorder.addCount("bucket: entry deleted", 1)
	case mutation.Operation == simstore.OperationPut:
		w.recorder.addCount("bucket: tombstone", 1)
	case wasOccupied:
		w.recorder.addCount("bucket: deleted position created again", 1)
	default:
		o.addEntry(position, mutation.Body)
	}
}

func (o *oracle) addEntry(position uint64, object []byte) {
	w := o.simulatedCluster
	logEntry, err := logformat.DecodeEntry(object, w.identity.ClusterID, position)
	if err == nil {
		o.entries[position], err = replica.DecodeEntry(logEntry)
	}
	if err != nil {
		w.failf(propertyDurability, "position %d does not decode: %v", position, err)
		return
	}
	w.recorder.addCount("bucket: entry", 1)
	if o.provenPosition = max(o.provenPosition, logEntry.GetProvenPosition()); o.provenPosition > o.reference.getPosition() {
		w.failf(propertyNoFalseAlarm, "position %d shows position %d as committed, but position %d is vacant", position, o.provenPosition, o.reference.getPosition()+1)
	}
	if logEntry.Predecessor.Position != 0 && o.reference.featureVersion < command.FeatureBoundedApply {
		w.failf(propertyAgreement, "position %d has a format that feature version %d lacks", position, o.reference.featureVersion)
	}
	if position > o.reference.getPosition()+1 {
		w.recorder.addCount("bucket: entry above a vacant position", 1)
	}
	for {
		next, exists := o.entries[o.reference.getPosition()+1]
		if !exists {
			return
		}
		o.reference.applyEntry(next)
	}
}
