package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// rowSorter puts a batch in key order. The nodes of a memtable lie between its
// values, so nearly every step of a search misses the CPU's caches, unless the
// previous search took the same path.
type rowSorter struct {
	operations []rowOperation
	order      []rowOrder
}

type rowOperation struct {
	kind       pebble.InternalKeyKind
	key, value []byte
}

// rowOrder is small, so that the sort moves little memory.
type rowOrder struct {
	// abbreviation holds the bytes of an index row's key that follow the prefix common to all index rows.
	abbreviation uint64
	index        uint32
	table        byte
}

var rowSorters = sync.Pool{New: func() any { return new(rowSorter) }}

// insertRows has the effect of Pebble's Apply: rows are atomic, and those of one key keep their order.
func (s *Store) insertRows(rows *pebble.Batch) error {
	// The sort copies the rows, which must not double the memory of a batch with much metadata.
	if rows.Count() < s.limits.minSortedRows || rows.Len() > 2*s.limits.spillBytes {
		return s.database.Apply(rows, pebble.NoSync)
	}
	sorter := rowSorters.Get().(*rowSorter)
	defer rowSorters.Put(sorter)
	defer func() { clear(sorter.operations) }()
	sorted := s.newRowBatch()
	defer sorted.Close()
	if err := sorter.sortRows(rows, sorted); err != nil {
		return err
	}
	return s.database.Apply(sorted, pebble.NoSync)
}

func (s *rowSorter) sortRows(rows, sorted *pebble.Batch) (err error) {
	s.operations, s.order = s.operations[:0], s.order[:0]
	var prefix []byte
	for reader := rows.Reader(); ; {
		kind, key, value, hasRow, err := reader.Next()
		if err != nil {
			return err
		} else if !hasRow {
			break
		}
		s.operations = append(s.operations, rowOperation{kind, key, value})
		if key[0] == tableIndex && prefix == nil {
			prefix = key
		} else if key[0] == tableIndex && !bytes.HasPrefix(key, prefix) {
			prefix = prefix[:getCommonLength(key, prefix)]
		}
	}
	for index, operation := range s.operations {
		var abbreviation [8]byte
		if operation.key[0] == tableIndex {
			copy(abbreviation[:], operation.key[len(prefix):])
		}
		s.order = append(s.order, rowOrder{binary.BigEndian.Uint64(abbreviation[:]), uint32(index), operation.key[0]})
	}
	slices.SortFunc(s.order, s.compareRows)
	for _, next := range s.order {
		switch operation := &s.operations[next.index]; operation.kind {
		case pebble.InternalKeyKindSet:
			err = sorted.Set(operation.key, operation.value, nil)
		case pebble.InternalKeyKindDelete:
			err = sorted.Delete(operation.key, nil)
		case pebble.InternalKeyKindSingleDelete:
			err = sorted.SingleDelete(operation.key, nil)
		default:
			err = fmt.Errorf("cannot sort a row of kind %v", operation.kind)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *rowSorter) compareRows(left, right rowOrder) int {
	switch {
	case left.table != right.table:
		return cmp.Compare(left.table, right.table)
	case left.abbreviation != right.abbreviation:
		return cmp.Compare(left.abbreviation, right.abbreviation)
	}
	return cmp.Or(bytes.Compare(s.operations[left.index].key, s.operations[right.index].key), cmp.Compare(left.index, right.index))
}
