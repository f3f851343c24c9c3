package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// sortPrefixBytes is what a keys-only range that sorts by value holds of each value.
const sortPrefixBytes = 1 << 10

// abbreviateValue replaces the part of value beyond sortPrefixBytes with its digest.
func abbreviateValue(value []byte) []byte {
	if len(value) <= sortPrefixBytes {
		return value
	}
	digest := sha256.Sum256(value[sortPrefixBytes:])
	return slices.Concat(value[:sortPrefixBytes], digest[:])
}

// compareAbbreviated orders keys whose values abbreviateValue has replaced.
// It reads both values at revision again if they differ only beyond their prefixes.
func (q *query) compareAbbreviated(left, right *mvccpb.KeyValue, revision int64) (order int, err error) {
	if min(len(left.Value), len(right.Value)) <= sortPrefixBytes || bytes.Equal(left.Value, right.Value) ||
		!bytes.Equal(left.Value[:sortPrefixBytes], right.Value[:sortPrefixBytes]) {
		return bytes.Compare(left.Value, right.Value), nil
	}
	var values [2][]byte
	for index, key := range [...][]byte{left.Key, right.Key} {
		err = cmp.Or(err, q.reader.Scan(mvcc.Query{Key: key, Revision: revision}, func(loaded *mvccpb.KeyValue) bool {
			values[index] = loaded.Value
			return q.budget.examineKeyValue(loaded)
		}))
	}
	return bytes.Compare(values[0], values[1]), err
}
