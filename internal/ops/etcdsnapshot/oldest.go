package etcdsnapshot

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// separateOldestRevision makes the events of the compacted revision, from which etcd still serves watches, part
// of the history. The summary then describes the revision before it, with placeholders for the versions that the events
// replace. It changes nothing if etcd has dropped the events, or if they do not determine those versions.
func (s *Snapshot) separateOldestRevision(changes *bbolt.Bucket) error {
	revision, cursor := s.summary.Revision, changes.Cursor()
	prefix, placeholders := binary.BigEndian.AppendUint64(nil, uint64(revision)), map[string]*mvccpb.KeyValue{}
	for changeID, value := cursor.Seek(prefix); bytes.HasPrefix(changeID, prefix); changeID, value = cursor.Next() {
		event, err := decodeChange(changeID, value, new(mvccpb.KeyValue))
		if err != nil {
			return err
		}
		current, key := event.Kv, string(event.Kv.Key)
		switch _, isRepeated := placeholders[key]; {
		case isRepeated || key == "" || current.Version > 1 && current.CreateRevision == revision:
			return nil
		case event.Type == mvccpb.Event_DELETE:
			placeholders[key] = &mvccpb.KeyValue{Key: current.Key, CreateRevision: revision - 1, ModRevision: revision - 1, Version: 1}
		case current.Version > 1:
			placeholders[key] = &mvccpb.KeyValue{Key: current.Key, CreateRevision: current.CreateRevision, ModRevision: revision - 1, Version: current.Version - 1}
		default:
			placeholders[key] = nil
		}
	}
	if len(placeholders) > 0 {
		s.summary.Revision, s.placeholders = revision-1, placeholders
	}
	return nil
}
