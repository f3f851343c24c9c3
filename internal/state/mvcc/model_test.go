package mvcc

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// model is the naive specification: every event ever, and the metadata.
type model struct {
	events            []*mvccpb.Event
	metadata          map[string]string
	revision          int64
	compactedRevision int64
	inTransaction     bool
	// deferred holds, for each deferred deletion, the indexes of the events that no step has reached.
	deferred [][]int
}

func newModel() *model {
	return &model{metadata: map[string]string{}, revision: 1, compactedRevision: -1}
}

func (m *model) clone() *model {
	clone := *m
	clone.events, clone.metadata = slices.Clone(m.events), maps.Clone(m.metadata)
	clone.deferred = slices.Clone(m.deferred)
	return &clone
}

func isSelected(candidate, key, end []byte) bool {
	if len(end) == 0 {
		return bytes.Equal(candidate, key)
	}
	return bytes.Compare(candidate, key) >= 0 && (string(end) == "\x00" || bytes.Compare(candidate, end) < 0)
}

func (m *model) listKeys(key, end []byte, revision int64) []*mvccpb.KeyValue {
	live := map[string]*mvccpb.KeyValue{}
	for _, event := range m.events {
		if event.Kv.ModRevision > revision || !isSelected(event.Kv.Key, key, end) {
			continue
		}
		if live[string(event.Kv.Key)] = event.Kv; event.Type == mvccpb.Event_DELETE {
			delete(live, string(event.Kv.Key))
		}
	}
	return slices.SortedFunc(maps.Values(live), func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
}

// listKeysBefore returns the keys that were live just before the event at eventIndex.
func (m *model) listKeysBefore(key, end []byte, eventIndex int) []*mvccpb.KeyValue {
	return (&model{events: m.events[:eventIndex]}).listKeys(key, end, m.revision)
}

func (m *model) getKey(key []byte, revision int64) *mvccpb.KeyValue {
	if found := m.listKeys(key, nil, revision); len(found) > 0 {
		return found[0]
	}
	return nil
}

func (m *model) appendEvent(eventType mvccpb.Event_EventType, keyValue *mvccpb.KeyValue) {
	if !m.inTransaction {
		m.revision++
		m.inTransaction = true
	}
	keyValue.ModRevision = m.revision
	event := &mvccpb.Event{Type: eventType, Kv: keyValue}
	if keyValue.Version == 1 {
		keyValue.CreateRevision = m.revision
	}
	if keyValue.CreateRevision != m.revision {
		event.PrevKv = m.getKey(keyValue.Key, m.revision-1)
	}
	m.events = append(m.events, event)
}

func (m *model) putKey(key, value []byte, lease int64) *mvccpb.KeyValue {
	previous := m.getKey(key, m.revision)
	m.appendEvent(mvccpb.Event_PUT, &mvccpb.KeyValue{
		Key: key, Value: value, Lease: lease, Version: previous.GetVersion() + 1, CreateRevision: previous.GetCreateRevision(),
	})
	return previous
}

func (m *model) deleteRange(key, end []byte) []*mvccpb.KeyValue {
	deleted := m.listKeys(key, end, m.revision)
	for _, keyValue := range deleted {
		m.appendEvent(mvccpb.Event_DELETE, &mvccpb.KeyValue{Key: keyValue.Key})
	}
	return deleted
}

// deferDeletion returns the number of deleted keys, or zero if the deletion does not qualify.
func (m *model) deferDeletion(key, end []byte, minCount int) int {
	count := len(m.listKeys(key, end, m.revision))
	if len(end) == 0 || count < minCount {
		return 0
	}
	var indexes []int
	for index := range count {
		indexes = append(indexes, len(m.events)+index)
	}
	m.deleteRange(key, end)
	m.deferred = append(m.deferred, indexes)
	return count
}

// advanceDeletions returns the deleted versions of the next keyLimit keys of the oldest deferred deletion.
func (m *model) advanceDeletions(keyLimit int) (deleted []*mvccpb.KeyValue) {
	for len(m.deferred) > 0 && len(deleted) < keyLimit {
		deleted = append(deleted, m.listKeysBefore(m.events[m.deferred[0][0]].Kv.Key, nil, m.deferred[0][0])[0])
		if m.deferred[0] = m.deferred[0][1:]; len(m.deferred[0]) == 0 {
			m.deferred = m.deferred[1:]
			break
		}
	}
	return deleted
}

func (m *model) computeStats() Stats {
	stats := Stats{Revision: m.revision, CompactedRevision: m.compactedRevision}
	sizes := map[string]int64{}
	deferred := slices.Concat(m.deferred...)
	for index, event := range m.events {
		key := string(event.Kv.Key)
		if slices.Contains(deferred, index) {
			stats.LiveBytes += sizes[key]
			delete(sizes, key)
			continue
		}
		var historyBytes int64
		if size, found := sizes[key]; found {
			historyBytes = size + versionOverhead
		}
		if sizes[key] = int64(len(key) + len(event.Kv.Value)); event.Type == mvccpb.Event_DELETE {
			historyBytes += sizes[key] + versionOverhead
			delete(sizes, key)
		}
		if stats.TotalHistoryBytes += historyBytes; event.Kv.ModRevision > m.compactedRevision {
			stats.HistoryBytes += historyBytes
		}
	}
	for _, size := range sizes {
		stats.KeyCount++
		stats.LiveBytes += size
	}
	return stats
}

func formatKeyValue(keyValue *mvccpb.KeyValue, keysOnly bool) string {
	if keyValue == nil {
		return "none"
	}
	value := keyValue.Value
	if keysOnly {
		value = nil
	}
	return fmt.Sprintf("%q=%q create=%d mod=%d version=%d lease=%d",
		keyValue.Key, value, keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version, keyValue.Lease)
}

func formatKeyValues(keyValues []*mvccpb.KeyValue, keysOnly bool) []string {
	var lines []string
	for _, keyValue := range keyValues {
		lines = append(lines, formatKeyValue(keyValue, keysOnly))
	}
	return lines
}

func formatEvent(eventType mvccpb.Event_EventType, current, previous *mvccpb.KeyValue) string {
	return fmt.Sprintf("%v %s previous %s", eventType, formatKeyValue(current, false), formatKeyValue(previous, false))
}
