package migrate

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// leasedKeys orders keys by their creation. Their values are in a file, because they may exceed the memory.
//
// The oldest key under the prefix of a lock or an election holds it. Clients name those keys in
// different ways, so every leased key counts as a candidate under the prefix up to its last slash.
type leasedKeys struct {
	file      *os.File
	fileBytes int64
	records   []leasedKeyRecord
	// hasOmittedValues is set once addKey has dropped a deferred value.
	hasOmittedValues bool
}

type leasedKeyRecord struct{ createRevision, offset, size int64 }

func newLeasedKeys(directory string) (*leasedKeys, error) {
	file, err := os.CreateTemp(directory, "tailrace-leased-keys-")
	return &leasedKeys{file: file}, err
}

func (l *leasedKeys) Close() error { return errors.Join(l.file.Close(), os.Remove(l.file.Name())) }

// hasDeferredValue reports whether a key is created empty and gets its value later,
// because an orderedWriter sends each value many times, and few bytes in a round trip.
func hasDeferredValue(keyValue *mvccpb.KeyValue) bool {
	const maxOrderedValueBytes = 256
	return keyValue.Lease != 0 && len(keyValue.Value) > maxOrderedValueBytes
}

func (l *leasedKeys) addKey(keyValue *mvccpb.KeyValue) error {
	if hasDeferredValue(keyValue) {
		keyValue = &mvccpb.KeyValue{Key: keyValue.Key, CreateRevision: keyValue.CreateRevision, Lease: keyValue.Lease}
		l.hasOmittedValues = true
	}
	encoded, err := proto.Marshal(keyValue)
	if err != nil {
		return err
	}
	l.records = append(l.records, leasedKeyRecord{keyValue.CreateRevision, l.fileBytes, int64(len(encoded))})
	l.fileBytes += int64(len(encoded))
	_, err = l.file.Write(encoded)
	return err
}

// scanTransactions visits the keys from the oldest on, in groups that can share a revision.
func (l *leasedKeys) scanTransactions(visit func([]*mvccpb.KeyValue) error) error {
	slices.SortStableFunc(l.records, func(a, b leasedKeyRecord) int { return cmp.Compare(a.createRevision, b.createRevision) })
	var group []*mvccpb.KeyValue
	var groupBytes int64
	for _, record := range l.records {
		encoded, keyValue := make([]byte, record.size), new(mvccpb.KeyValue)
		_, err := l.file.ReadAt(encoded, record.offset)
		if err := cmp.Or(err, proto.Unmarshal(encoded, keyValue)); err != nil {
			return err
		}
		isFull := len(group) == maxTxnPuts || len(group) > 0 && groupBytes+record.size > maxTxnBytes
		if isFull || slices.ContainsFunc(group, func(older *mvccpb.KeyValue) bool { return needsOrder(older, keyValue) }) {
			if err := visit(group); err != nil {
				return err
			}
			group, groupBytes = nil, 0
		}
		group, groupBytes = append(group, keyValue), groupBytes+record.size
	}
	if len(group) == 0 {
		return nil
	}
	return visit(group)
}

// needsOrder reports whether two keys may be candidates of one lock, of different ages.
func needsOrder(a, b *mvccpb.KeyValue) bool {
	getParent := func(key []byte) []byte { return key[:bytes.LastIndexByte(key, '/')+1] }
	return a.CreateRevision != b.CreateRevision && (bytes.HasPrefix(a.Key, getParent(b.Key)) || bytes.HasPrefix(b.Key, getParent(a.Key)))
}
