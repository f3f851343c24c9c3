package auth

import (
	"cmp"
	"iter"

	"github.com/google/btree"
)

// tableDegree keeps the nodes small, because each change copies those on its path.
const tableDegree = 8

// table is an ordered map whose clones share their unchanged nodes.
type table[Key cmp.Ordered, Value any] struct {
	tree *btree.BTreeG[tableRow[Key, Value]]
}

type tableRow[Key cmp.Ordered, Value any] struct {
	key   Key
	value Value
}

func newTable[Key cmp.Ordered, Value any]() table[Key, Value] {
	return table[Key, Value]{btree.NewG(tableDegree, func(a, b tableRow[Key, Value]) bool { return a.key < b.key })}
}

// clone takes constant time. It may run concurrently with reads, but not with another clone.
func (t table[Key, Value]) clone() table[Key, Value] { return table[Key, Value]{t.tree.Clone()} }

// get returns the zero value for a missing key.
func (t table[Key, Value]) get(key Key) Value {
	row, _ := t.tree.Get(tableRow[Key, Value]{key: key})
	return row.value
}

func (t table[Key, Value]) set(key Key, value Value) {
	t.tree.ReplaceOrInsert(tableRow[Key, Value]{key, value})
}

func (t table[Key, Value]) delete(key Key) { t.tree.Delete(tableRow[Key, Value]{key: key}) }

func (t table[Key, Value]) countRows() int { return t.tree.Len() }

// iterateRows is in the order of the keys.
func (t table[Key, Value]) iterateRows() iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		t.tree.Ascend(func(row tableRow[Key, Value]) bool { return yield(row.key, row.value) })
	}
}
