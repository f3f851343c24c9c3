package state

import (
	"cmp"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// EventImporter advances a state from Create by the events of another store, with that store's
// revisions. The state has no log yet, so nothing here passes through Apply.
type EventImporter struct {
	machine      *Machine
	seedRevision int64
}

// NewEventImporter takes a machine that has applied nothing. Afterwards only the
// machine's Checkpoint, GetManifestBounds, Store and Close may be used.
func NewEventImporter(machine *Machine) *EventImporter {
	return &EventImporter{machine, machine.Revision()}
}

// GetStats returns the revisions and the key count.
func (i *EventImporter) GetStats() mvcc.Stats { return i.machine.store.Stats() }

func (i *EventImporter) commitChanges(change func(*mvcc.Batch) error) error {
	batch, err := i.machine.store.NewBatch()
	if err != nil {
		return err
	}
	defer batch.Close()
	batch.LimitEvents(0)
	if err := change(batch); err != nil {
		return err
	}
	_, err = batch.Commit()
	return err
}

// ApplyEvents applies all events of the next revisions. It fails if a revision is missing, or if a
// key does not get the version and create revision of its event. The events must not be modified afterwards.
func (i *EventImporter) ApplyEvents(events []*mvccpb.Event) error {
	return i.commitChanges(func(batch *mvcc.Batch) error {
		for index, event := range events {
			if index > 0 && event.Kv.ModRevision != events[index-1].Kv.ModRevision {
				batch.EndTransaction()
			}
			if err := applyEvent(batch, event); err != nil {
				return err
			}
			if revision := batch.Stats().Revision; revision != event.Kv.ModRevision {
				return fmt.Errorf("event of key %q has revision %d, expected %d", event.Kv.Key, event.Kv.ModRevision, revision)
			}
		}
		return nil
	})
}

func applyEvent(batch *mvcc.Batch, event *mvccpb.Event) error {
	current := event.Kv
	if event.Type == mvccpb.Event_DELETE {
		count, err := batch.DeleteRange(current.Key, nil, false, func(previous *mvccpb.KeyValue) { batch.DetachKey(previous.Lease, current.Key) })
		if err == nil && count != 1 {
			err = fmt.Errorf("revision %d deletes key %q, which does not exist", current.ModRevision, current.Key)
		}
		return err
	}
	previous, err := batch.Put(current.Key, current.Value, current.Lease, false)
	if err != nil {
		return err
	}
	version, createRevision := previous.GetVersion()+1, cmp.Or(previous.GetCreateRevision(), current.ModRevision)
	if current.Version != version || current.CreateRevision != createRevision {
		return fmt.Errorf("revision %d gives key %q version %d and create revision %d, expected %d and %d",
			current.ModRevision, current.Key, current.Version, current.CreateRevision, version, createRevision)
	}
	if previous.GetLease() != current.Lease {
		batch.DetachKey(previous.GetLease(), current.Key)
		batch.AttachKey(current.Lease, current.Key)
	}
	return nil
}

// Compact drops the history below revision, as far as the state has it.
func (i *EventImporter) Compact(revision int64) error {
	stats := i.GetStats()
	if revision = min(revision, stats.Revision); revision <= stats.CompactedRevision {
		return nil
	}
	return i.commitChanges(func(batch *mvcc.Batch) error { return batch.Compact(revision) })
}

// ReplaceLeasesAndAuth sets what no event carries, as of logTime.
func (i *EventImporter) ReplaceLeasesAndAuth(leaseTTLs map[int64]int64, permissions *auth.State, logTime int64) error {
	options := i.machine.options
	// GetManifestBounds reports this time.
	committed := *i.machine.committed.Load()
	committed.logTime = max(committed.logTime, logTime)
	i.machine.committed.Store(&committed)
	return i.commitChanges(func(batch *mvcc.Batch) error {
		var previousIDs []int64
		start, err := readProgress(batch, options.ClusterID)
		if err := cmp.Or(err, scanLeases(batch, func(lease Lease) { previousIDs = append(previousIDs, lease.ID) })); err != nil {
			return err
		}
		for _, id := range previousIDs {
			batch.DeleteMetadata(formatLeaseKey(prefixLease, id, nil))
		}
		start.leaseCount, start.logTime = int64(len(leaseTTLs)), committed.logTime
		writeRecord(batch, []byte{prefixProgress}, start.encodeProgress)
		writeRecord(batch, []byte{prefixAuth}, permissions.RenewTokenKey().Encode)
		return loadLeases(batchLoader{batch}, leaseTTLs, newRules(&options.InitialSettings), start)
	})
}

type batchLoader struct{ batch *mvcc.Batch }

func (l batchLoader) SetMetadata(key, value []byte) error {
	l.batch.SetMetadata(key, value)
	return nil
}

// HideSeedRevision compacts the revision at which the state was created: the state has that
// revision's keys, but not its events, which a watch from there would be owed. If no later revision
// exists, it adds an empty one, after which ApplyEvents fails. It reports whether it has changed the state.
func (i *EventImporter) HideSeedRevision() (hasChanged bool, err error) {
	if i.GetStats().CompactedRevision > i.seedRevision || i.seedRevision == 1 {
		return false, nil
	}
	return true, i.commitChanges(func(batch *mvcc.Batch) error {
		if batch.Stats().Revision == i.seedRevision {
			batch.SkipRevision()
		}
		return batch.Compact(i.seedRevision + 1)
	})
}
