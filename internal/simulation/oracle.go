package simulation

import (
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/sharedlog"
	"github.com/nilvane/tailrace/internal/simulation/simstore"
	"github.com/nilvane/tailrace/internal/state"
)

// oracle knows the true log: the first object that the bucket ever held at each
// position. It learns from the bucket alone, never from a member.
type oracle struct {
	world   *world
	entries map[uint64]state.Entry
	// reference has applied the gapless prefix of entries.
	reference *referenceMachine
	// highestRemovedPosition is the highest that was deleted or overwritten.
	highestRemovedPosition uint64
}

func newOracle(w *world) *oracle {
	return &oracle{world: w, entries: map[uint64]state.Entry{}, reference: newReferenceMachine(w)}
}

func (o *oracle) observeMutation(mutation simstore.Mutation) {
	w := o.world
	if w.recorder.trace != nil {
		w.recorder.tracef("bucket: %v %s, %d bytes", mutation.Operation, mutation.Key, len(mutation.Body))
	}
	position, isLogKey := sharedlog.ParseKey(mutation.Key)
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
	switch {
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
	w := o.world
	logEntry, err := sharedlog.DecodeEntry(object, w.identity.ClusterID, position)
	if err == nil {
		o.entries[position], err = replica.DecodeEntry(logEntry)
	}
	if err != nil {
		w.failf(propertyDurability, "position %d does not decode: %v", position, err)
		return
	}
	w.recorder.addCount("bucket: entry", 1)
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
