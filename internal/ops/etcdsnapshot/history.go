package etcdsnapshot

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// historyPageBytes is the size after which ScanHistory ends a page at the next revision.
const historyPageBytes = 4 << 20

// decodeChange returns the event that etcd has stored under changeID.
func decodeChange(changeID, value []byte, keyValue *mvccpb.KeyValue) (*mvccpb.Event, error) {
	event := &mvccpb.Event{Kv: keyValue}
	if len(changeID) == changeIDSize+1 && changeID[changeIDSize] == tombstoneMark {
		event.Type = mvccpb.Event_DELETE
	} else if len(changeID) != changeIDSize {
		return nil, fmt.Errorf("malformed revision %x", changeID)
	}
	if err := proto.Unmarshal(value, keyValue); err != nil {
		return nil, err
	}
	keyValue.ModRevision = int64(binary.BigEndian.Uint64(changeID)) // A stored deletion has only the key.
	return event, nil
}

// CountHistory returns the number of events that ScanHistory visits.
func (s *Snapshot) CountHistory() int64 { return s.historyCount }

// ScanHistory visits the events after the summary's revision in order, in pages of whole
// revisions, which visit may keep. There are none without Options.SeparatesHistory.
func (s *Snapshot) ScanHistory(visit func([]*mvccpb.Event) error) error {
	return s.database.View(func(tx *bbolt.Tx) error {
		var page []*mvccpb.Event
		pageBytes := 0
		cursor := tx.Bucket([]byte(keyBucket)).Cursor()
		firstID := binary.BigEndian.AppendUint64(nil, uint64(s.summary.Revision+1))
		for changeID, value := cursor.Seek(firstID); changeID != nil; changeID, value = cursor.Next() {
			event, err := decodeChange(changeID, value, new(mvccpb.KeyValue))
			if err != nil {
				return err
			}
			if pageBytes >= historyPageBytes && event.Kv.ModRevision != page[len(page)-1].Kv.ModRevision {
				if err := visit(page); err != nil {
					return err
				}
				page, pageBytes = nil, 0
			}
			page, pageBytes = append(page, event), pageBytes+len(value)
		}
		if len(page) == 0 {
			return nil
		}
		return visit(page)
	})
}
